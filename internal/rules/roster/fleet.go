package roster

// Stations must know a new satellite's key and address, and they read no nation's log. So a Set also has the changes of
// the fleet, which go wherever rosters do: into handshakes, data folders and the charter's file.

import (
	"accord.example/boreal/internal/rules/fleet"
	"accord.example/boreal/internal/world/msg"
)

// ofFleet stands in place of a nation in the fleet's chain.
const ofFleet = -1

// Fleet returns the satellites, and the rulings that have changed them.
func (s *Set) Fleet() *fleet.Fleet { return s.fleet }

// FleetChain wraps some rulings for Merge.
func FleetChain(rulings ...*msg.Assents) *msg.RosterChain {
	return &msg.RosterChain{Nation: ofFleet, Fleet: rulings}
}

// Heads returns every nation's. The first also says how far the fleet has got.
func (s *Set) Heads() []*msg.RosterHead {
	heads := s.nationsHeads()
	first := heads[0]
	heads[0] = &msg.RosterHead{
		Version: first.Version, Digest: first.Digest, Key: first.Key, Mandate: first.Mandate, Reclaimed: first.Reclaimed, NextFleetChange: s.fleet.Next(),
	}
	return heads
}

// digestNow agrees with wire 11's for as long as the fleet is unchanged.
func (s *Set) digestNow() msg.Digest {
	if len(s.fleet.Rulings()) == 0 {
		return msg.DigestOf(&msg.Rosters{Heads: s.nationsHeads()})
	}
	return msg.DigestOf(&msg.Rosters{Heads: s.Heads()})
}

// fleetNews is the fleet's part of News. A process of wire 11 would take none.
func (s *Set) fleetNews(heads []*msg.RosterHead, mostBytes int) []*msg.RosterChain {
	next, lacking := uint32(1), FleetChain()
	if len(heads) > 0 {
		next = heads[0].GetNextFleetChange()
	}
	for ; next != 0 && next < s.fleet.Next() && mostBytes >= 0; next++ {
		ruling := s.fleet.Rulings()[next-1].Assents
		lacking.Fleet, mostBytes = append(lacking.Fleet, ruling), mostBytes-ruling.SizeVT()
	}
	if len(lacking.Fleet) == 0 {
		return nil
	}
	return []*msg.RosterChain{lacking}
}

// extendFleet is for a set that is being made.
func (s *Set) extendFleet(rulings []*msg.Assents) (err error) {
	for _, ruling := range rulings {
		if s.fleet, err = s.fleet.Extend(ruling); err != nil {
			break
		}
	}
	return err
}
