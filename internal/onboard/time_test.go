package onboard

import (
	"testing"

	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/msg"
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
	lastContact := Moment{Now: g.start + 600, SetS: msg.LeastLeewayS / 2}
	command := &msg.Command{Order: 1, Mandate: escrow.FirstMandate, Start: lastContact.Now + silentS, DurationS: 1}
	out := c.Receive(lastContact, g.sign(&msg.Segment{Written: g.start, Commands: []*msg.Command{command}}))
	if g.open(t, out.Reports[0]).WantsTime {
		t.Fatal("the satellite asked for the time, so this is not the worst case")
	}
	expectOutcome(t, c, lastContact.SetS+silentS/driftDivisor+1, Executed)
}
