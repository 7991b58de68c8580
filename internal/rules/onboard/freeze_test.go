package onboard

import (
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// The satellite is frozen for two minutes, which its uptime lacks. Its clock is set right, and later set back by as much.
// The owner's next segment has the true time of a report, and has waited at a station for longer than the freeze lasted.
func TestASatelliteThatWasOnceFrozenRunsNothingLateWhenItsClockIsSetBack(t *testing.T) {
	const boot, frozenS = 1, 120
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, nil)
	for nation := range int32(2) {
		c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: nation, Boot: boot, Written: g.start, ReportedBy: g.start}))
	}
	c.Advance(Moment{Now: g.start + 10 + frozenS, SetS: frozenS})

	command, written := g.command(1), g.start+20+frozenS
	command.Start += 600
	answer := &msg.Segment{Boot: boot, Written: written, ReportedWatchS: 20, ReportedBy: written, Commands: []*msg.Command{command}}
	c.Receive(Moment{Now: g.start + 300}, g.sign(answer))
	if started(c.Advance(Moment{Now: command.Start})) {
		t.Errorf("it started %d s late", frozenS)
	}
}

// As above, but no contact comes between the freeze and the order.
func TestASatelliteThatWasFrozenSinceItsLastContactRunsNothingLateWhenItsClockIsSetBack(t *testing.T) {
	const boot, frozenS = 1, 120
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, nil)
	command := g.command(1)
	command.Start += 600
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 1, Boot: boot, Written: g.start, ReportedBy: g.start}))
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Boot: boot, Written: g.start, ReportedBy: g.start, Commands: []*msg.Command{command}}))
	c.Advance(Moment{Now: g.start + 10 + frozenS, SetS: frozenS})
	if started(c.Advance(Moment{Now: command.Start})) {
		t.Errorf("it started %d s late", frozenS)
	}
}

// There was no freeze: the clock was wrongly set forward, and then right.
func TestAContactEndsTheDoubtOfAClockThatWentForwardAndBack(t *testing.T) {
	const boot, aheadS = 1, 120
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, nil)
	for nation := range int32(2) {
		c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: nation, Boot: boot, Written: g.start, ReportedBy: g.start}))
	}
	c.Advance(Moment{Now: g.start + 10 + aheadS, SetS: aheadS})
	if c.Advance(Moment{Now: g.start + 20}); !c.wantsTime(0) {
		t.Error("it doesn't ask for the time")
	}
	command, now := g.command(1), g.start+20
	command.Start += 600
	c.Receive(Moment{Now: now}, g.sign(&msg.Segment{Boot: boot, Written: now, ReportedWatchS: 20, ReportedBy: now, Commands: []*msg.Command{command}}))
	if !started(c.Advance(Moment{Now: command.Start})) {
		t.Error("the order did not start")
	}
}
