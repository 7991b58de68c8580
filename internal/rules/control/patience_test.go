package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// justBack has the only lender come back from a cut, and answer every want alike.
func justBack(t *testing.T, spare *msg.Spare) *accord {
	a := newAccordOf(t, 2)
	a.cutOff(1)
	a.run(4 * time.Second)
	a.heal(1)
	a.leaders[1].answers = func(*msg.Ask) *msg.Answer { return &msg.Answer{Spare: []*msg.Spare{spare}} }
	a.run(3 * time.Second)
	return a
}

func TestALenderThatWasJustDownGetsFiveSecondsFromAllLeadersTogether(t *testing.T) {
	a := justBack(t, &msg.Spare{Later: true})
	a.after(3*time.Second, func() { a.leaders[0].elections++ })
	if d := a.order(0, a.beyondShare(1)); !d.Order.Retryable() || d.waited < 5*time.Second || d.waited > 6*time.Second {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestNoRunOfElectionsPutsOffTheAnswerToAnOrderWhoseLenderFalters(t *testing.T) {
	a := justBack(t, &msg.Spare{Later: true})
	for at := 800 * time.Millisecond; at < 12*time.Second; at += 800 * time.Millisecond {
		a.after(at, func() { a.leaders[0].elections++ })
	}
	if d := a.order(0, a.beyondShare(1)); !d.Order.Retryable() || d.waited < 5*time.Second || d.waited > 6*time.Second {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestALenderThatFaltersWhileAnotherIsDownGetsFiveSeconds(t *testing.T) {
	a := newAccordOf(t, 4)
	a.Away(3)
	a.Partners[1].State = health.Unknown
	a.after(time.Second, func() { a.heal(1) })
	a.leaders[1].answers = func(*msg.Ask) *msg.Answer { return &msg.Answer{Spare: []*msg.Spare{{Later: true}}} }
	if d := a.order(0, a.requestFor(a.freeTime(1)[3].Start, 5)); !d.Order.Retryable() || d.waited < 5*time.Second || d.waited > 6*time.Second {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}

func TestAnOrderWaitsLongerForThePublishedDeedOfALenderThatWasJustDown(t *testing.T) {
	a := justBack(t, &msg.Spare{LastDeed: 1})
	a.after(9*time.Second, func() { a.Give(1, []*ledger.Give{{Hour: a.Slot.Hour, EnergyJ: 1}}) })
	if d := a.order(0, a.beyondShare(1)); !d.granted() {
		t.Errorf("after %v, the order is %v", d.waited, d.Order)
	}
}
