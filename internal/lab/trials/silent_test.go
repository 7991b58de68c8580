package trials

import (
	"context"
	"slices"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

func TestADeadSatelliteIsShownAsSilentAndIsTheLastChoice(t *testing.T) {
	long(t)
	const dead = 0
	tr := start(t, launch.Config{Speed: passSpeed, SatellitesPerProcess: 1, Size: charter.Size{Replicas: 1, Satellites: 4, Stations: 12}})
	tr.awaitPartners()
	awaitFleet := func(silent bool) {
		launchtest.Await(tr, passPatience, func(ctx context.Context) error {
			fleet, err := tr.desks[0].Satellites(ctx)
			wrong := func(s client.Satellite) bool {
				return s.LastHeard.IsZero() || s.Silent != (silent && s.Satellite == dead)
			}
			return unless(!slices.ContainsFunc(fleet, wrong), err, "the fleet is %+v", fleet)
		})
	}
	awaitFleet(false)
	restart := tr.kill(launch.Satellite(dead))
	awaitFleet(true)
	if status, err := tr.desks[0].Status(tr.ctx()); !slices.Equal(status.SilentSatellites, []int{dead}) {
		t.Errorf("the status has %v as silent, %v", status.SilentSatellites, err)
	}

	place := client.Point{15, 80}
	found, err := tr.desks[0].Opportunities(tr.ctx(), client.Search{Target: place, From: tr.hour(12), To: tr.hour(36)})
	tr.must(err)
	at := slices.IndexFunc(found.Items, func(o client.Opportunity) bool {
		return o.Satellite == dead && o.Availability == "own" && !slices.ContainsFunc(found.Items, func(other client.Opportunity) bool {
			return other.Satellite != dead && other.Start.Before(o.End) && o.Start.Before(other.End)
		})
	})
	if at < 0 || !found.Items[at].Silent {
		t.Fatalf("the opportunities are %+v", found.Items)
	}
	its := found.Items[at]
	for _, c := range []struct {
		request client.Request
		onDead  bool
	}{
		{client.Request{ID: "another-has-room"}, false},
		{client.Request{ID: "another-has-a-loan", EnergyJ: tr.shareJ() * 5 / 4}, false},
		{client.Request{ID: "no-other-sees-it", NotAfter: its.End}, true},
		{client.Request{ID: "named", Satellite: new(dead)}, true},
	} {
		r := c.request
		r.Target, r.NotBefore, r.DurationS, r.Acknowledge = &place, its.Start, 1, client.InTurn
		if order := tr.granted(0, r); (*order.Satellite == dead) != c.onDead || order.SatelliteSilent != c.onDead {
			t.Errorf("order %s went to satellite %d, which it calls silent: %t", order.ID, *order.Satellite, order.SatelliteSilent)
		}
	}
	restart()
	awaitFleet(false)
	if order, err := tr.desks[0].Order(tr.ctx(), "named"); err != nil || order.SatelliteSilent {
		t.Errorf("once its satellite is back, the order is %+v (%v)", order, err)
	}
}
