// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package ledger

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"accord.example/boreal/internal/compat/v40/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// The floor is what a lender keeps so that it can work alone, whatever borrowers ask. In each hour it keeps room for a
// part of the typical orders that its share would hold, on the imagers together and on the relays together.
//
// It is counted in orders, since scraps of seconds, or energy without seconds, are of no use. It is counted across the
// fleet, so that a crisis can still have all of one satellite. It is a part of the whole share, but only what the
// nation could still use alone counts towards it. The nation's own orders count as room, since they use it.

const (
	// The part kept is 1/nearFloor, or 1/farFloor of an hour that is more than farS away.
	nearFloor, farFloor = 4, 2
	farS                = 6 * escrow.HourS
	// Counting visits every satellite, so a count is saved, and changed by each deed, until it is recountS old.
	recountS = 120
)

// ErrFloor means that a loan would take the nation below its floor.
var ErrFloor = errors.New("the nation would keep too little of that hour across the fleet")

// typical has the lengths of everyday orders for each kind of satellite, and their cost a second. Each length has
// its own count, since a borrower could cut the runs so that just one length no longer fits.
var typical = map[charter.Kind]struct {
	shortestS, longestS int64
	perS                charter.Budget
}{
	charter.Imaging: {2, 8, charter.Budget{EnergyJ: 200, StorageMB: 100}},
	charter.Relay:   {10, 60, charter.Budget{EnergyJ: 50, StorageMB: 5}},
}

// addFitting adds to counts, so many times, how many typical orders of each length fit into some quota.
func addFitting(counts []int64, times int64, kind charter.Kind, quota escrow.Bundle) {
	orders := typical[kind]
	budgetS := max(0, min(quota.Budget.EnergyJ/orders.perS.EnergyJ, quota.Budget.StorageMB/orders.perS.StorageMB))
	for i := range counts {
		durationS, windows := orders.shortestS+int64(i), int64(0)
		for _, run := range quota.Time {
			if windows += run.Len() / durationS; windows*durationS >= budgetS {
				break
			}
		}
		counts[i] += times * min(windows, budgetS/durationS)
	}
}

// shareIfCutOff is the nation's share of a slot, with only those seconds in which it could still place an order if
// it were cut off now: under a live mandate, after its lane, and after a contact over its own stations.
func (l *Ledger) shareIfCutOff(slot escrow.Slot) escrow.Bundle {
	ln := &l.lanes[slot.Satellite]
	return l.shareFrom(slot, max(ln.end, l.ownContactEnd(ln)))
}

func (l *Ledger) shareFrom(slot escrow.Slot, from int64) (share escrow.Bundle) {
	if _, live := l.mandates.Current(l.self, slot.Satellite); !live {
		return share
	}
	hour := escrow.Hour(slot.Hour)
	for block := range l.charter.Dealt(slot.Satellite, l.self, min(max(hour.Start, from), hour.End), hour.End) {
		share.Time.Add(escrow.Run{Start: block.Start, End: block.End})
	}
	share.Budget = l.charter.Share(slot.Satellite, l.self)
	return share
}

// ownContactEnd is when the next contact over the nation's own stations ends, or else when its timetables do. A
// station that is down counts if no other will do, or an outage would leave no floor at all.
func (l *Ledger) ownContactEnd(ln *lane) int64 {
	end, soonest := l.totals.ScheduledTo*escrow.HourS, l.soonest()
	for _, c := range ln.contacts {
		if c.Start < soonest || !l.owns(c) {
			continue
		}
		if !l.unreachable[c.Station] {
			return c.End
		}
		end = min(end, c.End)
	}
	return max(end, soonest)
}

// kept returns what would be left of the nation's share of a slot after a gift. What partners have lent or given
// counts only as far as it repays their own loans. Otherwise one could make a gift that will fall or go back, and
// borrow the share in its place.
func (l *Ledger) kept(slot escrow.Slot, share escrow.Bundle, receiver int, gift escrow.Bundle) escrow.Bundle {
	if len(l.book.Deeds(slot.Satellite, slot.Hour)) == 0 && gift.Empty() {
		return share
	}
	lent := l.lent(slot)
	lent[receiver] = escrow.Plus(lent[receiver], gift.Budget)
	for _, out := range lent {
		share.Budget = escrow.Excess(share.Budget, escrow.NotNegative(out))
	}
	share.Time = share.Time.Intersect(l.book.Held(slot.Satellite, slot.Hour, l.self)).Minus(gift.Time)
	return share
}

// lent returns, by partner, what the nation has given it of a slot's budget, less what has come from it.
func (l *Ledger) lent(slot escrow.Slot) []charter.Budget {
	lent := make([]charter.Budget, len(l.charter.Nations))
	for _, d := range l.book.Deeds(slot.Satellite, slot.Hour) {
		if d.ID.Giver == l.self {
			lent[d.Receiver] = escrow.Plus(lent[d.Receiver], d.Budget)
		} else if d.Receiver == l.self && d.Standing == escrow.Honoured {
			lent[d.ID.Giver] = escrow.Minus(lent[d.ID.Giver], d.Budget)
		}
	}
	return lent
}

func (l *Ledger) floorKey(slot escrow.Slot) []byte {
	return key(floorPrefix, uint64(slot.Hour), uint64(l.charter.Satellites[slot.Satellite].Kind))
}

// savedCount returns nil unless a recent count is saved.
func (l *Ledger) savedCount(slot escrow.Slot) *FloorCount {
	if value, ok := l.store.Get(l.floorKey(slot)); ok {
		if count := decode(value, new(FloorCount)); count.CountedAt <= l.Now() && l.Now() < count.CountedAt+recountS {
			return count
		}
	}
	return nil
}

// floorCount returns the count for a slot's hour and kind of satellite.
func (l *Ledger) floorCount(slot escrow.Slot) *FloorCount {
	if count := l.savedCount(slot); count != nil {
		return count
	}
	kind := l.charter.Satellites[slot.Satellite].Kind
	lengths := typical[kind].longestS - typical[kind].shortestS + 1
	count := &FloorCount{CountedAt: l.Now(), Kept: make([]int64, lengths), Dealt: make([]int64, lengths)}
	for satellite := range l.charter.Satellites {
		if l.charter.Satellites[satellite].Kind == kind {
			other := escrow.Slot{Satellite: satellite, Hour: slot.Hour}
			share := l.shareIfCutOff(other)
			addFitting(count.Dealt, 1, kind, l.shareFrom(other, 0))
			addFitting(count.Kept, 1, kind, l.kept(other, share, l.self, escrow.Bundle{}))
		}
	}
	l.saveCount(slot, count)
	return count
}

// saveCount saves a count. After nil, the next loan counts afresh.
func (l *Ledger) saveCount(slot escrow.Slot, count *FloorCount) {
	if count == nil {
		l.store.Delete(l.floorKey(slot))
	} else {
		l.store.Set(l.floorKey(slot), msg.Encode(count))
	}
}

// countAfter returns the count as it would be after a gift, and whether the gift would take it below the floor.
// One that lowers no count never does.
func (l *Ledger) countAfter(slot escrow.Slot, receiver int, gift escrow.Bundle) (count *FloorCount, low bool) {
	kind, part := l.charter.Satellites[slot.Satellite].Kind, l.floorPart(slot)
	count = l.floorCount(slot)
	share, lost := l.shareIfCutOff(slot), make([]int64, len(count.Kept))
	addFitting(lost, 1, kind, l.kept(slot, share, receiver, escrow.Bundle{}))
	addFitting(lost, -1, kind, l.kept(slot, share, receiver, gift))
	for i := range lost {
		count.Kept[i] -= lost[i]
		low = low || lost[i] > 0 && count.Kept[i] < count.Dealt[i]/part
	}
	return count, low
}

func (l *Ledger) floorPart(slot escrow.Slot) int64 {
	if slot.Hour*escrow.HourS > l.Now()+farS {
		return farFloor
	}
	return nearFloor
}

// aboveFloor returns as much of a gift as the floor allows, and the count after it. The gift may be for several
// orders, or other lenders may have the rest. It is low if that is only crumbs.
func (l *Ledger) aboveFloor(slot escrow.Slot, receiver int, gift escrow.Bundle, smallestOrder charter.Budget) (part escrow.Bundle, count *FloorCount, low bool) {
	// What stays must have the seconds and the budget for the orders of each length that the rest of the fleet has no room for.
	kind, before := l.charter.Satellites[slot.Satellite].Kind, l.floorCount(slot)
	kept, needed, keepS := l.kept(slot, l.shareIfCutOff(slot), receiver, escrow.Bundle{}), make([]int64, len(before.Kept)), int64(0)
	addFitting(needed, 1, kind, kept)
	for i := range needed {
		needed[i] -= max(0, before.Kept[i]-before.Dealt[i]/l.floorPart(slot))
		keepS = max(keepS, needed[i]*(typical[kind].shortestS+int64(i)))
	}
	part.Time = leavingWindows(gift.Time, kept.Time, typical[kind].shortestS, needed)
	owed := escrow.Excess(charter.Budget{}, l.lent(slot)[receiver]) // which is no part of the share
	part.Budget = escrow.Least(gift.Budget, escrow.Plus(owed, escrow.Excess(kept.Budget, escrow.Scale(typical[kind].perS, keepS, 1))))
	count, low = l.countAfter(slot, receiver, part)
	return part, count, low || len(part.Time) == 0 && slices.Equal(count.Kept, before.Kept) && crumbs(kind, part.Budget, escrow.Smallest(gift.Budget, smallestOrder))
}

// leavingWindows returns as many of the seconds asked for as leave the kept ones so many windows of each length, from
// shortestS up. Whole runs go first, the shortest first. Then go the ends of the rest, since a run may be for several orders.
func leavingWindows(asked, kept escrow.Runs, shortestS int64, windows []int64) (given escrow.Runs) {
	spare := make([]int64, len(windows))
	for i := range spare {
		for _, run := range kept {
			spare[i] += run.Len() / (shortestS + int64(i))
		}
		spare[i] -= windows[i]
	}
	given, kept = asked.Minus(kept), slices.Clone(kept)
	take := func(run escrow.Run) bool {
		from := kept[sort.Search(len(kept), func(i int) bool { return kept[i].End > run.Start })]
		lost := func(i int) int64 {
			lengthS := shortestS + int64(i)
			return from.Len()/lengthS - (run.Start-from.Start)/lengthS - (from.End-run.End)/lengthS
		}
		for i := range spare {
			if lost(i) > spare[i] {
				return false
			}
		}
		for i := range spare {
			spare[i] -= lost(i)
		}
		kept.Remove(run)
		given.Add(run)
		return true
	}
	for _, run := range slices.SortedStableFunc(slices.Values(asked.Minus(given)), func(a, b escrow.Run) int { return cmp.Compare(a.Len(), b.Len()) }) {
		take(run)
	}
	for _, run := range asked.Minus(given) {
		for run.Len() > 0 && !take(run) {
			run.End--
		}
	}
	for _, run := range asked.Minus(given) {
		for run.Len() > 0 && !take(run) {
			run.Start++
		}
	}
	return given
}

// crumbs reports whether a part of what was asked is no more than a count in whole orders leaves over: of neither energy
// nor storage is it all that an order asks for, or enough for the shortest typical order.
func crumbs(kind charter.Kind, part, asked charter.Budget) bool {
	worth := escrow.Least(asked, escrow.Scale(typical[kind].perS, typical[kind].shortestS, 1))
	return part.EnergyJ < max(worth.EnergyJ, 1) && part.StorageMB < max(worth.StorageMB, 1)
}

// recountAfter keeps a saved count true while a deed comes in, so that quota that has come back can be lent again at once.
func (l *Ledger) recountAfter(d *escrow.Deed, add func()) {
	slot := escrow.Slot{Satellite: d.Satellite, Hour: d.Hour}
	count := l.savedCount(slot)
	if d.Receiver != l.self || count == nil {
		add()
		return
	}
	kind, share := l.charter.Satellites[slot.Satellite].Kind, l.shareIfCutOff(slot)
	addFitting(count.Kept, -1, kind, l.kept(slot, share, l.self, escrow.Bundle{}))
	add()
	addFitting(count.Kept, 1, kind, l.kept(slot, share, l.self, escrow.Bundle{}))
	l.saveCount(slot, count)
}
