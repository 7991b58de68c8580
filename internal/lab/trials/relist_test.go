package trials

import (
	"context"
	"encoding/base64"
	"path/filepath"
	"strings"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/world/charter"
)

// Replica 0 is given a key that nobody has, and replica 1 restarts before the other two can pair up.
// All that is during a cut, and a station is away.
func TestANationThatIsDownRelistsAReplicaWhoseKeyIsLost(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{})
	before := tr.granted(0, during("before", tr.hour(20), 1))
	heal := tr.fault(tr.accord.Cut([]int{0}, links.Reset))
	lost, _ := charter.NewKey()
	_, err := tr.desks[0].ChangeReplica(tr.ctx(), 0, client.Listing{Key: lost})
	tr.must(err)
	tr.granted(0, during("meanwhile", tr.hour(21), 1))
	stationReturns := tr.kill(launch.Station(0))
	tr.kill(launch.Replica(0, 1))()

	relist := []string{"roster", "relist", tr.accord.CharterPath(), "--nation", "0", "--replica", "0", "--keys", filepath.Dir(tr.accord.NationKeyPath(0))}
	for replica := range 3 {
		relist = append(relist, "--data", tr.dataDir(0, replica))
	}
	tr.boreal(append(relist, "--key", base64.StdEncoding.EncodeToString(tr.addKey("found")), "--address", portstest.Addresses(t, 1)[0])...)
	tr.await(func(ctx context.Context) error { // a read asks for the stations only once its replica has caught up
		_, err := tr.replica(0, 0).Policy(ctx)
		return unless(err == nil || strings.Contains(err.Error(), "stations [0] are missing"), nil, "the replica says %v", err)
	})
	stationReturns()
	if order, err := tr.awaitApplied(0, 0).Order(tr.ctx(), before.ID); err != nil || order.Serial != before.Serial {
		t.Errorf("the replica has %+v: %v", order, err)
	}
	heal()
	tr.awaitHeard(0)
	if rosters, err := tr.desks[0].Rosters(tr.ctx()); err != nil || rosters[0].Version != 2 {
		t.Errorf("the rosters are %+v: %v", rosters, err)
	}
}
