package ledger_test

import (
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// comeBack restores a nation, takes it through a new life, and has the satellite report that.
func (w *world) comeBack(n int, backup *store.Memory) {
	w.restoreMarked(n, backup)
	w.newLife(n)
	w.spreadNews()
	w.passes(n)
}

// Among three nations, an hour needs the word of both witnesses.
func TestASecondNewLifeIsToldUntilWhenItsWitnessLacksARecord(t *testing.T) {
	w := newWorld(t)
	w.comeBack(1, w.nations[1].store)
	w.comeBack(0, w.nations[0].store)
	from := w.nations[1].Life().WitnessFromHour(w.charter.HorizonS)
	if hour, by := w.nations[0].Forgotten(0); hour != from || !slices.Equal(by, []int{1}) {
		t.Errorf("it waits for hour %d because of %v, want %d", hour, by, from)
	}
	if o := w.order(0, w.inHour(5, 1)); o.Reason != msg.Reason_UNCLEARED || o.Retryable() || o.Advice.ClearFrom != from*hourS {
		t.Errorf("it says %v", o)
	}

	w.wait((from+1)*hourS - w.charter.HorizonS)
	w.spreadNews()
	first := from - w.start/hourS
	if before, after := w.order(0, w.inHour(first-1, 1)), w.order(0, w.inHour(first, 1)); before.Reason != msg.Reason_UNCLEARED || after.Start == 0 {
		t.Errorf("once that hour is within the horizon it says %v, and %v", before, after)
	}
	w.compareTwins()
}

func TestANewLifeStaysClearedWhenItsWitnessLosesItsDisks(t *testing.T) {
	w := newWorld(t)
	backup := w.nations[1].store.Clone()
	w.comeBack(0, w.nations[0].store)
	w.comeBack(1, backup)
	w.spreadNews()
	if o := w.order(0, w.inHour(5, 1)); o.Start == 0 {
		t.Fatalf("it says %v", o)
	}

	change := w.nations[1].Governance().Propose(&msg.Motion{Kind: msg.Motion_GRANT, Nation: 0, Key: w.newKey(0)}, false, false)
	for _, voter := range []int{1, 2} {
		w.must(w.tryVote(voter, change, w.possession(change, 0, 1)))
	}
	w.spreadNews()
	w.tick(0)
	if o := w.order(0, w.inHour(6, 1)); o.Mandate != change.Mandate || o.Start == 0 {
		t.Errorf("after a change of key it says %v", o)
	}
	w.compareTwins()
}

// The witness's log may have been a thief's fork.
func TestTheTestimonyOfARevokedWitnessFallsWithItsLog(t *testing.T) {
	w := newWorld(t)
	backup := w.nations[1].store.Clone()
	w.comeBack(0, w.nations[0].store)
	for _, voter := range []int{0, 2} {
		w.voteFor(voter, w.motion(msg.Motion_REVOKE, 1))
	}
	w.spreadNews()
	w.comeBack(1, backup)
	if o := w.order(0, w.inHour(5, 1)); o.Reason != msg.Reason_UNCLEARED {
		t.Errorf("it says %v", o)
	}
}

func TestAWitnessTestifiesAsItsNewLifeBegins(t *testing.T) {
	w := newWorld(t)
	w.restoreMarked(1, w.nations[1].store)
	for _, kind := range []msg.Motion_Kind{msg.Motion_REVOKE, msg.Motion_GRANT} {
		w.voteFor(0, w.motion(kind, 0))
		w.voteFor(2, w.motion(kind, 0))
		w.spreadNews()
	}
	w.fetchKey()
	if o := w.order(0, &ledger.Request{NotAfter: w.start + 5*hourS, DurationS: 5}); !o.Retryable() {
		t.Errorf("while its witness is halted it says %v", o)
	}
	w.newLife(1)
	if hour, _ := w.nations[0].Forgotten(0); hour == 0 {
		t.Error("it has not heard until when")
	}
}
