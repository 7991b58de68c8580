package trials

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/release"
)

// laterWindows is a new rule: no window opens within three hours.
func laterWindows(when string) launchtest.Edit {
	const old = "l.firstEnd(ln, l.soonest()+l.delayS)"
	return launchtest.Edit{File: "internal/rules/ledger/place.go", Old: old, New: old + ", map[bool]int64{true: l.Now() + 3*3600}[" + when + "]"}
}

func (tr trial) replace(nation, replica int, binary string) {
	tr.Helper()
	tr.must(tr.accord.Replace(tr.ctx(), launch.Replica(nation, replica), binary))
	tr.awaitStatus(nation, "that it is ready", func(s client.Status) bool { return s.Ready })
	tr.awaitGrants(nation, 10)
}

func (tr trial) logOf(target launch.Target) string {
	text, err := os.ReadFile(tr.process(target.Identity()).Log)
	tr.must(err)
	return string(text)
}

func TestAnAccordIsUpgradedUnderLoad(t *testing.T) {
	long(t)
	next := launchtest.Patched(t, launchtest.NextRelease(laterWindows(fmt.Sprint("l.Rules() == ", release.Version+1)))...)
	tr := start(t, launch.Config{Speed: passSpeed / 2, Size: charter.Size{Satellites: 8}})
	probes := 0
	// goesByNewRules tells by how soon a window opens on a satellite that the load leaves alone.
	goesByNewRules := func(tr trial, nation int) bool {
		probes++
		asked := tr.now()
		order := tr.granted(nation, client.Request{ID: fmt.Sprint("probe-", probes), Satellite: new(7), DurationS: 1, Acknowledge: client.InTurn})
		return order.Window.Start.Sub(asked) > 170*time.Minute
	}
	_, err := tr.desks[0].CloseStation(tr.ctx(), 0, client.Closing{Start: tr.hour(500)})
	tr.must(err)
	stop := tr.loadOn(7)

	tr.step("it can't be finished halfway", func(tr trial) {
		tr.replace(0, 0, next)
		tr.replace(0, 1, next)
		for replica := range 3 {
			if _, err := tr.replica(0, replica).FinishUpgrade(tr.ctx()); client.CodeOf(err) != client.CodeConflict {
				tr.Errorf("replica %d answers %v", replica, err)
			}
		}
	})
	tr.step("until then the old rules hold, and it can be rolled back", func(tr trial) {
		tr.replace(0, 2, next)
		if goesByNewRules(tr, 0) {
			tr.Error("the new rule holds already")
		}
		for _, binary := range []string{launchtest.Binary(t), next} {
			for replica := range 3 {
				tr.replace(0, replica, binary)
			}
		}
	})
	tr.step("one nation finishes, and works with the others", func(tr trial) {
		upgrade, err := tr.desks[0].FinishUpgrade(tr.ctx())
		if tr.must(err); upgrade.Rules != release.Version+1 || !goesByNewRules(tr, 0) || goesByNewRules(tr, 1) {
			tr.Errorf("only nation 0 should have the new rule: %+v", upgrade)
		}
		for nation := range 2 {
			if !tr.granted(nation, during("borrows", tr.hour(4+nation), tr.shareJ()+1)).Borrowed {
				tr.Errorf("nation %d did not borrow", nation)
			}
		}
	})
	tr.step("its records are migrated, and an empty disk catches up", func(tr trial) {
		tr.fault(tr.accord.Wipe(tr.ctx(), launch.Replica(0, 1)))()
		tr.replace(0, 1, next)
		tr.replace(0, 2, next)
		for replica := range 3 {
			stations, err := tr.replica(0, replica).Stations(tr.ctx())
			if tr.must(err); len(stations[0].Outages) != 1 {
				tr.Errorf("replica %d has lost the outage", replica)
			}
		}
	})
	tr.step("the rest follow", func(tr trial) {
		for nation := 1; nation < 3; nation++ {
			for replica := range 3 {
				tr.replace(nation, replica, next)
			}
			_, err := tr.desks[nation].FinishUpgrade(tr.ctx())
			tr.must(err)
		}
		for station := range tr.accord.Charter.Stations {
			tr.must(tr.accord.Replace(tr.ctx(), launch.Station(station), next))
		}
		tr.awaitLogged(0, onboard.Executed, anyEntry)
		for satellite := range tr.accord.Charter.Satellites {
			tr.must(tr.accord.Replace(tr.ctx(), launch.Satellite(satellite), next))
		}
		tr.awaitLogged(0, onboard.Booted, func(e onboard.Entry) bool { return e.Disk == "kept" })
	})
	stop()
	granted, ran := tr.judge()
	if t.Logf("%d of %d ran", ran, granted); ran < granted/2 {
		t.Error("too few")
	}
	for nation := range 3 {
		for replica := range 3 {
			if strings.Contains(tr.logOf(launch.Replica(nation, replica)), "differs") {
				t.Errorf("replica %d of nation %d has found a ledger that differs", replica, nation)
			}
		}
	}
}

func TestAReplicaWithOtherRulesStopsAndRefills(t *testing.T) {
	long(t)
	faulty := launchtest.Patched(t, laterWindows("true"))
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1}})
	odd := (tr.leader(0) + 1) % 3
	tr.must(tr.accord.Replace(tr.ctx(), launch.Replica(0, odd), faulty))
	tr.awaitStatus(0, "that it is ready", func(s client.Status) bool { return s.Ready })
	want, err := tr.replica(0, (odd+1)%3).Submit(tr.ctx(), client.Request{ID: "a", Satellite: new(0), DurationS: 1})
	tr.must(err)
	tr.await(func(context.Context) error {
		return unless(strings.Contains(tr.logOf(launch.Replica(0, odd)), "differs from the majority's"), nil, "it has not noticed")
	})
	tr.must(tr.accord.Replace(tr.ctx(), launch.Replica(0, odd), launchtest.Binary(t)))
	tr.await(func(ctx context.Context) error {
		got, err := tr.replica(0, odd).Order(ctx, "a")
		return unless(err == nil && *got.Window == *want.Window, err, "it has the window %v, and the others %v", got.Window, want.Window)
	})
	for replica := range 3 {
		if replica != odd && strings.Contains(tr.logOf(launch.Replica(0, replica)), "differs from the majority's") {
			t.Errorf("replica %d has given up its disk", replica)
		}
	}
}
