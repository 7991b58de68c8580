package wire

import (
	"crypto/ed25519"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// withRoster returns a process whose charter's file has a nation's roster.
func (a testAccord) withRoster(n *rostertest.Nation, id Identity, key ed25519.PrivateKey) *Endpoint {
	a.charter.Rosters = msg.Encode(&msg.Rosters{Chains: n.Set.All()})
	defer func() { a.charter.Rosters = nil }()
	e, err := NewEndpoint(a.charter, id, key, "")
	if err != nil {
		a.Fatal(err)
	}
	e.Use(a.network)
	return e
}

func TestANewKeyBringsItsRosterAndEndsTheOldKeysConnectionsAndTicket(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		e, old := a.endpoint(server, ""), a.endpoint(partner, "")
		a.serve(e)
		open, gate := a.dial(old), &turnstile{endpoint: e}
		if err := a.call(open); err != nil || !gate.hasTicket(old.ticket(partner, e.self.key)) {
			t.Fatal("the old key is refused too soon:", err)
		}
		n := rostertest.New(t, a.charter, a.keys, partner.Nation)
		n.Make(n.NewReplicaKey(partner.Index))
		fresh := a.withRoster(n, partner, n.NewKey)
		if err := a.call(a.dial(fresh)); err != nil {
			t.Fatal("the new key is refused:", err)
		}
		if a.call(open) == nil || a.call(a.dial(old)) == nil {
			t.Error("the old key is still served")
		}
		if gate.hasTicket(old.ticket(partner, e.self.key)) || !gate.hasTicket(fresh.ticket(partner, e.self.key)) {
			t.Error("the ticket has not followed the key")
		}
		if !old.Replaced() {
			t.Error("the old machine was not told why")
		}
	})
}

func TestTwoThatKnowNeitherOthersKeyMeet(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		ours, theirs := rostertest.New(t, a.charter, a.keys, server.Nation), rostertest.New(t, a.charter, a.keys, partner.Nation)
		ours.Make(ours.NewReplicaKey(server.Index))
		theirs.Make(theirs.NewReplicaKey(partner.Index))
		e := a.withRoster(ours, server, ours.NewKey)
		a.serve(e)
		caller := a.withRoster(theirs, partner, theirs.NewKey)
		if _, err := caller.Tell(t.Context(), server); err != nil || caller.Rosters().Digest() != e.Rosters().Digest() {
			t.Errorf("they have not met: %v", err)
		}
	})
}

func TestARosterReachesAPeerThatIsConnectedAlreadyAndOutlastsItsRestart(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		dir := t.TempDir()
		open := func() *Endpoint {
			e, err := OpenEndpoint(a.charter, server, a.key(server), "", dir)
			if err != nil {
				t.Fatal(err)
			}
			e.Use(a.network)
			return e
		}
		a.serve(open())
		caller, n := a.endpoint(Identity{Replica, 0, 1}, ""), rostertest.New(t, a.charter, a.keys, 1)
		if err := a.call(a.dial(caller)); err != nil || caller.Learn(n.Make(rostertest.Removal(1))) != nil {
			t.Fatal(err)
		}
		if time.Sleep(spreadOver); !open().Charter().Stations[1].OutOfService {
			t.Error("the peer has not saved the roster")
		}
	})
}

func TestACallerStopsBelievingAServerWhoseKeyIsReplaced(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		a.serve(a.endpoint(server, ""))
		caller, n := a.endpoint(partner, ""), rostertest.New(t, a.charter, a.keys, server.Nation)
		conn := a.dial(caller)
		if err := a.call(conn); err != nil || caller.Learn(n.Make(n.NewReplicaKey(server.Index))) != nil {
			t.Fatal(err)
		}
		for range 5 {
			if a.call(conn) == nil {
				t.Fatal("the old machine's answer is taken")
			}
			time.Sleep(time.Second)
		}
	})
}

func TestARosterThatCopiesAnothersKeyDoesNotTakeItsPlace(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		e := a.endpoint(server, "")
		callers := a.serve(e)
		victim, liar := rostertest.New(t, a.charter, a.keys, partner.Nation), rostertest.New(t, a.charter, a.keys, 0)
		change, copied := victim.NewReplicaKey(partner.Index), liar.NewReplicaKey(1)
		copied.GetReplica().Key = change.GetReplica().Key
		if err := e.Learn(liar.Make(copied), victim.Make(change)); err != nil {
			t.Fatal(err)
		}
		if err := a.call(a.dial(a.withRoster(victim, partner, victim.NewKey))); err != nil || <-callers != partner {
			t.Errorf("the key's holder is taken for another: %v", err)
		}
	})
}

func TestAStrangerIsSentNoRoster(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		n := rostertest.New(t, a.charter, a.keys, 0)
		n.Make(n.NewStation("Vardo"))
		a.serve(a.withRoster(n, server, a.key(server)))
		stranger := a.endpoint(partner, "")
		_, key := charter.NewKey()
		stranger.certificate, _ = selfSigned(key, partner.String(), versions, nil)
		if heads, _ := stranger.Tell(t.Context(), server); heads[0].Version != 1 || stranger.Rosters().Head(0).Version != 0 {
			t.Error("a stranger has learned a station's address")
		}
	})
}

func TestARosterThatCouldNotBeSavedIsNotConfirmedUntilItIs(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		dir := filepath.Join(t.TempDir(), "data")
		e, err := OpenEndpoint(a.charter, server, a.key(server), "", dir)
		if err := errors.Join(err, os.WriteFile(dir, nil, 0o600)); err != nil { // a file is in the folder's way
			t.Fatal(err)
		}
		e.Use(a.network)
		a.serve(e)
		n := rostertest.New(t, a.charter, a.keys, partner.Nation)
		n.Make(n.NewReplicaKey(partner.Index))
		caller := a.withRoster(n, partner, n.NewKey)
		for range 2 {
			if heads, err := caller.Tell(t.Context(), server); err != nil || heads[partner.Nation].Version != 0 {
				t.Errorf("with a failing disk it said %v, %v", heads, err)
			}
		}
		err = os.Remove(dir)
		time.Sleep(5 * time.Second)
		if saved, unread := WithSavedRosters(roster.Founding(a.charter), dir); errors.Join(err, unread) != nil || saved.Digest() != n.Set.Digest() {
			t.Errorf("the mended disk lacks the roster: %v", errors.Join(err, unread))
		}
	})
}

func TestCallsFollowAStationToItsNewAddress(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, a testAccord) {
		e, n := a.endpoint(server, ""), rostertest.New(t, a.charter, a.keys, 0)
		near, old := net.Pipe()
		e.track(&connection{Conn: near, raw: near, peer: Identity{Role: Station}, key: a.charter.Stations[0].Key})
		err := e.Learn(n.Make(&msg.RosterChange{Does: &msg.RosterChange_Station{Station: &msg.Listing{Address: "station.example:7100"}}}))
		_ = old.SetReadDeadline(time.Now().Add(time.Second))
		if _, ended := old.Read(make([]byte, 1)); err != nil || ended != io.EOF {
			t.Errorf("the connection to the old address stays open: %v, %v", err, ended)
		}
	})
}
