package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// giveBackAThiefsLoan has nation 1 give nation 0 what it had by a deed that nation 0's ledger never wrote.
func (w *world) giveBackAThiefsLoan(hour int64) (back *msg.Signed, inTransit func() bool) {
	thiefs := w.collude(0, msg.Encode(&msg.Deed{Id: &msg.DeedID{Mandate: 1, Number: 1}, Receiver: 1, Hour: hour, EnergyJ: 1000}))
	w.must(w.do(1, &ledger.Command{Does: &ledger.Command_Fetched{Fetched: &ledger.Fetched{Deeds: []*msg.Signed{thiefs}}}}).Err)
	given := w.give(1, &ledger.Give{Id: "back", Hour: hour, EnergyJ: w.charter.Share(0, 1).EnergyJ + 500})
	w.must(given.Err)
	return given.Deed.Signed, func() bool {
		w.must(w.hear(1, 0, false))
		return w.archive(1).InTransit(given.Deed)
	}
}

func (w *world) timesListed(n int, deed *msg.Signed) (times int) {
	for _, listed := range w.archive(n).Deeds(ledger.DeedPlace{}) {
		if string(listed.Body) == string(deed.Body) {
			times++
		}
	}
	return times
}

func TestADeedThatRestsOnAThiefsIsListedAndArrivesWithoutCreditOnceItsHourIsOver(t *testing.T) {
	for _, comes := range []string{"in time", "during a leap", "after its hour"} {
		t.Run(comes, func(t *testing.T) {
			w := newWorld(t)
			hour := w.start/hourS + 2
			back, inTransit := w.giveBackAThiefsLoan(hour)
			switch comes {
			case "in time":
				w.must(w.hear(0, 1, false))
			case "during a leap":
				w.leap(0, 6*hourS)
				w.must(w.hear(0, 1, false))
				w.must(w.setTime(0))
			}
			if reloaded := w.load(0, w.nations[0].store); len(w.nations[0].Book().Deeds(0, hour))+len(reloaded.Book().Deeds(0, hour)) > 0 {
				t.Error("it is in its receiver's book")
			}
			if !inTransit() {
				t.Error("it is shown as arrived before its hour, and has credited nobody")
			}
			w.wait((hour + 2) * hourS)
			w.must(w.hear(0, 1, false))
			if times := w.timesListed(0, back); inTransit() || times != 1 {
				t.Errorf("it is in transit: %t, and its receiver lists it %d times", inTransit(), times)
			}
			w.compareTwins()
		})
	}
}

// Nation 0 then publishes a deed under the thief's number.
func TestADeedThatIsSetAsideCreditsNothingAtARestartAndIsListedOnce(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	back, _ := w.giveBackAThiefsLoan(hour)
	w.must(w.hear(0, 1, false))
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Give{Give: &ledger.Give{Id: "own", Receiver: 1, Hour: hour, EnergyJ: 1000}}}).Err)
	w.plead(0)
	if gotJ, wantJ := w.load(0, w.nations[0].store).Book().Balance(0, hour, 0).EnergyJ, w.charter.Share(0, 0).EnergyJ-1000; gotJ != wantJ {
		t.Errorf("after a restart nation 0 holds %d J, not %d", gotJ, wantJ)
	}
	w.forge(1, msg.Encode(&msg.Notice{About: &msg.Notice_Deed{Deed: w.collude(1, back.Body)}}))
	w.must(w.hear(0, 1, false))
	if times := w.timesListed(0, back); times != 1 {
		t.Errorf("nation 0 lists it %d times", times)
	}
	w.compareTwins()
}

// Only the thief has said that it arrived, and that word goes with its fork.
func TestADeedThatOnlyAThiefReceivedIsInTransitAgainUntilItsHourIsOver(t *testing.T) {
	w := newWorld(t)
	hour := w.start/hourS + 2
	_, inTransit := w.giveBackAThiefsLoan(hour)
	deeds := w.nations[1].Book().Deeds(0, hour)
	back, heldJ := deeds[len(deeds)-1], w.nations[1].Book().Balance(0, hour, 1).EnergyJ
	arrival := &msg.Arrival{Hour: hour, Giver: 1, Deed: back.ID.Number}
	w.must(w.hearThief(1, &msg.Notice{About: &msg.Notice_Heard{Heard: &msg.Heard{Arrivals: []*msg.Arrival{arrival}}}}))
	if w.archive(1).InTransit(back) {
		t.Fatal("the thief's word was not taken")
	}
	if w.disown(); !inTransit() {
		t.Error("the deed is shown as arrived, though the nation lacks it")
	}
	if nowJ := w.nations[1].Book().Balance(0, hour, 1).EnergyJ; nowJ != heldJ {
		t.Errorf("its giver held %d J, and now %d", heldJ, nowJ)
	}
	w.must(w.hear(0, 1, false))
	for w.now < (hour+2)*hourS {
		w.wait(w.now + 600)
	}
	if w.must(w.hear(0, 1, false)); inTransit() {
		t.Error("it is still in transit after its hour")
	}
}
