package web

import (
	"cmp"
	"math"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/area"
)

func campaignState(c *campaign.Campaign) client.CampaignState {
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

func (s *server) viewCampaign(c *campaign.Campaign, a *campaign.Area) client.Campaign {
	r, plan, p := ledger.Template(c), c.Plan, c.Progress
	view := client.Campaign{
		CampaignRequest: client.CampaignRequest{
			ID: r.Id, NotBefore: moment(plan.Start), NotAfter: moment(plan.End), EveryS: plan.EveryS, SceneKm: a.SceneKm,
			DurationS: r.DurationS, EnergyJ: r.EnergyJ, StorageMB: r.StorageMb, Note: r.Note, Label: r.Label, Image: viewImage(r.Image), MaxBorrowedS: r.MaxBorrowedS,
		},
		Nation: s.nation, State: campaignState(c), By: c.By, Created: moment(c.Created), Ended: moment(c.Ended),
		AreaKm2: tenths(a.Km2), Scenes: int(plan.Scenes), Rounds: int(plan.Rounds), Round: int(plan.RoundAt(cmp.Or(c.Ended, s.node.Now()))),
		Coverage: client.Coverage{Covered: int(p.Covered), Planned: int(p.Planned), Missing: int(p.Missing)},
		Cost:     costOf(r, p.Covered+p.Planned),
	}
	if rest := int(c.Unordered()); c.Cancelled {
		view.Coverage.Missing += rest
	} else {
		view.Coverage.Pending = rest
	}
	if r.OnSatellite {
		view.Satellite = new(int(r.Satellite))
	}
	if r.Urgent {
		view.Priority = client.Urgent
	}
	if c.ByNewLife {
		view.Reason = "new_life"
	}
	_ = json.Unmarshal(a.Geometry, &view.Geometry) // checkCampaign wrote it
	return view
}

func costOf(template *ledger.Request, orders int32) client.Cost {
	n := int64(orders)
	return client.Cost{Orders: int(n), DurationS: n * template.DurationS, EnergyJ: n * template.EnergyJ, StorageMB: n * template.StorageMb}
}

func tenths(x float64) float64 { return math.Round(x*10) / 10 }

func footprints(a *campaign.Area) client.Scenes {
	scenes := client.Scenes{Type: "FeatureCollection", Features: make([]client.Scene, len(a.Centres)/2)}
	for i := range scenes.Features {
		centre := area.Position(a.Centres[2*i:])
		scenes.Features[i] = client.Scene{
			Type: "Feature", ID: i, Properties: client.SceneProperties{Scene: i, Center: client.Point(centre)},
			Geometry: client.Geometry{Type: "Polygon", Coordinates: [][]area.Position{area.Footprint(centre, a.SceneKm)}},
		}
	}
	return scenes
}

var sceneStatuses = [...]client.SceneStatus{
	campaign.Scene_PENDING: client.ScenePending,
	campaign.Scene_PLANNED: client.ScenePlanned, campaign.Scene_COVERED: client.SceneCovered, campaign.Scene_MISSING: client.SceneMissing,
}

// describeScene takes nil for a scene that has not been opened.
func describeScene(view *client.SceneProperties, c *campaign.Campaign, number int32, s *campaign.Scene) {
	view.Status, view.Tries, view.Reason = sceneStatuses[s.GetStatus()], int(s.GetTries()), s.GetReason()
	if view.Tries > 0 {
		view.Order = c.OrderID(number, s.Tries)
	}
	switch {
	case view.Status == client.ScenePlanned || view.Status == client.SceneCovered && s.Start != 0: // a recovery may have lost the window
		view.Satellite, view.Start = new(int(s.Satellite)), moment(s.Start)
	case view.Status == client.ScenePending && c.Cancelled:
		view.Status, view.Reason = client.SceneMissing, "cancelled"
	case view.Status == client.ScenePending && view.Tries > 0:
		view.Due = moment(s.Due)
	}
}
