package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/onboard"
)

// Nation 0 and the satellite are both four hours ahead, and an order runs a few seconds before its
// window even by the nation's time. The satellite loses its disk, and starts with the true time. A station
// keeps the segment that the nation writes then, until the nation's time has been set back.
func TestASegmentOfAnEarlierEraRunsNothingTwice(t *testing.T) {
	const aheadS, earlyS = 4 * hourS, 20
	w := newWorld(t)
	logged := w.logged(0)
	o := w.order(0, &ledger.Request{Id: "a", DurationS: 1, NotBefore: w.now + aheadS + hourS})
	w.leap(0, aheadS)
	w.skewS = aheadS + earlyS
	w.pass(0)
	if w.wait(o.Start - w.skewS); logged[onboard.Executed] != 1 {
		t.Fatalf("the satellite logged %v", logged)
	}
	w.skewS = 0
	w.reboot(onboard.Disk{})
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact()))))
	kept := w.sign(0, w.nations[0].Draft(0, w.contact()))

	w.must(w.setTime(0))
	w.wait(w.now + 60)
	w.passes(1, 2)
	report := w.uplink(0, new(msg.Signed))
	w.downlink(0, report)
	report.Heard = true
	w.uplink(0, w.sign(0, w.nations[0].Answer(report, w.contact())))
	w.uplink(0, kept)
	if w.wait(w.now + 2*aheadS); logged[onboard.Executed] != 1 {
		t.Errorf("it ran %d times", logged[onboard.Executed])
	}
}

// Nation 0 and the satellite are both a year ahead, and an order of that year runs.
func TestALaneWorksAgainOnceALeapInWhichItRanIsUndone(t *testing.T) {
	w := newWorld(t)
	logged := w.logged(0)
	w.leap(0, yearS)
	w.skewS = yearS
	w.order(0, &ledger.Request{Id: "ahead", DurationS: 1, NotBefore: w.now + yearS + hourS})
	w.pass(0)
	if w.wait(w.now + 2*hourS); logged[onboard.Executed] != 1 {
		t.Fatalf("the satellite logged %v", logged)
	}
	w.pass(0)
	w.must(w.setTime(0))
	w.skewS = 0
	w.wait(w.now + 60)
	w.passes(0, 1, 2)
	w.expectToRun(0, 0, 1, 2)
	w.reboot(w.disk)
	w.expectToRun(0, 0, 1, 2)
}
