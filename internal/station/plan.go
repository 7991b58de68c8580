package station

import (
	"cmp"
	"maps"
	"slices"

	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A Plan is what goes up in one contact. It doesn't change once it is made.
type Plan struct {
	Contact *msg.Contact
	In      []Booked // in the order of sending
	Out     []Booked // there was no room
	Late    bool     // it was sealed, or sealed again, after the cutoff

	spareBytes int64
}

// Booked is an owner's booking.
type Booked struct {
	Nation int
	*wire.Booking
}

func (b Booked) bytes() int64 { return int64(b.Segment.WireBytes()) }

// heldBytes is what a booking takes of the station's memory.
func heldBytes(b *wire.Booking) int64 { return int64(b.Segment.WireBytes() + b.Larger.WireBytes()) }

// deal decides which bookings go up in a contact. A segment that fits its owner's share of the
// contact always does. Larger ones take what is left, starting with the one that is smallest
// for its owner's share. They never take the last quarter of the contact, which a satellite in
// safe mode needs for every owner's replies. If more bookings may come, nothing is known to be
// left, and they take nothing.
func deal(c *charter.Charter, contact *msg.Contact, bookings map[int]*wire.Booking, moreMayCome bool) *Plan {
	capacity := c.UplinkBytes(contact.End - contact.Start)
	keptBytes := capacity / 4
	if moreMayCome {
		keptBytes = capacity
	}
	plan := &Plan{Contact: contact, spareBytes: capacity}
	var greedy []Booked
	for _, nation := range slices.Sorted(maps.Keys(bookings)) {
		if b := (Booked{nation, bookings[nation]}); b.bytes() <= c.Part(nation, capacity) {
			plan.In = append(plan.In, b)
			plan.spareBytes -= b.bytes()
		} else {
			greedy = append(greedy, b)
		}
	}
	// Short ones first, so that a contact that is cut short serves the most owners.
	slices.SortStableFunc(plan.In, func(a, b Booked) int { return cmp.Compare(a.bytes(), b.bytes()) })
	slices.SortStableFunc(greedy, func(a, b Booked) int {
		return cmp.Compare(a.bytes()*c.Nations[b.Nation].Share, b.bytes()*c.Nations[a.Nation].Share)
	})
	for _, b := range greedy {
		if plan.spareBytes-b.bytes() < keptBytes {
			plan.Out = append(plan.Out, b)
			continue
		}
		plan.In = append(plan.In, b)
		plan.spareBytes -= b.bytes()
	}
	plan.enlarge(keptBytes)
	return plan
}

// enlarge replaces owners' segments with the larger ones that they also offered, the smallest
// first, for as long as keptBytes stay spare. Those go up last, so that they delay nobody.
func (plan *Plan) enlarge(keptBytes int64) {
	offers := slices.DeleteFunc(slices.Clone(plan.In), func(b Booked) bool { return b.Larger.WireBytes() <= b.Segment.WireBytes() })
	slices.SortStableFunc(offers, func(a, b Booked) int { return cmp.Compare(a.Larger.WireBytes(), b.Larger.WireBytes()) })
	for _, b := range offers {
		larger := Booked{b.Nation, &wire.Booking{Satellite: b.Satellite, ContactStart: b.ContactStart, Version: b.Version, Segment: b.Larger}}
		if left := plan.spareBytes + b.bytes() - larger.bytes(); left >= keptBytes {
			plan.In = append(slices.DeleteFunc(plan.In, func(other Booked) bool { return other == b }), larger)
			plan.spareBytes = left
		}
	}
}

// describe lists bookings for the log. A station doesn't know the mandates, so
// it can't tell whether a segment is genuine, only what it says.
func describe(bookings []Booked) (logged []LoggedSegment) {
	for _, b := range bookings {
		entry := LoggedSegment{Nation: b.Nation, Version: b.Version, Bytes: b.Segment.WireBytes()}
		segment, _ := msg.DecodeSegment(b.Segment) // one that makes no sense has no orders
		for _, command := range segment.GetCommands() {
			if command.Cancel {
				entry.Cancels = append(entry.Cancels, command.Order)
			} else {
				entry.Orders = append(entry.Orders, command.Order)
			}
		}
		logged = append(logged, entry)
	}
	return logged
}
