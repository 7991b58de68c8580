package lending

import (
	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/msg"
)

const (
	// A nation asks ahead when it would run short within soonS, and then for enough
	// to last aheadS. A wider gap means fewer asks, but whoever asks first then gets
	// the whole of each new hour.
	soonS  = 450
	aheadS = 900
	// worthPerMille is the part of a satellite's hour that must be lacking for a
	// round of asks to be worth it. Less is left to the orders that meet it.
	worthPerMille = 25
)

// RunsShort reports whether the orders to expect on a satellite will soon lack
// quota that partners could lend.
func (v View) RunsShort(satellite int) bool {
	lacking := v.rehearse(satellite, soonS)
	if lacking.helped < 2 {
		return false
	}
	var total escrow.Bundle
	var seconds int64
	for _, wants := range lacking.wants {
		for _, want := range wants {
			total.Budget, seconds = escrow.Plus(total.Budget, want.Budget), seconds+want.Time.Len()
		}
	}
	// Seconds count double: an order that lacks them needs just those, and waits.
	return v.worthHaving(satellite, total.Budget) || worth(2*seconds, escrow.HourS)
}

func (v View) worthHaving(satellite int, b charter.Budget) bool {
	whole := v.Ledger.Charter().Satellites[satellite].Budget
	return worth(b.EnergyJ, whole.EnergyJ) || worth(b.StorageMB, whole.StorageMB)
}

func worth(part, whole int64) bool { return part > 0 && part*1000 >= whole*worthPerMille }

// AskAhead adds to asks, by lender, what the orders to expect on a satellite
// will lack.
func (v View) AskAhead(satellite int, asks map[int]*msg.Ask) {
	for lender, more := range v.rehearse(satellite, aheadS).Asks() {
		if asks[lender] == nil {
			asks[lender] = &msg.Ask{Ahead: true}
		}
		wants := append(asks[lender].Wants, more.Wants...)
		asks[lender].Wants = wants[:min(len(wants), MaxWants)]
	}
}

// rehearse books the expected orders as if they had come. That one device covers
// time, energy and storage, narrow ranges, the lane, and orders that need several
// lenders, with no model of its own for any of them.
func (v View) rehearse(satellite int, withinS int64) *Round {
	round := &Round{view: v, ahead: true}
	if expected := v.Memory.expect(v.Ledger, satellite, withinS); len(expected) >= 2 {
		for i := range expected {
			round.Add(expected[i : i+1])
		}
	}
	return round
}
