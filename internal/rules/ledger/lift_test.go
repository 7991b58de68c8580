package ledger_test

import (
	"maps"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// Nation 0 is the pilot, and has no contact after it lifts the blackout. Nation 2 may refuse the order, or see that it runs.
func TestNoWindowIsGrantedThatALiftedBlackoutStillClosesOnBoard(t *testing.T) {
	w := acquainted(t)
	w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS, Start: w.start + hourS}))
	w.pass(0)
	w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_BLACKOUTS}))
	w.must(w.hear(2, 0, false))
	w.submit(2, &ledger.Request{Id: "a", NotBefore: w.start + 2*hourS, DurationS: 1})
	w.pass(2)
	w.wait(w.start + 4*hourS)
	w.pass(2)
	if o := w.findOrder(2, "a"); o.Start != 0 && o.State != msg.State_EXECUTED {
		t.Errorf("the order was granted, and ends %v %v", o.State, o.Reason)
	}
}

// tryHour orders one second in an hour since the start.
func (w *world) tryHour(n int, hour int64, queue bool) *ledger.Order {
	return w.order(n, &ledger.Request{NotBefore: w.start + hour*hourS, NotAfter: w.start + (hour+1)*hourS, DurationS: 1, Queue: queue, Acknowledge: ledger.Request_IN_TURN})
}

func (w *world) expectRetryable(o *ledger.Order, reason msg.Reason) {
	if !o.Retryable() || o.Reason != reason {
		w.t.Fatalf("want a refusal for %v that may be tried again, and the order is %v", reason, o)
	}
}

func (w *world) expectExecution(n int, o *ledger.Order) {
	w.pass(n)
	w.wait(o.Request.NotAfter)
	w.pass(n)
	if o = w.archive(n).Order(o.Serial); o.State != msg.State_EXECUTED {
		w.t.Fatalf("the order ends %v %v", o.State, o.Reason)
	}
}

// closedAboard returns a world whose satellite is closed from the second hour on.
func closedAboard(t *testing.T) *world {
	w := acquainted(t)
	w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS, Start: w.start + hourS}))
	w.pass(0)
	return w
}

func (w *world) liftBlackouts() {
	w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_BLACKOUTS}))
	w.must(w.hear(2, 0, false))
}

func TestAnOrderInALiftedBlackoutWaitsForTheSatellitesWord(t *testing.T) {
	w := closedAboard(t)
	w.liftBlackouts()
	if own := w.tryHour(0, 2, false); own.Start == 0 {
		t.Errorf("the pilot's own order, which goes up with the lift, is %v", own)
	}
	w.expectRetryable(w.tryHour(2, 2, false), msg.Reason_BLACKOUT)
	queued := w.tryHour(2, 2, true)
	w.pass(2)
	w.expectRetryable(w.tryHour(2, 2, false), msg.Reason_BLACKOUT)
	w.passes(0, 2)
	w.expectExecution(2, queued)
}

// A station still has the pilot's segment from before the lift.
func TestAReportFromBeforeABlackoutConfirmsNoLift(t *testing.T) {
	w := acquainted(t)
	w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS, Start: w.start + hourS}))
	w.liftBlackouts()
	w.tryHour(2, 0, false)
	w.pass(2)
	w.expectRetryable(w.tryHour(2, 2, false), msg.Reason_BLACKOUT)
}

func TestNoWindowIsGrantedInABlackoutThatAnOldDiskBringsBack(t *testing.T) {
	w := closedAboard(t)
	old := maps.Clone(w.disk)
	w.liftBlackouts()
	w.passes(0, 2)
	w.keepNoMemos() // or nation 2 would hand the lift back
	w.reboot(old)
	w.passes(1, 2)
	w.expectRetryable(w.tryHour(2, 2, false), msg.Reason_BLACKOUT)
	w.passes(0, 2)
	w.expectExecution(2, w.tryHour(2, 2, false))
}

func TestAConfirmedLiftStandsThoughTheSatelliteLosesItsDisk(t *testing.T) {
	w := closedAboard(t)
	w.liftBlackouts()
	w.passes(0, 2)
	w.reboot(onboard.Disk{})
	w.passes(1, 2)
	w.expectExecution(2, w.tryHour(2, 2, false))
}

// Nation 2 is cut off from the pilot, which has no contact after the loss.
func TestABlackoutThatTheSatelliteHasReportedOutlivesItsDisk(t *testing.T) {
	w := closedAboard(t)
	earlier := w.tryHour(2, 2, false)
	w.pass(2)
	w.reboot(onboard.Disk{})
	w.passes(1, 2)
	w.expectRetryable(w.tryHour(2, 2, false), msg.Reason_BLACKOUT)
	w.wait(w.start + 3*hourS)
	w.pass(2)
	if o := w.archive(2).Order(earlier.Serial); o.State != msg.State_EXPIRED || o.Reason != msg.Reason_BLACKOUT {
		t.Errorf("the order in the blackout ends %v %v", o.State, o.Reason)
	}
	w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_BLACKOUTS}))
	w.passes(0, 2)
	w.expectExecution(2, w.tryHour(2, 5, false))
}

// liftMany has the pilot announce and lift a blackout in the first ten minutes of each of some hours, with no contact meanwhile.
func (w *world) liftMany(firstHour, hours int64) {
	for hour := firstHour; hour < firstHour+hours; hour++ {
		start := w.start + hour*hourS
		w.must(w.close(0, &flight.Close{Kind: msg.Closures_BLACKOUTS, Start: start, End: start + pilot.MinClosureS}))
		w.liftBlackouts()
	}
}

func TestManyLiftedBlackoutsCloseNoTimeBetweenThem(t *testing.T) {
	w := acquainted(t)
	w.liftMany(1, 2*pilot.MaxClosures)
	o := w.tryHour(2, 2, false)
	if o.Start < w.start+2*hourS+pilot.MinClosureS {
		t.Fatalf("the order is %v", o)
	}
	w.expectExecution(2, o)
}

func TestAPilotsLiftsTakeBoundedRoomAndAllStayClosed(t *testing.T) {
	w := acquainted(t)
	fit := w.charter.HorizonS / pilot.MinClosureS
	w.liftMany(1, 2*fit)
	closed := w.nations[2].Closed(0)
	if int64(len(closed)) > fit+2*pilot.MaxClosures {
		t.Errorf("a partner keeps %d spans", len(closed))
	}
	for hour := int64(1); hour <= 2*fit; hour++ {
		if start := w.start + hour*hourS; closed.Within(escrow.Run{Start: start, End: start + pilot.MinClosureS}).Len() != pilot.MinClosureS {
			t.Fatalf("the blackout in hour %d is open, though the satellite may heed it", hour)
		}
	}
}
