package trials

import (
	"context"
	"os/exec"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/ports"
	"accord.example/boreal/internal/world/charter"
)

// awaitKeepers waits until nation 0 has some keepers, and all are level.
func (tr trial) awaitKeepers(want ...int) {
	tr.Helper()
	tr.await(func(ctx context.Context) error {
		status, err := tr.desks[0].Status(ctx)
		var level []int
		for _, s := range status.Keepers.Stations {
			if s.Role == "keeper" && s.State == "level" {
				level = append(level, s.Station)
			}
		}
		return unless(slices.Equal(level, want) && !status.Keepers.Changing, err, "the keepers are not %v: %+v", want, status.Keepers)
	})
}

// Nation 0 has the stations 0, 2, 4 and 6, each further away than the last, and station 8, which has no antenna.
func TestKeepersAreSwappedUnderLoadAndALifeFindsThemFromTheCharter(t *testing.T) {
	long(t)
	away := func(station int) time.Duration { return time.Duration(station%8) * 50 * time.Millisecond }
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2, Stations: 8, Keepers: 1}, Distances: launch.Distances{StationRTT: func(station int) time.Duration {
		return away(min(station, 8))
	}}})
	var annex int
	tr.step("one with no antenna is added", func(tr trial) {
		claim := new(ports.Claim)
		t.Cleanup(claim.Release)
		free, err := claim.Find(1)
		tr.must(err)
		roster, err := tr.desks[0].AddKeeper(tr.ctx(), client.NewKeeper{Name: "Annex", Key: tr.addKey("annex"), Address: ports.Loopback(free[0])})
		tr.must(err)
		annex = roster.Stations[len(roster.Stations)-1].Number
		tr.saveRosters(0, tr.accord.CharterPath())
		tr.awaitKeepers(0, 8, annex)
		if stations, err := tr.desks[1].Stations(tr.ctx()); err != nil || len(stations) != 8 {
			tr.Errorf("a partner has the stations %+v (%v)", stations, err)
		}
	})
	stopLoad := tr.load()
	tr.step("keepers die in turn, and come back with empty disks", func(tr trial) {
		restart8 := tr.fault(tr.accord.Wipe(tr.ctx(), launch.Station(8)))
		tr.awaitKeepers(0, 2, annex)
		restart0 := tr.fault(tr.accord.Wipe(tr.ctx(), launch.Station(0)))
		tr.awaitKeepers(2, 4, annex)
		tr.awaitGrants(0, 5)
		restart8()
		restart0()
		tr.awaitKeepers(0, 8, annex)
	})
	tr.step("the leader dies in the middle of a change", func(tr trial) {
		leader := tr.leader(0)
		_, err := tr.desks[0].ChooseKeepers(tr.ctx(), 2, 4, 6)
		tr.must(err)
		for ctx, desk := tr.ctx(), tr.replica(0, leader); ; time.Sleep(5 * time.Millisecond) {
			status, err := desk.Status(ctx)
			if tr.must(err); status.Keepers.Changing || status.Keepers.Stations[0].Role == "spare" {
				tr.Logf("the set was joint as its leader died: %v", status.Keepers.Changing)
				break
			}
		}
		restart := tr.kill(launch.Replica(0, leader))
		tr.awaitKeepers(2, 4, 6)
		restart()
		_, err = tr.desks[0].ChooseKeepers(tr.ctx(), 6, 8, annex)
		tr.must(err)
		tr.awaitKeepers(6, 8, annex)
	})
	tr.step("the replicas are lost, while all its stations are down", func(tr trial) {
		restartFirst := tr.kill(launch.Station(0))
		for _, station := range []int{2, 4, 6} {
			tr.kill(launch.Station(station))
		}
		tr.awaitGrants(0, 5)
		stopLoad()
		restart8 := tr.kill(launch.Station(8))
		restart := tr.fault(tr.accord.Wipe(tr.ctx(), launch.AllReplicas(0)))
		if said, err := exec.Command(launchtest.Binary(tr), "node", "found", "--data", tr.dataDir(0, 0)).CombinedOutput(); err != nil {
			tr.Fatalf("%v: %s", err, said)
		}
		restart()
		restartFirst()
		tr.awaitStatus(0, "that one keeper and a spare are too few", func(s client.Status) bool { return s.Halted != "" && s.Life.ReadingCopy && s.Life.ReadFrom >= 2 })
		restart8()
		tr.awaitStatus(0, "that it has read its copy", func(s client.Status) bool { return s.Ready && s.Halted != "" && !s.Life.ReadingCopy })
		tr.newLife(0, 1, 0)
		tr.checkSaved()
		tr.awaitKeepers(0, 8, annex)
	})
}
