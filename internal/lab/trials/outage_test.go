package trials

import (
	"context"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

func TestAClosedStationsContactsMoveToOtherAntennas(t *testing.T) {
	long(t)
	// Nation 0 has stations 0 and 6 in the north, and 3 and 9 in the south.
	tr := start(t, launch.Config{Speed: 1, Size: charter.Size{Stations: 12, Satellites: 4, Antennas: 2}})
	from, to := tr.hour(1), tr.hour(7)
	// awaitContacts waits until a partner lists nation 0's contacts, by station, as wanted.
	awaitContacts := func(tr trial, wanted func(map[int][]client.Pass) bool) (byStation map[int][]client.Pass) {
		tr.Helper()
		tr.await(func(ctx context.Context) error {
			page, err := tr.desks[1].Passes(ctx, client.PassFilter{From: from, To: to, Paging: client.Paging{Limit: 1000}})
			whole := false
			byStation = map[int][]client.Pass{}
			for _, p := range page.Items {
				if p.Nation == 0 {
					byStation[p.Station], whole = append(byStation[p.Station], p), p.Start.After(to.Add(-time.Hour))
				}
			}
			return unless(whole && wanted(byStation), err, "nation 0's contacts are %v", byStation)
		})
		return byStation
	}
	before := awaitContacts(tr, func(contacts map[int][]client.Pass) bool { return len(contacts[0]) > 3 })
	// Those can move whose satellite passes over station 6 on the same orbit, and within the same hour's timetable.
	other := tr.accord.Charter.Stations[6]
	movable := slices.DeleteFunc(before[0], func(p client.Pass) bool {
		passes := orbit.NewPropagator(tr.accord.Charter.Satellites[p.Satellite].Orbit).Passes(
			[]orbit.Site{{LonDeg: other.LonDeg, LatDeg: other.LatDeg, MaskDeg: other.MaskDeg}}, p.Start.Unix()-900, p.Start.Unix()+900)
		return len(passes) == 0 || passes[0].End-passes[0].Start < 240 || passes[0].Start/3600 != p.Start.Unix()/3600
	})
	if len(movable) < 3 {
		t.Fatalf("only %d contacts could move", len(movable))
	}

	tr.step("only its owner can close it", func(tr trial) {
		if _, err := tr.desks[1].CloseStation(tr.ctx(), 0, client.Closing{}); err == nil {
			tr.Error("a partner has closed it")
		}
	})
	tr.step("its contacts move, though the leader dies", func(tr trial) {
		for range 2 {
			station, err := tr.desks[0].CloseStation(tr.ctx(), 0, client.Closing{Reason: "a new dish"})
			if tr.must(err); len(station.Outages) != 1 {
				tr.Fatalf("its outages are %+v", station.Outages)
			}
		}
		tr.kill(launch.Leader(0))()
		awaitContacts(tr, func(contacts map[int][]client.Pass) bool {
			return len(contacts[0]) == 0 && len(contacts[6]) >= len(before[6])+len(movable)
		})
	})
	tr.step("and it can be opened", func(tr trial) {
		for station := 3; station < 12; station += 3 {
			_, err := tr.desks[0].CloseStation(tr.ctx(), station, client.Closing{})
			tr.must(err)
		}
		station, err := tr.desks[0].OpenStation(tr.ctx(), 0, client.Opening{})
		if tr.must(err); len(station.Outages) != 0 {
			tr.Fatalf("its outages are %+v", station.Outages)
		}
		awaitContacts(tr, func(contacts map[int][]client.Pass) bool { return len(contacts) == 1 && len(contacts[0]) > 3 })
	})
}
