package ledger

// Witnesses deliver a deed to its receiver before any log or copy of its giver's has it. So if all the giver's disks go back
// to before the debit, the receiver may hold the only trace. A replica that starts is shown each partner's NewestDeeds of the
// nation's. Later the nation fetches any deed of its own that a receiver says has arrived, and that the book lacks.
// Only the deed itself halts the nation, and never a partner's word.

import (
	"bytes"
	"math"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// MaxNewestDeeds bounds the mandates of which a start is shown a deed.
const MaxNewestDeeds = 16

// NewestDeeds returns the last deed that the book has under each of a giver's latest mandates.
func (l *Ledger) NewestDeeds(giver int) (deeds []*msg.Signed) {
	last := l.book.LastByMandate(giver)
	for _, d := range last[max(len(last)-MaxNewestDeeds, 0):] {
		if !d.Pending() {
			deeds = append(deeds, d.Signed)
		}
	}
	return deeds
}

// HaltsOn reports whether a deed, which may be hostile, shows a ledger that has not halted to be old. It must bear the
// nation's own signature, under a mandate that still stands. So a former life's deed shows nothing, nor does a replaced key's.
func (l *Ledger) HaltsOn(signed *msg.Signed) bool {
	d, err := l.book.Parse(signed)
	if err != nil || d.ID.Giver != l.self || l.halted() || d.Hour < max(l.hour()-1, l.totals.KeptFromHour) {
		return false
	}
	if own := l.book.Find(d.Slot(), d.ID); own != nil && bytes.Equal(own.Signed.Body, signed.Body) {
		return false
	}
	if mandate, live := l.mandates.Current(l.self, d.Satellite); !live || mandate != d.ID.Mandate {
		return false
	}
	_, err = l.book.Open(signed)
	return err == nil
}

// checkOwnDeeds halts the nation if any of some deeds calls for that, and reports whether it did.
func (l *Ledger) checkOwnDeeds(deeds []*msg.Signed) bool {
	lost := slices.ContainsFunc(deeds, l.HaltsOn)
	if lost {
		l.halt("a partner holds a deed of this nation's that its ledger lacks: it is an old copy, or its key is stolen")
	}
	return lost
}

// mayHaveLost reports whether a receiver says that it has a deed of the nation's which the book lacks, in a slot that the nation uses.
func (l *Ledger) mayHaveLost(way route, number uint64) bool {
	if int(way.giver) != l.self || number == 0 || l.halted() {
		return false
	}
	slot := escrow.Slot{Satellite: int(way.satellite), Hour: way.hour}
	mandate, live := l.mandates.Current(l.self, slot.Satellite)
	if !live || l.book.Find(slot, escrow.DeedID{Giver: l.self, Mandate: mandate, Number: number}) != nil {
		return false
	}
	underEarlierMandate := func(d *escrow.Deed) bool { return d.ID.Giver == l.self && d.ID.Number == number }
	return !l.Uncleared(slot.Satellite, slot.Hour) && !slices.ContainsFunc(l.book.Deeds(slot.Satellite, slot.Hour), underEarlierMandate)
}

// lackingOwn returns where to fetch the deeds that the nation may have lost, in no order.
func (l *Ledger) lackingOwn() (lacks []Lack) {
	for way, word := range l.heard {
		if l.mayHaveLost(way, word.deed) {
			lacks = append(lacks, Lack{escrow.Slot{Satellite: int(way.satellite), Hour: way.hour}, int(way.receiver)})
		}
	}
	return lacks
}

// beforeLost returns a number below that of each deed which the nation may have lost in a slot, or else the highest number.
func (l *Ledger) beforeLost(slot escrow.Slot) uint64 {
	before := uint64(math.MaxUint64)
	for receiver := range l.charter.Nations {
		way := route{slot.Hour, int32(slot.Satellite), int32(receiver), int32(l.self)}
		if number := l.heard[way].deed; l.mayHaveLost(way, number) {
			before = min(before, number-1)
		}
	}
	return before
}
