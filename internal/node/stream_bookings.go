package node

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"accord.example/boreal/internal/rules/control/booking"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/wire"
)

// streamBookings is what a line knows of the nation's bookings at its station.
type streamBookings struct {
	mu      sync.Mutex
	streams uint64                   // how many have opened
	stream  uint64                   // the present one, or 0 until the station has spoken on it
	held    map[booking.Holding]bool // as the station said then; never changed
	booked  map[bookingKey]booked
	unsent  map[bookingKey]*wire.Booking

	patching sync.Mutex // is apart, so that the booker waits for no patch. It is taken first
	patcher  wire.Patcher
}

type bookingKey struct {
	satellite int
	start     int64
}

type booked struct {
	end    int64
	slackS int64 // from sending it until the cutoff
}

func newStreamBookings() streamBookings {
	return streamBookings{booked: map[bookingKey]booked{}, unsent: map[bookingKey]*wire.Booking{}}
}

// openStream lets the booker use a stream, once the station has said what it holds.
func (ln *stationStream) openStream(holdings *wire.Holdings) {
	ln.patching.Lock()
	defer ln.patching.Unlock()
	ln.patcher.Open(holdings)
	ln.mu.Lock()
	defer ln.mu.Unlock()
	ln.streams++
	if ln.stream, ln.held = ln.streams, nil; holdings != nil {
		ln.held = booking.HeldAt(ln.station, holdings.Bookings)
	}
	ln.stations.awake.Ring()
}

// closeStream drops what is unsent, since the next stream is sent what is then of use.
func (ln *streamBookings) closeStream() {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	ln.stream = 0
	clear(ln.unsent)
}

// openedWith returns the line's part of the booker's view.
func (ln *streamBookings) openedWith() (stream uint64, held map[booking.Holding]bool) {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	return ln.stream, ln.held
}

func (ln *stationStream) noteBooked(h booking.Holding) {
	slackS := h.Contact.Start - ln.node.charter.CutoffS - ln.node.Now()
	ln.mu.Lock()
	defer ln.mu.Unlock()
	ln.booked[bookingKey{h.Satellite, h.Contact.Start}] = booked{end: h.Contact.End, slackS: slackS}
}

func (ln *stationStream) book(b booking.Book) {
	ln.noteBooked(b.Holding)
	ln.enqueue(&wire.Booking{
		Satellite: int32(b.Satellite), ContactStart: b.Contact.Start, ContactEnd: b.Contact.End,
		Version: b.Version, Revision: b.Revision, Segment: b.Segment, Larger: b.Larger,
	})
}

// bookAgain answers a station that could not apply a patch.
func (ln *stationStream) bookAgain(label *wire.Booking) {
	ln.patching.Lock()
	defer ln.patching.Unlock()
	if again := ln.patcher.Lacks(label); again != nil {
		ln.enqueue(again)
	}
}

// enqueue keeps only the newest booking for a contact, so a slow link is sent fewer.
func (ln *stationStream) enqueue(b *wire.Booking) {
	key := bookingKey{int(b.Satellite), b.ContactStart}
	ln.mu.Lock()
	defer ln.mu.Unlock()
	if ln.unsent[key].GetVersion() <= b.Version {
		ln.unsent[key] = b
	}
	ln.awake.Ring()
}

// bookings takes those that wait to be sent, the nearest cutoff first.
func (ln *streamBookings) bookings() (outgoing []*wire.ToStation) {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	if ln.stream == 0 { // these were meant for the last stream, and the patcher has yet to hear what came of that
		clear(ln.unsent)
	}
	for _, b := range slices.SortedFunc(maps.Values(ln.unsent), func(a, b *wire.Booking) int { return cmp.Compare(a.ContactStart, b.ContactStart) }) {
		outgoing = append(outgoing, &wire.ToStation{About: &wire.ToStation_Booking{Booking: b}})
	}
	clear(ln.unsent)
	return outgoing
}

// shorten makes a patch of a booking, as it is about to be sent. It leaves other messages as they are.
func (ln *stationStream) shorten(message *wire.ToStation) *wire.ToStation {
	b := message.GetBooking()
	if b == nil {
		return message
	}
	ln.patching.Lock()
	defer ln.patching.Unlock()
	message = ln.patcher.Encode(b)
	ln.node.metrics.booked(message)
	return message
}

func (ln *streamBookings) forgetBookings(now int64) {
	ln.patching.Lock()
	defer ln.patching.Unlock()
	ln.patcher.Forget(now)
	ln.mu.Lock()
	defer ln.mu.Unlock()
	maps.DeleteFunc(ln.booked, func(_ bookingKey, b booked) bool { return b.end+escrow.HourS < now })
}

// takePlan notes how the nation's segment fared at a cutoff. The station may lie, and what
// is noted gets saved. So the plan must be for a contact that we booked, and name real nations.
func (ln *stationStream) takePlan(plan *wire.Plan) {
	n := ln.node
	ln.mu.Lock()
	b, ours := ln.booked[bookingKey{int(plan.Satellite), plan.ContactStart}]
	ln.mu.Unlock()
	unknown := func(nation int32) bool { return nation < 0 || int(nation) >= len(n.charter.Nations) }
	if !ours || slices.ContainsFunc(plan.Nations, unknown) {
		return
	}
	ln.stations.sealed(ln.station, plan)
	n.metrics.planned(slices.Contains(plan.Nations, int32(n.Nation())), b.slackS)
}
