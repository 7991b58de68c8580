package onboard

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/world/msg"
)

// A disputedContact is a satellite that has an order of nation 0's on board, and each owner's true time. A contact has just begun.
type disputedContact struct {
	*testing.T
	*ground
	computer *Computer
	start    int64 // of the order
	uptimeS  int64
	setS     int64
}

const disputedBoot, disputedS = 1, 300

func newDisputedContact(t *testing.T, nations int32) *disputedContact {
	g := newGroundOf(t, int(nations))
	command := g.command(1)
	command.Start = g.start + 1800
	d := &disputedContact{T: t, ground: g, start: command.Start}
	d.computer, _ = g.boot(t, disputedBoot, g.start, nil)
	for nation := int32(1); nation < nations; nation++ {
		d.receive(&msg.Segment{Nation: nation, Written: g.start, ReportedBy: g.start})
	}
	d.receive(&msg.Segment{Written: g.start, ReportedBy: g.start, Commands: []*msg.Command{command}})
	d.uptimeS = 600
	d.computer.Hail(d.moment())
	d.uptimeS++
	return d
}

func (d *disputedContact) moment() Moment {
	return Moment{Now: d.ground.start + d.uptimeS + d.setS, SetS: d.setS}
}

// receive returns the reports that ask for the time.
func (d *disputedContact) receive(s *msg.Segment) (asked []*msg.Report) {
	s.Boot = disputedBoot
	for _, r := range d.computer.Receive(d.moment(), d.sign(s)).Reports {
		if report := d.open(d, r); report.WantsTime {
			asked = append(asked, report)
		}
	}
	return asked
}

// book sends a segment of nation 0's that is dated so far beyond the uptime, and answers no new report.
func (d *disputedContact) book(aheadS int64) []*msg.Report {
	return d.receive(&msg.Segment{Written: d.ground.start + d.uptimeS + aheadS, ReportedBy: d.ground.start})
}

// answer has the nations that it is given answer each report, a second apart, until the satellite asks no more.
// Each one's time is so far beyond the uptime.
func (d *disputedContact) answer(asked []*msg.Report, aheadS map[int32]int64) {
	d.Helper()
	const briefsInAContact = 16
	for answers := map[int32]int{}; len(asked) > 0; asked = asked[1:] {
		r := asked[0]
		if _, reachable := aheadS[r.Nation]; !reachable {
			continue
		}
		if answers[r.Nation]++; answers[r.Nation] > briefsInAContact/2 {
			d.Fatalf("the satellite goes on asking nation %d", r.Nation)
		}
		d.uptimeS++
		now := d.ground.start + d.uptimeS + aheadS[r.Nation]
		asked = append(asked, d.receive(&msg.Segment{Nation: r.Nation, Written: now, ReportedBy: now, ReportedWatchS: r.WatchS})...)
	}
}

func (d *disputedContact) runs() bool {
	log := d.computer.Advance(Moment{Now: d.start, SetS: d.setS}).Log
	return slices.ContainsFunc(log, func(e Entry) bool { return e.Event == Executed })
}

func TestAnOrderRunsThoughItsOwnersClockHasGoneAhead(t *testing.T) {
	d := newDisputedContact(t, 3)
	d.answer(d.book(disputedS), map[int32]int64{0: disputedS, 1: 0, 2: 0})
	if !d.runs() {
		t.Error("the order did not run, though a majority has shown that the satellite lost no time")
	}
}

func TestAnOrderRunsThoughTwoOwnersClocksHaveGoneAhead(t *testing.T) {
	d := newDisputedContact(t, 5)
	d.answer(d.book(disputedS), map[int32]int64{0: disputedS, 1: 0, 2: 0, 3: 0, 4: disputedS})
	if !d.runs() {
		t.Error("the order did not run, though a majority has shown that the satellite lost no time")
	}
}

// Without a majority's answers the satellite sees just what it would have seen, had it been frozen and one partner lied.
func TestAnOwnersLaterTimeStandsUntilAMajorityHasAnswered(t *testing.T) {
	for name, aheadS := range map[string]map[int32]int64{
		"nobody answers":             {},
		"one partner answers":        {0: disputedS, 1: 0},
		"all show a freeze":          {0: disputedS, 1: disputedS, 2: disputedS},
		"one partner hides a freeze": {0: disputedS, 1: 0, 2: disputedS},
	} {
		d := newDisputedContact(t, 3)
		if d.answer(d.book(disputedS), aheadS); d.runs() {
			t.Errorf("%s, and the order ran", name)
		}
	}
}

// The partners answered before the freeze, and their answers come after it.
func TestAnswersFromBeforeAFreezeEndNoDispute(t *testing.T) {
	for _, earlierS := range []int64{0, 1} {
		d := newDisputedContact(t, 3)
		var asked []*msg.Report
		for nation := 1; nation <= 2; nation++ {
			asked = append(asked, d.open(t, d.computer.Report(d.moment(), nation).Reports[0]))
		}
		d.uptimeS += earlierS
		d.book(disputedS)
		for _, r := range asked {
			then := d.ground.start + r.WatchS
			d.receive(&msg.Segment{Nation: r.Nation, Written: then, ReportedBy: then, ReportedWatchS: r.WatchS})
		}
		if d.runs() {
			t.Errorf("with reports from %d s before the freeze, the order ran %d s late", earlierS, disputedS)
		}
	}
}

// The owner's clock is right again, so its time is no later than the one that was refuted.
func TestAFreezeAfterADisputeIsStillSeen(t *testing.T) {
	d := newDisputedContact(t, 3)
	d.answer(d.book(disputedS), map[int32]int64{1: 0, 2: 0})
	d.uptimeS += 60
	if d.book(disputedS - 60); d.runs() {
		t.Errorf("the order ran %d s late", disputedS-60)
	}
}

// The partners' stations set the clock back, and the partners sign that time.
func TestNoMajorityMakesAnOrderRunLateByADispute(t *testing.T) {
	const backS = 120
	d := newDisputedContact(t, 3)
	d.setS = -backS
	if d.answer(d.book(disputedS), map[int32]int64{1: -backS, 2: -backS}); d.runs() {
		t.Errorf("the order ran %d s late", backS)
	}
}
