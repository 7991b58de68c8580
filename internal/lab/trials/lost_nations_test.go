package trials

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/ports/portstest"
	"accord.example/boreal/internal/world/charter"
)

// Each also changed its roster before the loss, and no disk of its own remembers that.
func TestTwoNationsOfFourComeBackTogetherWithTheirRosters(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1}})
	tr.awaitPartners()
	lost := []int{0, 1}
	for _, nation := range lost {
		_, err := tr.desks[nation].ChangeStation(tr.ctx(), nation, client.Listing{Key: tr.addKey("station-" + tr.accord.Charter.Nations[nation].Name)})
		tr.must(err)
		tr.saveRosters(nation, tr.accord.CharterPath())
		tr.awaitHeard(nation)
		tr.granted(nation, during("before", tr.hour(50), 1))
		tr.awaitCopy(nation)
	}
	tr.must(tr.accord.Charter.Save(tr.accord.CharterPath())) // the founding file again
	for _, nation := range lost {
		restart := tr.fault(tr.accord.Wipe(tr.ctx(), launch.AllReplicas(nation)))
		tr.boreal("node", "found", "--data", tr.dataDir(nation, 0))
		restart()
	}
	for _, nation := range lost {
		tr.awaitStatus(nation, "that it has read its copy", func(s client.Status) bool { return s.Ready && s.Halted != "" && !s.Life.ReadingCopy })
		tr.voteForLife(nation, 2, 3, nation)
	}
	for _, nation := range lost {
		tr.awaitLife(nation, 2)
	}
	for _, nation := range lost { // only now, since a nation assents to nothing while one of its two stations is down
		_, err := tr.desks[nation].AddStation(tr.ctx(), client.NewStation{
			Name: "Later-" + tr.accord.Charter.Nations[nation].Name, Antennas: 1,
			Key: tr.addKey(filepath.Base(tr.dataDir(nation, 0))), Address: portstest.Addresses(t, 1)[0],
		})
		tr.must(err)
		tr.await(func(ctx context.Context) error {
			rosters, err := tr.desks[3].Rosters(ctx)
			return unless(err == nil && rosters[nation].Version == 3 && slices.Contains(rosters[nation].Changes, "a new charter key takes over"), err, "a partner has %+v", rosters)
		})
	}
}
