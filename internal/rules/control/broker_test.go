package control

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// shareJ is a nation's energy for an hour of an imager, among three.
const shareJ = 84_000

// threeNations have five imagers, so a floor lets each lend all of one. It returns nation 0.
func threeNations(t testing.TB) *member {
	return newAccord(t, charter.Size{Nations: 3, Stations: 6, Satellites: 6}, 3).members[0]
}

// wanting asks for five seconds of satellite 0, anywhere in the fifth hour.
func (a *accord) wanting(id string, energyJ int64) *ledger.Request {
	return &ledger.Request{Id: id, NotBefore: a.hour(4) * hourS, NotAfter: a.hour(5) * hourS, DurationS: 5, EnergyJ: energyJ}
}

// order sends an order as a desk's is sent.
func (m *member) order(r *ledger.Request) {
	m.t.Helper()
	result := m.submit(&ledger.Submit{Request: r, Patient: true})
	if m.must(result.Err); result.Waits == "" {
		m.told[r.Id] = result
	}
}

// expect fails unless an order has been answered, and is now in a state.
func (m *member) expect(id string, state msg.State) *ledger.Order {
	m.t.Helper()
	o := ledger.Archive{Reader: m.saved}.Find(id)
	if m.told[id].Order == nil || o.State != state {
		m.t.Fatalf("after %v, order %s is %v %v {%v}, want %v", m.now, id, o.GetState(), o.GetReason(), o.GetAdvice(), state)
	}
	return o
}

// needs counts, by lender, the asks that orders have waited for.
func (a *accord) needs() []int {
	counts := make([]int, len(a.members))
	for _, p := range a.asks {
		if slices.ContainsFunc(p.Ask.Wants, func(w *msg.Want) bool { return !w.Ahead }) {
			counts[p.Lender]++
		}
	}
	return counts
}

const oneTrip = roundTrip + 20*time.Millisecond

func TestOrdersThatComeTogetherShareOneAskForEachLender(t *testing.T) {
	m := threeNations(t)
	var ids []string
	for satellite := range int32(3) {
		for i := range 4 {
			r := m.wanting(fmt.Sprint(satellite, "-", i), shareJ*6/10)
			r.Satellite, ids = satellite, append(ids, r.Id)
			m.order(r)
		}
	}
	m.pass(oneTrip)
	for _, id := range ids {
		m.expect(id, msg.State_HELD)
	}
	if asks := m.needs(); !slices.Equal(asks, []int{0, 1, 1}) {
		t.Errorf("the nations were asked %v times", asks)
	}
}

func TestAFloodOfOrdersIsMergedIntoFewAsksAndNoneIsRefused(t *testing.T) {
	m := threeNations(t)
	const orders = 1000
	for i := range int64(orders) {
		r := m.wanting(fmt.Sprint(i), 1)
		r.NotBefore = m.hour(4+i%60)*hourS + i/60*200 + i%7*10
		r.NotAfter = r.NotBefore + r.DurationS
		m.order(r)
		m.pass(time.Millisecond)
	}
	if asks := slices.Max(m.needs()); asks < 50 || asks > 100 {
		t.Errorf("one lender was asked %d times in a second", asks)
	}
	m.pass(time.Second)
	for i := range orders {
		m.expect(fmt.Sprint(i), msg.State_HELD)
	}
}

// A round reads a slot once, and a long one takes many steps. What it read may be gone before it ends.
func TestARoundEndsThoughQuotaIsUsedMeanwhile(t *testing.T) {
	m := threeNations(t)
	m.cut[2] = true
	for i := range 2 * stepOrders {
		m.order(m.wanting(fmt.Sprint(i), shareJ*5/2))
	}
	for _, command := range m.broker.Step(m.now, m.view()).Propose {
		m.commit(command)
	}
	m.members[2].order(m.wanting("theirs", shareJ))
	m.pass(time.Millisecond)
	m.expect(fmt.Sprint(2*stepOrders-1), msg.State_REFUSED)
}

func TestARefusalNamesItsCause(t *testing.T) {
	setPolicy := func(m *member, p *ledger.Policy) {
		p.RetentionS = ledger.DefaultPolicy().RetentionS
		m.must(m.members[2].commit(&ledger.Command{Does: &ledger.Command_Policy{Policy: p}}).Err)
		m.hear(m.members[2])
	}
	for name, c := range map[string]struct {
		prepare func(*member)
		cause   ledger.Shortage_Cause
		asks    bool
	}{
		"taken":     {cause: ledger.Shortage_TAKEN, prepare: func(m *member) { m.members[2].order(m.wanting("theirs", shareJ)) }},
		"cut off":   {cause: ledger.Shortage_CUT_OFF, prepare: func(m *member) { m.cut[2] = true }},
		"barred":    {cause: ledger.Shortage_POLICY, prepare: func(m *member) { setPolicy(m, &ledger.Policy{RefusedPartners: []int32{0}}) }},
		"a reserve": {cause: ledger.Shortage_POLICY, prepare: func(m *member) { setPolicy(m, &ledger.Policy{ReservePercent: 90}) }},
		"opposed":   {cause: ledger.Shortage_REVOKED, prepare: func(m *member) { m.revoke(&msg.Motion{Nation: 2, Mandate: escrow.FirstMandate}, 0) }},
		"revoked":   {cause: ledger.Shortage_REVOKED, prepare: func(m *member) { m.revoke(&msg.Motion{Nation: 2, Mandate: escrow.FirstMandate}, 1, 2) }},
		"the floor": {cause: ledger.Shortage_FLOOR, asks: true, prepare: func(m *member) {
			for satellite := int32(1); satellite < 5; satellite++ {
				gift := &ledger.Give{Id: fmt.Sprint(satellite), Receiver: 1, Satellite: satellite, Hour: m.hour(4), EnergyJ: shareJ}
				m.must(m.members[2].commit(&ledger.Command{Does: &ledger.Command_Give{Give: gift}}).Err)
			}
		}},
		"withheld": {cause: ledger.Shortage_NOT_DELIVERED, asks: true, prepare: func(m *member) {
			m.misbehave(2, func(ask *msg.Ask) *msg.Answer { return plenty(ask) })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			m := threeNations(t)
			c.prepare(m)
			m.order(m.wanting("large", shareJ*5/2))
			if m.pass(time.Millisecond); c.asks {
				m.pass(time.Second)
			} else if len(m.asks) > 0 {
				t.Errorf("it asked for an order that nobody could cover: %v", m.asks)
			}
			shortage, partners := m.expect("large", msg.State_REFUSED).Advice.GetShortage(), []int32{2}
			if c.cause == ledger.Shortage_TAKEN {
				partners = nil
			}
			if shortage.GetCause() != c.cause || !slices.Equal(shortage.Partners, partners) {
				t.Errorf("the shortage is {%v}, want %v of %v", shortage, c.cause, partners)
			}
		})
	}
}

// misbehave has one lender answer as it likes.
func (a *accord) misbehave(liar int, answer func(*msg.Ask) *msg.Answer) {
	a.reply = func(p posted) *msg.Answer {
		if p.Lender == liar {
			return answer(p.Ask)
		}
		return a.honestly(p)
	}
}

// plenty says that there is more than enough of all that was asked for.
func plenty(ask *msg.Ask, deeds ...*msg.Signed) *msg.Answer {
	spare := &msg.Spare{EnergyJ: math.MaxInt64, StorageMb: math.MaxInt64, Time: []*msg.Span{{Start: math.MinInt64, End: math.MaxInt64}}}
	return &msg.Answer{Number: ask.Number, Deeds: deeds, Spare: slices.Repeat([]*msg.Spare{spare}, len(ask.Wants))}
}

func TestALyingLenderDoesNotKeepAnOrderFromAnHonestOne(t *testing.T) {
	for name, deed := range map[string]func(*msg.Deed){
		"for another hour":      func(d *msg.Deed) { d.Hour++ },
		"of a joule":            func(d *msg.Deed) { d.EnergyJ = 1 },
		"to a third nation":     func(d *msg.Deed) { d.Receiver = 2 },
		"of more than it has":   func(d *msg.Deed) { d.EnergyJ = 2 * shareJ },
		"that rests on nothing": func(d *msg.Deed) { d.FundedBy = []*msg.DeedID{{Giver: 2, Mandate: 1, Number: 7}} },
		"in another's name":     func(d *msg.Deed) { d.Id.Giver = 2 },
	} {
		t.Run("a deed "+name, func(t *testing.T) {
			m := threeNations(t)
			m.misbehave(1, func(ask *msg.Ask) *msg.Answer {
				d := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: ask.Number}, Hour: m.hour(4), EnergyJ: shareJ * 45 / 100}
				deed(d)
				return plenty(ask, msg.Accord(m.charter.Fingerprint()).Sign(m.keys.Nations[1], d))
			})
			m.order(m.wanting("large", shareJ*14/10))
			m.pass(time.Second)
			if m.expect("large", msg.State_HELD); m.needs()[1] == 0 {
				t.Error("the liar was never asked")
			}
		})
	}
}

func TestALenderThatDrawsOutItsEmptyAnswersDoesNotKeepOrdersFromAnHonestOne(t *testing.T) {
	m := threeNations(t)
	m.misbehave(1, func(ask *msg.Ask) *msg.Answer { return plenty(ask) })
	for i := range int32(5) {
		m.lateBy[1] = 250 * time.Millisecond << i // each is just in time, given the one before
		r := m.wanting(fmt.Sprint(i), shareJ*14/10)
		r.Satellite, r.NotBefore, r.NotAfter = i, m.hour(4+int64(i))*hourS, m.hour(5+int64(i))*hourS
		m.order(r)
		m.pass(2 * longestWait)
		m.expect(r.Id, msg.State_HELD)
	}
}

func TestAnOrderIsAnsweredThoughALenderIsHeardAndNeverAnswers(t *testing.T) {
	m := threeNations(t)
	m.misbehave(1, func(*msg.Ask) *msg.Answer { return nil })
	m.order(m.wanting("either", shareJ*3/2))
	m.pass(2 * time.Second)
	m.expect("either", msg.State_HELD)

	both := m.wanting("both", shareJ*5/2)
	both.Satellite = 1
	m.order(both)
	m.pass(2 * longestWait)
	m.expect("both", msg.State_REFUSED)
}

// exact asks for the first seconds that the charter deals to nation 1 in the fifth hour.
func (a *accord) exact(id string) *ledger.Request {
	r := a.wanting(id, 1000)
	for block := range a.charter.Dealt(0, 1, r.NotBefore+60, r.NotAfter) {
		if block.End-block.Start >= r.DurationS {
			r.NotBefore, r.NotAfter = block.Start, block.Start+r.DurationS
			break
		}
	}
	return r
}

func TestTheNextAnswerBringsTheDeedOfOneThatWasLost(t *testing.T) {
	m := threeNations(t)
	m.reply = func(p posted) *msg.Answer {
		m.honestly(p)
		m.reply = m.honestly
		return nil
	}
	m.order(m.exact("exact"))
	m.pass(3 * time.Second)
	if m.expect("exact", msg.State_HELD); m.members[1].ledger.LastDeed() != 1 {
		t.Errorf("the lender made %d deeds", m.members[1].ledger.LastDeed())
	}
}

func TestANewLeaderTakesOverTheOrdersThatWait(t *testing.T) {
	m := threeNations(t)
	m.order(m.exact("asked-for"))
	m.pass(roundTrip / 2)
	m.order(m.wanting("not-yet", shareJ*3/2))
	m = m.restarted()
	m.members[0] = m
	m.pass(2 * oneTrip)
	m.expect("asked-for", msg.State_HELD)
	m.expect("not-yet", msg.State_HELD)
}

func TestACancelledOrderGivesWayToOneThatWaitedBehindIt(t *testing.T) {
	m := threeNations(t)
	m.order(m.exact("first"))
	m.order(m.exact("second"))
	m.pass(roundTrip / 2)
	m.must(m.commit(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: "first"}}).Err)
	m.pass(oneTrip)
	m.expect("first", msg.State_CANCELLED)
	m.expect("second", msg.State_HELD)
}

func TestAPlanThatIsSentInOrderIsGrantedWhole(t *testing.T) {
	const orders, everyS = 240, 15 // nearly all of the satellite's energy, and on every nation's seconds
	m := threeNations(t)
	for i := range int64(orders) {
		r := m.wanting(fmt.Sprint(i), 1000)
		r.NotBefore += i * everyS
		r.NotAfter, r.Acknowledge = r.NotBefore+r.DurationS, ledger.Request_NOW
		m.order(r)
		m.pass(time.Millisecond)
	}
	m.pass(time.Second)
	for i := range uint64(orders) {
		if o := m.expect(fmt.Sprint(i), msg.State_ACCEPTED); o.LaneNumber != i+1 {
			t.Fatalf("order %d has lane number %d", i, o.LaneNumber)
		}
	}
}

func TestAQueuedOrderBorrowsOnceALenderIsBack(t *testing.T) {
	m := threeNations(t)
	m.cut[1], m.cut[2] = true, true
	r := m.wanting("queued", shareJ*3/2)
	r.Queue = true
	m.order(r)
	m.pass(time.Second)
	if m.expect("queued", msg.State_QUEUED); len(m.asks) > 0 {
		t.Errorf("it asked partners that are cut off: %v", m.asks)
	}
	clear(m.cut)
	m.pass(time.Second)
	m.expect("queued", msg.State_HELD)
}

func TestALoanThatLiesIdleGoesBackAndAUsedOneDoesNot(t *testing.T) {
	m := threeNations(t)
	idle, used := m.wanting("idle", shareJ*5/2), m.wanting("used", shareJ*5/2)
	used.Satellite = 1
	m.order(idle)
	m.order(used)
	m.pass(time.Second)
	m.expect("idle", msg.State_HELD)
	m.mission += 2 * lending.ForecastS
	m.must(m.commit(&ledger.Command{Does: &ledger.Command_Cancel{Cancel: "idle"}}).Err)
	m.pass(returnEvery + time.Second)
	for satellite, wantJ := range []int64{shareJ, shareJ * 5 / 2} {
		if heldJ := m.ledger.Book().Balance(satellite, m.hour(4), 0).EnergyJ; heldJ != wantJ {
			t.Errorf("it holds %d J of satellite %d, want %d", heldJ, satellite, wantJ)
		}
	}
}
