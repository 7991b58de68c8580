package skipindex

import (
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/platform/store"
)

// passes is the naive twin of a probe.
func (f *Filter) passes(t *Traits) bool {
	return (f.States == nil || slices.Contains(f.States, t.State)) && (f.End == 0 || t.End > f.Start && t.Start < f.End) &&
		(f.Satellite == nil || *f.Satellite == t.Satellite) && (f.Label == "" || f.Label == t.Label) && (f.Campaign == "" || f.Campaign == t.Campaign) &&
		(f.Desk == "" || f.Desk == t.Desk) && strings.Contains(strings.ToLower(t.Note), strings.ToLower(f.Note)) &&
		(!f.NoCampaign || t.Campaign == "") && (t.Aimed || !f.Aimed && f.Box == nil) && (f.Box == nil || client.Box(*f.Box).Contains(client.Point{t.LonDeg, t.LatDeg}))
}

// filterNear draws a filter that asks for some of an order's traits.
func filterNear(t *rapid.T, o *Traits) *Filter {
	f, asks := new(Filter), func() bool { return rapid.IntRange(0, 2).Draw(t, "asks") == 0 }
	if asks() {
		f.Label, f.Campaign, f.Desk = o.Label, o.Campaign, o.Desk
	}
	if note := []rune(o.Note); asks() {
		f.Note = strings.ToUpper(string(note[rapid.IntRange(0, len(note)).Draw(t, "from"):]))
	}
	if asks() {
		f.States, f.Satellite, f.NoCampaign = []int{o.State, 1}, &o.Satellite, o.Campaign == ""
	}
	if asks() {
		f.Start, f.End = o.End-1, o.End+5
	}
	if margin := rapid.SampledFrom([]float64{0, 1, 7, 40, 170}).Draw(t, "margin"); asks() {
		f.Box = &Box{math.Remainder(o.LonDeg-margin, 360), max(o.LatDeg-margin, -90), math.Remainder(o.LonDeg+margin, 360), min(o.LatDeg+margin, 90)}
	}
	return f
}

func TestNoMatchIsSkippedHoweverFarTheBackfillHasCome(t *testing.T) {
	word := rapid.SampledFrom([]string{"", "a", "Tromsø havn", "İ€", "ports"})
	seeds.Check(t, func(t *rapid.T) {
		s, index, orders := store.NewMemory(), new(Index), map[uint64]*Traits{}
		var numbers []uint64
		for range rapid.IntRange(1, 12).Draw(t, "orders") {
			number, start := rapid.Uint64Range(1, 5*blockOrders).Draw(t, "number"), rapid.Int64Range(0, 50).Draw(t, "start")
			isOld := orders[number] == nil && rapid.Bool().Draw(t, "of an earlier release")
			orders[number] = &Traits{
				State: rapid.IntRange(1, 9).Draw(t, "state"), Start: start, End: start + 4, Satellite: rapid.IntRange(-1, 3).Draw(t, "satellite"),
				Label: word.Draw(t, "label"), Campaign: word.Draw(t, "campaign"), Desk: word.Draw(t, "desk"), Note: word.Draw(t, "note"),
				Aimed: rapid.Bool().Draw(t, "aimed"), LonDeg: rapid.Float64Range(-180, 180).Draw(t, "lon"), LatDeg: rapid.Float64Range(-90, 90).Draw(t, "lat"),
			}
			if numbers = append(numbers, number); !isOld {
				index.Add(s, number, orders[number])
			}
			if index.Flush(s, nil); rapid.Bool().Draw(t, "restart") {
				index = new(Index)
			}
		}
		slices.Sort(numbers)
		for range rapid.IntRange(0, 7).Draw(t, "ticks") {
			index.Backfill(s, 2, func(last uint64) iter.Seq2[uint64, *Traits] {
				return func(yield func(uint64, *Traits) bool) {
					for _, number := range slices.Backward(numbers) {
						if number <= last && !yield(number, orders[number]) {
							return
						}
					}
				}
			})
			index.Flush(s, nil)
		}
		f := filterNear(t, orders[rapid.SampledFrom(numbers).Draw(t, "wanted")])
		within := Range{rapid.Uint64Range(0, 2*blockOrders).Draw(t, "first"), rapid.SampledFrom([]uint64{0, 700, math.MaxUint64}).Draw(t, "last")}
		forward, backward := slices.Collect(Candidates(s, f, within, false)), slices.Collect(Candidates(s, f, within, true))
		if slices.Reverse(backward); !slices.Equal(forward, backward) {
			t.Fatalf("%v is not the reverse of %v", forward, backward)
		}
		for i, part := range forward {
			if part.First < within.First || part.Last > within.Last || i > 0 && part.First <= forward[i-1].Last {
				t.Fatalf("%v are not in order within %v", forward, within)
			}
		}
		for _, number := range numbers {
			has := func(r Range) bool { return r.First <= number && number <= r.Last }
			if has(within) && f.passes(orders[number]) && !slices.ContainsFunc(forward, has) {
				t.Fatalf("%+v skips %+v", f, orders[number])
			}
		}
	})
}

func TestAFilterSkipsNearlyAllBlocksThatLackAMatch(t *testing.T) {
	const blocks = 400
	s, index := store.NewMemory(), new(Index)
	index.Backfill(s, 1, func(uint64) iter.Seq2[uint64, *Traits] { return func(func(uint64, *Traits) bool) {} })
	for number := range uint64(blocks * blockOrders) {
		n := int(number)
		index.Add(s, number, &Traits{State: 2, Start: int64(n), End: int64(n + 4), Satellite: n % 240, Label: fmt.Sprint("sheet ", n/100), Desk: "day",
			Note: fmt.Sprint("row ", n), Aimed: n%2 == 0, LonDeg: float64(n % 20), LatDeg: 70})
	}
	index.Flush(s, nil)
	for _, f := range []Filter{
		{States: []int{1}}, {Start: 5000, End: 5010}, {Satellite: new(300)}, {Label: "sheet 77"}, {Campaign: "c"}, {Desk: "night"}, {Note: "harbour"}, {Box: &Box{40, 40, 42, 42}},
	} {
		if read := len(slices.Collect(Candidates(s, &f, Range{0, math.MaxUint64}, false))); read > blocks/20 {
			t.Errorf("%+v reads %d of %d blocks", f, read, blocks)
		}
	}
	for number := range uint64(blocks * blockOrders) {
		index.Removed(number)
	}
	index.Flush(s, func(r Range) bool { return r.First == 0 })
	if left := slices.Collect(Candidates(s, new(Filter), Range{0, math.MaxUint64}, false)); len(left) != 1 {
		t.Errorf("with one block's orders left, there are summaries of %v", left)
	}
}
