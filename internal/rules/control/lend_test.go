package control

import (
	"errors"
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

func asking(wants ...*msg.Want) *msg.Ask { return &msg.Ask{Wants: wants} }

// everyOther names every other second of an hour.
func everyOther(hour int64) (spans []*msg.Span) {
	for at := hour * hourS; at < (hour+1)*hourS; at += 2 {
		spans = append(spans, &msg.Span{Start: at, End: at + 1})
	}
	return spans
}

func TestALenderPacesEachBorrowerByWhatItsAsksCost(t *testing.T) {
	m := threeNations(t)
	for name, c := range map[string]struct {
		ask         *msg.Ask
		least, most int // in ten seconds
	}{
		"one want":       {asking(new(msg.Want)), 1900, 2000},
		"the most wants": {asking(slices.Repeat([]*msg.Want{{}}, MaxWants)...), 300, 400},
		"scraps":         {asking(slices.Repeat([]*msg.Want{{Time: everyOther(0)}}, 8)...), 40, 60},
	} {
		b, now, admitted := NewBroker(m.charter), time.Duration(0), 0
		for ; now < 10*time.Second; admitted++ {
			now += b.Admit(now, 1, c.ask)
		}
		if admitted < c.least || admitted > c.most {
			t.Errorf("%s: %d asks were read, want %d to %d", name, admitted, c.least, c.most)
		}
		if wait := b.Admit(now, 2, c.ask); wait != 0 {
			t.Errorf("%s: another borrower waits %v", name, wait)
		}
	}
}

func TestAskingForEveryOtherSecondMakesNoScraps(t *testing.T) {
	m := threeNations(t)
	runs := len(m.ledger.Free(0, m.hour(4)).Time)
	m.lend(1, asking(&msg.Want{Hour: m.hour(4), Time: everyOther(m.hour(4))}))
	if deeds := m.ledger.Book().Deeds(0, m.hour(4)); len(deeds) != 1 || len(deeds[0].Time) > runs {
		t.Errorf("of %d runs it made %d deeds, and the first has %d", runs, len(deeds), len(deeds[0].Time))
	}
}

func TestSenselessWantsGetNothing(t *testing.T) {
	m := threeNations(t)
	answer := m.lend(1, asking(
		new(msg.Want), &msg.Want{Satellite: -1, Hour: m.hour(4), EnergyJ: 1}, &msg.Want{Satellite: 6, Hour: m.hour(4), EnergyJ: 1},
		&msg.Want{Hour: m.hour(-1), EnergyJ: 1}, &msg.Want{Hour: m.hour(73), EnergyJ: 1}, &msg.Want{Hour: math.MaxInt64, EnergyJ: 1},
		&msg.Want{Hour: m.hour(4), EnergyJ: math.MinInt64, StorageMb: -1, Time: []*msg.Span{{Start: math.MaxInt64, End: math.MinInt64}, {End: 9}}},
	))
	if len(answer.Deeds) > 0 || m.ledger.LastDeed() > 0 {
		t.Errorf("it gave %v", answer.Deeds)
	}
	if _, err := m.broker.Lend(m.view(), 1, &msg.Ask{LastDeed: 1}); !errors.Is(err, ErrBehind) {
		t.Errorf("a borrower that has a deed of ours which we lack got: %v", err)
	}
}

func TestAnAnswerCanBeDecodedHoweverScrappyTheLendersSeconds(t *testing.T) {
	m := threeNations(t)
	slot := escrow.Slot{Hour: m.hour(4)}
	for _, giver := range m.members[1:] {
		scraps := lending.BundleOf(&msg.Want{Time: everyOther(slot.Hour)}, slot.Hour).Intersect(giver.ledger.Free(0, slot.Hour))
		m.commit(&ledger.Command{Does: &ledger.Command_Settle{Settle: &ledger.Settle{Deeds: []*msg.Signed{giver.forge(1, 0, slot, scraps)}}}})
	}
	answer := m.lend(1, asking(slices.Repeat([]*msg.Want{{Hour: slot.Hour}}, MaxWants)...))
	m.must(msg.Decode(msg.Encode(answer), new(msg.Answer)))
}

func TestALenderKeepsWhatItExpectsToNeedOnlyFromGuesses(t *testing.T) {
	m := threeNations(t)
	for i := range 20 {
		m.order(m.wanting(fmt.Sprint(i), 1000))
	}
	guess := &msg.Want{Hour: m.hour(4), EnergyJ: shareJ, Ahead: true}
	if m.lend(1, asking(guess)); m.ledger.FreeBudget(0, m.hour(4)).EnergyJ != 20*1000 {
		t.Errorf("it kept %v for the next 20 orders", m.ledger.FreeBudget(0, m.hour(4)))
	}
	one := testing.AllocsPerRun(1, func() { _, _ = m.broker.Lend(m.view(), 1, asking(&msg.Want{Hour: guess.Hour})) })
	if again := testing.AllocsPerRun(1, func() { _, _ = m.broker.Lend(m.view(), 1, asking(guess)) }); again > 2*one {
		t.Errorf("a second guess takes %v allocations, and a plain want %v, so the forecast was made again", again, one)
	}
	if m.lend(1, asking(&msg.Want{Hour: guess.Hour, EnergyJ: shareJ})); m.ledger.FreeBudget(0, m.hour(4)).EnergyJ != 0 {
		t.Errorf("it kept %v from an order that waits", m.ledger.FreeBudget(0, m.hour(4)))
	}
}

// A lender can make only so many deeds in a slot, which a second at a time would use up.
func TestAnHourCanBeBorrowedASecondAtATime(t *testing.T) {
	m := newAccord(t, charter.Size{Nations: 2, Stations: 2, Satellites: 12}, 2).members[0]
	for i := range int64(hourS) {
		start := m.hour(3)*hourS + i*1009%hourS
		r := &ledger.Request{Id: fmt.Sprint(i), NotBefore: start, NotAfter: start + 1, DurationS: 1, Acknowledge: ledger.Request_IN_TURN}
		if m.order(r); m.told[r.Id].Order == nil {
			m.pass(2 * roundTrip)
		}
		m.expect(r.Id, msg.State_HELD)
	}
}

// Borrowers are told the terms, but may ignore them.
func TestALenderKeepsToItsOwnTerms(t *testing.T) {
	for name, c := range map[string]struct {
		policy      *ledger.Policy
		keptPercent int64
	}{
		"none":               {&ledger.Policy{}, 0},
		"a reserve":          {&ledger.Policy{ReservePercent: 10}, 10},
		"all in reserve":     {&ledger.Policy{ReservePercent: 100}, 100},
		"a barred partner":   {&ledger.Policy{RefusedPartners: []int32{1}}, 100},
		"a barred satellite": {&ledger.Policy{RefusedSatellites: []int32{0}}, 100},
	} {
		m := threeNations(t)
		c.policy.RetentionS = ledger.DefaultPolicy().RetentionS
		m.must(m.commit(&ledger.Command{Does: &ledger.Command_Policy{Policy: c.policy}}).Err)
		for range 2 {
			m.lend(1, asking(&msg.Want{Hour: m.hour(4), EnergyJ: 1 << 40, Time: []*msg.Span{{End: math.MaxInt64}}}))
		}
		if kept := m.ledger.Free(0, m.hour(4)); kept.Budget.EnergyJ != shareJ*c.keptPercent/100 || kept.Time.Len() != hourS/3*c.keptPercent/100 {
			t.Errorf("with %s it kept %d J and %d s, want %d%% of its share", name, kept.Budget.EnergyJ, kept.Time.Len(), c.keptPercent)
		}
	}
}

func FuzzAsk(f *testing.F) {
	lender := threeNations(f)
	hour := escrow.Hour(lender.hour(4))
	whole, senseless := &msg.Span{Start: hour.Start, End: hour.End}, &msg.Span{Start: 1 << 62, End: -1 << 62}
	f.Add(msg.Encode(asking(&msg.Want{Hour: lender.hour(4), EnergyJ: 1 << 62, Time: []*msg.Span{whole}})))
	f.Add(msg.Encode(asking(&msg.Want{Satellite: -1}, &msg.Want{Hour: lender.hour(4), StorageMb: -5, Time: []*msg.Span{senseless}})))
	f.Add(msg.Encode(asking(&msg.Want{Hour: lender.hour(4), Ahead: true, Fallbacks: []*msg.Fallback{
		{}, {Asked: whole, DurationS: 5, By: math.MaxInt64}, {Asked: senseless, DurationS: math.MaxInt64, By: math.MinInt64},
	}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		ask := new(msg.Ask)
		if msg.Decode(data, ask) != nil {
			return
		}
		loans, _ := lender.broker.Lend(lender.view(), 1, ask)
		for _, loan := range loans {
			if g := loan.GetGive(); g != nil {
				free := lender.ledger.Free(int(g.Satellite), g.Hour)
				unheld := func(s *msg.Span) bool { return !free.Time.Covers(escrow.Run{Start: s.Start, End: s.End}) }
				if g.EnergyJ < 0 || g.StorageMb < 0 || g.EnergyJ > free.Budget.EnergyJ || slices.ContainsFunc(g.Time, unheld) {
					t.Errorf("it would give %v", g)
				}
			}
		}
		lender.broker.Answer(lender.view(), 1, ask, make([]ledger.Result, len(loans)))
	})
}
