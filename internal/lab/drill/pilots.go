package drill

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/orbit"
)

// announce plays a blackout, an outage, or the publishing of the orbit after a burn. The burn itself is in the run's truth from the start.
func (d *drill) announce(ctx context.Context, at float64, f *workload.Fault) {
	if f.Do == workload.Burn {
		if d.sleepUntil(ctx, d.wall(at+f.For)) {
			d.publishElements(ctx, d.pilotOf(ctx, *f.Satellite), []int{*f.Satellite})
		}
		return
	}
	if !d.sleepUntil(ctx, d.wall(at)) {
		return
	}
	n := record.Notice{Kind: f.Do, Closed: f.Closed(at, d.run.Began), Sent: d.now()}
	closing := client.Closing{Start: time.Unix(n.Closed[0], 0).UTC(), End: time.Unix(n.Closed[1], 0).UTC(), Reason: "a drill"}
	ctx, cancel := context.WithTimeout(ctx, d.run.Wall(n.Closed[1])-d.now())
	defer cancel()
	n.Answered = d.keepTrying(ctx, f.Do, func(ctx context.Context) (err error) {
		if f.Do == workload.Outage {
			n.Nation, n.Subject = d.charter.Stations[*f.Station].Nation, *f.Station
			_, err = d.desks[n.Nation].client.CloseStation(ctx, n.Subject, closing)
		} else {
			n.Nation, n.Subject = d.pilotOf(ctx, *f.Satellite), *f.Satellite
			_, err = d.desks[n.Nation].client.CloseSatellite(ctx, n.Subject, closing)
		}
		return err
	})
	d.note(func(r *record.Record) { r.Notices = append(r.Notices, n) })
}

// pilotOf asks the charter's pilot who has taken over, if the workload revokes it.
func (d *drill) pilotOf(ctx context.Context, satellite int) int {
	first := d.charter.Pilot(satellite)
	if !slices.ContainsFunc(d.workload.Events, func(e workload.Event) bool {
		return e.Fault != nil && e.Fault.Do == workload.Revoke && *e.Fault.Nation == first
	}) {
		return first
	}
	ctx, cancel := context.WithTimeout(ctx, glance)
	defer cancel()
	if orbits, err := d.desks[first].client.Orbits(ctx); err == nil {
		return orbits[satellite].Pilot
	}
	return first
}

// keepTrying repeats a call until it works or ctx ends, since its nation may be down. It returns when it worked, or 0.
func (d *drill) keepTrying(ctx context.Context, what string, call func(context.Context) error) time.Duration {
	var err error
	poll(ctx, time.Second/2, func() bool {
		try, cancel := context.WithTimeout(ctx, recovery)
		defer cancel()
		err = call(try)
		return err == nil || client.CodeOf(err) == client.CodeInvalid
	})
	if err == nil {
		return d.now()
	} else if ctx.Err() == nil {
		d.mishap("could not announce %s: %v", what, err)
	}
	return 0
}

// trackDaily has every pilot load fresh elements once a day, if orbits drift.
func (d *drill) trackDaily(ctx context.Context) {
	const dayS = 86_400
	piloted := make([][]int, len(d.desks))
	for satellite := range d.charter.Satellites {
		piloted[d.charter.Pilot(satellite)] = append(piloted[d.charter.Pilot(satellite)], satellite)
	}
	var pilots sync.WaitGroup
	defer pilots.Wait()
	for nation, satellites := range piloted {
		pilots.Go(func() {
			for day := 1.0; d.run.Truth.Drifts && satellites != nil && d.sleepUntil(ctx, d.wall(day*dayS)); day++ {
				d.publishElements(ctx, nation, satellites)
			}
		})
	}
}

// publishElements has a nation load where some satellites truly are. It forces only what is refused, as after a large burn.
func (d *drill) publishElements(ctx context.Context, nation int, satellites []int) {
	sent := d.now()
	var entries []orbit.Entry
	for _, satellite := range satellites {
		entries = append(entries, d.run.Truth.Fit(d.charter, satellite, d.run.Mission(sent)))
	}
	file := client.OrbitFile{Text: string(orbit.OMM(entries))}
	var answer client.OrbitResults
	answered := d.keepTrying(ctx, "fresh elements", func(ctx context.Context) (err error) {
		answer, err = d.desks[nation].client.LoadOrbits(ctx, file)
		if i := slices.IndexFunc(answer.Results, func(r client.OrbitResult) bool { return r.Outcome == client.OrbitRefused }); i >= 0 {
			file.Force, err = true, fmt.Errorf("%+v", answer.Results[i])
		}
		return err
	})
	for i, satellite := range satellites {
		n := record.Notice{Kind: record.Elements, Nation: nation, Subject: satellite, Sent: sent, Elements: &entries[i].Elements}
		if answered != 0 && answer.Results[i].Outcome == client.OrbitPublished {
			n.Answered = answered
		}
		d.note(func(r *record.Record) { r.Notices = append(r.Notices, n) })
	}
}
