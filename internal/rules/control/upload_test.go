package control_test

import (
	"testing"
	"time"

	"accord.example/boreal/internal/rules/escrow"
)

// upload sends nation 0 an order for the first two seconds of each of some of nation 1's blocks, with a pause after each.
func (a *accord) upload(blocks escrow.Runs, pause time.Duration) (desks []*desk) {
	a.T.Helper()
	for _, block := range blocks {
		r := a.Request(2, 0)
		r.NotBefore, r.NotAfter = block.Start, block.Start+2
		desks = append(desks, a.send(0, false, r)...)
		a.run(pause)
	}
	a.await(desks...)
	for _, d := range desks {
		if !d.granted() {
			a.T.Fatalf("an order is %v", d.Order)
		}
	}
	return desks
}

func TestAPlanThatComesOrderByOrderBorrowsItsHourAtOnce(t *testing.T) {
	a := newAccordOf(t, 2)
	desks := a.upload(a.Nations[1].Ledger.Free(0, a.Slot.Hour).Time[1:71], 4*time.Millisecond)
	if deeds := len(a.Nations[0].Ledger.Book().Deeds(0, a.Slot.Hour)); deeds > 30 || desks[len(desks)-1].waited > commitTime {
		t.Errorf("it took %d deeds, and its last order waited for %v", deeds, desks[len(desks)-1].waited)
	}
}

func TestScatteredOrdersBorrowOnlyTheirOwnSeconds(t *testing.T) {
	a := newAccordOf(t, 7)
	before := a.Nations[1].Ledger.Free(0, a.Slot.Hour).Time
	a.upload(before[1:11], roundTrip)
	if lentS := before.Len() - a.Nations[1].Ledger.Free(0, a.Slot.Hour).Time.Len(); lentS != 20 {
		t.Errorf("ten orders of two seconds borrowed %d", lentS)
	}
}

func TestALenderSoonGetsItsHomeSecondsBackAfterAPlan(t *testing.T) {
	a := newAccordOf(t, 2)
	before := a.Nations[1].Ledger.Free(0, a.Slot.Hour).Time
	a.upload(before[1:71], 4*time.Millisecond)
	for range 12 {
		a.Wait(10)
		a.run(10 * time.Second)
	}
	if leftS := a.Nations[1].Ledger.Free(0, a.Slot.Hour).Time.Len(); leftS < before.Len()/3 {
		t.Errorf("two minutes after a plan of 140 s, its lender has %d s of %d", leftS, before.Len())
	}
}
