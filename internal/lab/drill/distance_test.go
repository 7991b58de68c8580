package drill

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
)

func TestALoanIsSetBesideItsFarthestLenderAndQuorum(t *testing.T) {
	// Nations 0 and 1 are neighbours, but two of any lender's three witnesses must sign.
	h := workload.Header{
		Nations: 4, Regions: []int{0, 0, 1, 1}, RegionRTTMs: [][]float64{{10, 100}, {100, 10}},
		SlowNations: []workload.SlowNation{{Nation: 3, RTTMs: 600}},
	}
	c, err := charter.Draft(h.Size())
	if err != nil {
		t.Fatal(err)
	}
	got := measureLoans(h, c, []audit.Fate{
		{Scored: true, Nation: 0, Lenders: []int{1}, Wait: 150 * time.Millisecond},
		{Scored: true, Nation: 0, Lenders: []int{1}, Wait: 151 * time.Millisecond},
		{Scored: true, Nation: 3, Lenders: []int{2}, Wait: 700 * time.Millisecond},
		{Scored: true, Nation: 0, Wait: time.Second},
	})
	if near := got.WithoutSlow; near.WaitMs.N != 2 || near.TripMs.Max != 100 || near.InTime != 0.5 || got.All.WaitMs.Max != 700 || got.All.TripMs.Max != 600 {
		t.Errorf("got %+v and %+v", got.All, got.WithoutSlow)
	}
}
