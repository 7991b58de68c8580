package trials

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
)

func TestABatchIsDecidedInTurn(t *testing.T) {
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Replicas: 1, Stations: 6, Satellites: 4}})
	tr.awaitPartners()
	began, c := tr.accord.Charter.Start, tr.desks[0]
	submit := func(tr trial, batch []client.Request) {
		for i := range batch {
			batch[i] = batch[i].Exact()
		}
		results, err := c.SubmitBatch(tr.ctx(), batch)
		tr.must(err)
		for i, result := range results {
			if o := result.Order; o == nil || o.LaneNumber == 0 {
				tr.Fatalf("order %d of the batch got %+v, %v", i, o, result.Problem)
			} else if i > 0 && o.Serial < results[i-1].Order.Serial {
				tr.Fatalf("order %d of the batch was saved before the one ahead of it", i)
			}
		}
	}

	// The first must borrow. The second fits at once, and would close the lane on it.
	pair := func(satellite int) []client.Request {
		return []client.Request{
			{ID: fmt.Sprint("first", satellite), Satellite: &satellite, DurationS: 60, NotAfter: began.Add(4 * time.Hour)},
			{ID: fmt.Sprint("second", satellite), Satellite: &satellite, DurationS: 4, NotBefore: began.Add(5 * time.Hour)},
		}
	}
	tr.step("one by one", func(tr trial) {
		for one := range slices.Chunk(pair(0), 1) {
			submit(tr, one)
		}
	})
	tr.step("in a batch", func(tr trial) { submit(tr, pair(1)) })

	// The last borrows together with the first, and then finds its loan behind the lane's end.
	tr.step("when a loan comes too early", func(tr trial) {
		batch := append(pair(2), client.Request{ID: "third", Satellite: new(2), DurationS: 60, Acknowledge: client.Now})
		submit(tr, batch)
	})

	tr.step("when many borrow", func(tr trial) {
		var batch []client.Request
		for i := range 100 {
			batch = append(batch, client.Request{
				ID: fmt.Sprint("many", i), Satellite: new(3), DurationS: []int64{60, 4}[i%2], NotBefore: began.Add(3 * time.Hour), Acknowledge: client.Now,
			})
		}
		submit(tr, batch)
	})
}

// Both orders of each pair must borrow energy, and the satellite has enough for only one.
func TestALoanIsSoughtFirstForTheOrderThatComesFirstInItsBatch(t *testing.T) {
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Replicas: 1, Stations: 6, Satellites: 8}})
	tr.awaitPartners()
	for satellite := range tr.accord.Charter.Satellites {
		hour := tr.hour(5 + satellite) // in one hour, the lenders would come to their floors
		shareJ := tr.accord.Charter.Share(satellite, 0).EnergyJ
		batch := []client.Request{during(fmt.Sprint("first", satellite), hour, shareJ*5/2), during(fmt.Sprint("second", satellite), hour, shareJ*11/10)}
		batch[0].Satellite, batch[1].Satellite = &satellite, &satellite
		results, err := tr.desks[0].SubmitBatch(tr.ctx(), batch)
		tr.must(err)
		if first, second := results[0].Order, results[1].Order; first.Window == nil || second.Window != nil {
			t.Errorf("on satellite %d the first is %s %s, and the second %s %s", satellite, first.State, first.Reason, second.State, second.Reason)
		}
	}
}
