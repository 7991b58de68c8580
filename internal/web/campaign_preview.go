package web

import (
	"cmp"
	"context"
	"fmt"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// previewSamples is at how many scenes a preview looks for passes. Each look takes a few milliseconds.
const previewSamples = 8

// previewCampaign reads nothing of the ledger but the orbits, so it holds up no order.
func (s *server) previewCampaign(ctx context.Context, request *client.CampaignRequest) (client.Preview, error) {
	in := *request
	in.ID = cmp.Or(in.ID, "preview")
	start, r, err := checkCampaign(s.node.Edition(), in)
	if err = cmp.Or(err, s.catchUp(ctx)); err != nil {
		return client.Preview{}, err
	}
	plan, err := start.Plan(s.charter, s.node.Now())
	if err != nil {
		return client.Preview{}, err
	}
	preview := client.Preview{
		NotBefore: moment(plan.Start), NotAfter: moment(plan.End), AreaKm2: tenths(start.Area.Km2), SceneKm: start.Area.SceneKm,
		Scenes: int(plan.Scenes), Rounds: int(plan.Rounds), Footprints: footprints(start.Area),
		Cost: costOf(r, plan.Total()), Geometry: in.Geometry,
	}
	s.forecastRound(&preview, r, plan.Round(0))
	return preview, nil
}

// forecastRound estimates whether a round fits into the time, energy and storage of the imagers that see its scenes, from a sample
// of those. Of a long round it searches only one horizon, and takes the rest to be alike. It ignores
// other orders.
func (s *server) forecastRound(preview *client.Preview, r *ledger.Request, round escrow.Run) {
	round.Start = max(round.Start, s.node.Now())
	looked := round.Clip(escrow.Run{End: round.Start + s.charter.HorizonS})
	if looked.End > s.node.Now()+2*s.charter.HorizonS {
		preview.Warnings = append(preview.Warnings, "It begins too far ahead to foresee its passes.")
		return
	}
	fleet, sky := s.node.Fleet()
	samples, unseen := min(preview.Scenes, previewSamples), 0
	seen := map[int]*escrow.Runs{} // by imager
	for sample := range samples {
		centre, sightings := preview.Footprints.Features[(2*sample+1)*preview.Scenes/(2*samples)].Properties.Center, 0
		r.Target = &msg.Point{LonDeg: centre[0], LatDeg: centre[1]}
		for o := range r.Search(fleet, sky).Sightings(looked.Start, looked.End) {
			if o.End-o.Start >= r.DurationS {
				seen[o.Satellite] = cmp.Or(seen[o.Satellite], new(escrow.Runs))
				seen[o.Satellite].Add(escrow.Run{Start: o.Start, End: o.End})
				sightings++
			}
		}
		if sightings == 0 {
			unseen++
		}
	}
	var room, own float64 // in scenes, for the whole Accord and for the nation
	for satellite, runs := range seen {
		share := fleet.Share(satellite, s.nation)
		scenes := scenesIn(*runs, &fleet.Satellites[satellite], r) * float64(round.Len()) / float64(looked.Len())
		room, own = room+scenes, own+scenes*float64(share.EnergyJ)/float64(max(fleet.Satellites[satellite].Budget.EnergyJ, 1))
	}
	warn := func(format string, args ...any) {
		preview.Warnings = append(preview.Warnings, fmt.Sprintf(format, args...))
	}
	if unseen > 0 {
		warn("No suitable imager sees %d of the %d scenes that were sampled in the first round, in enough light if it needs any. Such scenes will be missing.", unseen, samples)
	}
	if unseen == samples {
		return
	}
	if own > 0 {
		preview.SharePercent = tenths(100 * float64(preview.Scenes) / own)
	}
	if float64(preview.Scenes) > room {
		warn("The whole fleet has room for only about %.0f of the first round's %d scenes. Allow longer, or ask for less.", room, preview.Scenes)
	} else if preview.SharePercent > 100 || own == 0 {
		warn("The nation's own share has room for about %.0f of the first round's %d scenes. The rest depend on loans.", own, preview.Scenes)
	}
}

// scenesIn is how many orders like r an imager could take in some seconds, within its hourly budgets.
func scenesIn(seconds escrow.Runs, imager *charter.Satellite, r *ledger.Request) (scenes float64) {
	byHour := map[int64]int64{}
	for _, run := range seconds {
		byHour[run.Start/escrow.HourS] += (run.Len() + imager.SlewS) / (r.DurationS + imager.SlewS)
	}
	for _, fit := range byHour {
		scenes += float64(min(fit, imager.Budget.EnergyJ/max(r.EnergyJ, 1), imager.Budget.StorageMB/max(r.StorageMb, 1)))
	}
	return scenes
}
