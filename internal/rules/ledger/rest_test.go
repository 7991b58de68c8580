package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

// The twin is loaded afresh for every batch, so its lane never rests.
func TestALaneThatRestsIsSealedAndAcknowledgedAtTheSameSeconds(t *testing.T) {
	for seed := range uint64(12) {
		w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
		for range 150 {
			switch random.IntN(12) {
			case 0, 1:
				w.order(0, &ledger.Request{NotBefore: w.now + random.Int64N(9*hourS), DurationS: 1, Acknowledge: ledger.Request_IN_TURN})
			case 2:
				w.nations[0].unreachable = [][]int32{nil, nil, {0}, {1}, {0, 1, 2}}[random.IntN(5)]
			case 3:
				w.must(w.hear(0, 1+random.IntN(2), false))
			case 4:
				start := w.now + random.Int64N(3*hourS)
				w.do(0, &ledger.Command{Does: &ledger.Command_Close{Close: &flight.Close{Kind: msg.Closures_OUTAGES, Start: start, End: start + hourS/3}}})
			case 5, 6: // across the second in which a contact ceases to be usable
				const everyS, firstS = 1200, 300
				last := (w.now/everyS+1)*everyS + firstS - w.charter.CutoffS - w.nations[0].NoticeS()
				w.wait(last)
				w.wait(last + 1)
			default:
				w.wait(w.now + random.Int64N(300))
			}
		}
		w.compareTwins()
	}
}

// The twin is loaded afresh for every tick. Ticks do so little that they are always behind.
func TestLanesThatTicksPassOverInABacklogAreSealedAtTheSameSeconds(t *testing.T) {
	f, random := newFleet(t, 8), rand.New(rand.NewPCG(9866, 0))
	w := &world{t: t, charter: f.Charter()}
	for range 400 {
		if random.IntN(4) == 0 {
			f.order(12, f.now+random.Int64N(4*contactEveryS))
		}
		f.now += []int64{0, 0, 1, 25}[random.IntN(4)]
		tick := &ledger.Tick{NoticeS: 5, Orders: 1, Probed: true, Unreachable: [][]int32{nil, {0}}[f.now/200%2]}
		batch := &ledger.Batch{Now: f.now, DelayS: []int64{0, 0, 30}[random.IntN(3)], Commands: []*ledger.Command{{Does: &ledger.Command_Tick{Tick: tick}}}}
		saved := f.store.Clone()
		want, got := w.load(0, saved).Apply(saved, batch).Changed, f.Apply(f.store, batch).Changed
		if !slices.EqualFunc(got, want, func(a, b *ledger.Order) bool { return a.Serial == b.Serial && a.State == b.State }) {
			t.Fatalf("a tick changed %d orders, and its twin's %d, or other ones", len(got), len(want))
		}
	}
}
