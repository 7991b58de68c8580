package chartersync

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestWhichRostersAreCredible(t *testing.T) {
	a := newAccord(t)
	stolen, keys := a.keys.Replicas[0][0], a.keys.Replicas[0]
	editions := []*charter.Charter{a.c}
	for turn := range 7 { // until no founding key is left, and with other changes between
		replica, signer := turn%3, (turn+1)%3
		public, private := charter.NewKey()
		for _, to := range []charter.Replica{{Key: public}, {API: "127.0.0.1:" + string(rune('1'+turn))}} {
			if err := a.try(0, func(d *Draft) error { d.CountersignAs(signer, keys[signer]); return d.ChangeReplica(replica, to) }); err != nil {
				t.Fatal(err)
			}
			editions = append(editions, a.c)
		}
		keys[replica] = private
	}
	last := NewDraft(a.c, 0).roster
	for version, c := range editions[:len(editions)-1] {
		if !Credible(c, last) {
			t.Errorf("a process with version %d doesn't believe the last roster", version)
		}
	}
	if len(last.Countersignatures) != 8 {
		t.Errorf("seven new keys left %d countersignatures", len(last.Countersignatures))
	}

	forged := func(key ed25519.PrivateKey) *msg.Roster {
		r := NewDraft(a.c, 0).roster
		r.Version, r.Replicas[1].Key = r.Version+1, newKey()
		if key != nil {
			r.Countersignatures = append(r.Countersignatures, msg.Accord(a.c.Fingerprint()).Sign(key, &msg.Countersignature{Version: r.Version, Roster: digestOf(r)}))
		}
		return r
	}
	for version, c := range editions {
		if Credible(c, forged(nil)) || Credible(c, forged(stolen)) {
			t.Errorf("a process with version %d believes a thief who has no replica's present key", version)
		}
	}
	if !Credible(a.c, forged(keys[0])) {
		t.Error("the forgeries fail for another reason")
	}
	if err := a.try(0, func(d *Draft) error { d.CountersignAs(0, stolen); return d.RetireStation(0) }); !errors.Is(err, ErrInvalid) {
		t.Errorf("a replica whose key is replaced made a roster that nobody would believe: %v", err)
	}
}
