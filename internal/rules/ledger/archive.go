package ledger

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// An Archive answers from the store alone, so a long listing holds up no order.
type Archive struct{ Reader store.Reader }

// Find returns the order with an id, or nil.
func (a Archive) Find(id string) *Order {
	if orders := byID(id).orders(a.Reader); len(orders) > 0 {
		return slices.MaxFunc(orders, compareNamesakes)
	}
	return nil
}

// Order returns the order with a serial, or nil.
func (a Archive) Order(serial uint64) *Order {
	if o := a.stored(livePrefix, serial); o != nil {
		return o
	}
	return a.stored(endedPrefix, serial)
}

func (a Archive) stored(prefix byte, serial uint64) *Order {
	if value, ok := a.Reader.Get(key(prefix, serial)); ok {
		return decode(value, new(Order))
	}
	return nil
}

// A Listing says which orders to go through.
type Listing struct {
	// From is the first serial. 0 is the oldest, or with Backward the newest.
	From     uint64
	Backward bool
	// SkipEnded saves reading what the caller would drop anyway. Some ended orders
	// may still come.
	SkipEnded bool
}

// Orders yields orders by serial.
func (a Archive) Orders(list Listing) iter.Seq[*Order] {
	lists := []iter.Seq[*Order]{a.under(livePrefix, list)}
	if !list.SkipEnded {
		lists = append(lists, a.under(endedPrefix, list))
	}
	return store.Merge(lists, list.Backward, (*Order).Filed)
}

func (a Archive) under(prefix byte, list Listing) iter.Seq[*Order] {
	return records[Order](a.numbered(key(prefix), list.From, list.Backward))
}

// Acts yields the audit trail, newest first, from an entry's number or from 0
// for the newest.
func (a Archive) Acts(from uint64) iter.Seq[*Act] {
	return records[Act](a.numbered(key(actPrefix), from, true))
}

// Submissions yields the audit trail's lines about orders, whether those are kept or forgotten. Each has its
// order's serial for a number. They come newest first, from a serial or from 0 for the newest.
func (a Archive) Submissions(from uint64) iter.Seq[*Act] {
	kept := func(yield func(*Act) bool) {
		for o := range a.Orders(Listing{From: from, Backward: true}) {
			if !yield(o.submission()) {
				return
			}
		}
	}
	forgotten := records[Act](a.numbered(key(submittedPrefix), from, true))
	return store.Merge([]iter.Seq[*Act]{kept, forgotten}, true, (*Act).GetNumber)
}

func (o *Order) submission() *Act {
	first := o.History[0]
	return &Act{Number: o.Filed(), At: first.At, By: first.By, Kind: "order", What: "order " + o.Request.Id + ", " + first.State.Word()}
}

// A DeedPlace is where a deed stands in the archive. The zero place is the first.
type DeedPlace struct {
	Hour      int64
	Satellite int
	Record    uint64
	Taken     int64 // when the ledger took the deed in, or 0 if that is unknown. A search ignores it
	Aside     bool  // the deed is saved only for the record, and is in no book. A search ignores that too
}

// Deeds yields every nation's deeds from a place on: by hour, satellite and
// arrival. escrow.Book.Parse reads them.
func (a Archive) Deeds(from DeedPlace) iter.Seq2[DeedPlace, *msg.Signed] {
	return func(yield func(DeedPlace, *msg.Signed) bool) {
		for k, value := range scan(a.Reader, deedPrefix, uint64(from.Hour), uint64(from.Satellite), from.Record) {
			place := DeedPlace{Hour: int64(keyNumber(k, 0)), Satellite: int(keyNumber(k, 1)), Record: keyNumber(k, 2), Aside: isAside(k)}
			if len(k) >= len(key(deedPrefix, 0, 0, 0, 0)) {
				place.Taken = int64(keyNumber(k, 3))
			}
			if !yield(place, decode(value, new(msg.Signed))) {
				return
			}
		}
	}
}

// Timetable returns a nation's contacts that start in an hour, or nil.
func (a Archive) Timetable(nation int, hour int64) *msg.Timetable {
	return flight.Timetable(a.Reader, nation, hour)
}

// Sealing returns what a station said that it sealed for a contact, or nil.
func (a Archive) Sealing(c *msg.Contact) *Sealing {
	if value, ok := a.Reader.Get(key(sealingPrefix, uint64(c.Start), uint64(c.Satellite), uint64(c.Station))); ok {
		return decode(value, new(Sealing))
	}
	return nil
}

// numbered goes through the records whose keys are a stem followed by one number, starting at the
// given number. Going backward, 0 stands for the highest.
func (a Archive) numbered(stem []byte, from uint64, backward bool) iter.Seq2[[]byte, []byte] {
	at := func(n uint64) []byte { return binary.BigEndian.AppendUint64(slices.Clip(stem), n) }
	switch {
	case !backward:
		return a.Reader.Scan(at(from), store.PrefixEnd(stem))
	case from == 0 || from == math.MaxUint64:
		return a.Reader.ScanBack(stem, store.PrefixEnd(stem))
	}
	return a.Reader.ScanBack(stem, at(from+1))
}

// Acknowledges reports whether the order got its lane number in this step of its history.
func (e *Event) Acknowledges() bool {
	return e.Kind == Event_ACKNOWLEDGED || e.Kind == Event_CHANGED && e.State == msg.State_ACCEPTED
}
