package chartersync

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A charter key alone must not be able to name a nation's replicas, or its thief could shut the nation
// out, or pose as the siblings of a replica that has lost its disk. So the replica that makes a roster
// countersigns it. A roster keeps every earlier countersignature that changed the replicas' keys, so
// that a process which has missed those can follow them from the keys that it knows.

// Credible reports whether a process with edition c should believe a roster that a caller brings,
// which bears a charter key and outranks the one in c.
func Credible(c *charter.Charter, r *msg.Roster) bool {
	n := &c.Nations[r.Nation]
	switch {
	case r.Generation < n.Generation():
		return false
	case r.Generation > n.Roster.Rank.Generation():
		return true // the nations have voted for a newer key, which overrules a thief of the old one and of a replica's
	case len(n.Replicas) == 1:
		return true // if its only key were lost, nobody could countersign the replacement
	}
	keys, version, digest := replicaKeys(n), n.Roster.Rank.Version(), []byte(nil)
	for _, signed := range r.Countersignatures {
		s := new(msg.Countersignature)
		if msg.Decode(signed.GetBody(), s) != nil || s.Version <= version {
			continue
		}
		err := msg.Accord(c.Fingerprint()).Open(signed, new(msg.Countersignature), func() (ed25519.PublicKey, error) {
			if s.Nation != r.Nation || s.Generation != r.Generation || s.Replica < 0 || int(s.Replica) >= len(keys) || len(keys[s.Replica]) != ed25519.PublicKeySize {
				return nil, errors.New("it is by no replica of the nation")
			}
			return keys[s.Replica], nil
		})
		if err != nil {
			return false
		}
		if version, digest = s.Version, s.Roster; len(s.Keys) > 0 {
			keys = s.Keys
		}
	}
	return bytes.Equal(digest, digestOf(r))
}

func replicaKeys(n *charter.Nation) (keys [][]byte) {
	for _, r := range n.Replicas {
		keys = append(keys, r.Key)
	}
	return keys
}

// digestOf leaves out the countersignatures.
func digestOf(r *msg.Roster) []byte {
	digest := msg.DigestOf(&msg.Roster{Nation: r.Nation, Generation: r.Generation, Version: r.Version, Replicas: r.Replicas, Stations: r.Stations})
	return digest[:]
}

// CountersignAs has Sign add a replica's signature. Only a key's first roster is Credible without one.
func (d *Draft) CountersignAs(replica int, key ed25519.PrivateKey) {
	d.replica, d.replicaKey = replica, key
}

// countersign adds the replica's signature. next is the nation as the draft would make it.
func (d *Draft) countersign(next *charter.Nation) error {
	n, r := &d.charter.Nations[d.nation], d.roster
	if !n.Replicas[d.replica].Key.Equal(d.replicaKey.Public()) {
		return refuse("this replica's key has been replaced; ask another")
	}
	r.Countersignatures = slices.DeleteFunc(r.Countersignatures, func(signed *msg.Signed) bool {
		s := new(msg.Countersignature)
		return msg.Decode(signed.GetBody(), s) != nil || len(s.Keys) == 0
	})
	s := &msg.Countersignature{Nation: r.Nation, Generation: r.Generation, Version: r.Version, Replica: int32(d.replica), Roster: digestOf(r)}
	if keys := replicaKeys(next); !slices.EqualFunc(keys, replicaKeys(n), bytes.Equal) {
		s.Keys = keys
	}
	r.Countersignatures = append(r.Countersignatures, msg.Accord(d.charter.Fingerprint()).Sign(d.replicaKey, s))
	return nil
}
