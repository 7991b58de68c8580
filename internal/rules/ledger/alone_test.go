package ledger_test

// These tests hold a nation that is cut off to the brief: it goes on tasking its own quota, and is granted no more than that.

import (
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/msg"
)

// Nation 1 is cut off between a grant on promised storage and the deed. Its next order needs no storage.
func TestAnOrderThatAwaitsALoanDoesNotBlockTheNationsOwnQuota(t *testing.T) {
	for name, deedComes := range map[string]bool{"the deed comes": true, "it never does": false} {
		t.Run(name, func(t *testing.T) {
			w, hour := newLoanWorld(t)
			start := w.dealtBlock(1, hour).Start
			big := &ledger.Request{Id: "big", NotBefore: start, NotAfter: start + 5, DurationS: 5, StorageMb: w.charter.Share(0, 1).StorageMB + 1000}
			loan := w.promise(0, &ledger.Give{Receiver: 1, Hour: hour, StorageMb: 1000})
			if o := w.grantRequestOn(1, big, loan); len(o.GetAwaits()) != 1 {
				t.Fatalf("the order on the promise is %v", o)
			}
			own := w.submit(1, &ledger.Request{Id: "own", NotBefore: start, NotAfter: (hour + 1) * hourS, DurationS: 4, EnergyJ: 800})
			if own.State != msg.State_ACCEPTED {
				t.Fatalf("the order within the nation's own quota is %v", own)
			}
			more := w.submit(1, &ledger.Request{Id: "more", NotBefore: start, NotAfter: (hour + 1) * hourS, DurationS: 1, StorageMb: 1})
			if more.State != msg.State_REFUSED {
				t.Errorf("an order for more of the overdrawn storage is %v", more)
			}
			if deedComes {
				w.must(w.hear(1, 0, false))
			}
			w.pass(1)
			w.wait((hour + 1) * hourS)
			w.pass(1)
			if o := w.findOrder(1, "own"); o.State != msg.State_EXECUTED {
				t.Errorf("the order within the nation's own quota ends %v %v", o.State, o.Reason)
			}
			if o := w.findOrder(1, "big"); (o.State == msg.State_EXECUTED) != deedComes {
				t.Errorf("the order on the promise ends %v %v", o.State, o.Reason)
			}
			w.compareTwins()
		})
	}
}

func TestNoOrderIsGrantedOnQuotaThatACutCanStillKeepAway(t *testing.T) {
	w, hour := newLoanWorld(t)
	window := w.dealtBlock(0, hour)
	w.promise(0, &ledger.Give{Receiver: 1, Hour: hour, Time: spanOf(window)})
	r := &ledger.Request{Id: "beyond", NotBefore: window.Start, NotAfter: window.End, DurationS: window.Len()}
	turn := w.do(1, &ledger.Command{Does: &ledger.Command_Admit{Admit: &ledger.Admit{Request: r}}}).Waits
	grant := &ledger.Command{Does: &ledger.Command_Decide{Decide: &ledger.Decide{
		Turn: turn, Start: window.Start, Within: &ledger.Sighting{Start: window.Start, End: window.End},
	}}}
	if w.do(1, grant); w.findOrder(1, "beyond") != nil {
		t.Fatal("an order beyond the nation's quota was answered before its deed counted")
	}
	w.pass(1)
	w.must(w.hear(1, 0, false))
	w.do(1, grant)
	w.pass(1)
	w.wait((hour + 1) * hourS)
	w.pass(1)
	if o := w.findOrder(1, "beyond"); o.GetState() != msg.State_EXECUTED {
		t.Errorf("with its deed, the order ends as %v", o)
	}
}

func TestANationAloneGoesOnTaskingASatelliteThatRestarts(t *testing.T) {
	if knownbug.Open(t, 521, `(?s)the satellite restarts.*nation 0's order is expired`) {
		return
	}
	w := newWorld(t)
	w.expectToRun(0, 0)
	t.Log("the satellite restarts, with its disk")
	w.reboot(w.disk)
	w.expectToRun(0, 0)
}

// ruleBehindACut has nations 1 and 2 carry motions about nation 0, which hears of them only from the satellite.
func (w *world) ruleBehindACut(kinds ...msg.Motion_Kind) {
	for _, kind := range kinds {
		w.voteFor(1, w.motion(kind, 0))
		w.voteFor(2, w.motion(kind, 0))
		w.must(w.hear(1, 2, false))
		w.must(w.hear(2, 1, false))
		w.passes(1, 2, 0)
	}
	w.fetchKey()
	if mandate, live := w.nations[0].Mandates().Current(0, 0); !live || mandate != escrow.FirstMandate+1 {
		w.t.Fatalf("nation 0 has not heard of its new mandate")
	}
}

func TestANationThatIsReinstatedDuringACutGoesOnTasking(t *testing.T) {
	w := newWorld(t)
	w.ruleBehindACut(msg.Motion_REVOKE, msg.Motion_GRANT)
	w.expectToRun(0, 0)
}

func TestANationWhoseKeyIsChangedDuringACutGoesOnTasking(t *testing.T) {
	w := newWorld(t)
	w.ruleBehindACut(msg.Motion_GRANT)
	w.expectToRun(0, 0)
}

func TestANationThatIsHaltedAfterARestoreKeepsNoSatelliteInSafeMode(t *testing.T) {
	if knownbug.Open(t, 710, `still in safe mode`) {
		return
	}
	w := newWorld(t)
	w.restoreMarked(1, w.nations[1].store)
	w.expectSafeModeToEndWithoutNation2()
}

func TestRelayedTestimonyClearsNoHourThatAThiefHasUsed(t *testing.T) {
	w := newWorld(t)
	w.steal(w.start/hourS+2, nil, 1)
	w.ruleBehindACut(msg.Motion_REVOKE, msg.Motion_GRANT)
	if used, other := w.tryHour(0, 2, false), w.tryHour(0, 3, false); used.Reason != msg.Reason_UNCLEARED || other.Start == 0 {
		t.Errorf("the order in the thief's hour is %v, and that in the next %v", used, other)
	}
	w.compareTwins()
}

// Only nation 1 has a contact before the satellite loses its disk.
func TestTestimonyIsRelayedAgainAfterARestart(t *testing.T) {
	w := newWorld(t)
	for _, kind := range []msg.Motion_Kind{msg.Motion_REVOKE, msg.Motion_GRANT} {
		w.voteFor(1, w.motion(kind, 0))
		w.voteFor(2, w.motion(kind, 0))
		w.must(w.hear(1, 2, false))
		w.must(w.hear(2, 1, false))
	}
	w.passes(1, 0)
	w.fetchKey()
	w.expectRetryable(w.tryHour(0, 2, false), msg.Reason_UNCLEARED)
	w.reboot(onboard.Disk{})
	w.passes(0, 2, 0)
	w.expectToRun(0, 0)
}
