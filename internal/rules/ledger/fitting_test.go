package ledger_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

func (w *world) firstAdded() int32 { return int32(len(w.charter.Satellites)) }

// fitAdded has a nation publish a contact with the added satellite in the next hour.
func (w *world) fitAdded(n int) {
	start := w.now + hourS
	r := &msg.Replan{Hour: start / hourS, Satellite: w.firstAdded(), Contacts: []*msg.Contact{{Station: int32(n), Satellite: w.firstAdded(), Start: start, End: start + 200}}}
	w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Replans{Replans: &msg.Replans{Replans: []*msg.Replan{r}}}}).Err)
	w.meet(0, n)
}

func (w *world) expectOnAdded(when string, withinS int64, reason msg.Reason, pending ...int32) *ledger.Missing {
	no := w.nations[0].Explain(&ledger.Request{Id: "a", Satellite: w.firstAdded(), NotAfter: w.now + withinS, DurationS: 5}, nil, nil)
	if no.Reason != reason || !slices.Equal(no.Missing.GetTimetables(), pending) {
		w.t.Fatalf("%s: %+v", when, no)
	}
	return no.Missing
}

func justAdded(t *testing.T) *world {
	w := fourUpgraded(t)
	for n := range w.nations {
		w.tick(n)
	}
	w.changeFleet(w.addition("new"), 0, 1, 2, 3)
	return w
}

func TestNoRefusalIsFinalWhileAnAddedSatellitesContactsAreFitted(t *testing.T) {
	w := justAdded(t)
	w.expectOnAdded("at first", 1800, msg.Reason_TIMETABLE_PENDING, 0, 1, 2, 3)
	w.fitAdded(1)
	w.expectOnAdded("once a partner has published", 1800, msg.Reason_TIMETABLE_PENDING, 0, 2, 3)
	w.wait(w.now + hourS)
	w.expectOnAdded("after an hour", 1800, msg.Reason_NO_PASS)
}

// Nation 1 has the pilot's fresh elements, but not yet the replan that brings the next contact forward.
func TestNoRefusalIsFinalWhileAFreshOrbitsContactsAreReplanned(t *testing.T) {
	w := acquainted(t)
	w.wait(w.start + 55*60)
	order := func() *ledger.Order {
		return w.order(1, &ledger.Request{NotAfter: w.start + hourS + 590, DurationS: 5})
	}
	w.loadOrbit(0, 60, false)
	w.must(w.hear(1, 0, false))
	w.wantOrbit("before the order", 1, 60)
	before := order()

	w.replan(0, 1, 0)
	w.must(w.hear(1, 0, false))
	if after := order(); after.Start == 0 {
		t.Fatalf("the replan brought no window: %v", after)
	}
	if before.State == msg.State_REFUSED && !before.Retryable() {
		t.Errorf("in the same second, the order was refused for good with %v", before.Reason)
	}
}

func TestAfterAnHourOnlyANationWithAContactOutOfSightIsAwaited(t *testing.T) {
	w := acquainted(t)
	w.loadOrbit(0, 60, false)
	expect := func(when string, reason msg.Reason, pending ...int32) {
		no := w.nations[0].Explain(&ledger.Request{Id: "a", NotAfter: w.now + 500, DurationS: 5}, nil, nil)
		if no.Reason != reason || !slices.Equal(no.Missing.GetTimetables(), pending) {
			t.Fatalf("%s: %+v", when, no)
		}
	}
	expect("at first", msg.Reason_TIMETABLE_PENDING, 0, 1, 2)
	w.wait(w.now + hourS)
	expect("after an hour", msg.Reason_NO_PASS)

	contacts := w.nations[0].Contacts(0)
	c := contacts[slices.IndexFunc(contacts, func(c ledger.Contact) bool { return c.Station == 2 && c.Start >= w.start+2*hourS })]
	recheck := &flight.Recheck{Version: w.nations[0].Orbits().Version(0), Unseen: []*msg.Contact{{Station: 2, Start: c.Start, End: c.End}}}
	w.do(0, &ledger.Command{Does: &ledger.Command_Rechecks{Rechecks: &flight.Rechecks{Rechecks: []*flight.Recheck{recheck}}}})
	expect("while a partner has yet to replan", msg.Reason_TIMETABLE_PENDING, 2)
	w.replan(2, 2, 0)
	w.must(w.hear(0, 2, false))
	expect("once it has", msg.Reason_NO_PASS)
}
