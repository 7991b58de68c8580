// Package rostertest signs changes of a roster, for tests that have all of a nation's keys.
package rostertest

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/fleet"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A Nation is one roster, with the keys that sign its next change.
type Nation struct {
	Set      *roster.Set
	Key      ed25519.PrivateKey
	Replicas []ed25519.PrivateKey
	// NewKey is the private half of the key in the last change that was worded.
	NewKey ed25519.PrivateKey

	t      testing.TB
	number int32
	accord msg.Accord
	voters []ed25519.PrivateKey
}

// New starts from the founding roster.
func New(t testing.TB, c *charter.Charter, keys *charter.Keyring, nation int) *Nation {
	return &Nation{
		Set: roster.Founding(c), Key: keys.Nations[nation], Replicas: slices.Clone(keys.Replicas[nation]),
		t: t, number: int32(nation), accord: c.Fingerprint(), voters: keys.Nations,
	}
}

// Make signs a change with every key, and takes it in.
func (n *Nation) Make(change *msg.RosterChange) *msg.RosterChain {
	n.t.Helper()
	change.Nation = n.number
	_, err := n.Set.Propose(change)
	if err != nil {
		n.t.Fatal(err)
	}
	signed := &msg.SignedRosterChange{Change: n.accord.Sign(n.Key, change)}
	for _, key := range n.Replicas {
		signed.ByReplicas = append(signed.ByReplicas, n.accord.Sign(key, change).Signature)
	}
	chain := &msg.RosterChain{Nation: n.number, Changes: []*msg.SignedRosterChange{signed}}
	if n.Set, err = n.Set.Merge(chain); err != nil {
		n.t.Fatal(err)
	}
	if listing := change.GetReplica(); len(listing.GetKey()) > 0 {
		n.Replicas[listing.Number] = n.NewKey
	}
	return chain
}

func (n *Nation) newKey() (public ed25519.PublicKey) {
	public, n.NewKey = charter.NewKey()
	return public
}

// NewReplicaKey words the replacement of a replica's key.
func (n *Nation) NewReplicaKey(replica int) *msg.RosterChange {
	return &msg.RosterChange{Does: &msg.RosterChange_Replica{Replica: &msg.Listing{Number: int32(replica), Key: n.newKey()}}}
}

// NewStation words the addition of a station near the pole.
func (n *Nation) NewStation(name string) *msg.RosterChange {
	site := &msg.StationSite{Name: name, LatDeg: 85, MaskDeg: 5, Antennas: 1}
	return &msg.RosterChange{Nation: n.number, Does: &msg.RosterChange_Station{Station: &msg.Listing{Key: n.newKey(), Address: "station.example:7100", Site: site}}}
}

// Removal words that of a station.
func Removal(station int) *msg.RosterChange {
	return &msg.RosterChange{Does: &msg.RosterChange_RemoveStation{RemoveStation: int32(station)}}
}

// NewCharterKey has all nations grant a mandate with a new key, which becomes Key, and words the change that brings it in.
func (n *Nation) NewCharterKey(mandate uint32) *msg.RosterChange {
	motion, grant := &msg.Motion{Kind: msg.Motion_GRANT, Nation: n.number, Mandate: mandate, Key: n.newKey()}, new(msg.Certificate)
	for voter, key := range n.voters {
		grant.Votes = append(grant.Votes, n.accord.Sign(key, &msg.Vote{Motion: motion, Voter: int32(voter)}))
	}
	n.Key = n.NewKey
	return &msg.RosterChange{Does: &msg.RosterChange_Grant{Grant: grant}}
}

// AddSatellite returns the first change of the fleet, which adds a copy of its first satellite, as all nations have signed it.
func AddSatellite(c *charter.Charter, keys *charter.Keyring) *msg.RosterChain {
	added := c.Satellites[0]
	added.Name, added.Pilot, added.Key = "Added", new(0), make([]byte, ed25519.PublicKeySize)
	change := &msg.FleetChange{Number: 1, Add: []*msg.AddedSatellite{fleet.Listing(added)}}
	ruling := &msg.Assents{Place: 1, Ballot: 1, Step: msg.Assents_COMMIT, Subject: fleet.Subject(change), Voices: make([][]byte, len(c.Nations))}
	for nation, key := range keys.Nations {
		sequence.Sign(c.Fingerprint(), ruling, nation, key)
	}
	return roster.FleetChain(ruling)
}
