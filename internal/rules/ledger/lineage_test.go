package ledger_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// inBranches does two things with a rollback between them, halts nation 0, and returns both branches' copies.
func (w *world) inBranches(first, second func()) *kept {
	old := w.nations[0].store.Clone()
	first()
	both := w.copyOf(0)
	w.restore(0, old)
	w.wait(w.now + 60)
	second()
	both.pieces = append(both.pieces, w.copyOf(0).pieces...)
	w.wait(w.now + 60)
	w.restoreMarked(0, w.nations[0].store)
	return both
}

func TestBothBranchesSettingsCount(t *testing.T) {
	for seed := range uint64(60) {
		w, random := acquainted(t), rand.New(rand.NewPCG(seed, 683))
		standing, start := map[int64]bool{}, w.start
		change := func() {
			for range random.IntN(5) {
				if had := w.nations[0].Closed(0); len(had) > 0 && random.IntN(3) == 0 {
					at := had[random.IntN(len(had))].Start
					w.must(w.reopen(0, &flight.Reopen{At: at}))
					delete(standing, at)
				} else {
					start += hourS
					w.must(w.close(0, &flight.Close{Start: start, End: start + 600}))
					standing[start] = true
				}
			}
		}
		change()
		both := w.inBranches(
			func() { change(); w.choosePolicy(&ledger.Policy{RetentionS: 2000 * hourS}) },
			func() { change(); w.choosePolicy(&ledger.Policy{ReservePercent: 20}) })
		random.Shuffle(len(both.pieces), func(i, j int) { both.pieces[i], both.pieces[j] = both.pieces[j], both.pieces[i] })
		switch seed % 3 {
		case 1:
			w.restore(0, store.NewMemory())
			w.tick(0)
			w.restoreMarked(0, w.nations[0].store)
		case 2:
			w.newLife(0)
			change()
		}
		w.takePieces(0, both)
		w.takePieces(0, both)
		var got []int64
		for _, c := range w.nations[0].Closures(msg.Closures_BLACKOUTS) {
			got = append(got, c.Start)
		}
		if want := slices.Sorted(maps.Keys(standing)); !slices.Equal(got, want) {
			t.Fatalf("seed %d: the blackouts start at %v, and should at %v", seed, got, want)
		}
		if p := w.nations[0].Policy(); p.ReservePercent != 20 || p.RetentionS != 2000*hourS {
			t.Fatalf("seed %d: the policy is %v", seed, p)
		}
		w.compareTwins()
	}
}

func TestBothBranchesClosuresCountThoughLedger42MadeThem(t *testing.T) {
	if knownbug.Open(t, 683, `a blackout is lost`) {
		return
	}
	w := acquainted(t)
	closeAt := func(start int64) func() {
		return func() { w.must(w.close(0, &flight.Close{Start: start, End: start + 600})) }
	}
	both := w.inBranches(closeAt(w.start+hourS), closeAt(w.start+2*hourS))
	if w.takePieces(0, both.asOfLedger42()); len(w.nations[0].Closed(0)) < 2 {
		t.Error("a blackout is lost")
	}
}

// There is no rollback. One holder stopped before the lift, and the other has dropped its pieces up to there.
func TestAListOfLedger42ReplacesOneThatItsHolderNeverHad(t *testing.T) {
	w := acquainted(t)
	old := w.nations[0].store.Clone()
	w.must(w.close(0, &flight.Close{Start: w.start + hourS, End: w.start + hourS + 600}))
	early := w.copyOf(0).asOfLedger42()
	w.must(w.reopen(0, new(flight.Reopen)))
	late := &kept{head: w.copyOf(0).head}
	w.must(w.close(0, &flight.Close{Start: w.start + 2*hourS, End: w.start + 2*hourS + 600}))
	late.catchUp(0, w.nations[0].store).asOfLedger42()
	w.restoreMarked(0, old)
	w.takePieces(0, &kept{pieces: slices.Concat(asRead(early.pieces), asRead(late.pieces))})
	if len(w.nations[0].Closed(0)) != 1 {
		t.Error("the lifted blackout is back")
	}
}
