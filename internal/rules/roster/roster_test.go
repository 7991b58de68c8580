package roster_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func founding(t *testing.T) (*charter.Charter, *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 1})
	if err = errors.Join(err, keys.SignAll(c)); err != nil {
		t.Fatal(err)
	}
	return c, keys
}

func expectGoesBy(t *testing.T, process *roster.Set, offered, want *rostertest.Nation) *roster.Set {
	t.Helper()
	if process, _ = process.Merge(offered.Set.All()...); process.Digest() != want.Set.Digest() {
		t.Fatalf("it goes by %v, want %v", process.Head(0), want.Set.Head(0))
	}
	return process
}

func TestAnyoneCanFollowEveryKeyBeingReplaced(t *testing.T) {
	c, keys := founding(t)
	n := rostertest.New(t, c, keys, 0)
	for round := range 7 {
		before := n.Set
		n.Make(n.NewReplicaKey(round % 3))
		if news := n.Set.Since(before); len(news) != 1 || len(news[0].Changes) != 1 || before.Since(n.Set) != nil {
			t.Fatalf("after one change the news is %v", news)
		}
	}
	c.Rosters = msg.Encode(&msg.Rosters{Chains: n.Set.All()})
	late, err := roster.InFile(c)
	if err != nil || !late.Charter().Nations[0].Replicas[0].Key.Equal(n.Replicas[0].Public()) || len(late.ReplicaKeys(0)[0]) != 4 {
		t.Fatalf("a file's rosters are not followed: %v", err)
	}
	if late.Charter().Fingerprint() != c.Fingerprint() || c.Verify() != nil || !c.Nations[0].Replicas[0].Key.Equal(keys.Replicas[0][0].Public()) {
		t.Error("the rosters changed the founding charter")
	}
}

func TestTheThiefOfOneMachineSignsNoRoster(t *testing.T) {
	c, keys := founding(t)
	for name, spoil := range map[string]func(*msg.SignedRosterChange){
		"one signature":   func(s *msg.SignedRosterChange) { s.ByReplicas = s.ByReplicas[:1] },
		"the same twice":  func(s *msg.SignedRosterChange) { s.ByReplicas = [][]byte{s.ByReplicas[0], s.ByReplicas[0]} },
		"a fourth signer": func(s *msg.SignedRosterChange) { s.ByReplicas = [][]byte{s.ByReplicas[0], nil, nil, s.ByReplicas[0]} },
		"no charter key":  func(s *msg.SignedRosterChange) { s.Change.Signature = s.ByReplicas[0] },
		"nothing":         func(s *msg.SignedRosterChange) { s.Change = nil },
	} {
		n := rostertest.New(t, c, keys, 0)
		chain := n.Make(n.NewReplicaKey(1))
		spoil(chain.Changes[0])
		if after, err := roster.Founding(c).Merge(chain); after.Head(0).Version != 0 || err == nil {
			t.Errorf("a change with %s is taken: %v", name, err)
		}
	}
}

func TestANewCharterKeyOutranksWhateverTheOldOneSigned(t *testing.T) {
	c, keys := founding(t)
	nation, thief := rostertest.New(t, c, keys, 0), rostertest.New(t, c, keys, 0)
	for replica := range 9 {
		thief.Make(thief.NewReplicaKey(replica % 3))
	}
	nation.Make(nation.NewReplicaKey(0))
	expectGoesBy(t, nation.Set, thief, nation)
	misled := expectGoesBy(t, thief.Set, nation, thief)

	grant := nation.NewCharterKey(2)
	nation.Make(grant)
	expectGoesBy(t, expectGoesBy(t, misled, nation, nation), thief, nation)

	// Now the thief has the new key too, but only one machine.
	var err error
	if thief.Set, err = thief.Set.Reclaim(0, nation.Key, []*msg.Certificate{grant.GetGrant()}); err != nil || thief.Set.Head(0).Version != 1 {
		t.Fatalf("the new key reclaims nothing: %v", err)
	}
	expectGoesBy(t, nation.Set, thief, nation)
	expectGoesBy(t, thief.Set, nation, nation)
	if len(nation.Set.Since(thief.Set)) != 1 || thief.Set.Since(nation.Set) != nil {
		t.Error("the wrong one of two chains is passed on")
	}
}

func TestOnlyAGrantThatHasCarriedReclaimsARoster(t *testing.T) {
	c, keys := founding(t)
	n := rostertest.New(t, c, keys, 0)
	grant := n.NewCharterKey(2).GetGrant()
	grant.Votes = grant.Votes[:1]
	signed := msg.Accord(c.Fingerprint()).Sign(n.Key, &msg.RosterChange{Version: 1, Does: &msg.RosterChange_Grant{Grant: grant}, Reclaims: true})
	if after, _ := n.Set.Merge(&msg.RosterChain{Changes: []*msg.SignedRosterChange{{Change: signed}}}); after != n.Set {
		t.Error("one vote has reclaimed the roster")
	}
}

func TestABadChangeIsRefusedWithItsField(t *testing.T) {
	c, keys := founding(t)
	n := rostertest.New(t, c, keys, 0)
	n.Make(n.NewReplicaKey(0))
	replica := func(l *msg.Listing) *msg.RosterChange {
		return &msg.RosterChange{Does: &msg.RosterChange_Replica{Replica: l}}
	}
	nowhere := n.NewStation("Nowhere")
	nowhere.GetStation().Site.LatDeg = math.NaN()
	for change, want := range map[*msg.RosterChange]string{
		replica(&msg.Listing{Number: 3, Address: "a:1"}):         "replica: give 0 to 2",
		replica(&msg.Listing{}):                                  "key: give a key or an address",
		replica(&msg.Listing{Key: []byte("short")}):              "key: give the 32 bytes",
		replica(&msg.Listing{Key: c.Nations[0].Replicas[0].Key}): "key: it is or was in use",
		replica(&msg.Listing{Key: c.Stations[1].Key}):            "key: it is or was in use",
		replica(&msg.Listing{Address: "a b:1"}):                  "address: give host:port",
		replica(&msg.Listing{Api: "7001"}):                       "api: give host:port",
		rostertest.Removal(1):                                    "has no station 1 in service",
		rostertest.Removal(-1):                                   "has no station -1 in service",
		n.NewStation(strings.ToUpper(c.Stations[0].Name)):        "name: there is or was",
		nowhere: "lat is NaN",
	} {
		if _, err := n.Set.Propose(change); n.Set.InForce(change) || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v got %v, want %q", change, err, want)
		}
	}
}

func TestNationsNumberTheirStationsWithoutAsking(t *testing.T) {
	c, keys := founding(t)
	first, last := rostertest.New(t, c, keys, 0), rostertest.New(t, c, keys, 2)
	for i := range charter.AddedStations {
		first.Make(first.NewStation(fmt.Sprint("New-", i)))
	}
	first.Make(rostertest.Removal(3))
	if _, err := first.Set.Propose(first.NewStation("One more")); err == nil {
		t.Error("a nation got more numbers than are its own")
	}
	added := last.NewStation("New-0")
	both, err := first.Set.Merge(last.Make(added))
	if s := both.Charter().Station(3 + 2*charter.AddedStations); err != nil || s.Nation != 2 || s.OutOfService || both.Charter().StationNumbers() != c.StationNumbers() {
		t.Errorf("the last nation's first number has %+v: %v", s, err)
	}
	if !both.InForce(added) || !both.InForce(rostertest.Removal(3)) || both.InForce(rostertest.Removal(4)) {
		t.Error("a repeated request would not be told from a new one")
	}
}

func TestARosterHasBoundedRoom(t *testing.T) {
	c, keys := founding(t)
	n := rostertest.New(t, c, keys, 0)
	for err := error(nil); err == nil; {
		change := &msg.RosterChange{Does: &msg.RosterChange_Replica{Replica: &msg.Listing{Address: fmt.Sprint("replica.example:", 1+n.Set.Head(0).Version)}}}
		if _, err = n.Set.Propose(change); err == nil {
			n.Make(change)
		}
	}
	if size, changes := n.Set.All()[0].SizeVT(), n.Set.Head(0).Version; size > roster.MaxChainBytes || changes < 900 {
		t.Errorf("a full roster has %d changes in %d bytes", changes, size)
	}
}
