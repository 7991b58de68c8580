package sim

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"accord.example/boreal/internal/lab/drill"
	"accord.example/boreal/internal/lab/reference"
	"accord.example/boreal/internal/lab/workload"
)

// A target is the worst that a workload's report may be.
type target struct {
	needless, waited float64
	fill             reference.Fill
}

var (
	crisisTarget = target{needless: 0.01, waited: 0.05, fill: reference.Fill{Overall: 0.985, Hot: 0.97, WorstNation: 0.96}}
	// Most of these orders want a partner's very seconds, so they must wait.
	exactTarget = target{needless: 0.001, waited: 1, fill: crisisTarget.fill}
)

func (want target) require(t *testing.T, r *drill.Report) {
	t.Helper()
	got := fmt.Sprintf("needless %.4f, fill %+v, waited %.4f, p99 %v ms, %d asks a second", r.NeedlessPart, r.Fill, r.Waited, r.WaitMs.PooledP99, r.MostAsks)
	if r.NeedlessPart > want.needless || r.Waited > want.waited || r.MostAsks > 200 || r.Unanswered > 0 ||
		r.Fill.Overall < want.fill.Overall || r.Fill.Hot < want.fill.Hot || r.Fill.WorstNation < want.fill.WorstNation {
		t.Errorf("%s; the target is %+v", got, want)
	} else {
		t.Log(got)
	}
}

// Without asking ahead, over a third of these orders wait.
func TestASmallCrisisMeetsItsTargets(t *testing.T) {
	_, r := playSoundly(t, builtin(t, "smoke", 3))
	crisisTarget.require(t, r)
}

// atOnce bounds the memory of the full-size workloads, which take gigabytes each.
var atOnce = make(chan struct{}, 10)

func playLarge(t *testing.T, load func() *workload.Workload) *drill.Report {
	t.Parallel()
	atOnce <- struct{}{}
	defer func() { <-atOnce }()
	_, r := playSoundly(t, load())
	return r
}

func TestLendingMeetsItsTargets(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("this takes half an hour of processor time; set BOREAL_LONG=1")
	}
	for name, want := range map[string]target{
		"crisis": crisisTarget, "crisis-tight": crisisTarget, "crisis-many": crisisTarget, "crisis-turn": crisisTarget,
		"crisis-unequal": crisisTarget, "crisis-narrow": crisisTarget, "crisis-long": crisisTarget, "crisis-energy": crisisTarget,
		"crisis-storage": crisisTarget, "region": crisisTarget, "exact": exactTarget, "plans": exactTarget,
	} {
		t.Run(name, func(t *testing.T) {
			r := playLarge(t, func() *workload.Workload { return builtin(t, name, 3) })
			if want.require(t, r); r.WaitMs.PooledP99 > 100 {
				t.Errorf("its p99 is %v ms", r.WaitMs.PooledP99)
			}
		})
	}

	// Cancellations are left out, since a sealed order's quota comes back too late for the target
	// (journal/cancelled-and-sealed.md). The floor and long cuts can still cost a seed much of its
	// fill, so that is judged over all of them.
	t.Run("random", func(t *testing.T) {
		t.Parallel()
		var mu sync.Mutex
		var fills []float64
		t.Cleanup(func() {
			if slices.Sort(fills); len(fills) > 0 && fills[len(fills)/2] < 0.99 {
				t.Errorf("the median fill is under 99%%: %.3f", fills)
			}
		})
		for seed := uint64(1001); seed < 1020; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				r := playLarge(t, func() *workload.Workload {
					load := builtin(t, "random", seed)
					load.Events = slices.DeleteFunc(load.Events, func(e workload.Event) bool { return e.Cancel != nil })
					return load
				})
				target{needless: 0.01, waited: 1}.require(t, r)
				mu.Lock()
				defer mu.Unlock()
				fills = append(fills, r.Fill.Overall)
			})
		}
	})
}
