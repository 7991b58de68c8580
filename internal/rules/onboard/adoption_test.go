package onboard

import (
	"crypto/ed25519"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/world/msg"
)

// runsFromAnOldSegment reports whether an order runs that comes in a segment of five minutes ago, from an owner that is silent since.
// The owner has given the time under its first key. If the mandate is 2, it has then changed that key as a routine.
func runsFromAnOldSegment(t *testing.T, mandate uint32) bool {
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	command := g.command(1)
	segment := &msg.Segment{Mandate: mandate, Written: g.start, Commands: []*msg.Command{command}}
	if mandate == 2 {
		change := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 2, Key: g.key(0, 2).Public().(ed25519.PublicKey), Adopts: true, Continues: []uint32{1}}
		segment.Certificates = []*msg.Certificate{g.carry(change, 0, 1)}
	}
	out := c.Receive(Moment{Now: g.start + 300}, g.accord.Sign(g.key(0, mandate), segment))
	if len(out.Log) == 0 || out.Log[len(out.Log)-1].Event != Loaded {
		t.Fatalf("the order was not loaded: %+v", out.Log)
	}
	return started(c.Advance(Moment{Now: command.Start}))
}

func TestAnOrderRunsThoughItsSegmentIsOld(t *testing.T) {
	if !runsFromAnOldSegment(t, 1) {
		t.Error("the order was loaded, and did not run")
	}
}

func TestAnOrderRunsThoughItsNewKeysOnlySegmentIsOld(t *testing.T) {
	if knownbug.Open(t, 1530, `was loaded, and did not run`) {
		return
	}
	if !runsFromAnOldSegment(t, 2) {
		t.Error("the order was loaded, and did not run")
	}
}
