package trials

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/world/charter"
)

// changeFleet has the first three nations carry a proposal.
func (tr trial) changeFleet(proposal client.FleetProposal) {
	change, err := tr.desks[0].ProposeFleetChange(tr.ctx(), proposal)
	tr.must(err)
	for _, nation := range []int{1, 2, 0} {
		tr.await(func(ctx context.Context) error {
			now, err := tr.desks[nation].VoteOnFleet(ctx, change.ID)
			return unless(now.Carried || nation != 0, err, "the change stands as %+v", now)
		})
	}
}

func (tr trial) newSatellite() client.NewSatellite {
	public := tr.addKey("lark")
	key, err := charter.LoadKey(filepath.Join(filepath.Dir(tr.accord.NationKeyPath(0)), "added", "lark.key"))
	tr.must(err)
	return client.NewSatellite{
		Address: portstest.Addresses(tr.T, 1)[0], Key: public, SealKey: charter.SealKey(key).PublicKey().Bytes(),
		Elements: "OBJECT_NAME,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n" +
			"Lark," + tr.now().Format("2006-01-02T15:04:05") + ",15.1,0.001,97.5,40,0,0,0\n",
	}
}

func TestTheFleetChangesWhileANationIsCutOff(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed, Upgradable: true, Size: charter.Size{Nations: 4, Replicas: 1, Stations: 8}})
	tr.awaitPartners()
	heal := tr.fault(tr.accord.Cut([]int{3}, links.Reset))
	tr.changeFleet(client.FleetProposal{Add: []client.NewSatellite{tr.newSatellite()}, Retire: []int{0}, RetireAt: tr.now()})
	tr.saveRosters(0, tr.accord.CharterPath())
	tr.denied(0, during("too-late", tr.hour(40), 1), client.Refused, "retired")
	tr.granted(3, during("unaware", tr.hour(40), 1))
	heal()
	tr.awaitOrder(3, "unaware", client.Expired, "retired")

	// A minute in a row takes a loan. Three hours let every nation reach the new satellite first.
	tr.awaitPartners()
	order := tr.granted(3, client.Request{ID: "first", Satellite: new(1), NotBefore: tr.now().Add(3 * time.Hour), DurationS: 60, StorageMB: 100})
	for now, err := range tr.desks[3].Watch(tr.within(passPatience), client.WatchFilter{ID: order.ID, Data: true}) {
		tr.must(err)
		if order = now; !order.Data.Awaited() {
			break
		}
	}
	if !order.Borrowed || order.State != client.Executed || order.Data.Came == nil || !order.Data.Came.At.After(order.Window.End) {
		t.Fatalf("it ended as %+v, with data %+v", order, order.Data)
	}
	tr.await(func(ctx context.Context) error {
		claim, err := tr.desks[0].Claim(ctx, 3, order.Serial)
		return unless(claim.State == client.Executed, err, "a partner shows it as %+v", claim)
	})
}
