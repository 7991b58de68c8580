package station

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

var (
	errFleetGrew   = errors.New("the station has heard of a new satellite; send everything again")
	errKeyReplaced = errors.New("the station has heard that a replica's key is replaced; send everything again")
)

// Amend has the planner go by a later edition of the charter. It reports whether that has a new
// satellite. Its contacts and bookings may have been turned down, so owners must then send all again.
func (p *Planner) Amend(c *charter.Charter) (fleetGrew bool) {
	fleetGrew, p.charter = len(c.Satellites) > len(p.charter.Satellites), c
	p.waiting = append(p.waiting, make([]countAndBytes, len(c.Nations)-len(p.waiting))...)
	return fleetGrew
}

// forgetVersions returns the nations that have replaced a replica's key in a later edition. It resets
// the versions of their bookings and timetables, so that they can replace all that was sent in their
// names. A thief of the old key may have used the highest possible versions.
func (p *Planner) forgetVersions(c *charter.Charter) (rekeyed []int) {
	sameKey := func(a, b charter.Replica) bool { return a.Key.Equal(b.Key) }
	for nation, was := range p.charter.Nations {
		if slices.EqualFunc(was.Replicas, c.Nations[nation].Replicas, sameKey) {
			continue
		}
		if rekeyed = append(rekeyed, nation); nation == p.charter.Stations[p.station].Nation {
			clear(p.newest)
		}
		for key, s := range p.contacts {
			if b := s.bookings[nation]; b != nil {
				b.Version = 0
				p.unsaved[key.bookingKey(nation)] = msg.Encode(b)
			}
		}
	}
	return rekeyed
}

// followCharter takes up the endpoint's edition. It needs mu.
func (s *Station) followCharter() {
	c := s.endpoint.Charter()
	for len(s.limits) < len(c.Nations) {
		s.limits = append(s.limits, rate.NewLimiter(ownerBytesS, ownerBytesS))
	}
	for _, nation := range s.planner.forgetVersions(c) {
		if l := s.streams[nation]; l != nil {
			l.hangUp(errKeyReplaced)
			delete(s.streams, nation)
			s.clock.ForgetWitness(nation)
		}
	}
	if s.planner.Amend(c) {
		for _, l := range s.streams {
			l.hangUp(errFleetGrew)
		}
	}
}

// distrustsRosterFrom reports whether to ignore a caller's copy of the station's own roster. Normally
// only the nation's own replicas are believed. But if none has been heard for a while, all their keys
// may have been replaced, so anyone is.
func (s *Station) distrustsRosterFrom(caller wire.Identity) bool {
	own := caller.Role == wire.Replica && caller.Nation == s.endpoint.Self().Nation
	return !own && time.Since(*s.ownHeardAt.Load()) < reconnectWithin
}
