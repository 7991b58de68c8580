package ledger

// The book forgets an hour by the ledger's time, which may have leapt, and has it again if that is set back. A word
// that a deed has arrived can't be taken back. So until a forgotten hour is surely over, a deed to this nation
// arrives only if it would credit it in a book that had the hour.

import (
	"encoding/binary"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/witness"
)

func lateKey(slot escrow.Slot) []byte {
	return key(latePrefix, uint64(slot.Hour), uint64(slot.Satellite))
}

// keepLate notes that a deed to this nation has yet to arrive and is in no book, and the Settled time by which its hour is surely
// over. Old leaps may hold that time back by months, but witnesses countersign only for hours that are near.
func (l *Ledger) keepLate(slot escrow.Slot) {
	if _, kept := l.store.Get(lateKey(slot)); !kept {
		overBy := min(slot.Hour*escrow.HourS, l.Settled()+l.charter.HorizonS+witness.SlackHours*escrow.HourS) + escrow.HourS
		l.store.Set(lateKey(slot), binary.BigEndian.AppendUint64(nil, uint64(overBy)))
	}
}

// comeLate follows the saving of a deed that the book doesn't get. The command must end with creditLate.
func (l *Ledger) comeLate(d *escrow.Deed) {
	switch {
	case d.Receiver != l.self:
	case d.Hour < l.Settled()/escrow.HourS:
		l.arrive(d)
	default:
		l.keepLate(d.Slot())
	}
	if _, kept := l.store.Get(lateKey(d.Slot())); kept {
		if l.late == nil {
			l.late = map[escrow.Slot]bool{}
		}
		l.late[d.Slot()] = true
	}
}

// creditLate lets those deeds arrive that would now credit the nation, if the book had their slots.
func (l *Ledger) creditLate() {
	for _, slot := range slices.SortedFunc(maps.Keys(l.late), escrow.Slot.Compare) {
		for _, d := range l.savedBook(l.store, slot).Deeds(slot.Satellite, slot.Hour) {
			if d.Receiver == l.self && d.Standing != escrow.Waiting {
				l.arrive(d)
			}
		}
	}
	l.late = nil
}

// arriveLate is called before the book forgets some hours. It lets all deeds arrive whose hours are forgotten and surely over.
func (l *Ledger) arriveLate(beforeHour int64) {
	waits := func(d *escrow.Deed) bool { return d.Receiver == l.self && d.Standing == escrow.Waiting }
	for _, slot := range l.book.Incomplete() {
		if slot.Hour < beforeHour && slices.ContainsFunc(l.book.Deeds(slot.Satellite, slot.Hour), waits) {
			l.keepLate(slot)
		}
	}
	var over []escrow.Slot
	for k, value := range l.store.Scan(key(latePrefix), key(latePrefix, uint64(max(beforeHour, 0)))) {
		if int64(binary.BigEndian.Uint64(value)) <= l.Settled() {
			over = append(over, escrow.Slot{Hour: int64(keyNumber(k, 0)), Satellite: int(keyNumber(k, 1))})
		}
	}
	for _, slot := range over {
		for _, d := range slices.Concat(l.savedDeeds(l.store, slot)) {
			if d.Receiver == l.self {
				l.arrive(d)
			}
		}
		l.store.Delete(lateKey(slot))
	}
	l.tellArrivals()
}

// savedBook makes a book of one slot's saved deeds.
func (l *Ledger) savedBook(r store.Reader, slot escrow.Slot) *escrow.Book {
	book := escrow.NewBook(l.charter, l.mandates)
	kept, _ := l.savedDeeds(r, slot)
	for _, d := range kept {
		book.Restore(d)
	}
	return book
}

// savedDeeds returns a slot's deeds in the order in which they came, and apart from them those that are set aside.
func (l *Ledger) savedDeeds(r store.Reader, slot escrow.Slot) (kept, aside []*escrow.Deed) {
	hour, satellite := uint64(slot.Hour), uint64(slot.Satellite)
	for k, value := range r.Scan(key(deedPrefix, hour, satellite), key(deedPrefix, hour, satellite+1)) {
		if isAside(k) {
			aside = append(aside, l.parseDeed(value))
		} else {
			kept = append(kept, l.parseDeed(value))
		}
	}
	return kept, aside
}
