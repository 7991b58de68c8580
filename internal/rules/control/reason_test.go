package control_test

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

func TestARefusalNamesWhatPartnersLackToo(t *testing.T) {
	a := newAccordOf(t, 3)
	taken := a.order(1, a.Request(5, 0)).Order.Window()
	a.Submit(0, a.Request(1, a.FreeJ(0)))
	r := a.Request(5, 1000)
	r.NotBefore, r.NotAfter = taken.Start, taken.End
	if reason := a.order(0, r).Order.Reason; reason != msg.Reason_NO_TIME {
		t.Errorf("its seconds are taken and partners have energy, but it is refused for %v", reason)
	}
	r = a.Request(5, 1000)
	r.StorageMb = a.Charter.Satellites[0].Budget.StorageMB + 1
	if reason := a.order(0, r).Order.Reason; reason != msg.Reason_NO_STORAGE {
		t.Errorf("nobody has its storage and partners have energy, but it is refused for %v", reason)
	}
}

func TestAQueuedOrdersReasonFollowsWhatPartnersLack(t *testing.T) {
	a := newAccordOf(t, 2)
	first := a.order(1, a.Request(5, 0)).Order
	a.Submit(0, a.Request(1, a.FreeJ(0)))
	r := a.Request(5, 1000)
	r.NotBefore, r.NotAfter, r.Queue = first.Start, first.Window().End, true
	expect := func(when string, reason msg.Reason) {
		if o := a.order(0, r).Order; o.State != msg.State_QUEUED || o.Reason != reason {
			t.Errorf("%s, the order is %v", when, o)
		}
	}
	expect("at first", msg.Reason_NO_TIME)
	a.Do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: new(ledger.Tick)}})
	expect("after the ledger's next try", msg.Reason_NO_TIME)
	a.run(time.Second) // in which it may borrow ahead
	for i := range a.Nations {
		a.Submit(i, a.Request(1, a.FreeJ(i)))
	}
	a.Do(1, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: first.Request.Id}})
	a.run(2 * time.Second)
	expect("once the seconds are free and the energy is gone", msg.Reason_NO_ENERGY)
}

// relay is the fleet's only one, so a lender's floor for relays lies all on it.
const relay = 5

func (a *accord) onRelay(start, durationS, energyJ int64) *ledger.Request {
	r := a.requestFor(start, durationS)
	r.Satellite, r.EnergyJ = relay, energyJ
	return r
}

// A relay's block holds just one order of 60 s, so any second of it costs the floor one such order.
func TestALenderWithEnergyToSpareKeepsAQuarterOfItsBlocksOfARelayWhole(t *testing.T) {
	a := newAccordOf(t, 7)
	hour, all := escrow.Hour(a.Slot.Hour), a.Request(1, a.Charter.Share(relay, 0).EnergyJ)
	all.Satellite = relay
	a.Submit(0, all)
	var reasons []msg.Reason
	for block := range a.Charter.Dealt(relay, 1, hour.Start, hour.End) {
		if a.asks = 0; block.End-block.Start == 60 {
			if reasons = append(reasons, a.order(0, a.onRelay(block.Start+20, 4, 4)).Order.Reason); a.asks != 1 {
				t.Errorf("order %d took %d asks", len(reasons), a.asks)
			}
		}
	}
	if want := append(make([]msg.Reason, 6), msg.Reason_NO_TIME, msg.Reason_NO_TIME); !slices.Equal(reasons, want) {
		t.Errorf("orders in each of its blocks got %v", reasons)
	}
}

// Nothing goes back meanwhile, so whatever a lender would give after the race, it would have given during it.
func TestNoRaceForARelaysSecondsEndsInAFalseRefusal(t *testing.T) {
	seeds, atFloors := uint64(3), 0
	if os.Getenv("BOREAL_LONG") == "1" {
		seeds = 20
	}
	for seed := range seeds {
		a, random := newAccordOf(t, 7), rand.New(rand.NewPCG(seed, 0))
		slot, nations := escrow.Slot{Satellite: relay, Hour: a.Slot.Hour}, map[*desk]int{}
		for i := range 3 { // these must borrow energy too
			all := a.Request(1, a.Charter.Share(relay, i).EnergyJ)
			all.Satellite = relay
			a.Submit(i, all)
		}
		for range 100 {
			i := random.IntN(6)
			nations[a.send(i, false, a.onRelay(escrow.Hour(slot.Hour).Start+random.Int64N(escrow.HourS-4), 4, 4))[0]] = i
			a.run(time.Duration(random.IntN(20)) * time.Millisecond)
		}
		for d := range nations {
			a.await(d)
		}
		a.run(3 * roundTrip)
		for d, i := range nations {
			if d.granted() || d.Order.Retryable() {
				continue
			}
			window, freeS, lent := escrow.Run{Start: d.Order.Request.NotBefore, End: d.Order.Request.NotAfter}, int64(0), true
			for holder, n := range a.Nations {
				part := n.Ledger.Free(relay, slot.Hour).Time.Within(window)
				freeS, lent = freeS+part.Len(), lent && (holder == i || a.wouldLendTo(i, holder, slot, escrow.Bundle{Time: part}))
			}
			if freeS == window.Len() && lent || d.Order.Reason != msg.Reason_NO_TIME {
				t.Errorf("seed %d: nation %d was wrongly told %v", seed, i, d.Order)
			} else if freeS == window.Len() {
				atFloors++
			}
		}
	}
	if t.Log(atFloors, "refusals were for a floor"); atFloors == 0 {
		t.Error("no lender met its floor")
	}
}
