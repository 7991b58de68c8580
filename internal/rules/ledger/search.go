package ledger

import (
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A Search picks orders.
type Search struct {
	From      uint64 // as in a Listing
	Backward  bool
	Satellite *int
	States    []msg.State // nil for all
	// During, if it is set, must overlap the order's window. For an order that has no window, it
	// must overlap the range that was asked for.
	During   *escrow.Run
	HorizonS int64  // the charter's
	Campaign uint64 // its serial, or 0 for any order
}

// An orderSummary is what a search needs to know of an order.
type orderSummary struct {
	serial    uint64
	satellite int
	state     msg.State
	span      escrow.Run
	order     *Order // nil if it has not been read
}

func summarize(o *Order, horizonS int64) orderSummary {
	span := o.Window()
	if o.Start == 0 {
		span = o.Request.Range(o.History[0].At, horizonS)
	}
	return orderSummary{o.Serial, int(o.Satellite), o.State, span, o}
}

// peek reads only the satellite and the state of a stored order. Most that a search
// passes are ruled out by those, and decoding all of an order takes several times as long.
func peek(serial uint64, stored []byte) orderSummary {
	const stateField, satelliteField = 3, 5
	g := orderSummary{serial: serial}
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

// mayMatch is matches without the time.
func (s Search) mayMatch(g orderSummary) bool {
	return (s.Satellite == nil || *s.Satellite == g.satellite) && (s.States == nil || slices.Contains(s.States, g.state))
}

func (s Search) matches(g orderSummary) bool {
	return s.mayMatch(g) && (s.During == nil || g.span.End > s.During.Start && g.span.Start < s.During.End)
}

// indexByDay indexes an ended order under each day that it touches. A search by time then reads those days alone,
// however long the history is.
func (l *Ledger) indexByDay(o *Order) {
	g := summarize(o, l.charter.HorizonS)
	entry := make([]byte, 0, 16)
	for _, n := range [...]int64{int64(g.satellite), int64(g.state), g.span.Start, g.span.End - g.span.Start} {
		entry = binary.AppendVarint(entry, n)
	}
	for day := g.span.Start / dayS; day <= max(g.span.Start, g.span.End-1)/dayS; day++ {
		l.store.Set(key(dayPrefix, uint64(day), o.Serial), entry)
	}
}

// Search yields the serial of each order that it looks at, in order, so that the
// caller can bound the work. The order comes too if it matches, and otherwise nil.
func (a Archive) Search(s Search) iter.Seq2[uint64, *Order] {
	return func(yield func(uint64, *Order) bool) {
		for g := range store.Merge(a.sources(s), s.Backward, func(g orderSummary) uint64 { return g.serial }) {
			switch {
			case !s.matches(g):
				g.order = nil
			case g.order == nil:
				g.order = a.stored(endedPrefix, g.serial) // nil if it has been swept
			}
			if !yield(g.serial, g.order) {
				return
			}
		}
	}
}

// sources returns lists that between them hold every match.
func (a Archive) sources(s Search) (sources []iter.Seq[orderSummary]) {
	if s.Campaign != 0 {
		return append(sources, a.members(s))
	}
	whole := func(prefix byte) iter.Seq[orderSummary] {
		return func(yield func(orderSummary) bool) {
			for k, stored := range a.numbered(key(prefix), s.From, s.Backward) {
				g := peek(keyNumber(k, 0), stored)
				if s.mayMatch(g) {
					g = summarize(decode(stored, new(Order)), s.HorizonS)
				}
				if !yield(g) {
					return
				}
			}
		}
	}
	if s.States == nil || !slices.Min(s.States).Ended() {
		sources = append(sources, whole(livePrefix))
	}
	switch {
	case s.States != nil && !slices.ContainsFunc(s.States, msg.State.Ended): // no ended order can match
	case s.During == nil:
		sources = append(sources, whole(endedPrefix))
	default:
		first, last := uint64(s.During.Start/dayS), uint64(s.During.End/dayS)
		for day, ok := a.nextDay(first); ok && day <= last; day, ok = a.nextDay(day + 1) {
			sources = append(sources, a.day(day, s))
		}
	}
	return sources
}

func (a Archive) members(s Search) iter.Seq[orderSummary] {
	return func(yield func(orderSummary) bool) {
		for k := range a.numbered(key(memberPrefix, s.Campaign), s.From, s.Backward) {
			g := orderSummary{serial: keyNumber(k, 1)}
			if o := a.Order(g.serial); o != nil { // it may have been swept
				g = summarize(o, s.HorizonS)
			}
			if !yield(g) {
				return
			}
		}
	}
}

// nextDay returns the first day from the given one that has any ended orders.
func (a Archive) nextDay(from uint64) (day uint64, ok bool) {
	for k := range scan(a.Reader, dayPrefix, from) {
		return keyNumber(k, 0), true
	}
	return 0, false
}

func (a Archive) day(day uint64, s Search) iter.Seq[orderSummary] {
	return func(yield func(orderSummary) bool) {
		for k, entry := range a.numbered(key(dayPrefix, day), s.From, s.Backward) {
			var n [4]int64
			for i := range n {
				var size int
				n[i], size = binary.Varint(entry)
				entry = entry[size:]
			}
			if !yield(orderSummary{keyNumber(k, 1), int(n[0]), msg.State(n[1]), escrow.Run{Start: n[2], End: n[2] + n[3]}, nil}) {
				return
			}
		}
	}
}
