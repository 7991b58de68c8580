package escrow

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
)

// seconds is the naive twin of Runs.
type seconds [64]bool

func (s *seconds) set(r Run, to bool) {
	for t := r.Start; t < r.End; t++ {
		s[t] = to
	}
}

func (s *seconds) runs() (runs Runs) {
	for t, in := range s {
		switch {
		case in && t > 0 && s[t-1]:
			runs[len(runs)-1].End++
		case in:
			runs = append(runs, Run{int64(t), int64(t) + 1})
		}
	}
	return runs
}

func drawRun(t *rapid.T) Run {
	start := rapid.Int64Range(0, 55).Draw(t, "start")
	return Run{start, start + rapid.Int64Range(-1, 8).Draw(t, "length")}
}

func drawSet(t *rapid.T) (runs Runs, twin seconds) {
	for range rapid.IntRange(0, 20).Draw(t, "steps") {
		run, add := drawRun(t), rapid.IntRange(0, 2).Draw(t, "add") > 0
		if twin.set(run, add); add {
			runs.Add(run)
		} else {
			runs.Remove(run)
		}
	}
	return runs, twin
}

func TestRunsAgreeWithAnArray(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		a, twinA := drawSet(t)
		b, twinB := drawSet(t)
		bounds := drawRun(t)
		var either, minus, both, within seconds
		covered := true
		for i := range twinA {
			inBounds := bounds.Start <= int64(i) && int64(i) < bounds.End
			minus[i], both[i], within[i] = twinA[i] && !twinB[i], twinA[i] && twinB[i], twinA[i] && inBounds
			either[i] = twinA[i] || twinB[i]
			covered = covered && (twinA[i] || !inBounds)
		}
		for name, pair := range map[string][2]Runs{
			"set": {a, twinA.runs()}, "Plus": {a.Plus(b), either.runs()}, "Minus": {a.Minus(b), minus.runs()},
			"Intersect": {a.Intersect(b), both.runs()}, "Within": {a.Within(bounds), within.runs()},
		} {
			if !slices.Equal(pair[0], pair[1]) {
				t.Fatalf("%s is %v, want %v", name, pair[0], pair[1])
			}
		}
		if bounds.Len() > 0 && a.Covers(bounds) != covered {
			t.Fatalf("%v covers %v: got %v", a, bounds, !covered)
		}
	})
}
