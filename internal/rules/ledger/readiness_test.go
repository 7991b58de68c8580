package ledger_test

import (
	"bytes"
	"maps"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// restartedAlone returns a world whose satellite has restarted, and has told nation 0 that it awaits others.
func restartedAlone(t *testing.T) *world {
	w := acquainted(t)
	w.reboot(w.disk)
	w.passes(0, 0)
	return w
}

// Nation 0's contact ends at :10, and the first partner's starts at :25.
func TestNoWindowIsGrantedBeforeAPartnerCanEndSafeMode(t *testing.T) {
	w := restartedAlone(t)
	w.expectRetryable(w.order(0, &ledger.Request{NotAfter: w.start + 25*60, DurationS: 1}), msg.Reason_SAFE_MODE)
	later := w.tryHour(0, 2, false)
	w.pass(1)
	w.expectExecution(0, later)
}

func TestNothingIsGrantedOnceSafeModeOutlastsThePartnersContacts(t *testing.T) {
	w := restartedAlone(t)
	w.wait(w.start + hourS)
	w.pass(0)
	w.expectRetryable(w.tryHour(0, 9, false), msg.Reason_SAFE_MODE)
	queued := w.tryHour(0, 2, true)
	w.pass(1)
	w.record(w.satellite.Hail(w.moment(w.now))) // the first word of its end is lost
	w.pass(0)
	w.expectExecution(0, queued)
}

func TestARestartThatAllNationsAnswerRefusesNothing(t *testing.T) {
	w := acquainted(t)
	w.reboot(w.disk)
	w.passes(0, 1, 2)
	w.expectExecution(0, w.order(0, &ledger.Request{NotAfter: w.start + 25*60, DurationS: 1}))
}

// Two runs give a restarted satellite the same disk and the same segment of nation 0's. In one that nation is only cut off, and in the
// other the satellite has known it to be revoked. So no rule on board can run the first's order and refuse the second's.
func TestARestartedSatelliteCannotTellACutFromALostRevocation(t *testing.T) {
	run := func(revoked bool) (onboard.Disk, []byte) {
		w := newWorld(t)
		logged := w.logged(0)
		disk := maps.Clone(w.disk)
		if revoked {
			w.revokeUnseen(msg.Motion_REVOKE, logged)
		}
		w.reboot(disk)
		w.tryHour(0, 2, false)
		w.pass(0)
		segment := msg.Encode(w.nations[0].Draft(0, w.contact()).Segment)
		if w.wait(w.start + 3*hourS); logged[onboard.Loaded] == 0 || revoked && logged[onboard.Executed] > 0 {
			t.Errorf("revoked is %v, and the satellite logged %v", revoked, logged)
		}
		return disk, segment
	}
	disk, segment := run(false)
	if otherDisk, otherSegment := run(true); !maps.EqualFunc(disk, otherDisk, bytes.Equal) || !bytes.Equal(segment, otherSegment) {
		t.Error("the satellite could tell the two runs apart")
	}
}

func TestACutOffNationTakesTheSatellitesWordForALift(t *testing.T) {
	w := closedAboard(t)
	w.must(w.hear(2, 0, false))
	w.must(w.reopen(0, &flight.Reopen{Kind: msg.Closures_BLACKOUTS}))
	w.passes(0, 2)
	if o := w.tryHour(2, 5, false); o.Start == 0 {
		t.Errorf("the satellite has reported the lift, and the order is %v %v", o.State, o.Reason)
	} else if listed := w.nations[2].Closures(msg.Closures_BLACKOUTS); listed != nil {
		t.Errorf("it still lists %v", listed)
	} else {
		w.wait(w.start + 4*hourS)
		w.expectExecution(2, o)
	}
}

func TestASecondRestartEndsNoKnownSafeMode(t *testing.T) {
	w := restartedAlone(t)
	w.wait(w.start + hourS)
	w.pass(0)
	queued := w.tryHour(0, 9, true)
	w.reboot(w.disk)
	w.pass(0)
	if queued.Start == 0 && w.archive(0).Order(queued.Serial).Start != 0 {
		t.Error("the satellite still waits, and an order was granted")
	}
	w.wait(w.start + 2*hourS)
	w.pass(0)
	w.expectRetryable(w.tryHour(0, 8, false), msg.Reason_SAFE_MODE)
	w.pass(1)
	w.wait(w.start + 3*hourS)
	w.pass(0)
	w.wait(w.start + 8*hourS)
	w.expectExecution(0, queued)
}

// The satellite never says that its second boot was in safe mode, so it must still tell the nation that it is not.
func TestASecondRestartThatPartnersAnswerEndsAKnownSafeMode(t *testing.T) {
	w := restartedAlone(t)
	w.wait(w.start + hourS)
	w.pass(0)
	queued := w.tryHour(0, 9, true)
	w.reboot(w.disk)
	w.passes(1, 2, 0)
	w.wait(w.start + 2*hourS)
	w.pass(0)
	w.wait(w.start + 8*hourS)
	w.expectExecution(0, queued)
}

// A thief has spent an hour of the nation's, so no report from the satellite could give an order a window there.
func TestAFinalRefusalBlamesNoSafeMode(t *testing.T) {
	w := newWorld(t)
	w.steal(w.start/hourS+2, nil, 1)
	w.reinstate()
	w.spreadNews()
	w.reboot(w.disk)
	w.passes(0, 0)
	w.wait(w.start + hourS)
	w.pass(0)
	w.expectRetryable(w.tryHour(0, 3, false), msg.Reason_SAFE_MODE)
	if o := w.tryHour(0, 2, false); o.Reason != msg.Reason_UNCLEARED || o.Retryable() {
		t.Errorf("the order is %v %v, and awaits %v", o.State, o.Reason, o.Missing)
	}
}
