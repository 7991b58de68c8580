package node

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/knownbug"
)

func TestALenderThatIsBackAlreadyIsStillInDoubtForThePlanThatMissedIt(t *testing.T) {
	heard := false
	v := newVigil(2, 0, func(nation int) bool { return nation == 1 && heard })
	began := time.Now()
	v.hears(1)
	heard = true
	if v.beat(); !slices.Equal(v.doubted(began), []int{1}) {
		t.Errorf("in doubt: %v", v.doubted(began))
	}
	if later := v.doubted(time.Now().Add(time.Millisecond)); len(later) > 0 {
		t.Errorf("in doubt for a later plan: %v", later)
	}
}

func TestALenderThatStaysSilentIsSoonNoLongerInDoubt(t *testing.T) {
	heard := true
	v, began := newVigil(2, 0, func(int) bool { return heard }), time.Now()
	v.beat()
	heard = false
	for beat := range hearAgainBeats + 1 {
		v.beatAt, v.stalledAt = time.Now().Add(time.Hour), time.Time{} // no stall, however slowly this test runs
		if v.hears(1); (len(v.doubted(began)) > 0) != (beat < hearAgainBeats) {
			t.Fatalf("in doubt after %d beats: %v", beat, v.doubted(began))
		}
		v.beat()
	}
}

func TestALenderThatKeepsFalteringHoldsUpRefusalsOnlyPartOfTheTime(t *testing.T) {
	v, began := newVigil(2, 0, func(nation int) bool { return nation == 1 }), time.Now()
	var heldUp time.Duration
	for now := began; now.Sub(began) < 10*time.Minute; now = now.Add(vigilEvery) {
		v.beat()
		v.faltered(1, now)
		if doubted := v.doubted(now); len(doubted) > 0 {
			for range 100 { // orders that wait together
				v.charge(doubted, now, now.Add(vigilEvery))
			}
			heldUp += vigilEvery
		} else if now.Sub(began) < mostPatience {
			t.Fatalf("it was given up on after %v", now.Sub(began))
		}
	}
	if heldUp > mostPatience+2*time.Minute+vigilEvery {
		t.Errorf("it held refusals up for %v of ten minutes", heldUp)
	}
}

func TestSilenceDoesNotCountAgainstALenderWhileThisReplicaIsStarved(t *testing.T) {
	v := newVigil(2, 0, func(int) bool { return false })
	for range 10 * hearAgainBeats {
		v.beatAt = time.Now().Add(-3 * vigilEvery)
		v.beat()
	}
	if !v.expected(1) {
		t.Error("the lender counts as cut off")
	}
}

func TestALenderThatCannotHearUsIsInDoubtNoLongerThanASilentOne(t *testing.T) {
	v, began := newVigil(2, 0, func(nation int) bool { return nation == 1 }), time.Now()
	v.beat()
	v.noteDeaf(1, true)
	for beat := range hearAgainBeats + 1 {
		v.beatAt, v.stalledAt = time.Now().Add(time.Hour), time.Time{} // no stall, however slowly this test runs
		v.faltered(1, time.Now())
		if want := beat < hearAgainBeats; v.hears(1) != want || (len(v.doubted(began)) > 0) != want {
			t.Fatalf("after %d beats, it is asked: %v, and in doubt: %v", beat, v.hears(1), v.doubted(began))
		}
		v.beat()
	}
	if v.noteDeaf(1, false); !v.hears(1) {
		t.Error("it is not asked once it hears us again")
	}
}

func TestALenderSoonStopsWaitingForAWitnessThatStaysAway(t *testing.T) {
	if knownbug.Open(t, 197, `still has its borrower wait`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		var back atomic.Bool
		v := newVigil(3, 0, func(nation int) bool { return nation == 1 && back.Load() })
		go v.run(t.Context())
		time.Sleep(time.Minute)
		back.Store(true)
		if time.Sleep(2 * time.Second); v.mending(1) {
			t.Error("two seconds after a cut, the lender still has its borrower wait")
		}
	})
}
