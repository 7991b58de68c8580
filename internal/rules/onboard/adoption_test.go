package onboard

import (
	"crypto/ed25519"
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// changeOfKey gives nation 0 mandate 2, which adopts the orders of the first.
func (g *ground) changeOfKey() []*msg.Certificate {
	change := &msg.Motion{Kind: msg.Motion_GRANT, Mandate: 2, Key: g.key(0, 2).Public().(ed25519.PublicKey), Adopts: true, Continues: []uint32{1}}
	return []*msg.Certificate{g.carry(change, 0, 1)}
}

// runsFromAnOldSegment reports whether an order runs that comes in a segment of five minutes ago, from an owner that is silent since.
// The owner has given the time under its first key. If the mandate is 2, it has then changed that key as a routine.
func runsFromAnOldSegment(t *testing.T, mandate uint32) bool {
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	command := g.command(1)
	segment := &msg.Segment{Mandate: mandate, Written: g.start, Commands: []*msg.Command{command}}
	if mandate == 2 {
		segment.Certificates = g.changeOfKey()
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
	if !runsFromAnOldSegment(t, 2) {
		t.Error("the order was loaded, and did not run")
	}
}

// The satellite's clock is ahead, and a thief of the old key has vouched for that time, with a long leeway.
func TestAThiefOfTheOldKeyMakesNoOrderOfTheNewOneRunEarly(t *testing.T) {
	const aheadS = 300
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	ahead := Moment{Now: g.start + aheadS, SetS: aheadS}
	c.Receive(ahead, g.sign(&msg.Segment{Written: ahead.Now, LeewayS: g.charter.HorizonS}))
	segment := &msg.Segment{Mandate: 2, Written: g.start, Commands: []*msg.Command{g.command(1)}, Certificates: g.changeOfKey()}
	c.Receive(ahead, g.accord.Sign(g.key(0, 2), segment))
	expectOutcome(t, c, aheadS, Expired)
}

// The order is on board under the old key. The satellite is then frozen, which only the new key's segment shows.
func TestAFreezeThatANewKeyShowsStopsTheOldKeysOrders(t *testing.T) {
	const frozenS = 120
	g := newGround(t)
	for name, sentAgain := range map[string][]*msg.Command{"left on board": nil, "sent again": {g.command(1)}} {
		t.Run(name, func(t *testing.T) {
			c, _ := g.checkedOut(t, g.start)
			c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Commands: []*msg.Command{g.command(1)}}))
			segment := &msg.Segment{Mandate: 2, Written: g.start + 60 + frozenS, Commands: sentAgain, Partial: true, Certificates: g.changeOfKey()}
			c.Receive(Moment{Now: g.start + 60}, g.accord.Sign(g.key(0, 2), segment))
			expectOutcome(t, c, 0, Expired)
		})
	}
}
