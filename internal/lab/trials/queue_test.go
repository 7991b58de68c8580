package trials

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// An order that is queued during a cut is borrowed for afterwards, whatever is queued before it.
func TestAQueuedOrderIsBorrowedForBehindOthersThatNobodyCanHelp(t *testing.T) {
	long(t)
	const before = 2100 // more than one round of asks works for
	tr := start(t, launch.Config{Size: charter.Size{Replicas: 1, Satellites: 2}, Speed: 300})
	tr.awaitPartners()
	heal := tr.fault(tr.accord.Cut([]int{0}, links.Reset))
	tr.awaitStatus(0, "no partner connected", func(s client.Status) bool {
		return !slices.ContainsFunc(s.Partners, func(p client.Partner) bool { return p.Link != "none" })
	})
	hour := tr.hour(24)
	for first := 0; first < before; first += 100 {
		var batch []client.Request
		for i := range 100 {
			r := during(fmt.Sprint("hopeless", first+i), hour, tr.accord.Charter.Satellites[1].Budget.EnergyJ+1)
			r.Satellite, r.IfShort = new(1), client.Queue
			batch = append(batch, r)
		}
		_, err := tr.desks[0].SubmitBatch(tr.ctx(), batch)
		tr.must(err)
	}
	r := during("a", hour, tr.shareJ()+1000)
	r.IfShort = client.Queue
	tr.denied(0, r, client.Queued, "partner_unreachable")
	// By then the forecast has forgotten it, so nothing is borrowed ahead of need.
	tr.must(tr.accord.Clock().SleepUntil(tr.within(time.Minute), tr.now().Add(time.Hour).Unix()))
	heal()
	tr.awaitPartners()
	launchtest.Await(tr, 30*time.Second, func(ctx context.Context) error {
		o, err := tr.desks[0].Order(ctx, "a")
		return unless(o.Window != nil, err, "after the cut it is %s", o.State)
	})
}
