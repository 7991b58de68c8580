package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// Its witnesses have the right time, and sign nothing for an hour that is a year ahead.
func TestADeedFromALeapThatWasUndoneStopsNoLending(t *testing.T) {
	const yearS = 365 * dayS
	w := newWorld(t)
	w.leap(2, yearS)
	w.must(w.give(2, &ledger.Give{Id: "early", Hour: (w.now+yearS)/hourS + 1, EnergyJ: 1}).Err)
	w.do(2, &ledger.Command{Does: &ledger.Command_Publish{Publish: &ledger.Publish{Stalled: []uint64{1}}}})
	w.must(w.setTime(2))
	if len(w.nations[2].Unsigned()) > 0 {
		t.Error("it goes on pleading for a deed that no witness may sign yet")
	}
	hour := w.now/hourS + 1
	w.must(w.give(2, &ledger.Give{Hour: hour, EnergyJ: 1}).Err)
	if w.must(w.hear(0, 2, false)); w.nations[0].Book().Balance(0, hour, 0).EnergyJ != w.charter.Share(0, 0).EnergyJ+1 {
		t.Error("the loan did not arrive")
	}
	w.wait(w.now + yearS - dayS)
	if w.plead(2); len(w.nations[2].Pending()) > 0 {
		t.Error("the gift is still pending as its hour comes near")
	}
	w.compareTwins()
}

// Nation 0 takes the deed's hour to be over, and so does not put it into its book until the time is set back.
func TestALeapLetsInNoDeedThatRestsOnTheReceiversUnpublishedOne(t *testing.T) {
	for _, written := range []bool{false, true} {
		w := newWorld(t)
		hour, shareJ := w.start/hourS+2, w.charter.Share(0, 0).EnergyJ
		give := func() {
			w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Id: "all", Receiver: 2, Hour: hour, EnergyJ: shareJ}}}).Err)
		}
		if written {
			give()
		}
		w.forgeDeed(&msg.Deed{Id: &msg.DeedID{Giver: 2, Mandate: 1, Number: 1}, Hour: hour, EnergyJ: shareJ, FundedBy: []*msg.DeedID{{Mandate: 1, Number: 1}}})
		w.leap(0, 6*hourS)
		w.must(w.hear(0, 2, false))
		w.must(w.setTime(0))
		give()
		if freeJ := w.nations[0].FreeBudget(0, hour).EnergyJ; freeJ != 0 {
			t.Errorf("its deed was written first: %t; nation 0 would grant %d J that it can't prove on board", written, freeJ)
		}
		w.compareTwins()
	}
}

// Nation 1's deed waits at nation 2 for nation 0's, which comes while nation 2 takes their hour to be over.
func TestADeedThatCreditsOnceALeapIsUndoneIsShownAsArrived(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+2, w.charter.Share(0, 1).EnergyJ
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000}).Err)
	w.must(w.hear(1, 0, false))
	passed := w.give(1, &ledger.Give{Id: "b", Receiver: 2, Hour: hour, EnergyJ: shareJ + 500})
	w.must(passed.Err)
	w.must(w.hear(2, 1, false))
	w.leap(2, 6*hourS)
	w.must(w.hear(2, 0, false))
	w.must(w.setTime(2))
	w.must(w.hear(1, 2, false))
	gainedJ := w.nations[2].Book().Balance(0, hour, 2).EnergyJ - w.charter.Share(0, 2).EnergyJ
	if inTransit := w.nations[1].InTransit(passed.Deed); gainedJ != shareJ+500 || inTransit {
		t.Errorf("nation 2 has gained %d J, and to its giver the deed is in transit: %t", gainedJ, inTransit)
	}
	w.compareTwins()
}

// Nation 1's deed waits at nation 2 for nation 0's, which has still not come when nation 2's leap is undone.
func TestALeapShowsNoWaitingDeedAsArrived(t *testing.T) {
	w := newWorld(t)
	hour, shareJ := w.start/hourS+2, w.charter.Share(0, 1).EnergyJ
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000}).Err)
	w.must(w.hear(1, 0, false))
	passed := w.give(1, &ledger.Give{Id: "b", Receiver: 2, Hour: hour, EnergyJ: shareJ + 500})
	w.must(passed.Err)
	w.must(w.hear(2, 1, false))
	w.leap(2, 6*hourS)
	w.must(w.setTime(2))
	w.must(w.hear(1, 2, false))
	gainedJ := w.nations[2].Book().Balance(0, hour, 2).EnergyJ - w.charter.Share(0, 2).EnergyJ
	if inTransit := w.nations[1].InTransit(passed.Deed); gainedJ != 0 || !inTransit {
		t.Errorf("nation 2 has gained %d J, and to its giver the deed is in transit: %t", gainedJ, inTransit)
	}
}

// passOn has nation 1 give nation 2 a deed that rests on one of nation 0's. Nation 2 has heard of neither.
func (w *world) passOn(hour int64) (inTransit func() bool) {
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: hour, EnergyJ: 1000}).Err)
	w.must(w.hear(1, 0, false))
	passed := w.give(1, &ledger.Give{Id: "b", Receiver: 2, Hour: hour, EnergyJ: w.charter.Share(0, 1).EnergyJ + 500})
	w.must(passed.Err)
	return func() bool {
		w.must(w.hear(1, 2, false))
		return w.archive(1).InTransit(passed.Deed)
	}
}

func TestADeedThatComesDuringALeapArrivesOnlyOnceItCredits(t *testing.T) {
	w := newWorld(t)
	inTransit := w.passOn(w.start/hourS + 2)
	w.leap(2, 6*hourS)
	w.must(w.hear(2, 1, false))
	if w.must(w.setTime(2)); !inTransit() {
		t.Error("it is shown as arrived, and has credited nobody")
	}
	if w.must(w.hear(2, 0, false)); inTransit() {
		t.Error("it has credited nation 2, and is still in transit")
	}
	w.compareTwins()
}

// A ledger can't tell an outage from a leap.
func TestAfterAnOutageADeedArrivesWithWhatItRestsOnOrWhenItsHourIsSurelyOver(t *testing.T) {
	for name, c := range map[string]struct {
		earlierS, waitS int64 // an earlier outage, and how long nation 0's deed stays away
	}{
		"the other deed comes":                   {},
		"it never does":                          {waitS: 4 * hourS},
		"it never does, after an earlier outage": {earlierS: 20 * dayS, waitS: 4*dayS + 2*hourS},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			outage := func(lengthS int64) {
				w.now += lengthS
				w.leap(2, 0)
				w.wait(w.now)
			}
			outage(c.earlierS)
			inTransit := w.passOn(w.now/hourS + 2)
			w.must(w.hear(2, 1, false))
			if outage(6 * hourS); !inTransit() {
				t.Error("it is shown as arrived, though the time may yet be set back")
			}
			if w.wait(w.now + c.waitS); c.waitS == 0 {
				w.must(w.hear(2, 0, false))
			}
			if inTransit() {
				t.Error("it is still in transit")
			}
			w.compareTwins()
		})
	}
}
