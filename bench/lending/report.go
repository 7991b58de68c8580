package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"accord.example/boreal/internal/lab/reference"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/msg"
)

// A reply is what a desk was told.
type reply struct {
	*workload.Order
	class  string // own, borrowed or refused
	reason msg.Reason
	sentMs int64
	waitMs int64
	local  bool // it was granted no earlier than what its nation held would have allowed
	*timeline
}

// waitsMs returns a class's waits, shortest first.
func (a *accord) waitsMs(class string) (waits []int64) {
	for _, r := range a.replies {
		if r.class == class || r.local && class == "local" {
			waits = append(waits, r.waitMs)
		}
	}
	slices.Sort(waits)
	return waits
}

// slowMs is longer than one round trip and its commits take.
func (a *accord) slowMs() int64 { return 2*a.usualOneWayMs(0) + 10*commitMs }

// summary gives the fill, and for each class the part that waited for a partner, the part that was slow, and the p99.
func (a *accord) summary(plan *reference.Plan) string {
	fill, longestMs := plan.Score(a.outcomes).Fill, int64(0)
	line := fmt.Sprintf("fill %.1f hot %.1f worst %.1f, %d refused, %d asks, %d deeds; waited, slow, p99:",
		100*fill.Overall, 100*fill.Hot, 100*fill.WorstNation, len(a.waitsMs("refused")), len(a.asks), a.deeds)
	for _, class := range []string{"own", "borrowed", "refused", "local"} {
		waits := a.waitsMs(class)
		if len(waits) == 0 {
			waits = []int64{0}
		}
		over := func(ms int64) float64 {
			within, _ := slices.BinarySearch(waits, ms+1)
			return 100 * float64(len(waits)-within) / float64(len(waits))
		}
		line += fmt.Sprintf(" %s %.2f%% %.2f%% %d,", class, over(a.usualOneWayMs(0)), over(a.slowMs()), waits[(len(waits)*99-1)/100])
		longestMs = max(longestMs, slices.Max(waits))
	}
	return line + fmt.Sprintf(" longest %d ms; %s", longestMs, a.tail())
}

// tail describes the waits of all orders together.
func (a *accord) tail() string {
	waits, sum := slices.Concat(a.waitsMs("own"), a.waitsMs("borrowed"), a.waitsMs("refused"), []int64{0}), int64(0)
	slices.Sort(waits)
	for _, ms := range waits {
		sum += ms
	}
	over := func(ms int64) int {
		within, _ := slices.BinarySearch(waits, ms+1)
		return len(waits) - within
	}
	return fmt.Sprintf("mean %.1f, p99.9 %d, over 0.5 s %d, over 1 s %d, over 6 s %d, of %d",
		float64(sum)/float64(len(waits)), waits[(len(waits)*999-1)/1000], over(500), over(1000), over(6100), len(waits)-1)
}

// explain counts the orders of each sort, those that were slow, and the seconds that only one side served.
func (a *accord) explain(plan *reference.Plan) {
	type tally struct{ orders, waited, slow, lostS, gainedS int64 }
	sorts, servedS := map[string]tally{}, int64(0)
	for _, r := range a.replies {
		on := "place"
		if r.Satellite != nil {
			on = a.charter.Satellites[*r.Satellite].Kind.String()
		}
		sort := fmt.Sprintf("%-8s %-20s %-8s %-8s", r.class, strings.ToLower(strings.TrimPrefix(r.reason.String(), "NO_REASON")), on, r.Acknowledge)
		t, got, want := sorts[sort], a.outcomes[r.Key()], plan.Outcomes[r.Key()]
		if t.orders++; r.waitMs > a.usualOneWayMs(0) {
			t.waited++
		}
		if r.waitMs > a.slowMs() {
			t.slow++
		}
		switch {
		case got.Withdrawn || want.Withdrawn:
		case want.Served && got.Served:
			servedS += r.DurationS
		case want.Served:
			t.lostS, servedS = t.lostS+r.DurationS, servedS+r.DurationS
		case got.Served:
			t.gainedS += r.DurationS
		}
		sorts[sort] = t
	}
	percent := func(seconds int64) float64 { return 100 * float64(seconds) / float64(max(servedS, 1)) }
	for _, sort := range slices.Sorted(maps.Keys(sorts)) {
		t := sorts[sort]
		fmt.Printf("  %s %6d orders, %5d waited, %5d slow; fill %+.2f\n", sort, t.orders, t.waited, t.slow, percent(t.gainedS-t.lostS))
	}
}
