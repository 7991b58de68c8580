package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"accord.example/boreal/internal/rules/control"
)

// stageNames is by control.Wait. The first is the wait for the order's own commit.
var stageNames = [...]string{"admission", "controller", "search", "other orders", "pace", "lender", "silent lender", "witnesses", "news", "commit"}

// A timeline has how long one order has waited for each thing.
type timeline struct {
	waitsFor control.Wait
	sinceMs  int64
	spentMs  [len(stageNames)]int64
}

func (t *timeline) turnTo(next control.Wait, nowMs int64) {
	t.spentMs[t.waitsFor] += nowMs - t.sinceMs
	t.waitsFor, t.sinceMs = next, nowMs
}

// listSlow groups the orders that missed the target by their nation and second, and gives their mean wait for each thing.
func (a *accord) listSlow() {
	const targetMs = 170
	groups := map[string][]reply{}
	for _, r := range a.replies {
		if r.waitMs > targetMs {
			group := fmt.Sprintf("second %3d, nation %d, %-7s %-8s", r.sentMs/1000, r.Nation, cmp.Or(r.Acknowledge, "now"), r.class)
			groups[group] = append(groups[group], r)
		}
	}
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		line, slow := "", groups[group]
		for stage, name := range stageNames {
			sumMs := int64(0)
			for _, r := range slow {
				sumMs += r.spentMs[stage]
			}
			if meanMs := sumMs / int64(len(slow)); meanMs >= 5 {
				line += fmt.Sprintf(", %s %d", name, meanMs)
			}
		}
		fmt.Printf("  %s %4d slow%s\n", group, len(slow), line)
	}
}
