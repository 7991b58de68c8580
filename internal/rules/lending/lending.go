// Package lending works out which partners to ask for quota, and what to give when asked. Package control decides
// when.
//
// Nothing here can break a promise: whatever this package says, the ledger gives only what is free, and keeps the
// nation's floor. A wrong guess costs a refusal or a wait. The package has no clock, socket or goroutine.
//
// Start with View, in this file, which says what each nation has free. Then:
//   - market.go and choose.go book an order against all that quota, as one central scheduler would. The partners'
//     part of the booking is what must be borrowed.
//   - forecast.go books the orders that are expected in the same way, to borrow ahead of need.
//   - give.go is the lender's side, and returns.go gives unused loans back.
//   - sightings.go picks the passes in which to try an order that names a place.
//   - holdings.go works out what partners hold, from their deeds.
package lending

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A Mirror says what partners have claimed, given and received, as last heard.
type Mirror interface {
	DeedSource
	LastDeed(giver int) uint64
	Heard(receiver, giver int) uint64
	Used(nation, satellite int, hour int64) mirror.Use
	Claimed(nation, satellite int, hour int64) escrow.Runs
}

// A View is what one replica knows of the Accord. The ledger must not change during a call.
type View struct {
	Ledger   *ledger.Ledger
	Mirror   Mirror
	Holdings *Holdings
	// Hears reports whether a partner's news is fresh, so that it is worth asking. Relayed reports
	// whether that news comes only through a third nation.
	Hears, Relayed func(nation int) bool
}

// Obstacle says what keeps a partner from lending to us on a satellite, or UNKNOWN if nothing does.
func (v View) Obstacle(lender, satellite int) ledger.Shortage_Cause {
	switch l := v.Ledger; {
	case !v.live(lender, satellite) || l.Opposes(lender, satellite):
		return ledger.Shortage_REVOKED
	case v.bars(lender, l.Nation(), satellite):
		return ledger.Shortage_POLICY
	case !v.Hears(lender):
		return ledger.Shortage_CUT_OFF
	}
	return ledger.Shortage_UNKNOWN
}

// Offer is what a partner would lend us of a slot, according to the mirror.
func (v View) Offer(lender int, slot escrow.Slot, seconds bool) escrow.Bundle {
	if v.Obstacle(lender, slot.Satellite) != ledger.Shortage_UNKNOWN {
		return escrow.Bundle{}
	}
	return v.Spare(lender, slot, seconds)
}

func (v View) live(nation, satellite int) bool {
	_, live := v.Ledger.Mandates().Current(nation, satellite)
	return live
}

func (v View) bars(lender, borrower, satellite int) bool {
	terms := v.Ledger.Terms(lender)
	return slices.Contains(terms.RefusedPartners, int32(borrower)) || slices.Contains(terms.RefusedSatellites, int32(satellite))
}

// lendsTo reports whether we would lend to a partner on a satellite.
func (v View) lendsTo(borrower, satellite int) bool {
	self := v.Ledger.Nation()
	return v.live(self, satellite) && v.live(borrower, satellite) && !v.bars(self, borrower, satellite)
}

// Free is what a nation holds of a slot and has not claimed. It is exact for our own nation, and as last heard for a
// partner. Seconds cost far more to work out than the budget, so this and similar functions leave them out unless
// seconds is true.
func (v View) Free(nation int, slot escrow.Slot, seconds bool) (free escrow.Bundle) {
	l := v.Ledger
	switch own := nation == l.Nation(); {
	case own && seconds:
		return l.Free(slot.Satellite, slot.Hour)
	case own:
		return escrow.Bundle{Budget: l.FreeBudget(slot.Satellite, slot.Hour)}
	case l.Mandates().Frozen(nation, slot): // it can't tell what it holds, and lends none of it
		return free
	case seconds:
		free.Time = v.held(nation, slot).Minus(v.Mirror.Claimed(nation, slot.Satellite, slot.Hour))
		if closed := l.Closed(slot.Satellite); len(closed) > 0 {
			free.Time = free.Time.Minus(closed)
		}
	}
	used := v.Mirror.Used(nation, slot.Satellite, slot.Hour)
	free.Budget = escrow.Excess(v.Balance(nation, slot), charter.Budget{EnergyJ: used.EnergyJ, StorageMB: used.StorageMB})
	return free
}

// Spare is what a nation has Free, less the reserve that its policy sets. The reserve is taken from the end of the
// hour, because the nation's lane is least likely to have passed those seconds.
func (v View) Spare(nation int, slot escrow.Slot, seconds bool) escrow.Bundle {
	l := v.Ledger
	if nation == l.Nation() && l.Frozen(slot) {
		return escrow.Bundle{}
	}
	spare, percent := v.Free(nation, slot, seconds), l.Terms(nation).ReservePercent
	if percent == 0 {
		return spare
	}
	spare.Budget = escrow.Excess(spare.Budget, l.Reserve(slot, nation))
	keptS := l.Charter().PartOf(slot.Satellite, nation, slot.Hour, escrow.HourS) * percent / 100
	for last := len(spare.Time) - 1; last >= 0 && keptS > 0; last-- {
		run := spare.Time[last]
		spare.Time.Remove(escrow.Run{Start: run.End - min(run.Len(), keptS), End: run.End})
		keptS -= run.Len()
	}
	return spare
}

// Spans converts runs to the form that messages use.
func Spans(runs escrow.Runs) (spans []*msg.Span) {
	for _, run := range runs {
		spans = append(spans, &msg.Span{Start: run.Start, End: run.End})
	}
	return spans
}

// An Amount is quota as it appears in a partner's message, unchecked.
type Amount interface {
	GetTime() []*msg.Span
	GetEnergyJ() int64
	GetStorageMb() int64
}

// BundleOf converts an amount to a Bundle. It clamps the budget, and drops seconds that are out of order or outside
// the hour.
func BundleOf(amount Amount, hour int64) escrow.Bundle {
	const most = 1 << 40 // far from overflow
	b := escrow.Bundle{Budget: charter.Budget{EnergyJ: min(max(amount.GetEnergyJ(), 0), most), StorageMB: min(max(amount.GetStorageMb(), 0), most)}}
	rest := escrow.Hour(hour)
	for _, span := range amount.GetTime() {
		if run := (escrow.Run{Start: span.GetStart(), End: span.GetEnd()}).Clip(rest); run.Start < run.End {
			b.Time.Add(run)
			rest.Start = run.End
		}
	}
	return b
}
