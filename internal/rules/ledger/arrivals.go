package ledger

// A deed is in transit until its receiver says that it has arrived. A receiver says so only once the deed
// has credited it, or once it has the deed and its hour is surely over; see late.go.

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/msg"
)

// arrivalsAtOnce bounds those of one notice.
const arrivalsAtOnce = 1024

// A route is the deeds of one giver to one receiver in one slot. They credit it in the order of their numbers.
type route struct {
	hour                       int64
	satellite, receiver, giver int32
}

func routeOf(d *escrow.Deed) route {
	return route{d.Hour, int32(d.Satellite), int32(d.Receiver), int32(d.ID.Giver)}
}

func (r route) key() []byte { return r.keyUnder(heardPrefix) }

func (r route) keyUnder(prefix byte) []byte {
	return key(prefix, uint64(r.receiver), uint64(r.hour), uint64(r.satellite), uint64(r.giver))
}

func routeAt(k []byte) route {
	return route{int64(keyNumber(k, 1)), int32(keyNumber(k, 2)), int32(keyNumber(k, 0)), int32(keyNumber(k, 3))}
}

func (r route) slot() escrow.Slot { return escrow.Slot{Satellite: int(r.satellite), Hour: r.hour} }

func (r route) arrival(w word) *msg.Arrival {
	return &msg.Arrival{Giver: r.giver, Satellite: r.satellite, Hour: r.hour, Deed: w.deed, Lineage: []byte(w.lineage)}
}

// A word is what a receiver has said of a route: the newest deed that has arrived, and that deed's lineage if it gave one.
type word struct {
	deed    uint64
	lineage string
}

func (w word) encode() []byte {
	return append(binary.BigEndian.AppendUint64(nil, w.deed), w.lineage...)
}

func decodeWord(value []byte) word { return word{binary.BigEndian.Uint64(value), string(value[8:])} }

// InTransit reports whether a deed's receiver has yet to say that it has it. The deed must be for an hour
// that the book still has; Archive.InTransit answers for any.
func (l *Ledger) InTransit(d *escrow.Deed) bool { return d.ID.Number > l.heard[routeOf(d)].deed }

// InTransit reports whether a deed's receiver has yet to say that it has it.
func (a Archive) InTransit(d *escrow.Deed) bool { return d.ID.Number > a.arrived(routeOf(d)) }

func (a Archive) arrived(way route) uint64 {
	if value, ok := a.Reader.Get(way.key()); ok {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func (l *Ledger) loadArrivals(r store.Reader) {
	l.heard = map[route]word{}
	for receiver := range uint64(len(l.charter.Nations)) {
		for k, value := range r.Scan(key(heardPrefix, receiver, uint64(max(l.hour()-1, 0))), key(heardPrefix, receiver+1)) {
			l.heard[routeAt(k)] = decodeWord(value)
		}
	}
}

// noteArrival reports whether it is news.
func (l *Ledger) noteArrival(way route, w word) bool {
	deed, had, inBook := w.deed, l.heard[way].deed, way.hour >= l.hour()-1
	if !inBook {
		had = l.archive().arrived(way)
	}
	if deed <= had {
		return false
	}
	if inBook {
		l.heard[way] = w
		l.hearsay.review(l, way.slot(), int(way.giver))
	} else if int(way.receiver) != l.self {
		l.hearsay.check(l, way.slot(), nil) // no mismatch is kept for that hour, and a forgery may have this deed's number
	}
	if had == 0 && int(way.receiver) != l.self {
		l.chargeRecord(int(way.receiver), 8+sha256.Size)
	}
	l.store.Set(way.key(), w.encode())
	if int(way.receiver) != l.self && (int(way.giver) != l.self || l.hasLost(way, deed)) {
		way.noteIfUnseen(l.store, deed)
	}
	return true
}

// arrive notes that a deed to this nation has arrived. Partners are told when the command ends.
func (l *Ledger) arrive(d *escrow.Deed) {
	way, w := routeOf(d), word{deed: d.ID.Number}
	if l.book.Find(d.Slot(), d.ID) == d {
		w.lineage = string(d.Lineage[:])
	}
	if l.noteArrival(way, w) {
		l.arrivals = append(l.arrivals, way.arrival(w))
	}
}

func (l *Ledger) tellArrivals() {
	for some := range slices.Chunk(l.arrivals, arrivalsAtOnce) {
		l.mention(&msg.Notice{About: &msg.Notice_Heard{Heard: &msg.Heard{Arrivals: some}}})
	}
	l.arrivals = nil
}

// takeHeard takes in a partner's word. It passes over hours for which it keeps no deeds, or a partner could fill the store.
func (l *Ledger) takeHeard(receiver int, heard *msg.Heard) error {
	for _, a := range heard.GetArrivals() {
		if a.Giver < 0 || int(a.Giver) >= len(l.charter.Nations) || a.Satellite < 0 || int(a.Satellite) >= len(l.lanes) {
			return errors.New("it has heard from no nation of the charter, or of no satellite")
		}
		if a.Hour >= l.totals.KeptFromHour && a.Hour <= l.horizon()/escrow.HourS+witness.SlackHours {
			l.noteArrival(route{a.Hour, a.Satellite, int32(receiver), a.Giver}, word{a.Deed, string(a.Lineage[:min(len(a.Lineage), sha256.Size)])})
		}
	}
	return nil
}

func (l *Ledger) forgetArrivals(beforeHour uint64) {
	maps.DeleteFunc(l.heard, func(way route, _ word) bool { return way.hour < l.hour()-1 })
	for receiver := range uint64(len(l.charter.Nations)) {
		l.dropArrivals(receiver, 0, beforeHour)
	}
}

// dropArrivals deletes what the store has of a receiver's word, from one hour up to another.
func (l *Ledger) dropArrivals(receiver, fromHour, toHour uint64) {
	for _, prefix := range []byte{heardPrefix, unseenDeedPrefix} {
		l.store.DeleteRange(key(prefix, receiver, fromHour), key(prefix, receiver, toHour))
	}
}

// repeatArrivals keeps the nation's word within the part of its log that is retained, for a partner that has been
// away for longer. Past hours take turns, and each is repeated twice in that time.
func (l *Ledger) repeatArrivals(wasHour int64) {
	self, everyHours := uint64(l.self), chain.KeepS(l.charter)/escrow.HourS/2
	first := l.hour()
	for k := range l.store.Scan(key(heardPrefix, self), key(heardPrefix, self+1)) {
		first = routeAt(k).hour
		break
	}
	for upTo := l.hour() - everyHours; upTo >= first; upTo -= everyHours {
		from := max(upTo-min(l.hour()-wasHour, everyHours)+1, 0)
		for k, value := range l.store.Scan(key(heardPrefix, self, uint64(from)), key(heardPrefix, self, uint64(upTo+1))) {
			l.arrivals = append(l.arrivals, routeAt(k).arrival(word{deed: decodeWord(value).deed}))
		}
	}
	l.tellArrivals()
}
