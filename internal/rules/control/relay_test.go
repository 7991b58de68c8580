package control

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func fourNations(t *testing.T) *member {
	return newAccord(t, charter.Size{Nations: 4, Stations: 8, Satellites: 6}, 4).members[0]
}

func (m *member) bar(partner int32) {
	policy := &ledger.Policy{RetentionS: ledger.DefaultPolicy().RetentionS, RefusedPartners: []int32{partner}}
	m.must(m.commit(&ledger.Command{Does: &ledger.Command_Policy{Policy: policy}}).Err)
}

// goBetweens lists those of the asks so far, with -1 for a direct one.
func (a *accord) goBetweens(lender int) (vias []int32) {
	for _, p := range a.asks {
		if p.Lender == lender && p.Relayed == nil {
			vias = append(vias, -1)
		} else if p.Lender == lender {
			vias = append(vias, p.Relayed.Via)
		}
	}
	return vias
}

func TestAnAskGoesRoundACutLinkUntilThatIsBack(t *testing.T) {
	for name, c := range map[string]struct {
		lost   link
		within time.Duration
	}{"the lender is not heard": {link{1, 0}, oneTrip}, "the lender does not hear": {link{0, 1}, downAfter}} {
		t.Run(name, func(t *testing.T) {
			m := threeNations(t)
			held := func(satellite int32, within time.Duration) (vias []int32) {
				r := m.wanting(fmt.Sprint(satellite), shareJ*5/2)
				r.NotBefore, r.NotAfter, m.asks = m.hour(4+int64(satellite))*hourS, m.hour(5+int64(satellite))*hourS, nil
				m.order(r)
				m.pass(within)
				m.expect(r.Id, msg.State_HELD)
				return m.goBetweens(1)
			}
			m.lost[c.lost] = true
			held(0, c.within)
			held(1, oneTrip)
			clear(m.lost)
			m.pass(2 * maxTimeout)
			if vias := held(2, oneTrip); slices.Contains(vias, 2) {
				t.Errorf("with the link back, asks went by %v", vias)
			}
		})
	}
}

func TestALenderThatCanBeAskedDirectlyIsPreferred(t *testing.T) {
	for far := 1; far <= 2; far++ {
		m := threeNations(t)
		m.lost[link{far, 0}] = true
		m.order(m.wanting("either", shareJ*3/2))
		m.pass(oneTrip)
		if m.expect("either", msg.State_HELD); m.needs()[far] > 0 {
			t.Errorf("nation %d was asked", far)
		}
	}
}

func TestAnotherGoBetweenIsTriedWhenOneFails(t *testing.T) {
	m := fourNations(t)
	m.lost[link{1, 0}], m.lost[link{2, 1}] = true, true
	m.order(m.exact("exact"))
	m.pass(2 * time.Second)
	if m.expect("exact", msg.State_HELD); !slices.Equal(m.goBetweens(1)[:2], []int32{2, 3}) {
		t.Errorf("asks went by %v", m.goBetweens(1))
	}
}

func TestALenderWithNoWayToItIsCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*member)
		within  time.Duration
	}{
		"nobody hears it":           {func(m *member) { m.cut[1] = true }, time.Millisecond},
		"the go-between is cut off": {func(m *member) { m.cut[2] = true }, time.Millisecond},
		"it bars the go-between":    {func(m *member) { m.members[1].bar(2); m.hear(m.members[1]) }, time.Millisecond},
		"the go-between loses asks": {func(m *member) { m.lost[link{2, 1}] = true }, longestWait},
	} {
		t.Run(name, func(t *testing.T) {
			m := threeNations(t)
			m.lost[link{1, 0}] = true
			c.prepare(m)
			m.order(m.exact("exact"))
			m.pass(c.within)
			if s := m.expect("exact", msg.State_REFUSED).Advice.GetShortage(); s.GetCause() != ledger.Shortage_CUT_OFF || !slices.Equal(s.Partners, []int32{1}) {
				t.Errorf("the shortage is {%v}", s)
			}
		})
	}
}

// relayed is nation 0's ask to nation 1, by way of nation 2.
func (a *accord) relayed(number uint64) *msg.RelayedAsk {
	return &msg.RelayedAsk{Via: 2, Lender: 1, Sent: a.mission, Ask: &msg.Ask{Number: number}}
}

func TestAGoBetweenCanForgeAndRepeatNoAsk(t *testing.T) {
	a := fourNations(t).accord
	lender := a.members[1]
	expect := func(what string, want error, via int, signed *msg.Signed) {
		t.Helper()
		a.now += time.Second
		if _, err := lender.broker.AdmitRelayed(a.now, via, signed, lender.peek); !errors.Is(err, want) {
			t.Errorf("%s: %v, want %v", what, err, want)
		}
	}
	changed := func(change func(*msg.RelayedAsk)) *msg.Signed {
		r := a.relayed(9)
		change(r)
		return a.signed(0, r)
	}
	first := a.signed(0, a.relayed(1))
	expect("an honest ask", nil, 2, a.signed(0, a.relayed(2)))
	expect("one that it overtook", nil, 2, first)
	expect("the same again", ErrReplayed, 2, first)
	expect("in another's name", msg.ErrForged, 2, a.signed(2, a.relayed(3)))
	expect("altered", msg.ErrForged, 2, &msg.Signed{Body: msg.Encode(a.relayed(3)), Signature: first.Signature})
	expect("brought by another", ErrMisaddressed, 3, a.signed(0, a.relayed(3)))
	expect("for another lender", ErrMisaddressed, 2, changed(func(r *msg.RelayedAsk) { r.Lender = 3 }))
	expect("from nobody", ErrMisaddressed, 2, changed(func(r *msg.RelayedAsk) { r.Borrower = 4 }))
	expect("empty", ErrMisaddressed, 2, changed(func(r *msg.RelayedAsk) { r.Ask = nil }))
	expect("kept for an hour", ErrReplayed, 2, changed(func(r *msg.RelayedAsk) { r.Sent -= hourS }))
	for number := range uint64(2 * newestRelays) {
		expect("a later one", nil, 2, a.signed(0, a.relayed(10+number)))
	}
	expect("the first, long after", ErrReplayed, 2, first)
	expect("from a new leader", nil, 2, changed(func(r *msg.RelayedAsk) { r.Sent++ }))
	lender.bar(2)
	expect("brought by a barred nation", ErrBarred, 2, a.signed(0, a.relayed(1000)))
}

func TestAGoBetweenCanForgeAndRepeatNoAnswer(t *testing.T) {
	a := threeNations(t).accord
	ask, earlier := a.signed(0, a.relayed(2)), a.signed(0, a.relayed(1))
	for want, signed := range map[error]*msg.Signed{
		nil:             SignAnswer(a.charter.Fingerprint(), a.keys.Nations[1], ask, &msg.Answer{Number: 2}),
		msg.ErrForged:   SignAnswer(a.charter.Fingerprint(), a.keys.Nations[2], ask, &msg.Answer{Number: 2}),
		ErrMisaddressed: SignAnswer(a.charter.Fingerprint(), a.keys.Nations[1], earlier, &msg.Answer{Number: 2}),
	} {
		if _, err := OpenAnswer(a.charter, 1, ask, signed); !errors.Is(err, want) {
			t.Errorf("%v, want %v", err, want)
		}
	}
}

func TestNobodyExceedsItsPaceOrUsesUpAnothersByRelaying(t *testing.T) {
	a := fourNations(t).accord
	lender, number := a.members[1], uint64(0)
	// flood tries something each millisecond for a second, at a lender that has had no asks.
	flood := func(try func(b *Broker, now time.Duration) bool) (b *Broker, passed int) {
		b = NewBroker(a.charter)
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			if try(b, now) {
				passed++
			}
		}
		return b, passed
	}
	admits := func(b *Broker, now time.Duration, via int32, signer int) error {
		number++
		r := a.relayed(number)
		r.Via = via
		_, err := b.AdmitRelayed(now, int(via), a.signed(signer, r), lender.peek)
		return err
	}

	if _, read := flood(func(b *Broker, now time.Duration) bool { return admits(b, now, 2+int32(number%2), 0) == nil }); read < 150 || read > 200 {
		t.Errorf("through two go-betweens, a borrower had %d asks read", read)
	}
	b, checked := flood(func(b *Broker, now time.Duration) bool { return errors.Is(admits(b, now, 2, 2), msg.ErrForged) })
	if checked > 200 {
		t.Errorf("a go-between had %d forgeries checked", checked)
	}
	if b.partners[0].heardAsks != 0 || admits(b, time.Second, 3, 0) != nil {
		t.Error("its forgeries counted against the nation that they name")
	}
	b, passed := flood(func(b *Broker, now time.Duration) bool { return b.PassesOn(now, 0, 1) })
	if 3*passed >= checked || !b.PassesOn(time.Second, 3, 1) {
		t.Errorf("each of a go-between's three replicas passes on %d of one borrower's asks, and a lender reads %d", passed, checked)
	}
}
