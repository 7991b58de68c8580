package roster

// Two chains under one charter key are rivals if neither extends the other. A process keeps whichever it heard first, and
// the nation's next charter key makes one outrank the other. This file says what would be lost by that.

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Includes reports whether a head is that of some version of a nation's roster.
func (s *Set) Includes(nation int, head *msg.RosterHead) bool {
	return passesThrough(s.chains[nation], head.GetVersion(), head.GetDigest())
}

// Without returns the set with none of one nation's changes, so that it would take a rival's.
func (s *Set) Without(nation int) *Set {
	next := &Set{founding: s.founding, chains: slices.Clone(s.chains), fleet: s.fleet}
	next.chains[nation] = next.chains[nation][:1]
	next.edition, next.digest = next.editionAfter(next.chains...), next.digestNow()
	return next
}

// Lacks describes what a rival has changed of a nation's roster, and this one has left as it was when the two parted.
// Where both have changed one thing, this one's change stands.
func (s *Set) Lacks(nation int, rival *Set) (lacks []string) {
	own, theirs, shared := s.chains[nation], rival.chains[nation], 0
	if !bytes.Equal(headOf(own).Key, headOf(theirs).Key) || outranks(headOf(own), headOf(theirs)) {
		return nil
	}
	for shared < len(theirs) && s.Includes(nation, theirs[shared].head) {
		shared++
	}
	was, ours := s.facts(nation, own[:shared]), s.facts(nation, own)
	for about, value := range s.facts(nation, theirs) {
		if value != was[about] && ours[about] == was[about] && (value != removed || ours[about] != "") {
			lacks = append(lacks, about+" is "+value)
		}
	}
	slices.Sort(lacks)
	return lacks
}

const removed = "removed"

// facts lists all that a chain can change. Stations go by their names, since rivals may give one number to two.
func (s *Set) facts(nation int, chain []link) map[string]string {
	edition, facts := s.editionAfter(chain), map[string]string{}
	list := func(process string, as charter.Replica) {
		facts["the key of "+process] = base64.StdEncoding.EncodeToString(as.Key)
		facts["the address of "+process], facts["the API address of "+process] = as.Address, as.API
	}
	for number, replica := range edition.Nations[nation].Replicas {
		list(fmt.Sprint("replica ", number), replica)
	}
	for _, station := range edition.Stations {
		switch process := "station " + station.Name; {
		case station.Nation != nation || station.Name == "":
		case station.OutOfService:
			facts[process] = removed
		default:
			facts[process] = "added"
			list(process, charter.Replica{Key: station.Key, Address: station.Address})
		}
	}
	return facts
}
