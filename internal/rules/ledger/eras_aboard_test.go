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
	w.restoreMarked(0, backup)
	w.must(w.overrule(0))
	w.pass(0)
	if !strings.Contains(w.nations[0].Halted(), "set the time") {
		t.Fatalf("the satellite takes none of its commands, and the halt is %q", w.nations[0].Halted())
	}

	w.wait(w.now + w.charter.HorizonS + hourS)
	w.must(w.setTime(0))
	w.must(w.overrule(0))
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

// Two settings are lost, and the halt is overruled when only one has been made up for.
func TestAnOverruledNationGrantsNothingThatASatelliteWouldDrop(t *testing.T) {
	for name, mend := range map[string]func(*world){
		"the time is set": func(w *world) { w.must(w.setTime(0)) },
		"a new mandate": func(w *world) {
			w.carry(w.motion(msg.Motion_GRANT, 0))
			w.nations[0].keys = [][]byte{w.motion(msg.Motion_GRANT, 0).Key}
			w.tick(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			backup := w.nations[0].store.Clone()
			w.must(w.setTime(0))
			w.must(w.setTime(0))
			w.pass(0)
			w.restore(0, backup)
			w.pass(0)
			w.must(w.setTime(0))
			w.must(w.overrule(0))
			submit := &ledger.Submit{Request: &ledger.Request{Id: "dropped", NotBefore: w.now + hourS, DurationS: 1}}
			if result := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: submit}}); !errors.Is(result.Err, ledger.ErrHalted) {
				t.Fatalf("the satellite takes no command, and the answer is %v, %v", result.Order, result.Err)
			}
			if !w.load(0, w.nations[0].store).LacksASetting() {
				t.Error("a restart forgets the satellite's era")
			}
			if mend(w); w.nations[0].LacksASetting() {
				t.Error("a setting is still missing")
			}
			if o := w.order(0, &ledger.Request{NotBefore: w.now + hourS, DurationS: 1}); o.Start == 0 {
				t.Errorf("the next order is %v", o)
			}
			w.compareTwins()
		})
	}
}

// A thief names an era that no setting of the time will reach, and the halt is overruled.
func TestAQueuedOrderWaitsForABootThatWouldNotDropIt(t *testing.T) {
	w := newWorld(t)
	submit := func(id string) {
		from := w.start + 5*hourS
		w.submit(0, &ledger.Request{
			Id: id, NotBefore: from, NotAfter: from + hourS, DurationS: 1, EnergyJ: w.charter.Share(0, 0).EnergyJ, Queue: true, Acknowledge: ledger.Request_IN_TURN,
		})
	}
	submit("first")
	submit("queued")
	stolen := w.nations[0].Draft(0, w.contact())
	stolen.Segment.Era = 99
	w.uplink(0, w.sign(0, stolen))
	w.pass(0)
	w.must(w.overrule(0))
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Cancel{Cancel: "first"}}).Err)
	if w.wait(w.now + 60); w.findOrder(0, "queued").State != msg.State_QUEUED {
		t.Fatalf("the satellite takes no command, and the order is %v", w.findOrder(0, "queued"))
	}

	w.reboot(w.disk)
	w.passes(0, 1, 2)
	if w.wait(w.now + 60); w.findOrder(0, "queued").Start == 0 {
		t.Errorf("the new boot knows of no such era, and the order is %v", w.findOrder(0, "queued"))
	}
	w.compareTwins()
}

// The report is from the boot that a thief had named an era to, and comes again once that boot is over.
func TestALateReportOfAFormerBootsEraStopsNoOrder(t *testing.T) {
	w := newWorld(t)
	stolen := w.nations[0].Draft(0, w.contact())
	stolen.Segment.Era = 99
	w.uplink(0, w.sign(0, stolen))
	late := w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	w.downlink(0, late)
	w.must(w.overrule(0))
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
	w.must(w.overrule(0))
	request := &ledger.Request{Id: "a", NotBefore: w.now + hourS, DurationS: 1}
	if err := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}).Err; !errors.Is(err, ledger.ErrHalted) {
		t.Errorf("an order that the satellite would drop got %v", err)
	}
}
