package web_test

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// Near a pole, imagers often see a place at once, so a range alone doesn't say which is meant.
func TestAnOpportunityIsOrderedByItsSatellite(t *testing.T) {
	t.Parallel()
	a := accord{launchtest.Start(t, launch.Config{
		Speed: 1, SatellitesPerProcess: 96, Size: charter.Size{Nations: 2, Replicas: 1, Stations: 6, Satellites: 96},
	})}
	ctx, c, place := within(t, 60*time.Second), launchtest.Client(t, a.Accord, 0), client.Point{20, 82}
	found := must(c.Opportunities(ctx, client.Search{Target: place, From: a.at(24 * time.Hour), To: a.at(30 * time.Hour)}))(t).Items
	contested := 0
	for i := 1; i < len(found); i++ {
		o := found[i]
		if o.Availability != "own" || found[i-1].End.Sub(o.Start) < 10*time.Second {
			continue
		}
		contested++
		order := must(c.Submit(ctx, client.Request{ID: fmt.Sprint(i), Target: &place, Satellite: &o.Satellite, NotBefore: o.Start, NotAfter: o.End, DurationS: 4}))(t)
		if order.Window == nil || *order.Satellite != o.Satellite {
			t.Errorf("for %+v the order is %s, on satellite %d", o, order.State, *order.Satellite)
		}
	}
	if contested < 5 {
		t.Fatalf("only %d of %d opportunities overlap another", contested, len(found))
	}

	o := found[0]
	order := must(c.Submit(ctx, client.Request{
		ID: "gone", Target: &place, Satellite: &o.Satellite, NotBefore: o.End.Add(time.Minute), NotAfter: o.End.Add(time.Hour), DurationS: 4,
	}))(t)
	if order.Reason != "not_visible" || *order.Satellite != o.Satellite {
		t.Errorf("once its satellite has gone by, the order is %+v", order)
	}
}
