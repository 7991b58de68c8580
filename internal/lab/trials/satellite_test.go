package trials

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
)

// Nothing is wrong but the satellite's clock, which is five minutes behind when it restarts. The
// order may be missed, or run once stations have set the clock.
func TestASatelliteThatStartsBehindRunsNothingLate(t *testing.T) {
	long(t)
	const leewayS = 80
	tr := start(t, launch.Config{Speed: 60})
	tr.awaitPartners()
	passes, err := tr.desks[0].Passes(tr.ctx(), client.PassFilter{})
	tr.must(err)
	next := slices.IndexFunc(passes.Items, func(p client.Pass) bool { return p.Cutoff.After(tr.now().Add(4 * time.Minute)) })
	if next < 0 {
		t.Fatal("there is no contact")
	}
	pass := passes.Items[next]
	satellite := pass.Satellite
	order := tr.granted(0, client.Request{ID: "order", Satellite: &satellite, NotBefore: pass.End, DurationS: 5, Acknowledge: client.Now})
	restart := tr.kill(launch.Satellite(satellite))
	tr.fault(tr.accord.Skew(tr.ctx(), launch.Satellite(satellite), -300))
	launchtest.Await(tr, passPatience, func(context.Context) error {
		return unless(tr.now().After(pass.Cutoff.Add(-2*time.Minute)), nil, "the contact is not near")
	})
	restart()

	var e onboard.Entry
	launchtest.Await(tr, passPatience, func(context.Context) error {
		if ends := slices.Concat(tr.logged(satellite, onboard.Executed), tr.logged(satellite, onboard.Expired), tr.logged(satellite, onboard.Refused)); len(ends) > 0 {
			e = ends[0]
			return nil
		}
		return errors.New("the order has not ended on board")
	})
	lateS := tr.accord.Clock().Setting().At(time.UnixMilli(e.WallMs)).Unix() - order.Window.Start.Unix()
	if e.Event == onboard.Executed && lateS > leewayS {
		t.Errorf("an order for 5 s was executed %d s after its window opened; the satellite's log says %d s", lateS, e.At-e.Command.Start)
	}
}

// The order's window lasts six wall seconds, and the fault comes as soon as it has started.
func TestAnOrderIsCutShortIfItsSatelliteStops(t *testing.T) {
	long(t)
	for name, stop := range map[string]func(trial){
		"killed": func(tr trial) { tr.kill(launch.Satellite(0))() },
		"paused": func(tr trial) { tr.pause(launch.Satellite(0))() },
	} {
		t.Run(name, func(t *testing.T) {
			tr := start(t, launch.Config{Speed: passSpeed, Size: charter.Size{Nations: 1, Replicas: 1, Satellites: 1}})
			tr.granted(0, client.Request{ID: "long", Satellite: new(0), NotBefore: tr.hour(3), DurationS: 3600})
			tr.awaitLogged(0, onboard.Executed, anyEntry)
			stop(tr)
			tr.awaitOrder(0, "long", client.Expired, "cut_short")
			tr.judge()
		})
	}
}
