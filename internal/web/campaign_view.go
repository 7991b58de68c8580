package web

import (
	"cmp"
	"math"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/area"
	"accord.example/boreal/internal/world/msg"
)

func campaignState(c *ledger.Campaign) client.CampaignState {
	switch {
	case c.Cancelled && c.Ended == 0:
		return client.CampaignCancelling
	case c.Cancelled:
		return client.CampaignCancelled
	case c.Ended == 0:
		return client.CampaignActive
	case c.Progress.Missing == 0:
		return client.CampaignComplete
	}
	return client.CampaignIncomplete
}

func (s *server) viewCampaign(c *ledger.Campaign, a *ledger.Area) client.Campaign {
	r, plan, p := c.Request, c.Plan, c.Progress
	view := client.Campaign{
		CampaignRequest: client.CampaignRequest{
			ID: r.Id, NotBefore: fromUnix(plan.Start), NotAfter: fromUnix(plan.End), EveryS: plan.EveryS, SceneKm: plan.SceneKm,
			DurationS: r.DurationS, EnergyJ: r.EnergyJ, StorageMB: r.StorageMb, Priority: int(c.Priority), Note: r.Note, Image: viewImage(r.Image),
		},
		Nation: s.nation, State: campaignState(c), By: c.By, Created: fromUnix(c.Created), Ended: fromUnix(c.Ended),
		AreaKm2: tenths(plan.Km2), Scenes: int(plan.Scenes), Rounds: int(plan.Rounds), Round: int(plan.RoundAt(cmp.Or(c.Ended, s.node.Now()))),
		Coverage: client.Coverage{Covered: int(p.Covered), Planned: int(p.Planned), Missing: int(p.Missing)},
		Cost: client.Cost{
			Orders: int(p.Covered + p.Planned), DurationS: int64(p.Covered+p.Planned) * r.DurationS, EnergyJ: p.EnergyJ, StorageMB: p.StorageMb,
		},
	}
	if rest := int(plan.Total() - p.Covered - p.Planned - p.Missing); c.Cancelled {
		view.Coverage.Missing += rest
	} else {
		view.Coverage.Pending = rest
	}
	if r.Pinned {
		view.Satellite = new(int(r.Satellite))
	}
	_ = json.Unmarshal(a.Geometry, &view.Geometry) // checkCampaign wrote it
	return view
}

func tenths(x float64) float64 { return math.Round(x*10) / 10 }

func footprints(a *ledger.Area) client.Scenes {
	scenes := client.Scenes{Type: "FeatureCollection", Features: make([]client.Scene, len(a.Centres)/2)}
	for i := range scenes.Features {
		centre := area.Position(a.Centres[2*i:])
		scenes.Features[i] = client.Scene{
			Type: "Feature", ID: i, Properties: client.SceneProperties{Scene: i, Center: centre},
			Geometry: client.Geometry{Type: "Polygon", Coordinates: [][]area.Position{area.Footprint(centre, a.SceneKm)}},
		}
	}
	return scenes
}

var sceneStatuses = [...]client.SceneStatus{
	ledger.Scene_PENDING: client.Pending, ledger.Scene_QUEUED: client.Pending,
	ledger.Scene_PLANNED: client.Planned, ledger.Scene_COVERED: client.Covered, ledger.Scene_MISSING: client.Missing,
}

// describeScene takes nil for a scene that has not been opened.
func describeScene(view *client.SceneProperties, c *ledger.Campaign, number int32, s *ledger.Scene) {
	view.Status, view.Tries, view.Reason = sceneStatuses[s.GetStatus()], int(s.GetTries()), s.GetReason().Word()
	if view.Tries > 0 {
		view.Order = c.OrderID(number, s.Tries)
	}
	switch {
	case view.Status == client.Planned || view.Status == client.Covered:
		view.Satellite, view.Start = new(int(s.Satellite)), fromUnix(s.Start)
	case view.Status == client.Pending && c.Cancelled, s.GetState() == msg.State_CANCELLED:
		view.Status, view.Reason = client.Missing, "cancelled"
	case s.GetState() == msg.State_EXECUTED:
		view.Reason = "data_lost"
	case view.Status == client.Missing && view.Tries == 0:
		view.Reason = "out_of_time"
	case view.Status == client.Pending && view.Tries > 0:
		view.Due = fromUnix(s.Due)
	}
}
