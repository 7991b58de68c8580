package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/sovereign"
)

// seenIn returns an order, due in days, for a place that satellite 0 sees only once.
func (a *accord) seenIn(sighting escrow.Run, energyJ int64) *ledger.Request {
	r := a.place(0, energyJ)
	r.NotBefore, a.sightings = 0, []*ledger.Sighting{{Start: sighting.Start, End: sighting.End}}
	return r
}

func TestOnlyARoutineOrderLeavesALendersHomeSecondsAndItAsksForNone(t *testing.T) {
	for name, word := range map[string]func(a *accord, r *ledger.Request, home escrow.Run) (routine bool){
		"due in days": func(*accord, *ledger.Request, escrow.Run) bool { return true },
		"due in 12 hours": func(a *accord, r *ledger.Request, _ escrow.Run) bool {
			r.NotAfter = a.Now + 12*escrow.HourS
			return false
		},
		"planned for that hour": func(a *accord, r *ledger.Request, _ escrow.Run) bool {
			r.NotBefore, r.NotAfter = a.Now+3*escrow.HourS, a.Now+4*escrow.HourS
			return true
		},
		"pinned": func(_ *accord, r *ledger.Request, home escrow.Run) bool {
			r.NotBefore, r.NotAfter = home.Start, home.End+600
			return false
		},
		"urgent": func(_ *accord, r *ledger.Request, _ escrow.Run) bool {
			r.Urgent, r.Acknowledge = true, ledger.Request_NOW
			return false
		},
	} {
		a := newAccordOf(t, 2)
		homes := sovereign.HomeTime(a.Charter, a.Slot, 0)
		r := a.seenIn(homes[1], 0)
		routine := word(a, r, homes[1])
		if d := a.order(0, r); d.granted() == routine || d.Order.Retryable() || routine && a.asks > 0 {
			t.Errorf("%s: after %d asks, it is %v", name, a.asks, d.Order)
		}
		if d := a.order(0, a.seenIn(a.freeTime(1).Minus(homes)[1], 0)); !d.granted() {
			t.Errorf("%s: beside the home half, a routine order is %v", name, d.Order)
		}
	}
}

// The blanket takes every second that it can get of an hour, with margins and guesses.
func TestABlanketLeavesEveryLenderItsHomeHalf(t *testing.T) {
	for _, energyJ := range []int64{0, 3000} {
		a := newAccordOf(t, 4)
		var blanket []*ledger.Request
		for range 800 {
			blanket = append(blanket, a.seenIn(escrow.Hour(a.Slot.Hour), energyJ))
		}
		a.await(a.send(0, false, blanket...)...)
		for lender := 1; lender < len(a.Nations); lender++ {
			home, shareJ := sovereign.HomeTime(a.Charter, a.Slot, 0).Intersect(a.Nations[lender].Ledger.Book().Dealt(a.Slot, lender)), a.Charter.Share(0, lender).EnergyJ
			free := a.freeTime(lender)
			if len(home.Minus(free)) > 0 || a.FreeJ(lender) < shareJ/2 {
				t.Errorf("with %d J each, nation %d has lost %v, and has %d of %d J", energyJ, lender, home.Minus(free), a.FreeJ(lender), shareJ)
			}
			if energyJ == 0 && free.Len() > home.Len()*11/10 || energyJ > 0 && a.FreeJ(lender) > shareJ/2+energyJ {
				t.Errorf("with %d J each, nation %d has %d s and %d J left, which is more than its home half", energyJ, lender, free.Len(), a.FreeJ(lender))
			}
		}
	}
}

func TestAQueuedRoutineOrderBorrowsAHomeHalfOnceItIsPressing(t *testing.T) {
	a := newAccordOf(t, 2)
	r := a.seenIn(sovereign.HomeTime(a.Charter, a.Slot, 0)[1], 0)
	r.NotAfter, r.Queue = a.Now+13*escrow.HourS, true
	serial := a.order(0, r).Order.Serial
	if a.run(10 * time.Second); !a.Nations[0].Ledger.IsQueued(serial) {
		t.Fatal("it is not queued")
	}
	a.Wait(escrow.HourS)
	if a.run(10 * time.Second); a.Nations[0].Ledger.IsQueued(serial) || len(a.Nations[0].Ledger.Claimed(0, a.Slot.Hour).Time) == 0 {
		t.Error("it has no window, though it is due in 12 hours")
	}
}
