package trials

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
)

// load has every nation send orders, each to run as soon as it can, until stop.
func (tr trial) load() (stop func()) {
	ctx, cancel := context.WithCancel(tr.Context())
	var desks sync.WaitGroup
	for nation, desk := range tr.desks {
		desks.Go(func() {
			for i, pace := 0, time.Tick(25*time.Millisecond); ctx.Err() == nil; i++ {
				request := client.Request{
					ID: fmt.Sprint("load-", i), Satellite: new(i % len(tr.accord.Charter.Satellites)), DurationS: 2, EnergyJ: 20, StorageMB: 1,
				}
				if order, err := desk.Submit(ctx, request); err == nil {
					tr.remember(order)
				} else if ctx.Err() == nil {
					tr.Errorf("nation %d: %v", nation, err)
				}
				<-pace
			}
		})
	}
	stop = func() { cancel(); desks.Wait() }
	tr.Cleanup(stop)
	return stop
}

// awaitGrants waits until a nation has granted some more of the load.
func (tr trial) awaitGrants(nation, more int) {
	tr.Helper()
	count := func() (n int) {
		tr.told.mu.Lock()
		defer tr.told.mu.Unlock()
		for _, o := range tr.told.orders {
			if o.Nation == nation && o.Window != nil {
				n++
			}
		}
		return n
	}
	want := count() + more
	tr.await(func(context.Context) error { return unless(count() >= want, nil, "nation %d grants nothing", nation) })
}

func (tr trial) awaitLogged(satellite int, event onboard.Event, wanted func(onboard.Entry) bool) {
	tr.Helper()
	launchtest.Await(tr, passPatience, func(context.Context) error {
		return unless(slices.ContainsFunc(tr.logged(satellite, event), wanted), nil, "satellite %d has not logged %s", satellite, event)
	})
}

func anyEntry(onboard.Entry) bool { return true }

func TestEveryOrderRunsOnceOrExpiresThroughKills(t *testing.T) {
	tr := start(t, launch.Config{Speed: passSpeed, Size: charter.Size{Satellites: 3}})
	stop := tr.load()
	tr.awaitGrants(0, 30)
	restartLeader, restartStation := tr.kill(launch.Leader(0)), tr.kill(launch.Station(1))
	tr.awaitGrants(0, 30)
	restartLeader()
	restartStation()

	// The satellite dies with outcomes to keep, and with a command that must be sent again.
	reloaded := tr.granted(0, during("reloaded", tr.hour(4), 1))
	tr.awaitLogged(0, onboard.Executed, anyEntry)
	tr.awaitOrder(0, "reloaded", client.OnBoard, "")
	tr.kill(launch.Satellite(0))()
	tr.awaitGrants(0, 30)
	stop()
	tr.awaitOrder(0, "reloaded", client.Executed, "")
	tr.awaitLogged(0, onboard.Executed, func(e onboard.Entry) bool {
		return e.Boot != tr.logged(e.Satellite, onboard.Booted)[0].Boot && e.Nation == 0 && e.Command.Order == reloaded.Serial
	})

	granted, ran := tr.judge()
	if ran < granted/2 {
		t.Errorf("only %d of %d ran", ran, granted)
	}
}

func TestAPausedSatelliteRunsNothingLate(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed, Size: charter.Size{Satellites: 3}})
	missionTime := func() time.Time {
		status, err := tr.desks[0].Status(tr.Context())
		tr.must(err)
		return status.MissionTime
	}
	start := tr.granted(0, during("slept-through", tr.hour(3), 1)).Window.Start
	tr.awaitOrder(0, "slept-through", client.OnBoard, "")
	resume := tr.pause(launch.Satellite(0))
	if !missionTime().Before(start) {
		t.Fatal("the satellite was not paused before the window")
	}
	// It wakes well within the lateness that a busy host is forgiven.
	launchtest.Await(tr, passPatience, func(context.Context) error {
		return unless(missionTime().After(start.Add(passSpeed*time.Second/5)), nil, "the window has not passed")
	})
	resume()
	tr.awaitOrder(0, "slept-through", client.Expired, "missed")
}

func TestACutOffNationRunsItsOwnQuotaAndNoMore(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed})
	tr.awaitPartners()
	heal := tr.fault(tr.accord.Cut([]int{0}, links.Silent))
	hour := tr.hour(4)
	tr.granted(0, during("own", hour, tr.shareJ()))
	tr.denied(0, during("beyond", hour, 1), client.Refused, "partner_unreachable")
	queued := during("queued", hour, 1)
	queued.IfShort = client.Queue
	tr.denied(0, queued, client.Queued, "partner_unreachable")
	tr.awaitOrder(0, "own", client.Executed, "")
	tr.awaitOrder(0, "queued", client.Expired, "partner_unreachable")
	heal()
	tr.awaitClaim(1, 0, 1, client.Executed)
	tr.judge()
}

// Only a nation that has lost its memory sends a command for a second that it lent.
func TestTheFormerHoldersCommandIsStale(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed})
	before, err := tr.accord.Snapshot(tr.ctx(), launch.AllReplicas(0))
	tr.must(err)
	hour := tr.hour(7)
	holding, err := tr.holding(tr.ctx(), 0, 0, hour)
	tr.must(err)
	lent := client.Window{Start: holding.Runs[1].Start, End: holding.Runs[1].Start.Add(5 * time.Second)}
	_, err = tr.desks[0].Give(tr.ctx(), client.Gift{ID: "gift", Receiver: 1, Hour: hour, Windows: []client.Window{lent}})
	tr.must(err)
	tr.awaitPartners()
	exactly := client.Request{ID: "lent", Satellite: new(0), NotBefore: lent.Start, NotAfter: lent.End, DurationS: 5, Acknowledge: client.Now}
	tr.granted(1, exactly)
	tr.awaitOrder(1, "lent", client.OnBoard, "")

	tr.fault(tr.accord.Cut([]int{0}, links.Silent))
	restart := tr.fault(tr.accord.Rollback(tr.ctx(), launch.AllReplicas(0), before))
	for i, station := range tr.accord.Charter.Stations {
		if station.Nation == 0 { // or its copy would halt the nation
			tr.fault(tr.accord.Wipe(tr.ctx(), launch.Station(i)))()
		}
	}
	restart()
	tr.granted(0, exactly)
	exactly.ID, exactly.NotBefore, exactly.NotAfter = "next", lent.End, lent.End.Add(5*time.Second)
	tr.granted(0, exactly)

	tr.awaitOrder(0, "lent", client.Expired, "stale_epoch")
	tr.awaitOrder(0, "next", client.Executed, "")
	tr.awaitOrder(1, "lent", client.Executed, "")
	tr.judge()
}
