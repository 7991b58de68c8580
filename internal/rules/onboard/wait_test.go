package onboard

import (
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A chain is a launch with orders that leave no gap, on a clock that takes steps. It fails the
// test if two run at once, or one runs twice, out of turn, too briefly, or over 2 s late by both the clock and the uptime.
type chain struct {
	t        rapid.TB
	computer *Computer
	moment   Moment
	signs    *ground // if set, the clock is right, the owners sign its time, and lateness goes by it alone

	running          *LoggedCommand
	sinceS           int64 // the uptime at which that started
	last             int64 // the start of its window
	finished, missed int
}

// newChain fills some minutes with orders of 5 s, of each nation in turn.
func newChain(t *testing.T, g *ground, minutes int64) *chain {
	c, _ := g.checkedOut(t, g.start)
	segments := []*msg.Segment{{}, {Nation: 1}, {Nation: 2}}
	for i := range minutes * 12 {
		s := segments[i/4%3]
		s.Commands = append(s.Commands, &msg.Command{Order: uint64(i + 1), Mandate: 1, Start: g.start + 600 + 5*i, DurationS: 5})
	}
	for _, s := range segments {
		c.Receive(Moment{Now: g.start}, g.sign(s))
	}
	return &chain{t: t, computer: c, moment: Moment{Now: g.start + 599}}
}

// tick lets a second pass, in which the clock also takes a step. It wakes the computer whenever that has asked.
func (c *chain) tick(stepS int64) {
	c.moment.Now, c.moment.SetS = c.moment.Now+stepS, c.moment.SetS+stepS
	if stepS != 0 {
		c.advance()
		for nation := int32(0); c.signs != nil && nation < 3; nation++ {
			c.judge(c.computer.Receive(c.moment, c.signs.sign(&msg.Segment{Nation: nation, Written: c.moment.Now})))
		}
	}
	c.moment.Now++
	if at, ok := c.computer.Next(); ok && at <= c.moment.Now {
		c.advance()
	}
}

func (c *chain) advance() { c.judge(c.computer.Advance(c.moment)) }

func (c *chain) judge(out Output) {
	uptimeS := c.moment.Now - c.moment.SetS
	for _, e := range out.Log {
		switch e.Event {
		case Executed:
			if lateS := c.moment.Now - e.Command.Start; c.running != nil || e.Command.Start <= c.last || lateS < 0 ||
				lateS > 2 && (c.signs != nil || uptimeS-e.Command.Start > 2) {
				c.t.Fatalf("%+v started %d s late, while %+v ran", e.Command, lateS, c.running)
			}
			c.running, c.sinceS, c.last = e.Command, uptimeS, e.Command.Start
		case Finished:
			if uptimeS-c.sinceS != e.Command.DurationS {
				c.t.Fatalf("%+v ran for %d s", e.Command, uptimeS-c.sinceS)
			}
			c.running = nil
			c.finished++
		case Expired:
			c.missed++
		}
	}
	if at, ok := c.computer.Next(); ok && at <= c.moment.Now {
		c.t.Fatalf("it asks to be woken at %d, which is not after %d", at, c.moment.Now)
	}
}

// gain runs the chain to its end, on a clock that gains a second at each interval.
func (c *chain) gain(everyS int64) {
	for s := int64(1); c.computer.running != nil || c.computer.waiting.Len() > 0; s++ {
		if s%everyS == 0 {
			c.tick(1)
		} else {
			c.tick(0)
		}
	}
}

// It gains 5 ms a second, and so 2 s in all.
func TestAClockThatGainsSlowlyCostsNoOrderOfAChain(t *testing.T) {
	c := newChain(t, newGround(t), 9)
	if c.gain(200); c.finished != 9*12 {
		t.Errorf("%d orders ran, and %d were missed", c.finished, c.missed)
	}
}

// It rightly gains 9 s in all, on an oscillator that is slow. Each order that is missed makes up for three.
func TestLatenessDoesNotPileUpAlongAChain(t *testing.T) {
	g := newGround(t)
	c := newChain(t, g, 31)
	c.signs = g
	if c.gain(200); c.missed > 3 || c.finished+c.missed != 31*12 {
		t.Errorf("%d orders ran, and %d were missed", c.finished, c.missed)
	}
}

func TestAClockThatGainsThreeSecondsCostsNoOrderOfAChain(t *testing.T) {
	c := newChain(t, newGround(t), 11)
	if c.gain(200); c.missed > 0 {
		t.Errorf("%d of the orders never started", c.missed)
	}
}

func TestNoStepsOfTheClockMakeOrdersOverlapOrRunLate(t *testing.T) {
	g := newGround(t)
	seeds.Check(t, func(r *rapid.T) {
		c := newChain(t, g, 1)
		c.t = r
		for range 60 {
			c.tick(rapid.SampledFrom([]int64{0, 0, 0, 0, 0, 0, 1, -1, 2, -2, 7}).Draw(r, "step"))
		}
		if c.gain(1000); c.finished+c.missed != 12 {
			r.Fatalf("of 12 orders, %d ran and %d were missed", c.finished, c.missed)
		}
	})
}

// Every owner says that the hour is over while its last order waits, so the hour's books could be dropped.
func TestAnOrderMayWaitIntoTheNextHour(t *testing.T) {
	g := newGround(t)
	end := g.start + escrow.HourS
	c, _ := g.checkedOut(t, g.start)
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 2, Commands: []*msg.Command{
		{Order: 1, Mandate: 1, Start: end - 10, DurationS: 9},
		{Order: 2, Mandate: 1, Start: end - 1, DurationS: 1, EnergyJ: 50},
	}}))
	c.Advance(Moment{Now: end - 10})
	for nation := range int32(3) {
		c.Receive(Moment{Now: end, SetS: 2}, g.sign(&msg.Segment{Nation: nation, Written: end}))
	}
	c.Advance(Moment{Now: end, SetS: 2})
	if log := c.Advance(Moment{Now: end + 1, SetS: 2}).Log; len(log) != 2 || log[1].Event != Executed {
		t.Errorf("the satellite logged %+v", log)
	}
}

func TestAnOrderThatIsCancelledOrRevokedWhileItWaitsNeverRuns(t *testing.T) {
	g := newGround(t)
	start := g.start + 600
	second := func(cancel bool) []*msg.Command {
		return []*msg.Command{{Order: 1, Mandate: 1, Start: start + 20, DurationS: 5, Cancel: cancel}}
	}
	for want, news := range map[msg.State]*msg.Segment{
		msg.State_EXECUTED:  {Nation: 1, Commands: second(false)},
		msg.State_CANCELLED: {Nation: 1, Commands: second(true)},
		msg.State_EXPIRED:   {Certificates: []*msg.Certificate{g.certify(msg.Motion_REVOKE, 1, 1, 0, 2)}},
	} {
		c, _ := g.checkedOut(t, g.start)
		c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: start, DurationS: 20}}}))
		c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Nation: 1, Commands: second(false)}))
		c.Advance(Moment{Now: start})
		c.Receive(Moment{Now: start + 21, SetS: 2}, g.sign(news))
		c.Advance(Moment{Now: start + 22, SetS: 2})
		if o := c.owners[1].lane(1).orders[1]; o.State != want || o.Reason == msg.Reason_MISSED {
			t.Errorf("the order is %v (%v), not %v", o.State, o.Reason, want)
		}
	}
}
