package web

import (
	"cmp"
	"context"
	"math"
	"strings"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func (s *server) mountOrbits(r *router) {
	serve(r, route{pattern: "GET /v1/orbits", id: "list-orbits", role: client.Read, tag: "fleet",
		summary: "List each satellite's orbit, with its age and its pilot"}, s.listOrbits)
	serve(r, route{pattern: "POST /v1/orbits", id: "load-orbits", role: client.Administer, gate: s.listGate, tag: "fleet",
		summary: "Load fresh elements", details: "Those of satellites that this nation pilots go to every nation. The rest are for its own use. " +
			"Passes are planned again, granted windows stay, and orders that the new orbits spoil are flagged."}, s.loadOrbits)
	serve(r, route{pattern: "GET /v1/blackouts", id: "list-blackouts", role: client.Read, gate: s.listGate, tag: "fleet",
		summary: "List the spans in which satellites are closed", details: "By satellite and start. Those that are over are left out."}, s.listBlackouts)
	serve(r, route{pattern: "POST /v1/satellites/{satellite}/close", id: "close-satellite", role: client.Administer, tag: "fleet",
		summary: "Close a satellite that this nation pilots", details: "For at least ten minutes. A satellite may have eight blackouts at a time."}, s.closeSatellite)
	serve(r, route{pattern: "POST /v1/satellites/{satellite}/open", id: "open-satellite", role: client.Administer, tag: "fleet",
		summary: "Lift a satellite's blackouts", details: "It answers with those that remain. Orders that have expired stay so."}, s.openSatellite)
}

func (s *server) listOrbits(ctx context.Context, _ *struct{}) (page client.Page[client.Orbit], err error) {
	if err = s.catchUp(ctx); err == nil {
		page.Items, err = s.viewOrbits()
	}
	return page, err
}

func (s *server) viewOrbits() (orbits []client.Orbit, err error) {
	now := s.node.Now()
	err = s.peek(func(l *ledger.Ledger) {
		for i, satellite := range s.charter().Satellites {
			f, epoch := l.Flight(i), l.Sky().Elements(i).Epoch
			view := client.Orbit{
				Satellite: i, Name: satellite.Name, Epoch: epoch.UTC(), AgeS: now - epoch.Unix(), Stale: now-epoch.Unix() > pilot.StaleS, Source: "charter",
				Pilot: f.Pilot, Appointment: f.Appointment, Refused: f.Refused, Lied: f.Lied,
			}
			if f.Own {
				view.Source = "own"
			} else if f.Refitted {
				view.Source = "pilot"
			}
			if f.Notice != nil {
				view.Notice = f.Notice.Number
			}
			orbits = append(orbits, view)
		}
	})
	return orbits, err
}

// sumUpFlights adds the orbits' ages and the blackouts to a status.
func (s *server) sumUpFlights(status *client.Status) {
	now, sky := s.node.Now(), s.node.Sky()
	for satellite := range s.charter().Satellites {
		ageS := now - sky.Elements(satellite).Epoch.Unix()
		if status.OldestOrbitAgeS = max(status.OldestOrbitAgeS, ageS); ageS > pilot.StaleS {
			status.StaleOrbits++
		}
	}
	_ = s.peek(func(l *ledger.Ledger) { // a replica without a ledger says that it is not ready
		for satellite := range s.charter().Satellites {
			if !l.Charter().Satellites[satellite].Retired && l.Closed(satellite).Covers(escrow.Run{Start: now, End: now + 1}) {
				status.ClosedSatellites++
			}
		}
	})
}

func (s *server) loadOrbits(ctx context.Context, in *struct{ Body client.OrbitFile }) (results client.OrbitResults, _ error) {
	entries, err := orbit.Read([]byte(in.Body.Text))
	if err != nil {
		return results, invalid.about("text", "%v", err)
	}
	byName := map[string]int{}
	for i, satellite := range s.charter().Satellites {
		byName[strings.ToLower(satellite.Name)] = i
	}
	var loads []control.OrbitLoad
	for _, entry := range entries {
		if satellite, known := byName[strings.ToLower(entry.Name)]; known {
			loads = append(loads, control.OrbitLoad{Satellite: satellite, Elements: entry.Elements})
		}
	}
	if results.Unknown = len(entries) - len(loads); len(loads) == 0 {
		return results, invalid.about("text", "it names no satellite of the charter: its first is %.40q, and the charter's first %q", entries[0].Name, s.charter().Satellites[0].Name)
	}
	if err := s.node.LoadOrbits(ctx, loads, in.Body.Force, callerOf(ctx).Name); err != nil {
		return results, err
	}
	orbits, err := s.viewOrbits()
	if err != nil {
		return results, err
	}
	for _, load := range loads {
		now := orbits[load.Satellite]
		result := client.OrbitResult{
			Satellite: load.Satellite, Name: now.Name, Epoch: load.Elements.Epoch.UTC(), Outcome: client.OrbitLoaded, MovedKm: math.Round(100*load.MovedKm) / 100,
		}
		switch {
		case load.Unchanged:
			result.Outcome = client.OrbitUnchanged
		case load.Refused != nil:
			result.Outcome, result.Reason = client.OrbitRefused, load.Refused.Error()
		case now.Pilot == s.nation && now.Source == "pilot":
			result.Outcome = client.OrbitPublished
		}
		results.Results = append(results.Results, result)
	}
	return results, nil
}

func (s *server) listBlackouts(ctx context.Context, _ *struct{}) (page client.Page[client.Blackout], err error) {
	var closed []int
	err = s.read(ctx, func(l *ledger.Ledger) {
		for satellite := range s.charter().Satellites {
			if len(l.Closed(satellite)) > 0 {
				closed = append(closed, satellite)
			}
		}
	})
	for i := 0; err == nil && i < len(closed); i++ { // one at a time, since orders wait while their lanes are counted
		var some []client.Blackout
		some, err = s.viewBlackouts(closed[i])
		page.Items = append(page.Items, some...)
	}
	return page, err
}

func (s *server) viewBlackouts(satellite int) (views []client.Blackout, err error) {
	err = s.peek(func(l *ledger.Ledger) {
		for _, b := range l.Blackouts(satellite) {
			view := client.Blackout{
				Satellite: satellite, Pilot: b.Pilot, Start: fromUnix(b.Start), Reason: b.Reason, OnBoard: b.OnBoard, Expired: b.Expired, Spoiled: b.Spoiled,
			}
			if b.End != pilot.Forever {
				view.End = fromUnix(b.End)
			}
			views = append(views, view)
		}
	})
	return views, err
}

// commitPilotCommand commits a pilot's command, and returns the satellite's blackouts after it.
func (s *server) commitPilotCommand(ctx context.Context, satellite int, command *ledger.Command) ([]client.Blackout, error) {
	if wrong := checkIndex("satellite", satellite, len(s.charter().Satellites)); wrong != nil {
		return nil, wrong
	}
	if _, err := s.do(ctx, command); err != nil {
		return nil, err
	}
	return s.viewBlackouts(satellite)
}

func (s *server) closeSatellite(ctx context.Context, in *struct {
	Satellite int `path:"satellite"`
	Body      client.Closing
}) (client.Blackout, error) {
	wanted := &msg.Blackout{Start: toUnix(in.Body.Start), End: toUnix(in.Body.End), Reason: in.Body.Reason}
	blackouts, err := s.commitPilotCommand(ctx, in.Satellite, control.CloseSatellite(in.Satellite, wanted))
	if err != nil {
		return client.Blackout{}, err
	}
	for _, b := range blackouts {
		if ledger.Repeats(wanted, &msg.Blackout{Start: b.Start.Unix(), End: cmp.Or(toUnix(b.End), pilot.Forever), Reason: b.Reason}, pilot.Forever) {
			return b, nil // with no start given it is one that has begun, and those come first
		}
	}
	return client.Blackout{}, unavailable.say("the satellite was closed, but that blackout is over or lifted already")
}

func (s *server) openSatellite(ctx context.Context, in *struct {
	Satellite int `path:"satellite"`
	Body      client.Opening
}) (page client.Page[client.Blackout], err error) {
	page.Items, err = s.commitPilotCommand(ctx, in.Satellite, control.OpenSatellite(in.Satellite, toUnix(in.Body.At)))
	return page, err
}
