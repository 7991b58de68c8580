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

// Near the pole several imagers see a place at once. The nation is alone, so it can borrow nothing.
func TestAnOrderForAnOpportunityGetsWhatWasOffered(t *testing.T) {
	t.Parallel()
	a := accord{launchtest.Start(t, launch.Config{Speed: 1, SatellitesPerProcess: 48, Size: charter.Size{Nations: 1, Replicas: 1, Stations: 6, Satellites: 48}})}
	c, ctx := launchtest.Client(t, a.Accord, 0), within(t, time.Minute)
	hour, place := a.at(24*time.Hour).Truncate(time.Hour), client.Point{15, 82}
	search := client.Search{Target: place, From: hour, To: hour.Add(time.Hour)}
	first := must(c.Opportunities(ctx, search))(t).Items[0].Satellite
	must(c.Submit(ctx, client.Request{
		ID: "all-its-energy", Satellite: &first, NotBefore: hour, DurationS: 1, EnergyJ: a.Charter.Share(first, 0).EnergyJ, Acknowledge: client.InTurn,
	}))(t)

	offers, overlaps := must(c.Opportunities(ctx, search))(t).Items, 0
	for i, o := range offers {
		order := must(c.Submit(ctx, client.Request{
			ID: fmt.Sprint(i), Satellite: &o.Satellite, Target: &place, NotBefore: o.Start, NotAfter: o.End, DurationS: 4, Acknowledge: client.InTurn,
		}))(t)
		if *order.Satellite != o.Satellite || order.Reason != o.Reason || (order.Window != nil) != (o.Availability == "own") {
			t.Errorf("%+v was offered, and its order is %s %s on satellite %d", o, order.State, order.Reason, *order.Satellite)
		}
		if i > 0 && o.Start.Before(offers[i-1].End) {
			overlaps++
		}
	}
	if offers[0].Reason != "no_energy" || overlaps == 0 {
		t.Errorf("the first should lack energy, and some should overlap: %+v", offers)
	}

	after := offers[0].End.Add(time.Minute)
	unseen := must(c.Submit(ctx, client.Request{ID: "unseen", Satellite: &first, Target: &place, NotBefore: after, NotAfter: after.Add(time.Hour), DurationS: 4}))(t)
	if unseen.Reason != "not_visible" || *unseen.Satellite != first {
		t.Errorf("while only other imagers see the place, the order is %+v", unseen)
	}
}
