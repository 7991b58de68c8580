package ledger

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/skipindex"
	"accord.example/boreal/internal/world/msg"
)

// A Search picks orders.
type Search struct {
	From      uint64 // as in a Listing
	Backward  bool
	Satellite *int
	States    []msg.State       // nil for all
	Also      func(*Order) bool // if it is set, the order must pass it too
	// Index, if it is set, has the search skip blocks of orders. It says what Also asks for, or less. It must be nil while a batch is applied.
	Index *skipindex.Filter
	// During, if it is set, must overlap the order's window. For an order that has no window, it
	// must overlap the range that was asked for.
	During   *escrow.Run
	HorizonS int64 // the charter's
	// Began, if it is set, is the newest serial at a list's first page. An order that has been tried again since then keeps
	// its place in the list, though it has a new serial. Otherwise it would be on two pages, or on none.
	Began uint64
}

// A glance is what a search needs to know of an order.
type glance struct {
	serial    uint64
	satellite int
	state     msg.State
	span      escrow.Run
	order     *Order // nil if it has not been read
}

func glanceAt(o *Order, horizonS int64) glance {
	span := o.Window()
	if o.Start == 0 {
		span = o.asked(horizonS)
	}
	return glance{o.Filed(), o.ListedOn(), o.State, span, o}
}

// ListedOn returns the satellite that an order was given, or else the one that it named, or -1.
func (o *Order) ListedOn() int {
	if o.Satellite < 0 && o.Request.OnSatellite {
		return int(o.Request.Satellite)
	}
	return int(o.Satellite)
}

// maxFiledS bounds the days under which one order is filed, however far the time leaps while it waits.
const maxFiledS = 366 * dayS

// asked returns the range in which an order without a window could get one, or could have. That of
// a queued order with a deadline moves on with the horizon for as long as it waits.
func (o *Order) asked(horizonS int64) escrow.Run {
	first, last := o.History[0], o.History[len(o.History)-1]
	span := o.Request.Range(first.At, horizonS)
	switch deadline := o.Request.NotAfter; {
	case first.State != msg.State_QUEUED || deadline == 0:
	case o.State == msg.State_QUEUED:
		span.End = deadline
	default:
		span.End = max(span.End, min(deadline, last.At+horizonS, span.Start+maxFiledS))
	}
	return span
}

// days yields the keys of the index by day that an ended order has.
func (g glance) days() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for day := g.span.Start / dayS; day <= max(g.span.Start, g.span.End-1)/dayS; day++ {
			if !yield(key(dayPrefix, uint64(day), g.serial)) {
				return
			}
		}
	}
}

// peek reads only the satellite and the state of a stored order. Most that a search
// passes are ruled out by those, and decoding all of an order takes several times as long.
func peek(serial uint64, stored []byte) glance {
	const stateField, satelliteField = 3, 5
	g := glance{serial: serial}
	for len(stored) > 0 {
		field, _, size := protowire.ConsumeField(stored)
		if size < 0 {
			damaged(protowire.ParseError(size))
		}
		if field > satelliteField {
			break // fields are written in order
		}
		switch number, _ := protowire.ConsumeVarint(stored[protowire.SizeTag(field):]); field {
		case stateField:
			g.state = msg.State(number)
		case satelliteField:
			g.satellite = int(int32(number))
		}
		stored = stored[size:]
	}
	return g
}

// mayMatch is matches without the time. An order that was given no satellite must be read, since it may have named one.
func (s Search) mayMatch(g glance) bool {
	return (s.Satellite == nil || *s.Satellite == g.satellite || g.satellite < 0 && g.order == nil) && (s.States == nil || slices.Contains(s.States, g.state))
}

func (s Search) matches(g glance) bool {
	return s.mayMatch(g) && (s.During == nil || g.span.End > s.During.Start && g.span.Start < s.During.End)
}

// file indexes an ended order under each day that it touches. A search by time then reads those
// days alone, however long the history is.
func (l *Ledger) file(o *Order) {
	g := glanceAt(o, l.charter.HorizonS)
	entry := make([]byte, 0, 16)
	for _, n := range [...]int64{int64(g.satellite), int64(g.state), g.span.Start, g.span.End - g.span.Start} {
		entry = binary.AppendVarint(entry, n)
	}
	for k := range g.days() {
		l.store.Set(k, entry)
	}
}

// Search yields the place of each order that it looks at, in order, so that the
// caller can bound the work. The order comes too if it matches, and otherwise nil.
func (a Archive) Search(s Search) iter.Seq2[uint64, *Order] {
	return func(yield func(uint64, *Order) bool) {
		places := a.placesSince(s.Began)
		for g := range store.Merge(append(a.sources(s), a.inPlaces(places, s)...), s.Backward, func(g glance) uint64 { return g.serial }) {
			switch {
			case !s.matches(g) || places[g.serial] != 0:
				g.order = nil
			case g.order == nil:
				if o := a.stored(endedPrefix, g.serial); o != nil && s.mayMatch(glanceAt(o, s.HorizonS)) { // it may have been swept
					g.order = o
				}
			}
			if g.order != nil && s.Also != nil && !s.Also(g.order) {
				g.order = nil
			}
			if !yield(g.serial, g.order) {
				return
			}
		}
	}
}

// sources returns lists that between them hold every match.
func (a Archive) sources(s Search) (sources []iter.Seq[glance]) {
	var prefixes []byte
	if s.States == nil || !slices.Min(s.States).Ended() {
		prefixes = append(prefixes, livePrefix)
	}
	switch {
	case s.States != nil && !slices.ContainsFunc(s.States, msg.State.Ended): // no ended order can match
	case s.During == nil || s.Index.AsksOfRequests():
		prefixes = append(prefixes, endedPrefix)
	default:
		first, last := uint64(s.During.Start/dayS), uint64(s.During.End/dayS)
		for day, ok := a.nextDay(first); ok && day <= last; day, ok = a.nextDay(day + 1) {
			sources = append(sources, a.day(day, s))
		}
	}
	if prefixes != nil { // first, so that an ended order's entry for a day stands for it
		sources = slices.Insert(sources, 0, a.whole(prefixes, s))
	}
	return sources
}

// whole reads the orders under some prefixes, in the ranges that may hold a match.
func (a Archive) whole(prefixes []byte, s Search) iter.Seq[glance] {
	under := func(prefix byte, numbers skipindex.Range) iter.Seq[glance] {
		return func(yield func(glance) bool) {
			for k, stored := range a.within(prefix, numbers, s.Backward) {
				g := peek(keyNumber(k, 0), stored)
				if s.mayMatch(g) {
					g = glanceAt(decode(stored, new(Order)), s.HorizonS)
				}
				if !yield(g) {
					return
				}
			}
		}
	}
	return func(yield func(glance) bool) {
		for numbers := range a.candidates(s) {
			var lists []iter.Seq[glance]
			for _, prefix := range prefixes {
				lists = append(lists, under(prefix, numbers))
			}
			for g := range store.Merge(lists, s.Backward, func(g glance) uint64 { return g.serial }) {
				if !yield(g) {
					return
				}
			}
		}
	}
}

// inPlaces returns one more source, if some orders are to be listed in other places than under their serials.
func (a Archive) inPlaces(places map[uint64]uint64, s Search) []iter.Seq[glance] {
	if len(places) == 0 {
		return nil
	}
	serials := slices.SortedFunc(maps.Keys(places), func(a, b uint64) int { return cmp.Compare(places[a], places[b]) })
	if s.Backward {
		slices.Reverse(serials)
	}
	return []iter.Seq[glance]{func(yield func(glance) bool) {
		for _, serial := range serials {
			place := places[serial]
			if passed := s.From != 0 && place != s.From && place > s.From == s.Backward; passed {
				continue
			}
			if o := a.Order(serial); o != nil {
				g := glanceAt(o, s.HorizonS)
				if g.serial = place; !yield(g) {
					return
				}
			}
		}
	}}
}

// nextDay returns the first day from the given one that has any ended orders.
func (a Archive) nextDay(from uint64) (day uint64, ok bool) {
	for k := range scan(a.Reader, dayPrefix, from) {
		return keyNumber(k, 0), true
	}
	return 0, false
}

func (a Archive) day(day uint64, s Search) iter.Seq[glance] {
	return func(yield func(glance) bool) {
		for k, entry := range a.numbered(key(dayPrefix, day), s.From, s.Backward) {
			var n [4]int64
			for i := range n {
				var size int
				n[i], size = binary.Varint(entry)
				entry = entry[size:]
			}
			if !yield(glance{keyNumber(k, 1), int(n[0]), msg.State(n[1]), escrow.Run{Start: n[2], End: n[2] + n[3]}, nil}) {
				return
			}
		}
	}
}
