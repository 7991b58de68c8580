package web

import (
	"cmp"
	"context"
	"net/http"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/ledger"
)

const (
	// maxCampaignBytes has room for area.MaxPositions, written out with indents.
	maxCampaignBytes = 512 << 10
	// maxCampaignsPerPage bounds a page, since each campaign comes with its geometry.
	maxCampaignsPerPage = 100
)

func (s *server) mountCampaigns(r *router) {
	serveLarge(r, route{pattern: "POST /v1/campaigns", id: "start-campaign", role: client.Task, gate: s.areaGate, maxBodyBytes: maxCampaignBytes, status: http.StatusCreated, tag: "campaigns",
		summary: "Order an area, or a place or an area again and again", details: "The same id with the same contents gets the same campaign, as it now stands."},
		"Saved. The node now orders its scenes", s.startCampaign)
	serveLarge(r, route{pattern: "POST /v1/campaigns/preview", id: "preview-campaign", role: client.Read, gate: s.areaGate, maxBodyBytes: maxCampaignBytes, onlyReads: true, tag: "campaigns",
		summary: "See a campaign's scenes and cost without saving it"}, "What it would order", s.previewCampaign)
	serve(r, route{pattern: "GET /v1/campaigns", id: "list-campaigns", role: client.Read, gate: s.listGate, tag: "campaigns",
		summary: "List the nation's campaigns", details: "Newest first, and at most 100 a page."}, s.listCampaigns)
	serve(r, route{pattern: "GET /v1/campaigns/{id}", id: "get-campaign", role: client.Read, tag: "campaigns",
		summary: "Get a campaign, with its coverage and cost so far"}, s.getCampaign)
	serve(r, route{pattern: "GET /v1/campaigns/{id}/scenes", id: "list-scenes", role: client.Read, gate: s.listGate, tag: "campaigns",
		summary: "Get the scenes of one round, as GeoJSON"}, s.listScenes)
	serve(r, route{pattern: "POST /v1/campaigns/{id}/cancel", id: "cancel-campaign", role: client.Task, tag: "campaigns",
		summary: "Cancel a campaign and its open orders", details: "Those that are sealed may still run. One that has ended comes back as it is."}, s.cancelCampaign)
}

func (s *server) startCampaign(ctx context.Context, in *client.CampaignRequest) (client.Campaign, error) {
	if wrong := checkPriority(ctx, in.Priority); wrong != nil {
		return client.Campaign{}, wrong
	}
	start, _, err := checkCampaign(s.node.Edition(), *in)
	if err = cmp.Or(err, s.checkCampaignsKnown(ctx)); err != nil {
		return client.Campaign{}, err
	}
	result, err := s.do(ctx, &ledger.Command{Does: &ledger.Command_StartCampaign{StartCampaign: start}})
	if err != nil {
		return client.Campaign{}, explainID(err, in.ID)
	}
	return s.viewChanged(ctx, in.ID, result, start.Area)
}

// viewChanged shows the campaign that a command was about. The ledger skips a late copy of a write, and returns none for that.
func (s *server) viewChanged(ctx context.Context, id string, result ledger.Result, area *campaign.Area) (client.Campaign, error) {
	if result.Campaign == nil {
		return s.getCampaign(ctx, &orderPath{ID: id})
	}
	return s.viewCampaign(result.Campaign, area), nil
}

// checkCampaignsKnown fails while the ledger is an old copy, or may be one.
func (s *server) checkCampaignsKnown(ctx context.Context) error {
	if err := cmp.Or(s.catchUp(ctx), s.node.CheckCorroborated()); err != nil {
		return err
	}
	if why := s.node.Status().Halted; why != "" {
		return halted.say("this nation can't say what has become of its campaigns: %s", why)
	}
	return nil
}

func (s *server) browseCampaigns(ctx context.Context, read func(ledger.Archive) error) error {
	if err := s.checkCampaignsKnown(ctx); err != nil {
		return err
	}
	return s.browse(ctx, read)
}

func (s *server) browseCampaign(ctx context.Context, id string, read func(campaign.Archive, *campaign.Campaign) error) error {
	return s.browseCampaigns(ctx, func(archive ledger.Archive) error {
		if c := archive.Campaigns().Find(id); c != nil {
			return read(archive.Campaigns(), c)
		}
		return s.noSuch(ctx, "campaign", id)
	})
}

func (s *server) getCampaign(ctx context.Context, in *orderPath) (view client.Campaign, err error) {
	err = s.browseCampaign(ctx, in.ID, func(archive campaign.Archive, c *campaign.Campaign) error {
		view = s.viewCampaign(c, archive.Area(c))
		return nil
	})
	return view, err
}

type campaignQuery struct {
	State client.CampaignState `query:"state" enum:"active,cancelling,complete,incomplete,cancelled"`
	PageQuery
}

func (s *server) listCampaigns(ctx context.Context, q *campaignQuery) (page client.Page[client.Campaign], err error) {
	var from uint64
	if wrong := q.place(&from); wrong != nil {
		return page, wrong
	}
	page.Incomplete, err = s.markingIncomplete(ctx, s.browseCampaigns, func(saved ledger.Archive) error {
		archive, scanned := saved.Campaigns(), 0
		for c := range archive.All(from) {
			if scanned++; scanned > maxLooks || len(page.Items) == min(q.Limit, maxCampaignsPerPage) {
				page.Next = cursorAt(c.Serial)
				break
			}
			if q.State == "" || q.State == campaignState(c) {
				page.Items = append(page.Items, s.viewCampaign(c, archive.Area(c)))
			}
		}
		return nil
	})
	return page, err
}

type scenesQuery struct {
	ID    string `path:"id" maxLength:"128"`
	Round pick   `query:"round" doc:"Counted from 0. Left out: the present one"`
}

func (s *server) listScenes(ctx context.Context, q *scenesQuery) (scenes client.Scenes, err error) {
	err = s.browseCampaign(ctx, q.ID, func(archive campaign.Archive, c *campaign.Campaign) error {
		round := int(c.Plan.RoundAt(cmp.Or(c.Ended, s.node.Now())))
		if q.Round.given {
			round = q.Round.index
		}
		if round < 0 || round >= int(c.Plan.Rounds) {
			return invalid.about("round", "give 0 to %d", c.Plan.Rounds-1)
		}
		area := archive.Area(c)
		if area.Centres == nil { // it has come back from the nation's copy
			if area, err = cutArea(s.viewCampaign(c, area).Geometry, max(area.SceneKm, leastSceneKm)); len(area.GetCentres()) != 2*int(c.Plan.Scenes) {
				return conflict.say("its scenes were lost with the nation's disks; list its orders")
			}
		}
		scenes = footprints(area)
		scenes.Round = round
		for i, scene := range archive.Scenes(c, int32(round)) {
			describeScene(&scenes.Features[i].Properties, c, int32(round)*c.Plan.Scenes+int32(i), scene)
		}
		return nil
	})
	return scenes, err
}

// cancelCampaign answers once the campaign orders nothing more. The leader goes on to cancel the rest of a large one's orders.
func (s *server) cancelCampaign(ctx context.Context, in *orderPath) (client.Campaign, error) {
	var area *campaign.Area
	err := s.browseCampaign(ctx, in.ID, func(archive campaign.Archive, c *campaign.Campaign) error {
		area = archive.Area(c)
		return nil
	})
	if err != nil {
		return client.Campaign{}, err
	}
	result, err := s.do(ctx, &ledger.Command{Does: &ledger.Command_CancelCampaign{CancelCampaign: in.ID}})
	if err != nil {
		return client.Campaign{}, err
	}
	return s.viewChanged(ctx, in.ID, result, area)
}
