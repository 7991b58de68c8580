package charter

import (
	"crypto/ed25519"
	"fmt"
)

// AddedStations is how many stations one nation may add in the life of an Accord. Each nation has
// so many numbers to itself, so it needs to ask nobody which is free.
const AddedStations = 64

const maxAddressBytes = 255

// A Rank orders one nation's rosters: by the generation of the key that signed, and then by version.
// So whatever the thief of a key has signed, the first roster under the next key outranks it.
type Rank uint64

// RankOf returns the rank of a roster. Zero is that of none.
func RankOf(generation, version uint32) Rank { return Rank(generation)<<32 | Rank(version) }

// Generation counts the nation's charter keys before the one that signed.
func (r Rank) Generation() uint32 { return uint32(r >> 32) }

// Version counts the rosters that this key has signed.
func (r Rank) Version() uint32 { return uint32(r) }

// A Roster is a nation's latest signed list of its replicas and stations. Package chartersync reads and checks it.
type Roster struct {
	Rank            Rank
	Body, Signature []byte
	FirstReplicas   []Replica // as they were before any roster
}

// InService is false for a retired station, and for a number that no station has been given yet.
func (s *Station) InService() bool { return !s.Retired && !s.Vacant() }

// Vacant reports whether the number is still to be given.
func (s *Station) Vacant() bool { return s.Name == "" }

// StationsInService counts the stations that are in service.
func (c *Charter) StationsInService() (count int) {
	for i := range c.Stations {
		if c.Stations[i].InService() {
			count++
		}
	}
	return count
}

// FirstAddedStation is the lowest of the numbers that a nation gives the stations that it adds.
func (c *Charter) FirstAddedStation(nation int) int {
	return len(c.Founding().Stations) + nation*AddedStations
}

// KeyOf returns a nation's charter key of some generation, or nil if this edition has none such.
func (n *Nation) KeyOf(generation uint32) ed25519.PublicKey {
	switch {
	case generation < n.Generation():
		return n.FormerKeys[generation]
	case generation == n.Generation():
		return n.Key
	}
	return nil
}

// Generation counts the nation's charter keys that rulings have replaced.
func (n *Nation) Generation() uint32 { return uint32(len(n.FormerKeys)) }

// RosterIsStale reports whether the nation has signed no roster since its charter key was replaced.
func (n *Nation) RosterIsStale() bool { return n.Roster.Rank.Generation() < n.Generation() }

// CheckOwn reports what is wrong with a nation's replicas and stations. It compares them with no
// other nation's, so that nobody can spoil a roster by copying a name or a key from it.
func (c *Charter) CheckOwn(nation int) error {
	p := new(problems)
	for i, r := range c.Nations[nation].Replicas {
		p.replica(fmt.Sprintf("replica %d", i), r)
	}
	for i, s := range c.Stations {
		if s.Nation == nation && !s.Vacant() {
			p.station(fmt.Sprintf("station %d (%.64s)", i, s.Name), s, len(c.Nations))
		}
	}
	return p.err()
}
