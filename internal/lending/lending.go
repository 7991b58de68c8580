// Package lending decides whom to ask for quota, and what to give when asked.
//
// Quota should be there before the order is, so a nation asks ahead for what its
// forecast lacks (ahead.go). An order that is short all the same waits for one
// round of asks, unless nobody could lend (ask.go). Lenders keep what they expect
// to need, and have back what goes unused (give.go).
//
// Nothing here can break a promise: the ledger gives only what is free, whatever
// this package says. A wrong guess costs a refusal or a wait. The package has no
// clock, socket or goroutine.
package lending

import (
	"slices"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/mirror"
)

// A Mirror says what partners have claimed, as last heard.
type Mirror interface {
	Used(nation, satellite int, hour int64) mirror.Use
	Claimed(nation, satellite int, hour int64) escrow.Runs
}

// A View is what one replica knows of the Accord. The ledger must not change
// during a call.
type View struct {
	Ledger *ledger.Ledger
	Mirror Mirror
	Memory *Memory
	// Reachable reports whether an ask would get to a partner.
	Reachable func(nation int) bool
}

// lends reports whether one nation would lend to another on a satellite.
func (v View) lends(lender, borrower, satellite int) bool {
	_, mayGive := v.Ledger.Mandates().Current(lender, satellite)
	_, mayUse := v.Ledger.Mandates().Current(borrower, satellite)
	terms := v.Ledger.Terms(lender)
	return lender != borrower && mayGive && mayUse &&
		!slices.Contains(terms.RefusedPartners, int32(borrower)) && !slices.Contains(terms.RefusedSatellites, int32(satellite))
}

// hasLent reports whether a nation holds less of a slot's budget than its share.
func (v View) hasLent(nation int, slot escrow.Slot) bool {
	return !escrow.Covers(v.Ledger.Book().Balance(slot.Satellite, slot.Hour, nation), v.Ledger.Charter().Share(slot.Satellite, nation))
}

// hasBorrowed reports whether it holds more.
func (v View) hasBorrowed(nation int, slot escrow.Slot) bool {
	return !escrow.Covers(v.Ledger.Charter().Share(slot.Satellite, nation), v.Ledger.Book().Balance(slot.Satellite, slot.Hour, nation))
}

// freeBudget is the energy and storage that a nation holds and has not claimed:
// exactly for our own, and as last heard for a partner.
func (v View) freeBudget(nation int, slot escrow.Slot) charter.Budget {
	if nation == v.Ledger.Nation() {
		return v.Ledger.FreeBudget(slot.Satellite, slot.Hour)
	}
	used := v.Mirror.Used(nation, slot.Satellite, slot.Hour)
	balance := v.Ledger.Book().Balance(slot.Satellite, slot.Hour, nation)
	return escrow.Excess(balance, charter.Budget{EnergyJ: used.EnergyJ, StorageMB: used.StorageMB})
}

// freeTime is the same for seconds.
func (v View) freeTime(nation int, slot escrow.Slot) escrow.Runs {
	if nation == v.Ledger.Nation() {
		return v.Ledger.Free(slot.Satellite, slot.Hour).Time
	}
	held := v.Ledger.Book().Held(slot.Satellite, slot.Hour, nation)
	ahead := escrow.Run{Start: v.Ledger.Now(), End: escrow.Hour(slot.Hour).End}
	return held.Minus(v.Mirror.Claimed(nation, slot.Satellite, slot.Hour)).Within(ahead)
}

// spareBudget is what a nation has free above its reserve.
func (v View) spareBudget(nation int, slot escrow.Slot) charter.Budget {
	return escrow.Excess(v.freeBudget(nation, slot), v.Ledger.Reserve(slot.Satellite, nation))
}

// spareTime is a nation's free seconds but for its reserve, which is the last of
// them: those are the ones that its own lane can least have passed. Lender and
// borrower both work it out this way.
func (v View) spareTime(nation int, slot escrow.Slot) escrow.Runs {
	var dealtS int64
	hour := escrow.Hour(slot.Hour)
	for block := range v.Ledger.Charter().Dealt(slot.Satellite, nation, hour.Start, hour.End) {
		dealtS += block.End - block.Start
	}
	free := v.freeTime(nation, slot)
	return first(free, free.Len()-dealtS*v.Ledger.Terms(nation).ReservePercent/100)
}

// first returns the earliest so many seconds of a set.
func first(runs escrow.Runs, seconds int64) (taken escrow.Runs) {
	for _, run := range runs {
		if seconds <= 0 {
			break
		}
		run.End = run.Start + min(run.Len(), seconds)
		taken.Add(run)
		seconds -= run.Len()
	}
	return taken
}
