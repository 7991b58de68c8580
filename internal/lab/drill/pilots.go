package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// A Duty is a notice that a workload has a pilot publish, and when.
type Duty struct {
	At float64
	record.Notice
}

// Duties lists them for a workload that begins at a mission time: each blackout, the orbit after
// each burn, and if orbits drift, every orbit once a day.
func Duties(w *workload.Workload, c *charter.Charter, began int64) (duties []Duty) {
	const dayS = 86_400
	fleet, last, steps := w.Truth(began), w.Header.Ends, w.Steps()
	add := func(at float64, satellite int, closed *[2]int64) {
		n := record.Notice{Pilot: c.Satellites[satellite].Pilot, Satellite: satellite, Closed: closed}
		for _, s := range steps {
			if s.Do == workload.AppointPilot && *s.Satellite == satellite && s.At < at {
				n.Pilot = *s.Nation
			}
		}
		if closed == nil {
			n.Elements = new(fleet.Flight(c, satellite).Fit(began + int64(at)))
		}
		if w.Header.Ends == 0 || at <= w.Header.Ends {
			duties = append(duties, Duty{at, n})
		}
	}
	for _, event := range w.Events {
		switch f := event.Fault; {
		case f != nil && f.Do == workload.Blackout:
			start, end := f.Closed(event.At)
			add(event.At, *f.Satellite, &[2]int64{began + start, began + end})
		case f != nil && f.Do == workload.Burn:
			add(event.At+f.For, *f.Satellite, nil)
		}
		if w.Header.Ends == 0 {
			last = event.At
		}
	}
	for at := float64(dayS); at < last && fleet.Drifts; at += dayS {
		for satellite := range c.Satellites {
			add(at, satellite, nil)
		}
	}
	return duties
}

// pilot does one duty when it is due, through the pilot's own API. If that nation is down it
// waits for it, but only until ctx ends.
func (d *drill) pilot(ctx context.Context, duty Duty) {
	if !d.sleepUntil(ctx, d.wall(duty.At)) {
		return
	}
	n := duty.Notice
	n.Sent = d.now()
	var err error
	await(ctx, 24*time.Hour, time.Second, func() bool {
		err = Publish(ctx, d.desks[n.Pilot].client, d.charter.Satellites[n.Satellite].Name, &n)
		_, final := errors.AsType[*client.Problem](err)
		return err == nil || final || errors.Is(err, errRefused)
	})
	switch over := n.Closed != nil && d.run.Mission(d.now()) >= n.Closed[1]; {
	case err == nil:
		n.Answered = d.now()
	case ctx.Err() == nil && !over:
		d.mishap("nation %d could not publish a notice for satellite %d: %v", n.Pilot, n.Satellite, err)
	}
	d.note(func(r *record.Record) { r.Notices = append(r.Notices, n) })
}

var errRefused = errors.New("the elements are refused")

// Publish has a pilot publish a notice for the satellite of some name. It forces elements that
// are refused at first, and notes that in the notice.
func Publish(ctx context.Context, pilot *client.Client, name string, n *record.Notice) error {
	if n.Closed != nil {
		_, err := pilot.CloseSatellite(ctx, n.Satellite, client.Closing{Start: time.Unix(n.Closed[0], 0).UTC(), End: time.Unix(n.Closed[1], 0).UTC(), Reason: "a drill"})
		return err
	}
	text := string(orbit.OMM([]orbit.Entry{{Name: name, Elements: *n.Elements}}))
	loaded, err := pilot.LoadOrbits(ctx, client.OrbitFile{Text: text, Force: n.Forced})
	switch {
	case err != nil || len(loaded.Results) == 1 && loaded.Results[0].Outcome != client.OrbitRefused:
		return err
	case n.Forced:
		return fmt.Errorf("%w: %+v", errRefused, loaded)
	}
	n.Forced = true
	return Publish(ctx, pilot, name, n)
}
