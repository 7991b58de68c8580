package ledger_test

import (
	"errors"
	"strings"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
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

// The satellite takes no command from an earlier era, so a ledger that has lost a setting of its time must not go on granting.
func TestALedgerThatHasLostASettingOfItsTimeHalts(t *testing.T) {
	w := newWorld(t)
	backup := w.nations[0].store.Clone()
	w.must(w.setTime(0))
	w.pass(0)
	w.restore(0, backup)
	w.pass(0)
	if !strings.Contains(w.nations[0].Halted(), "set the time") {
		t.Fatalf("the satellite takes none of its commands, and the halt is %q", w.nations[0].Halted())
	}

	w.newLife(0)
	w.passes(0)
	w.wait(w.now + dayS)
	o := w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 1})
	w.passes(0)
	w.wait(o.Start + 60)
	if w.pass(0); w.orders(0)[0].State != msg.State_EXECUTED || w.nations[0].Halted() != "" {
		t.Errorf("after the way on the order is %v, and the halt %q", w.orders(0)[0], w.nations[0].Halted())
	}
}

func TestAnOldSegmentOrAnEndedMandatesEraHaltsNobody(t *testing.T) {
	w := newWorld(t)
	old := w.sign(0, w.nations[0].Draft(0, w.contact()))
	w.must(w.setTime(0))
	w.pass(0)
	if w.downlink(0, w.uplink(0, old)); w.nations[0].Halted() != "" {
		t.Errorf("after a replay: %s", w.nations[0].Halted())
	}

	stolen := w.nations[0].Draft(0, w.contact())
	stolen.Segment.Era = 99
	w.uplink(0, w.sign(0, stolen))
	keptBack := w.uplink(0, old)
	w.carry(w.motion(msg.Motion_GRANT, 0))
	if w.downlink(0, keptBack); keptBack.GetEra() != 99 || w.nations[0].Halted() != "" {
		t.Errorf("after a thief's era %d: %s", keptBack.GetEra(), w.nations[0].Halted())
	}
}

// The report is from the boot that a thief had named an era to, and comes again once that boot is over.
func TestALateReportOfAFormerBootsEraStopsNoOrder(t *testing.T) {
	w := newWorld(t)
	stolen := w.nations[0].Draft(0, w.contact())
	stolen.Segment.Era = 99
	w.uplink(0, w.sign(0, stolen))
	late := w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	w.downlink(0, late)
	w.newLife(0)
	w.reboot(w.disk)
	w.passes(0, 1, 2)

	w.downlink(0, late)
	w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 1})
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_ON_BOARD {
		t.Errorf("the order is %v", o)
	}
	w.compareTwins()
}

// The backup is from before the satellite's restart, so the first report that it gets is from a boot that it has yet to take up.
func TestAnOldCopyTakesTheEraOfALaterBoot(t *testing.T) {
	w := newWorld(t)
	backup := w.nations[0].store.Clone()
	w.reboot(w.disk)
	w.passes(0, 1, 2)
	w.must(w.setTime(0))
	w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	w.restore(0, backup)
	w.downlink(0, w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact()))))
	request := &ledger.Request{Id: "a", NotBefore: w.now + hourS, DurationS: 1}
	if err := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Err; !errors.Is(err, ledger.ErrHalted) {
		t.Errorf("an order that the satellite would drop got %v", err)
	}
}

// Old disks take a setting of the time before they have heard a station, and halt only then.
func TestATimeThatWasSetJustBeforeAHaltDoesNotHaltTheNewerDisks(t *testing.T) {
	w := newWorld(t)
	old := w.nations[0].store.Clone()
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: w.now/hourS + 2, EnergyJ: 1}).Err)
	w.must(w.hear(1, 0, false))
	newer := w.nations[0].store.Clone()
	w.restore(0, old)
	w.must(w.setTime(0))
	w.showHead(0, 1)
	w.answerWhileHalted()
	w.restore(0, newer)
	if w.passes(0); w.nations[0].Halted() != "" {
		t.Errorf("the newer disks halt: %s", w.nations[0].Halted())
	}
}

// answerWhileHalted has nation 0 answer a satellite that calls in another's contact.
func (w *world) answerWhileHalted() *msg.Segment {
	if w.nations[0].Halted() == "" {
		w.t.Fatalf("the nation has not halted")
	}
	report := w.uplink(0, new(msg.Signed))
	w.downlink(0, report)
	answer := w.nations[0].Answer(report, w.contact())
	w.uplink(0, w.sign(0, answer))
	return answer.Segment
}

// As TestASegmentOfAnEarlierEraRunsNothingTwice, but the satellite is not told of the new era.
func TestASegmentFromBeforeAHaltedNationSetItsTimeRunsNothingTwice(t *testing.T) {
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
	old := w.nations[0].store.Clone()
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: (w.now+aheadS)/hourS + 4, EnergyJ: 1}).Err)
	w.must(w.hear(1, 0, false))
	w.restore(0, old)
	w.showHead(0, 1)

	w.must(w.setTime(0))
	w.wait(w.now + 60)
	w.passes(1, 2)
	w.answerWhileHalted()
	w.uplink(0, kept)
	if w.wait(w.now + 2*aheadS); logged[onboard.Executed] != 1 {
		t.Errorf("it ran %d times", logged[onboard.Executed])
	}
}

func TestAHaltedNationStillNamesAnEraThatItsStationsHave(t *testing.T) {
	w := newWorld(t)
	w.must(w.setTime(0))
	end, _ := ledger.ChangeLog(0).End(w.nations[0].store)
	w.do(0, &ledger.Command{Does: &ledger.Command_Tick{Tick: &ledger.Tick{Copy: &ledger.CopyProgress{Position: end}}}})
	old := w.nations[0].store.Clone()
	w.must(w.give(0, &ledger.Give{Receiver: 1, Hour: w.now/hourS + 2, EnergyJ: 1}).Err)
	w.must(w.hear(1, 0, false))
	w.restore(0, old)
	w.showHead(0, 1)
	w.must(w.setTime(0))
	if era := w.answerWhileHalted().Era; era != 1 {
		t.Errorf("its segment names era %d", era)
	}
}
