package web

import (
	"context"
	"math"
	"slices"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// orbitsAtOnce bounds how long a file of elements keeps orders waiting.
const orbitsAtOnce = 512

func (s *server) mountOrbits(r *router) {
	serve(r, route{pattern: "GET /v1/orbits", id: "list-orbits", role: client.Read, gate: s.listGate, tag: "fleet",
		summary: "List each satellite's pilot, and the age of its elements"}, s.listOrbits)
	serve(r, route{pattern: "POST /v1/orbits", id: "load-orbits", role: client.Administer, gate: s.orbitsGate, maxBodyBytes: 2 * client.MaxOrbitBytes, hasOwnDeadline: true, tag: "fleet",
		summary: "Load fresh elements", details: "Those of satellites that this nation pilots go to every nation, and the rest are for its own use. " +
			"Contacts follow the new orbits. Granted windows stay, and orders that can no longer run end as new_orbit."}, s.loadOrbits)
}

// A fleetView is the orbits and their pilots at one moment.
type fleetView struct {
	*charter.Charter
	now    int64
	orbits []*flight.OrbitInUse
	pilots []int
}

func (s *server) viewFleet(ctx context.Context) (f fleetView, _ error) {
	err := s.read(ctx, func(l *ledger.Ledger) {
		f.Charter, f.now = l.Charter(), l.Now()
		for satellite := range f.Satellites {
			f.orbits, f.pilots = append(f.orbits, l.Orbit(satellite)), append(f.pilots, l.Pilot(satellite))
		}
	})
	return f, err
}

func (s *server) listOrbits(ctx context.Context, _ *struct{}) (page client.Page[client.Orbit], _ error) {
	f, err := s.viewFleet(ctx)
	for i, o := range f.orbits {
		epoch := pilot.Unpack(o.Elements).Epoch
		view := client.Orbit{Satellite: i, Name: f.Satellites[i].Name, Pilot: f.pilots[i], Source: "charter", Epoch: epoch, AgeS: f.now - epoch.Unix()}
		if view.Stale = view.AgeS > pilot.StaleS; o.Own {
			view.Source = "own"
		} else if o.Version != 0 {
			view.Source = "pilot"
		}
		page.Items = append(page.Items, view)
	}
	return page, err
}

func (s *server) loadOrbits(ctx context.Context, in *struct{ Body client.OrbitFile }) (answer client.OrbitResults, _ error) {
	if len(in.Body.Text) > client.MaxOrbitBytes {
		return answer, invalid.about("text", `the file is too large: the limit is %d bytes; load it with "boreal orbits load", which sends only the fleet's entries`, client.MaxOrbitBytes)
	}
	entries, err := orbit.Read([]byte(in.Body.Text))
	if err != nil {
		return answer, invalid.about("text", "%v", err)
	}
	late, err := s.isLateCopy(ctx) // first, so that the view has what the write did
	if err != nil {
		return answer, err
	}
	f, err := s.viewFleet(ctx)
	if err != nil {
		return answer, err
	}
	offers, unknown := pilot.Match(f.Charter, entries, f.now)
	if len(offers) == 0 {
		return answer, invalid.about("text", "it names no satellite of the fleet: its first is %.40q, and the fleet's %q", entries[0].Name, f.Satellites[0].Name)
	}
	answer.Unknown, answer.Absent = unknown, len(f.Satellites)-len(offers)
	var taken []*msg.Orbit
	for _, offer := range offers {
		if offer.Err != nil {
			return client.OrbitResults{}, invalid.about("text", "%v", offer.Err)
		}
		result := s.judgeOffer(f, offer, in.Body.Force)
		if answer.Results = append(answer.Results, result); result.Outcome == client.OrbitLoaded || result.Outcome == client.OrbitPublished {
			if late && !pilot.Unpack(pilot.Pack(offer.Elements)).Equal(pilot.Unpack(f.orbits[offer.Satellite].Elements)) {
				return client.OrbitResults{}, errAlreadyDone // others have taken their place, and stay
			}
			taken = append(taken, &msg.Orbit{Satellite: int32(offer.Satellite), Elements: pilot.Pack(offer.Elements)})
		}
	}
	left := len(taken)
	for some := range slices.Chunk(taken, orbitsAtOnce) {
		part := ctx
		if left -= len(some); left > 0 {
			part = node.WithMoreToWrite(ctx)
		}
		if _, err := s.do(part, &ledger.Command{Does: &ledger.Command_LoadOrbits{LoadOrbits: &flight.LoadOrbits{Orbits: some, Force: in.Body.Force}}}); err != nil {
			return answer, err
		}
	}
	return answer, nil
}

func (s *server) judgeOffer(f fleetView, offer pilot.Offer, force bool) client.OrbitResult {
	inUse, piloted := f.orbits[offer.Satellite], f.pilots[offer.Satellite] == s.nation
	old, fresh := pilot.Unpack(inUse.Elements), pilot.Unpack(pilot.Pack(offer.Elements))
	result := client.OrbitResult{Satellite: offer.Satellite, Name: f.Satellites[offer.Satellite].Name, Epoch: fresh.Epoch, Outcome: client.OrbitLoaded}
	if gap, err := orbit.Compare(old, fresh, fresh.Epoch.Unix()); err == nil {
		result.MovedKm = math.Round(100*gap.DistanceKm) / 100
	}
	wrong := pilot.Flyable(fresh, f.now, f.HorizonS)
	older := wrong == nil && !force && fresh.Epoch.Before(old.Epoch)
	if wrong == nil && !force {
		wrong = pilot.Follows(old, fresh, f.now, f.HorizonS)
	}
	switch {
	case older:
		result.Outcome, result.Reason = client.OrbitUnchanged, "those in use are newer"
	case wrong != nil:
		result.Outcome, result.Reason = client.OrbitRefused, wrong.Error()
	case fresh.Equal(old) && !(piloted && (inUse.Own || force)):
		result.Outcome = client.OrbitUnchanged
	case piloted:
		result.Outcome = client.OrbitPublished
	}
	return result
}
