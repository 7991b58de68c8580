package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// probe tells nation 0's ledger which stations are lost.
func (a *accord) probe(lost ...int32) {
	a.leaders[0].commit(&ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Probed: true, Unreachable: lost}}})
}

// The order needs a station and a loan. The stations come back at any moment, also between the proposal of its refusal and the commit.
func TestNoRefusalIsFinalThatWasJudgedWithoutAStationThatIsBack(t *testing.T) {
	for _, forAPlace := range []bool{false, true} {
		for backAfter := time.Duration(0); backAfter <= 2*commitTime; backAfter += commitTime / 4 {
			a := newAccordOf(t, 2)
			a.Slot.Hour = a.Now/escrow.HourS + 1
			r := a.beyondShare(1)
			if forAPlace {
				r = a.place(3, r.EnergyJ)
			}
			a.probe(0, 1)
			a.after(backAfter, func() { a.probe() })
			if d := a.order(0, r); !d.granted() && !d.Order.Retryable() {
				t.Errorf("with the stations back after %v, the order is refused for good: %v", backAfter, d.Order)
			}
		}
	}
}

// Nation 1 passes on what nation 2 gave it. Its deed comes at once, and nation 2's only later.
func TestAnAskIsNotSettledWhileItsLoanWaitsForAThirdNationsDeed(t *testing.T) {
	a := newAccordOf(t, 3)
	a.bar(2)
	lender, third, shareJ := a.leaders[1], a.leaders[2], a.FreeJ(1)
	lender.keeps, third.keeps = true, true
	give := func(giver *leader, receiver int32, energyJ int64) []*msg.Signed {
		giver.commit(&ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Id: "gift", Receiver: receiver, Hour: a.Slot.Hour, EnergyJ: energyJ}}})
		a.run(oneLoan)
		for _, d := range giver.ledger.Book().Deeds(0, a.Slot.Hour) {
			if d.ID.Giver == giver.index && !d.Pending() {
				return []*msg.Signed{d.Signed}
			}
		}
		t.Fatalf("nation %d has published no deed", giver.index)
		return nil
	}
	lender.commit(&ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Checked: true, Deeds: give(third, 1, 1000)}}})
	loan := give(lender, 0, shareJ+1000)
	lender.answers = func(*msg.Ask) *msg.Answer {
		return &msg.Answer{Deeds: loan, Spare: []*msg.Spare{{LastDeed: 1, Credits: 1}}}
	}
	a.after(4*time.Second, func() { a.Spread(2) })
	if d := a.order(0, a.beyondShare(1000)); !d.granted() || d.waited < 4*time.Second {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

// Nation 2 keeps no gap between its asks, and each is for a joule of another hour.
func TestANationThatAsksWithoutPauseHoldsUpNoOthersLoan(t *testing.T) {
	a := newAccordOf(t, 3)
	a.bar(2)
	lender, first := a.leaders[1], a.Slot.Hour
	for i := range int64(2000) {
		a.after(time.Duration(i)*time.Millisecond, func() {
			a.calls = append(a.calls, func(*msg.Answer) {})
			ask := &msg.Ask{Wants: []*msg.Want{{Hour: first + 20 + i%40, EnergyJ: 1, Ahead: i%3 == 0}}}
			lender.step(lender.controller, control.Asked{Call: uint64(len(a.calls) - 1), Borrower: 2, Ask: ask})
		})
	}
	for range 10 {
		if d := a.order(0, a.beyondShare(1)); !d.granted() || d.waited > oneLoan+roundTrip {
			t.Fatalf("after %v, the order is %v", d.waited, d.Order)
		}
		a.Slot.Hour++
	}
}

// Either lender could cover the order. Their heartbeats come, and their answers never do.
func TestAnOrderIsAnsweredThoughEachOfItsLendersLetsItsAsksRunOut(t *testing.T) {
	a := newAccordOf(t, 3)
	a.leaders[1].silent, a.leaders[2].silent = true, true
	if d := a.order(0, a.beyondShare(1)); !d.Order.Retryable() || d.waited > 11*time.Second {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestASurveyMakesNoDeed(t *testing.T) {
	a := newAccordOf(t, 2)
	var answer *msg.Answer
	ask := &msg.Ask{Wants: []*msg.Want{{Hour: a.Slot.Hour, EnergyJ: 1000, Survey: true}}}
	a.leaders[0].ask(control.Ask{Lender: 1, Ask: ask}, func(got *msg.Answer) { answer = got })
	if a.run(oneLoan); len(answer.GetSpare()) != 1 || answer.Spare[0].EnergyJ == 0 || a.Nations[1].Ledger.LastDeed(1) != 0 {
		t.Errorf("the answer is %v, and the lender's last deed %d", answer, a.Nations[1].Ledger.LastDeed(1))
	}
}
