package onboard

import (
	"slices"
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
	ofData := func(e Entry) bool { return e.Data != nil }
	if log := slices.DeleteFunc(c.Advance(Moment{Now: start, SetS: setS}).Log, ofData); len(log) != 1 || log[0].Event != want {
		t.Errorf("the satellite logged %+v, want %s", log, want)
	} else if want == Executed {
		expectOutcome(t, c, setS, Finished)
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
			c, _ := g.checkedOut(t, g.start)
			ahead := Moment{Now: g.start + aheadS, SetS: aheadS}
			c.Receive(ahead, g.sign(stolen))

			const mandate = escrow.FirstMandate + 1
			command := &msg.Command{Order: 1, Mandate: mandate, Start: g.start + 3600, DurationS: 1}
			c.Receive(ahead, g.accord.Sign(g.key(0, mandate), &msg.Segment{
				Mandate: mandate, Written: g.start, Commands: []*msg.Command{command},
				Certificates: []*msg.Certificate{
					g.certify(msg.Motion_REVOKE, 0, escrow.FirstMandate, 1, 2), g.certify(msg.Motion_GRANT, 0, mandate, 1, 2),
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
	c, _ := g.checkedOut(t, g.start)
	lastContact := Moment{Now: g.start + 600, SetS: msg.LeastLeewayS / 2}
	command := &msg.Command{Order: 1, Mandate: escrow.FirstMandate, Start: lastContact.Now + silentS, DurationS: 1}
	out := c.Receive(lastContact, g.sign(&msg.Segment{Written: g.start, Commands: []*msg.Command{command}}))
	if g.open(t, out.Reports[0]).WantsTime {
		t.Fatal("the satellite asked for the time, so this is not the worst case")
	}
	expectOutcome(t, c, lastContact.SetS+silentS/driftDivisor+1, Executed)
}

// clockBehind restarts the satellite with its clock behind, and loads an order of 20 seconds for
// each of nations 0 and 1, one after the other. Both owners sign the true time.
func clockBehind(t *testing.T, g *ground, behindS int64) (c *Computer, start int64) {
	const boot = 1
	now, start := g.start+600, g.start+1200
	c, _ = g.boot(t, boot, now-behindS, nil)
	for nation := range int32(2) {
		c.Receive(Moment{Now: now - behindS}, g.sign(&msg.Segment{Nation: nation, Boot: boot, Written: now, Commands: []*msg.Command{
			{Order: 1, Mandate: 1, LaneNumber: 1, Start: start + 20*int64(nation), DurationS: 20},
		}}))
	}
	return c, start
}

func started(out Output) bool { return len(out.Log) > 0 && out.Log[0].Event == Executed }

// The satellite holds its owner's signature that the window closed minutes ago.
func TestAnOrderIsNotRunLongAfterItsOwnersSignedTime(t *testing.T) {
	c, start := clockBehind(t, newGround(t), 300)
	if started(c.Advance(Moment{Now: start})) {
		t.Error("an order of 20 s ran 300 s late by the time that its owner had signed")
	}
}

// Stations set the clock right while nation 0's order is running. It was within the leeway throughout.
func TestTwoOwnersOrdersNeverRunAtOnce(t *testing.T) {
	const behindS = 15
	c, start := clockBehind(t, newGround(t), 0) // the owners' times are as far behind, or they would correct it
	first := started(c.Advance(Moment{Now: start}))
	second := started(c.Advance(Moment{Now: start + 20, SetS: behindS}))
	if !first {
		t.Fatal("nation 0's order did not run")
	}
	if second {
		t.Errorf("nation 1's order started %d s into the 20 s of nation 0's", 20-behindS)
	}
}

// The owners have signed the true time, and stations set the clock right at any second around the two windows.
func TestTwoOwnersOrdersNeverRunAtOnceThoughTheClockIsCorrectedTwice(t *testing.T) {
	const behindS = 15
	g := newGround(t)
	for setAt := int64(-20); setAt < 40; setAt++ {
		c, start := clockBehind(t, g, behindS)
		var starts []int64 // by the true time, from the first window
		for at := int64(-20); at < 60; at++ {
			m := Moment{Now: start + at - behindS}
			if at >= setAt {
				m = Moment{Now: start + at, SetS: behindS}
			}
			for _, e := range c.Advance(m).Log {
				if e.Event == Executed {
					starts = append(starts, at)
				}
			}
		}
		if len(starts) != 2 || starts[0] < 0 || starts[1] < starts[0]+20 {
			t.Errorf("with the clock set at %d, the orders of 20 s started at %v", setAt, starts)
		}
	}
}

func TestAClockThatGainsASecondCostsNoOrder(t *testing.T) {
	c, start := clockBehind(t, newGround(t), 0)
	c.Advance(Moment{Now: start})
	log := slices.Concat(c.Advance(Moment{Now: start + 20, SetS: 1}).Log, c.Advance(Moment{Now: start + 21, SetS: 1}).Log)
	if !slices.ContainsFunc(log, func(e Entry) bool { return e.Event == Executed }) {
		t.Error("the next order never started")
	}
}

// A fast trial's host wakes the satellite within its grace, but long after the window opened.
func TestNoGraceReachesBeyondTheLeeway(t *testing.T) {
	for lateS, want := range map[int64]bool{msg.LeastLeewayS: true, msg.LeastLeewayS + 1: false} {
		c, start := clockBehind(t, newGround(t), 0)
		if got := c.Advance(Moment{Now: start + lateS, GraceS: 118}); started(got) != want {
			t.Errorf("%d s late, the satellite logged %+v", lateS, got.Log)
		}
	}
}

// The satellite was frozen for a minute, which its uptime lacks. Stations then set its clock right.
func TestNoGraceReachesBeyondTheLeewayAfterAFreeze(t *testing.T) {
	c, start := clockBehind(t, newGround(t), 0)
	if started(c.Advance(Moment{Now: start + 60, SetS: 60, GraceS: 118})) {
		t.Error("it started a minute late by its own clock")
	}
}

// The satellite and nation 0 are both a year ahead, and an order of that year drains the battery.
// Both are then set right.
func TestAnOrderThatRanAheadOfTimeStopsNobodyElse(t *testing.T) {
	const boot, yearS = 1, 365 * 24 * escrow.HourS
	g := newGround(t)
	g.charter.Satellites[0].BatteryJ, g.charter.Satellites[0].RecorderMB, g.charter.Satellites[0].RetentionS = 50, 25, 300
	c, _ := g.boot(t, boot, g.start+yearS, nil)
	send := func(m Moment, nation int32, written int64, commands ...*msg.Command) Output {
		return c.Receive(m, g.sign(&msg.Segment{Nation: nation, Boot: boot, Written: written, Commands: commands}))
	}
	early := g.command(1)
	early.Start += yearS
	send(Moment{Now: g.start + yearS}, 1, g.start)
	send(Moment{Now: g.start + yearS}, 0, g.start+yearS, early)
	expectOutcome(t, c, 0, Executed)

	right := Moment{Now: g.command(1).Start, SetS: -yearS}
	others := g.command(200)
	others.Start += 20
	if log := send(right, 1, right.Now, others).Log; len(log) > 0 {
		t.Errorf("while it could not tell the time, the satellite logged %+v", log)
	}
	send(right, 2, right.Now)
	send(right, 1, right.Now, others)
	expectOutcome(t, c, right.SetS, Executed)
}

// Order 2 runs by a clock that is ahead within the leeway. Order 1 comes once that is set right.
func TestTimeThatGoesBackRunsNoLaneOutOfOrder(t *testing.T) {
	const aheadS = 15
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Commands: []*msg.Command{g.command(2)}}))
	expectOutcome(t, c, aheadS, Executed)
	out := c.Receive(Moment{Now: g.command(2).Start - aheadS}, g.sign(&msg.Segment{Commands: []*msg.Command{g.command(1)}}))
	if len(out.Log) != 1 || out.Log[0].Event != Refused {
		t.Errorf("the satellite logged %+v", out.Log)
	}
}

// One owner's word and a leap of the clock must not drop the deeds that fence that owner.
func TestALeapAndALiarMakeTheSatelliteForgetNoDeed(t *testing.T) {
	const yearS = 365 * 24 * escrow.HourS
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	gift := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}, Hour: g.start / escrow.HourS, EnergyJ: 1}
	c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Deeds: []*msg.Signed{g.deed(gift)}}))
	leapt := Moment{Now: g.start + yearS, SetS: yearS}
	c.Receive(leapt, g.sign(&msg.Segment{Nation: 1, Written: leapt.Now}))
	if c.Advance(leapt); len(c.book.Slots()) != 1 {
		t.Error("the deed is gone")
	}
}

// Order 2 runs a year ahead, and the owner's time is set back. Order 1 had not come on board by then.
func TestALeapThatIsUndoneRunsNoLaneOutOfOrder(t *testing.T) {
	const yearS = 365 * 24 * escrow.HourS
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	ahead := g.command(2)
	ahead.Start += yearS
	c.Receive(Moment{Now: g.start + yearS, SetS: yearS}, g.sign(&msg.Segment{Written: g.start + yearS, Commands: []*msg.Command{ahead}}))
	expectOutcome(t, c, yearS, Executed)

	const laterS = 700
	before, after := g.command(1), g.command(3)
	before.Start, after.Start = before.Start+600, after.Start+600
	log := c.Receive(Moment{Now: g.start + laterS}, g.sign(&msg.Segment{
		Era: 1, Written: g.start + laterS, ReportedWatchS: laterS, ReportedBy: g.start + laterS, Commands: []*msg.Command{before, after},
	})).Log
	if len(log) != 2 || log[0].Event != Refused || log[1].Event != Loaded {
		t.Fatalf("the satellite logged %+v", log)
	}
	expectOutcome(t, c, 0, Executed)
}

// The host wakes the satellite only when two windows have opened. Only a fast trial gives any grace for that.
func TestALateHostStartsOrdersOnlyWithinItsGraceAndSaysHowLate(t *testing.T) {
	const lateS = 20
	for graceS, want := range map[int64][]Event{0: {Expired, Executed}, lateS - 1: {Expired, Executed}, 118: {Executed, Finished, Executed}} {
		c, start := clockBehind(t, newGround(t), 0)
		var events []Event
		for _, entry := range c.Advance(Moment{Now: start + lateS, GraceS: graceS}).Log {
			events = append(events, entry.Event)
		}
		if !slices.Equal(events, want) {
			t.Errorf("with %d s of grace it logged %v, want %v", graceS, events, want)
		}
		first := c.owners[0].lane(1).orders[1]
		if ran := first.Run != nil; ran && first.Run.EarliestS != lateS || !ran && first.Reason != msg.Reason_MISSED {
			t.Errorf("with %d s of grace the first order is %+v, with the run %+v", graceS, first, first.Run)
		}
	}
}

// The satellite starts a year ahead. Nation 1's station holds its first report to nation 0 for three
// hours, so nation 0's ceiling allows for nation 1's lie.
func TestADelayedReportAndALiarMakeTheSatelliteForgetNoDeed(t *testing.T) {
	const boot, yearS, heldS = 1, 365 * 24 * escrow.HourS, 3 * escrow.HourS
	g := newGround(t)
	c, _ := g.checkedOut(t, g.start)
	gift := &msg.Deed{Id: &msg.DeedID{Giver: 1, Mandate: 1, Number: 1}, Hour: (g.start+heldS)/escrow.HourS + 1, EnergyJ: 1}
	disk := c.Receive(Moment{Now: g.start}, g.sign(&msg.Segment{Deeds: []*msg.Signed{g.deed(gift)}})).Save
	c, _ = g.boot(t, boot, g.start+yearS, disk)
	later := Moment{Now: g.start + yearS + heldS}
	c.Receive(later, g.sign(&msg.Segment{Boot: boot, Written: g.start + heldS, ReportedBy: g.start + heldS}))
	c.Receive(later, g.sign(&msg.Segment{Nation: 1, Boot: boot, Written: g.start + 2*heldS}))
	if c.Advance(later); len(c.book.Slots()) != 1 {
		t.Error("the deed is gone")
	}
}

// The clock leaps after a restart, and is set right before any owner has been heard.
func TestTheFirstOwnerToBeHeardAfterALeapLosesNoOrder(t *testing.T) {
	const boot = 1
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, nil)
	c.Advance(Moment{Now: g.start + escrow.HourS, SetS: escrow.HourS})
	first := g.sign(&msg.Segment{Boot: boot, Written: g.start, Commands: []*msg.Command{g.command(1)}})
	for _, segment := range []*msg.Signed{first, g.sign(&msg.Segment{Nation: 1, Boot: boot, Written: g.start}), first} {
		c.Receive(Moment{Now: g.start}, segment)
	}
	expectOutcome(t, c, 0, Executed)
}

// An owner replies with its commands only to a report that says that it has not been heard.
func TestAnOwnerWhoseCommandsWerePutOffIsAskedAgainInTheSameContact(t *testing.T) {
	const boot = 1
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start+escrow.HourS, nil)
	asks := func(segment *msg.Segment) (asks int) {
		for _, r := range c.Receive(Moment{Now: g.start, SetS: -escrow.HourS}, g.sign(segment)).Reports {
			if report := new(msg.Report); r.Nation == 0 && report.UnmarshalVT(r.Signed.Body) == nil && !report.Heard {
				asks++
			}
		}
		return asks
	}
	first, second := &msg.Segment{Boot: boot, Written: g.start, Commands: []*msg.Command{g.command(1)}}, &msg.Segment{Nation: 1, Boot: boot, Written: g.start}
	if got := []int{asks(first), asks(second), asks(second)}; !slices.Equal(got, []int{0, 1, 0}) {
		t.Errorf("it was asked %v times, want once, as soon as a majority had given the time", got)
	}
}

// Two owners' first segments answer no report, and take ten seconds to come up.
func TestSlowSegmentsHoldBackNoClockThatIsRight(t *testing.T) {
	const boot, delayS = 1, 10
	g := newGround(t)
	c, _ := g.boot(t, boot, g.start, nil)
	command := g.command(1)
	for _, s := range []*msg.Segment{{Nation: 1}, {Commands: []*msg.Command{command}}} {
		s.Boot, s.Written = boot, g.start
		c.Receive(Moment{Now: g.start + delayS}, g.sign(s))
	}
	if !started(c.Advance(Moment{Now: command.Start})) {
		t.Error("the order did not start as its window opened")
	}
}
