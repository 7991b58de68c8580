package ledger_test

import (
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

func TestOrdersThatALeapDatedHoldUpNoRetention(t *testing.T) {
	w := newWorld(t)
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Policy{Policy: &ledger.Policy{RetentionS: dayS}}}).Err)
	refuse := func() { w.order(0, &ledger.Request{DurationS: 1, EnergyJ: 1 << 30}) }
	w.leap(0, yearS)
	refuse()
	w.must(w.setTime(0))
	refuse()

	if w.wait(w.now + w.charter.HorizonS + dayS - 1); len(w.orders(0)) != 2 {
		t.Errorf("within the retention there is only %v", w.orders(0))
	}
	if w.wait(w.now + hourS); len(w.orders(0)) > 0 {
		t.Errorf("past the retention there is still %v", w.orders(0))
	}
	for _, o := range (ledger.Archive{Reader: w.nations[0].store}).Search(ledger.Search{During: &escrow.Run{End: w.now + 2*yearS}}) {
		if o != nil {
			t.Errorf("a list by time still has %v", o)
		}
	}
}

// A time server that counts in the wrong era of NTP is 136 years ahead.
func TestAnOrderThatWasQueuedInALongLeapHaltsNothing(t *testing.T) {
	w := newWorld(t)
	w.leap(0, 1<<32)
	w.order(0, &ledger.Request{Id: "a", DurationS: 1, Queue: true, EnergyJ: w.charter.Share(0, 0).EnergyJ + 1})
	w.must(w.setTime(0))
	w.must(w.give(1, &ledger.Give{Id: "gift", Hour: w.now/hourS + 1, EnergyJ: 1}).Err)
	w.must(w.hear(0, 1, false))
	w.pass(0)
	w.wait(w.now + 2*hourS)
	w.pass(0)
	if o := w.orders(0)[0]; o.State != msg.State_EXECUTED || w.nations[0].Halted() != "" {
		t.Errorf("the order is %s, and the halt %q", o.State.Word(), w.nations[0].Halted())
	}
}

// A nation and a satellite are ahead. The nation's clocks are mended in an outage that is longer than
// the leap, so its ledger only goes forward, and nobody sets the time.
func TestNoOrderRunsTwiceThoughAnOutageHidesAWholeLeap(t *testing.T) {
	const aheadS = 900
	w, runs := newWorld(t), 0
	w.onEntry = func(e onboard.Entry) {
		if e.Event == onboard.Executed {
			runs++
		}
	}
	o := w.order(0, &ledger.Request{Id: "a", DurationS: 1, NotBefore: w.now + 2*hourS})
	w.leap(0, aheadS)
	w.skewS = aheadS
	w.pass(0)
	w.standStill(0, o.Start-aheadS+1)

	w.leap(0, -w.nations[0].leadS) // its machines start with the true time
	w.skewS = 0
	w.reboot(onboard.Disk{})
	w.pass(0)
	w.pass(1)
	if w.wait(w.now + hourS); runs != 1 {
		t.Errorf("it ran %d times", runs)
	}
}

// passInDoubt is a contact while nation 0's machines' clocks say that it may be a year later.
func (w *world) passInDoubt() {
	w.tick(0)
	report := w.uplink(0, w.sign(0, w.nations[0].Draft(0, w.contact())))
	if report == nil {
		return
	}
	downlink := &ledger.Command{Does: &ledger.Command_Downlink{Downlink: &ledger.Downlink{Report: report, Pass: new(ledger.Pass)}}}
	w.commit(0, &ledger.Batch{Now: w.now + w.nations[0].leadS, ClockErrorS: yearS, Alone: w.nations[0].alone, Commands: []*ledger.Command{downlink}})
}

// The nation's time is right, but its machines' clocks say for days that it may be a year later.
func TestOrdersStillRunAfterDaysOfDoubt(t *testing.T) {
	w := newWorld(t)
	for day := range 6 {
		w.order(0, &ledger.Request{DurationS: 1})
		w.passInDoubt()
		w.passInDoubt()
		w.wait(w.now + dayS)
		w.passInDoubt()
		if o := w.orders(0)[day]; o.State != msg.State_EXECUTED {
			t.Fatalf("on day %d it is %s, %s", day, o.State.Word(), o.Reason.Word())
		}
	}
}

// This time the doubt is right: the nation's machines were frozen. Stations set the satellite's clock behind too.
func TestANationInDoubtThatHasLostTimeHasNothingRunLate(t *testing.T) {
	const frozenS = 300
	w := newWorld(t)
	logged := w.logged(0)
	w.standStill(0, w.now+frozenS)
	w.skewS = -frozenS
	w.order(0, &ledger.Request{NotBefore: w.now + 1800, DurationS: 1})
	for range 3 {
		w.wait(w.now + 1)
		w.passInDoubt()
	}
	if w.wait(w.now + hourS); logged[onboard.Loaded] != 1 || logged[onboard.Executed] != 0 {
		t.Errorf("the satellite logged %v", logged)
	}
}

// The satellite hears both partners, though the nation doesn't.
func TestAMajorityOfTheOwnersEndsADoubtOnASatelliteThatRestarts(t *testing.T) {
	for name, partnersFirst := range map[string]bool{"the partners are heard first": true, "the partners are heard last": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.reboot(onboard.Disk{})
			w.order(0, &ledger.Request{NotBefore: w.now + 1800, DurationS: 1})
			if partnersFirst {
				w.passes(1, 2)
			}
			w.passInDoubt()
			w.passInDoubt()
			w.passes(1, 2)
			w.passInDoubt()
			w.wait(w.now + 2*hourS)
			if w.passInDoubt(); w.orders(0)[0].State != msg.State_EXECUTED {
				t.Errorf("it is %v", w.orders(0)[0])
			}
		})
	}
}

// The doubt is right: the nation's machines were frozen while its order ran. The satellite comes back empty, and as far behind.
func TestNoOrderRunsTwiceForANationInDoubtThatHasLostTime(t *testing.T) {
	for _, c := range []struct {
		name        string
		aheadS      int64
		liar, alone bool
	}{
		{name: "honest partners"},
		{name: "one partner bears out the nation's time", liar: true},
		{name: "the nation and the satellite were ahead, by less than the freeze", aheadS: 900},
		{name: "they were ahead by just as much, and nobody bore that out", aheadS: 900, alone: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t)
			logged := w.logged(0)
			w.nations[0].alone, w.nations[0].leadS = true, c.aheadS
			w.commit(0, &ledger.Batch{Now: w.now + c.aheadS, CountedFrom: w.now + c.aheadS, Alone: c.alone})
			w.skewS = c.aheadS
			w.reboot(w.disk)
			w.passes(0, 1, 2)
			o := w.order(0, &ledger.Request{NotBefore: w.now + c.aheadS + 1800, DurationS: 1})
			w.passes(0)
			if c.alone {
				w.wait(o.Start - 2*c.aheadS)
			}
			frozenAt := w.now
			w.standStill(0, o.Start-c.aheadS+1)
			if logged[onboard.Executed] != 1 {
				t.Fatalf("the first boot logged %v", logged)
			}
			if w.skewS = 0; c.aheadS == 0 {
				w.skewS = frozenAt - w.now
			}
			w.reboot(onboard.Disk{})
			for range 3 {
				w.passInDoubt()
				w.passes(2)
				if !c.liar {
					w.passes(1)
					continue
				}
				lie := w.nations[0].Draft(0, w.contact())
				lie.Segment.Nation, lie.Segment.Commands, lie.Segment.ReportedClockErrorS, lie.Segment.ReportedBy = 1, nil, 0, lie.Segment.Written
				w.uplink(1, w.sign(1, lie))
			}
			if logged[onboard.Loaded] != 1 {
				t.Errorf("the second boot took the order too: %v", logged)
			}
		})
	}
}

// A halted nation cancels nothing, so that waits for the end of the halt.
func TestAnOrderFromALeapClosesNoLaneThoughTheTimeWasSetBackInAHalt(t *testing.T) {
	w := newWorld(t)
	before := w.order(0, &ledger.Request{NotBefore: w.now + 60*hourS, DurationS: 1})
	w.leap(0, 2*dayS)
	leapt := w.do(0, &ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{Id: "a", DurationS: 1, Acknowledge: ledger.Request_NOW}}}}).Order
	w.restoreMarked(0, w.nations[0].store)
	w.must(w.setTime(0))
	w.newLife(0)
	for serial, want := range map[uint64]bool{before.Serial: false, leapt.Serial: true} {
		if o := w.archive(0).Order(serial); (o.Cancelling || o.State == msg.State_CANCELLED) != want {
			t.Errorf("order %d is %s, and being cancelled: %t", serial, o.State.Word(), o.Cancelling)
		}
	}
	w.compareTwins()
}

// Partners turn down what is more than 96 hours ahead, and some of that is nearer by the time of the setting.
func TestPartnersGetTheTimetablesThatTheyTurnedDownInALeap(t *testing.T) {
	w := newWorld(t)
	w.leap(0, 90*hourS)
	w.must(w.hear(1, 0, false))
	w.onOutcome = func(n int, outcome *ledger.Outcome) {
		for _, incident := range outcome.Incidents {
			t.Errorf("nation %d blames nation %d: %v", n, incident.Nation, incident.Err)
		}
	}
	w.now += 3 * hourS
	w.must(w.setTime(0))
	w.must(w.hear(1, 0, false))
	for hour := w.start/hourS + 90; hour <= w.now/hourS+2*ledger.ScheduleHours; hour++ {
		if w.archive(1).Timetable(0, hour) == nil {
			t.Errorf("the partner has no timetable for %s", w.clock(hour*hourS))
		}
	}
	w.compareTwins()
}

// A partner that reads the log late takes a timetable that was too far ahead at the setting.
func TestATimetableFromALeapIsNotReplacedByAnother(t *testing.T) {
	w := newWorld(t)
	w.leap(0, 100*hourS)
	w.must(w.setTime(0))
	w.onOutcome = func(n int, outcome *ledger.Outcome) {
		for _, incident := range outcome.Incidents {
			t.Errorf("nation %d blames nation %d: %v", n, incident.Nation, incident.Err)
		}
	}
	w.wait(w.start + 60*hourS)
	w.must(w.hear(1, 0, false))
	hour := w.start/hourS + 100
	w.must(w.do(0, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: hour}}}).Err) // another plan, since it follows other hours
	w.must(w.hear(1, 0, false))
	if own, theirs := w.archive(0).Timetable(0, hour).GetContacts(), w.archive(1).Timetable(0, hour).GetContacts(); len(own) != len(theirs) {
		t.Errorf("the nation keeps %d contacts, and its partner counts on %d", len(own), len(theirs))
	}
	w.compareTwins()
}
