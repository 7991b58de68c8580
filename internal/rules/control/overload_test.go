package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// bring passes nation 1 an ask of nation 0's, and returns where its answer will be.
func (a *accord) bring(want *msg.Want) (call uint64, answer **msg.Answer) {
	call, answer = uint64(len(a.calls)), new(*msg.Answer)
	a.calls = append(a.calls, func(given *msg.Answer) { *answer = given })
	a.leaders[1].step(a.leaders[1].controller, control.Asked{Call: call, Ask: &msg.Ask{Early: true, Wants: []*msg.Want{want}}})
	return call, answer
}

func TestASurveyShowsTheFloorWithNoCommit(t *testing.T) {
	a, spareJ := nearTheirFloors(t, 2)
	a.run(time.Second)
	before := len(a.leaders[1].commits)
	_, answer := a.bring(&msg.Want{Hour: a.Slot.Hour, Survey: true})
	a.run(time.Second)
	if commits := len(a.leaders[1].commits) - before; commits > 0 {
		t.Errorf("it took %d commits", commits)
	}
	if spare := (*answer).GetSpare(); len(spare) != 1 || spare[0].EnergyJ < spareJ/2 || spare[0].EnergyJ > 2*spareJ {
		t.Errorf("with about %d J above its floor, it says %v", spareJ, *answer)
	}
}

func TestNothingIsLentForAnAskWhoseCallerHasGone(t *testing.T) {
	a := newAccordOf(t, 2)
	gone, _ := a.bring(&msg.Want{Hour: a.Slot.Hour, EnergyJ: 1})
	_, answer := a.bring(&msg.Want{Satellite: 1, Hour: a.Slot.Hour, EnergyJ: 1})
	a.leaders[1].step(a.leaders[1].controller, control.HungUp{Call: gone})
	a.run(time.Second)
	if book := a.leaders[1].ledger.Book(); len(book.Deeds(0, a.Slot.Hour)) > 0 || len(book.Deeds(1, a.Slot.Hour)) != 1 || *answer == nil {
		t.Errorf("it has lent in %v, and answered the caller that waits with %v", book.Slots(), *answer)
	}
}

// The lender's witnesses sign nothing, so its promised deed never comes.
func TestRemindersBackOff(t *testing.T) {
	a := newSettledAccord(t, 7)
	a.shunned = map[escrow.Slot]bool{a.Slot: true}
	a.send(0, false, a.fromLender(1))
	a.run(time.Second)
	early := a.asks
	if a.run(3 * time.Second); early < 3 || a.asks-early < 2 || a.asks-early > 5 {
		t.Errorf("it asked %d times in the first second, and %d in the next three", early, a.asks-early)
	}
}
