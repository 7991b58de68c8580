// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package ledger

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// An Archive answers from the store alone, so a long listing holds up no order.
type Archive struct{ Reader store.Reader }

// Find returns the order with an id, or nil.
func (a Archive) Find(id string) *Order {
	value, ok := a.Reader.Get(nameKey(idPrefix, id))
	if !ok {
		return nil
	}
	serial, _ := binary.Uvarint(value)
	return a.Order(serial)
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

func (o *Order) submission() *Act {
	first := o.History[0]
	return &Act{Number: o.Serial, At: first.At, By: first.By, Kind: "order", What: "order " + o.Request.Id + ", " + first.State.Word()}
}

// Timetable returns a nation's contacts that start in an hour, or nil.
func (a Archive) Timetable(nation int, hour int64) *msg.Timetable {
	if value, ok := a.Reader.Get(key(timetablePrefix, uint64(hour), uint64(nation))); ok {
		return decode(value, new(msg.Timetable))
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

func records[T any, R interface {
	*T
	msg.Record
}](values iter.Seq2[[]byte, []byte]) iter.Seq[R] {
	return func(yield func(R) bool) {
		for _, value := range values {
			if !yield(decode(value, R(new(T)))) {
				return
			}
		}
	}
}
