package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// rekeyed returns the edition in which a replica has another key.
func (a testAccord) rekeyed(c *charter.Charter, id Identity, to charter.Replica) *charter.Charter {
	draft := chartersync.NewDraft(c, id.Nation)
	if err := draft.ChangeReplica(id.Index, to); err != nil {
		a.Fatal(err)
	}
	sibling := (id.Index + 1) % 3
	draft.CountersignAs(sibling, a.keys.Replicas[id.Nation][sibling])
	roster, _ := draft.Sign(a.keys.Nations[id.Nation])
	next, err := chartersync.Adopt(c, roster)
	if err != nil {
		a.Fatal(err)
	}
	return next
}

func TestACallerWithANewKeyBriefsTheServerAndTheOldKeyIsShutOut(t *testing.T) {
	a := newTestAccord(t)
	callers := a.serve(a.endpoint(server, ""))
	old := a.dial(a.endpoint(partner, ""))
	if err := a.call(old); err != nil {
		t.Fatal(err)
	}
	public, private := charter.NewKey()
	successor, err := NewEndpoint(a.rekeyed(a.charter, partner, charter.Replica{Key: public}), partner, private, "")
	if err != nil {
		t.Fatal(err)
	}
	for conn, deadline := a.dial(successor), time.Now().Add(20*time.Second); a.call(conn, grpc.WaitForReady(true)) != nil; {
		if time.Now().After(deadline) {
			t.Fatal("the new key is never let in")
		}
	}
	if _, err := successor.AskMark(context.Background(), server); err != nil || <-callers != partner || <-callers != partner {
		t.Fatal(err)
	}
	if a.call(old) == nil || a.call(a.dial(a.endpoint(partner, ""))) == nil {
		t.Error("the old key is still heard")
	}
}

func TestANationCannotTakeOverAnothersCallsByListingItsKey(t *testing.T) {
	a := newTestAccord(t)
	e := a.endpoint(server, "")
	callers := a.serve(e)
	if err := e.Learn(a.rekeyed(a.charter, Identity{Replica, 0, 1}, charter.Replica{Key: a.charter.Nations[1].Replicas[2].Key})); err != nil {
		t.Fatal(err)
	}
	if err := a.call(a.dial(a.endpoint(partner, ""))); err != nil || <-callers != partner {
		t.Errorf("the partner was taken for another, or refused: %v", err)
	}
}

func TestAFloodOfRostersIsPaced(t *testing.T) {
	a := newTestAccord(t)
	e := a.endpoint(server, "")
	a.serve(e)
	hostile, c := a.endpoint(partner, ""), a.charter
	for range 3 * rosterBurst {
		public, _ := charter.NewKey()
		c = a.rekeyed(c, Identity{Replica, 1, 0}, charter.Replica{Key: public})
		if err := hostile.Learn(c); err != nil {
			t.Fatal(err)
		}
		if _, err := hostile.brief(t.Context(), server); err != nil {
			t.Fatal(err)
		}
	}
	if taken := e.Charter().Nations[1].Roster.Rank.Version(); taken < rosterBurst || taken == 3*rosterBurst {
		t.Errorf("version %d was taken", taken)
	}
}

// A station keeps one stream for each owner, and a server only so many connections for each caller. So
// calls that were led there under another name would push out the true ones.
func TestANationCannotLeadCallsToAnothersProcessByListingItsKeyAndAddress(t *testing.T) {
	a := newTestAccord(t)
	callers := a.serve(a.endpoint(server, ""))
	victim, sibling := a.charter.Nations[0].Replicas[0], a.endpoint(Identity{Replica, 0, 1}, "")
	if err := sibling.Learn(a.rekeyed(a.charter, partner, charter.Replica{Key: victim.Key, Address: victim.Address})); err != nil {
		t.Fatal(err)
	}
	misled, err := sibling.Dial(partner)
	if err != nil {
		t.Fatal(err)
	}
	defer misled.Close()
	if a.call(misled) == nil {
		t.Errorf("a call to %v was served by %v, for %v", partner, server, <-callers)
	}
	if err := a.call(a.dial(sibling)); err != nil {
		t.Errorf("under its own name: %v", err)
	}
}

// briefed returns the edition that a server has after a third party has told it of another.
func (a testAccord) briefed(e *Endpoint, of *charter.Charter) *charter.Charter {
	a.serve(e)
	teller := a.endpoint(Identity{Satellite, 0, 0}, "")
	conn, err := a.briefConnection(teller)
	if err == nil {
		err = writeChanges(conn, chartersync.All(of))
	}
	if err == nil {
		_, err = readChanges(conn)
	}
	if err != nil {
		a.Fatal(err)
	}
	return e.Charter()
}

func (a testAccord) briefConnection(from *Endpoint) (*tls.Conn, error) {
	config := from.clientTLS(nil)
	config.NextProtos = []string{briefProtocol}
	conn, err := tls.Dial("tcp", a.charter.Nations[0].Replicas[0].Address, config)
	if err == nil {
		a.Cleanup(func() { conn.Close() })
	}
	return conn, err
}

// The server is as a replica that has long been out of touch: it distrusts nobody.
func TestACharterKeyAloneNamesNoReplica(t *testing.T) {
	a := newTestAccord(t)
	for nation := range a.charter.Nations {
		draft := chartersync.NewDraft(a.charter, nation)
		thiefs, _ := charter.NewKey()
		err := draft.ChangeReplica(1, charter.Replica{Key: thiefs})
		roster, _ := draft.Sign(a.keys.Nations[nation])
		stolen, refused := chartersync.Adopt(a.charter, roster)
		if err = errors.Join(err, refused); err != nil {
			t.Fatal(err)
		}
		if c := a.briefed(a.endpoint(server, ""), stolen); c.Nations[nation].Replicas[1].Key.Equal(thiefs) {
			t.Errorf("the thief is a replica of nation %d", nation)
		}
	}
}

func TestAReplacedCharterKeySignsNoMoreRosters(t *testing.T) {
	a := newTestAccord(t)
	next, _ := charter.NewKey()
	replace := &msg.ReplaceKey{Succession: new(msg.Succession), Nation: 1, Key: next, Mandate: 2}
	ruled, err := amend.Adopt(a.charter, amend.Enact(a.charter, &msg.Amendment{Subject: &msg.Amendment_ReplaceKey{ReplaceKey: replace}}, a.keys.Nations))
	e := a.endpoint(server, "")
	if err = errors.Join(err, e.Learn(ruled)); err != nil {
		t.Fatal(err)
	}
	thiefs, _ := charter.NewKey()
	if c := a.briefed(e, a.rekeyed(a.charter, partner, charter.Replica{Key: thiefs})); c.Nations[1].Roster.Rank != 0 {
		t.Error("a roster under the old key was taken")
	}
}

func TestIdleStrangersKeepOutNoBrief(t *testing.T) {
	a := newTestAccord(t)
	e := a.endpoint(server, "")
	a.serve(e)
	public, private := charter.NewKey()
	successor, err := NewEndpoint(a.rekeyed(a.charter, partner, charter.Replica{Key: public}), partner, private, "")
	for i := 0; err == nil && i < 2*strangersAtOnce; i++ {
		_, err = a.briefConnection(successor)
	}
	if err == nil {
		_, err = successor.brief(t.Context(), server)
	}
	if err != nil || e.Charter().Nations[1].Roster.Rank == 0 {
		t.Errorf("the brief was not heard: %v", err)
	}
}
