package escrow

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
)

// A page keeps only the seconds that have moved. Its twin here keeps every second.
func TestHoldingsAgreeWithAnArray(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		h := drawHistory(t)
		book, hour := h.newBook(), Hour(h.slot.Hour)
		for _, record := range h.records {
			if err := show(book, record); err != nil {
				t.Fatal(err)
			}
		}

		var seconds [HourS]Tenure
		for block := range h.Deal(h.slot.Satellite, hour.Start, hour.End) {
			for s := block.Start; s < block.End; s++ {
				seconds[s%HourS].Holder = block.Nation
			}
		}
		for _, d := range book.Deeds(h.slot.Satellite, h.slot.Hour) {
			for _, given := range d.Time {
				for s := given.Start; s < given.End; s++ {
					if second := &seconds[s%HourS]; d.draws(given, *second) {
						*second = Tenure{Holder: d.Receiver, Epoch: given.Epoch, via: d}
					}
				}
			}
		}

		var held [nations]Runs
		for i, second := range seconds {
			s := hour.Start + int64(i)
			held[second.Holder].Add(Run{s, s + 1})
		}
		for nation, want := range held {
			if got := book.Held(h.slot.Satellite, h.slot.Hour, nation); !slices.Equal(got, want) {
				t.Fatalf("nation %d holds %v, not %v", nation, got, want)
			}
		}
		s := hour.Start + rapid.Int64Range(0, 400).Draw(t, "from")
		end := min(s+rapid.Int64Range(1, HourS).Draw(t, "length"), hour.End)
		for got := range book.Tenures(h.slot.Satellite, Run{s, end}) {
			if got.Start != s || got.Len() == 0 {
				t.Fatalf("after second %d comes %v", s, got.Run)
			}
			for ; s < got.End; s++ {
				if want := seconds[s%HourS]; got.Holder != want.Holder || got.Epoch != want.Epoch || got.via != want.via {
					t.Fatalf("second %d is %+v, not %+v", s, got, want)
				}
			}
		}
		if s != end {
			t.Fatalf("the tenures end at %d, not %d", s, end)
		}
	})
}
