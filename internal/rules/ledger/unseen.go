package ledger

// Witnesses deliver a deed to its receiver before its giver publishes it. If the giver then loses its ledger, no log ever has
// that deed. But the receiver's log says that it has arrived. So a nation notes each such word about a deed that it has not
// seen, and fetches the deed from the receiver, even after its hour, unless the giver's log brings it first.
// The giver's new life fetches it too, but only to list it: the hour stays uncleared.

import (
	"encoding/binary"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
)

// noteIfUnseen follows a partner's word that a third nation's deed has arrived. The newest deed of a route stands
// for all, since the others are fetched with it.
func (r route) noteIfUnseen(s store.Store, deed uint64) {
	if _, seen := s.Get(key(keptPrefix, uint64(r.hour), uint64(r.satellite), uint64(r.giver), deed)); !seen {
		s.Set(r.keyUnder(unseenDeedPrefix), binary.BigEndian.AppendUint64(nil, deed))
	}
}

// hasLost reports whether a ledger that may have lost entries lacks a deed of its own, which a receiver says has arrived.
func (l *Ledger) hasLost(way route, number uint64) bool {
	if !l.halted() && l.life.Mandate == 0 {
		return l.mayHaveLost(way, number)
	}
	slot := escrow.Slot{Satellite: int(way.satellite), Hour: way.hour}
	return !slices.ContainsFunc(l.BookWith(l.store, slot).Deeds(slot.Satellite, slot.Hour), func(d *escrow.Deed) bool {
		return d.ID.Giver == l.self && d.ID.Number == number
	})
}

// keepLost saves a former life's deed, only for the record, and reports whether the ledger lacked it.
func (l *Ledger) keepLost(d *escrow.Deed) bool {
	if l.halted() || d.ID.Mandate >= l.life.Mandate {
		return false
	}
	noteSeen(l.store, d)
	_, repeat := l.store.Get(keptKey(d))
	if repeat || l.BookWith(l.store, d.Slot()).Find(d.Slot(), d.ID) != nil || !l.countPast(d) {
		return false
	}
	l.store.Set(keptKey(d), l.saveDeed(d, asideMark))
	return true
}

// LostIn reports whether a partner says that it has a deed of the nation's in a slot, and the ledger lacks that. The reader is the ledger's store.
func (l *Ledger) LostIn(r store.Reader, slot escrow.Slot) bool {
	for receiver := range l.charter.Nations {
		if _, unseen := r.Get(route{slot.Hour, int32(slot.Satellite), int32(receiver), int32(l.self)}.keyUnder(unseenDeedPrefix)); unseen {
			return true
		}
	}
	return false
}

// noteSeen follows the saving of a deed that was fetched or read.
func noteSeen(s store.Store, d *escrow.Deed) {
	k := routeOf(d).keyUnder(unseenDeedPrefix)
	if value, unseen := s.Get(k); unseen && binary.BigEndian.Uint64(value) == d.ID.Number {
		s.Delete(k)
	}
}

// Unseen returns the first few slots after the given one in which a partner says that it has received a deed that the nation lacks.
func (a Archive) Unseen(receiver int, after escrow.Slot, most int) (slots []escrow.Slot) {
	from := key(unseenDeedPrefix, uint64(receiver), uint64(after.Hour), uint64(after.Satellite+1))
	for k := range a.Reader.Scan(from, key(unseenDeedPrefix, uint64(receiver)+1)) {
		way := routeAt(k)
		if slot := (escrow.Slot{Satellite: int(way.satellite), Hour: way.hour}); slot != after {
			if slots, after = append(slots, slot), slot; len(slots) == most {
				break
			}
		}
	}
	return slots
}

// BookWith returns a book that has a slot's deeds, even if its hour is over. The reader is the ledger's store.
// The caller must not change the book.
func (l *Ledger) BookWith(r store.Reader, slot escrow.Slot) *escrow.Book {
	if slot.Hour >= l.hour()-1 {
		return l.book
	}
	return l.savedBook(r, slot)
}
