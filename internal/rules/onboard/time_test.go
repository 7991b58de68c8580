package onboard

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// expectOutcome wakes the computer for its one waiting command, by a clock that has been set forward.
func expectOutcome(t *testing.T, c *Computer, setS int64, want Event) {
	t.Helper()
	start, ok := c.Next()
	if !ok {
		t.Fatal("no command is waiting")
	}
	if log := c.Advance(Moment{Now: start, SetS: setS}).Log; len(log) != 1 || log[0].Event != want {
		t.Errorf("the satellite logged %+v, want %s", log, want)
	}
}

// The new mandate's ledger knows nothing of what a thief allowed, and would send
// an order that ran early to the next boot too.
func TestAStolenKeyVouchesForNothingUnderTheNextMandate(t *testing.T) {
	const aheadS = 1800
	g := newGround(t)
	for name, stolen := range map[string]*msg.Segment{
		"a long leeway": {Written: g.start, LeewayS: g.charter.HorizonS},
		"a late time":   {Written: g.start + aheadS},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := g.boot(t, Launch, g.start, nil)
			ahead := Moment{Now: g.start + aheadS, SetS: aheadS}
			c.Receive(ahead, g.sign(stolen))

			const mandate = escrow.FirstMandate + 1
			command := &msg.Command{Order: 1, Mandate: mandate, Start: g.start + 3600, DurationS: 1}
			c.Receive(ahead, g.accord.Sign(g.key(0, mandate), &msg.Segment{
				Mandate: mandate, Written: g.start, Commands: []*msg.Command{command},
				Certificates: []*msg.Certificate{
					g.certify(msg.Motion_REVOKE, 0, escrow.FirstMandate, 0, 1, 2), g.certify(msg.Motion_GRANT, 0, mandate, 0, 1, 2),
				},
			}))
			expectOutcome(t, c, aheadS, Expired)
		})
	}
}

// The satellite has not yet asked for the time when its owner falls silent. Stations
// keep its clock right, and its oscillator is as slow as it may be.
func TestAnOrderRunsThoughItsOwnerIsDownForHalfADay(t *testing.T) {
	const silentS = 12 * escrow.HourS
	g := newGround(t)
	c, _ := g.boot(t, Launch, g.start, nil)
	lastContact := Moment{Now: g.start + 600, SetS: msg.MinLeewayS / 2}
	command := &msg.Command{Order: 1, Mandate: escrow.FirstMandate, Start: lastContact.Now + silentS, DurationS: 1}
	out := c.Receive(lastContact, g.sign(&msg.Segment{Written: g.start, Commands: []*msg.Command{command}}))
	if g.open(t, out.Reports[0]).WantsTime {
		t.Fatal("the satellite asked for the time, so this is not the worst case")
	}
	expectOutcome(t, c, lastContact.SetS+silentS/driftDivisor+1, Executed)
}

// The owner's time was half an hour ahead, as the satellite's still is. A station has kept a segment from then.
func TestATimeThatItsOwnerHasTakenBackVouchesForNothing(t *testing.T) {
	const aheadS = 1800
	g := newGround(t)
	c, _ := g.boot(t, Launch, g.start, nil)
	ahead, wrong := Moment{Now: g.start + aheadS, SetS: aheadS}, g.sign(&msg.Segment{Written: g.start + aheadS})
	command := &msg.Command{Order: 1, Mandate: escrow.FirstMandate, Start: g.start + 3600, DurationS: 1}
	c.Receive(ahead, wrong)
	c.Receive(ahead, g.sign(&msg.Segment{Era: 1, Written: g.start, Commands: []*msg.Command{command}}))
	c.Receive(ahead, wrong)
	expectOutcome(t, c, aheadS, Expired)
}

// A station has replayed a segment from before nation 0's ledger was rolled back.
func TestAnOwnerThatKnowsNoLaterEraStillEndsSafeMode(t *testing.T) {
	const boot = 7
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, Disk{})
	now := Moment{Now: g.start}
	c.Receive(now, g.sign(&msg.Segment{Era: 1, Written: g.start}))
	c.Receive(now, g.sign(&msg.Segment{Nation: 1, Boot: boot, Written: g.start}))
	command := &msg.Command{Order: 1, Mandate: escrow.FirstMandate, Start: g.start + 3600, DurationS: 1}
	c.Receive(now, g.sign(&msg.Segment{Boot: boot, Written: g.start, Commands: []*msg.Command{command}}))
	if c.safeMode || len(c.owners[0].lane(escrow.FirstMandate).orders) > 0 {
		t.Errorf("safe mode is %v, with the orders %v", c.safeMode, c.owners[0].lane(escrow.FirstMandate).orders)
	}
}
