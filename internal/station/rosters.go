package station

import (
	"errors"

	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

var errKeyReplaced = errors.New("the owner has replaced a replica's key; send everything again")

// noteReplacedKeys reports whether an owner has replaced a replica's key since the last call. A thief of that
// key may have made its bookings, so they are then distrusted. It needs mu.
func (s *Station) noteReplacedKeys(nation int) (replaced bool) {
	now := s.endpoint.Charter().Nations[nation].Replicas
	for i, was := range s.owners[nation].Replicas {
		replaced = replaced || !was.Key.Equal(now[i].Key)
	}
	if replaced {
		s.owners[nation].Replicas = now
		s.planner.Distrust(s.clock.Now(), nation)
	}
	return replaced
}

// Distrust lets an owner replace all its bookings, whatever their versions. Those of the next hour's
// contacts stay meanwhile, and the others give up their room.
func (p *Planner) Distrust(now int64, nation int) {
	for key, s := range p.slots {
		switch b := s.bookings[nation]; {
		case b == nil || s.plan != nil:
		case s.contact != nil && key.start < now+hourS:
			b = &wire.Booking{Satellite: b.Satellite, ContactStart: b.ContactStart, Segment: b.Segment, Larger: b.Larger}
			s.bookings[nation], p.unsaved[key.bookingKey(nation)] = b, msg.Encode(b)
		default:
			delete(s.bookings, nation)
			p.waiting[nation], p.unsaved[key.bookingKey(nation)] = load{p.waiting[nation].count - 1, p.waiting[nation].bytes - heldBytes(b)}, nil
		}
	}
}

var errFleetGrew = errors.New("the station has heard of new satellites; send everything again")

// followFleet lets the planner take contacts with the satellites that rulings have added. It needs mu.
func (s *Station) followFleet() {
	if !s.planner.Follow(s.endpoint.Charter()) {
		return
	}
	for _, l := range s.lines {
		if l.turnedDown {
			l.hangUp(errFleetGrew)
		}
	}
}

// Follow goes by a later edition of the charter if that has more satellites, and reports whether it has.
func (p *Planner) Follow(c *charter.Charter) (grew bool) {
	if grew = len(c.Satellites) > len(p.charter.Satellites); grew {
		p.charter = c
	}
	return grew
}
