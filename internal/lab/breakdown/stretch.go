package breakdown

import (
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
)

// The stretches of a run.
const (
	wholeRun = "whole run"
	calm     = "calm"
	peak     = "peak"
	// The load still tells these apart, since a large Accord is seldom without a fault.
	withFaults = " with faults"
)

var stretchNames = []string{wholeRun, calm, peak, calm + withFaults, peak + withFaults}

const howParted = "`peak` is while orders came at over half the rate of the busiest tenth of them, and an even load is all `calm`. " +
	"`with faults` is while any fault was in force, anywhere."

// stretches tells which one a moment is in. A workload doesn't mark its peak, so that is found from the orders' times.
type stretches struct {
	faults []record.Fault
	slice  time.Duration
	busy   []bool // by slice of the run
}

func newStretches(faults []record.Fault, orders []Order) stretches {
	const ordersEach, mostSlices = 100, 240 // enough orders that chance doesn't halve a slice's count
	var last time.Duration
	for _, o := range orders {
		last = max(last, o.Due)
	}
	counts := make([]int, min(max(1, len(orders)/ordersEach), mostSlices))
	s := stretches{faults: faults, slice: last/time.Duration(len(counts)) + 1}
	for _, o := range orders {
		counts[max(0, o.Due)/s.slice]++
	}
	var high, seen int
	for _, high = range slices.Backward(slices.Sorted(slices.Values(counts))) {
		if seen += high; 10*seen >= len(orders) {
			break
		}
	}
	if 2*slices.Min(counts) <= high {
		for _, count := range counts {
			s.busy = append(s.busy, 2*count > high)
		}
	}
	return s
}

func (s stretches) at(t time.Duration) string {
	name := calm
	if i := int(max(0, t) / s.slice); i < len(s.busy) && s.busy[i] {
		name = peak
	}
	if slices.ContainsFunc(s.faults, func(f record.Fault) bool { return f.From <= t && t < f.To }) {
		return name + withFaults
	}
	return name
}
