package web

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/area"
	"accord.example/boreal/internal/world/charter"
)

const (
	// maxCampaignBytes has room for area.MaxPositions, written out with indents.
	maxCampaignBytes = 512 << 10
	// maxCampaignsPerPage bounds a page, since each campaign comes with its geometry.
	maxCampaignsPerPage = 100
	sceneDurationS      = 4
	leastSceneKm        = 1
)

func (s *server) mountCampaigns(r *router) {
	r.serveRaw(route{pattern: "POST /v1/campaigns", id: "start-campaign", role: client.Task, gate: s.areaGate, tag: "campaigns",
		summary: "Order an area, or a place or an area again and again", details: "The same id with the same contents gets the same campaign, as it now stands."},
		rawOperation{body: client.CampaignRequest{}, answers: map[int]rawResponse{
			http.StatusCreated: {meaning: "Saved. The node now orders its scenes", body: client.Campaign{}},
		}}, withCampaign(http.StatusCreated, s.startCampaign))
	r.serveRaw(route{pattern: "POST /v1/campaigns/preview", id: "preview-campaign", role: client.Read, gate: s.areaGate, tag: "campaigns",
		summary: "See a campaign's scenes and cost without saving it"},
		rawOperation{body: client.CampaignRequest{}, answers: map[int]rawResponse{
			http.StatusOK: {meaning: "What it would order", body: client.Preview{}},
		}}, withCampaign(http.StatusOK, s.previewCampaign))
	serve(r, route{pattern: "GET /v1/campaigns", id: "list-campaigns", role: client.Read, gate: s.listGate, tag: "campaigns",
		summary: "List the nation's campaigns", details: "Newest first, and at most 100 a page."}, s.listCampaigns)
	serve(r, route{pattern: "GET /v1/campaigns/{id}", id: "get-campaign", role: client.Read, tag: "campaigns",
		summary: "Get a campaign, with its coverage and cost so far"}, s.getCampaign)
	serve(r, route{pattern: "GET /v1/campaigns/{id}/scenes", id: "list-scenes", role: client.Read, gate: s.listGate, tag: "campaigns",
		summary: "Get the scenes of one round, as GeoJSON"}, s.listScenes)
	serve(r, route{pattern: "POST /v1/campaigns/{id}/cancel", id: "cancel-campaign", role: client.Task, tag: "campaigns",
		summary: "Cancel a campaign and its open orders", details: "Those that are sealed may still run. One that has ended comes back as it is."}, s.cancelCampaign)
	serve(r, route{pattern: "PUT /v1/campaigns/{id}/priority", id: "prioritize-campaign", role: client.Task, tag: "campaigns",
		summary: "Rank a campaign anew", details: "Its queued orders are ranked with it. No window is taken back."}, s.prioritizeCampaign)
}

func withCampaign[Out any](status int, handle func(context.Context, client.CampaignRequest) (Out, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var in client.CampaignRequest
		if wrong := readJSON(w, r, maxCampaignBytes, &in); wrong != nil {
			writeProblem(w, wrong)
		} else if out, err := handle(r.Context(), in); err != nil {
			writeProblem(w, toProblemForID(err, in.ID))
		} else {
			writeJSON(w, status, jsonHeader, out)
		}
	}
}

// checkCampaign refuses what is wrong with a campaign whenever it is sent, and cuts its area into scenes.
func checkCampaign(c *charter.Charter, in client.CampaignRequest) (*ledger.StartCampaign, error) {
	request, wrong := checkRequest(c, &client.Request{
		ID: in.ID, Satellite: in.Satellite, Target: new(client.Point), NotBefore: in.NotBefore, NotAfter: in.NotAfter,
		DurationS: cmp.Or(in.DurationS, sceneDurationS), EnergyJ: in.EnergyJ, StorageMB: in.StorageMB,
		Priority: in.Priority, Note: in.Note, Image: in.Image,
	})
	if wrong != nil {
		return nil, wrong
	}
	var widestKm float64
	for _, imager := range imagersFor(c, request) {
		widestKm = min(cmp.Or(widestKm, float64(imager.SceneKm)), float64(imager.SceneKm))
	}
	request.Target = nil
	sceneKm := cmp.Or(in.SceneKm, widestKm)
	switch {
	case widestKm == 0:
		return nil, invalid.about("sensor", "the fleet has no imager, or one whose charter entry gives no scene_km")
	case !(leastSceneKm <= sceneKm && sceneKm <= widestKm):
		return nil, invalid.about("scene_km", "give %d to %g, which is all that some of the imagers cover", leastSceneKm, widestKm)
	}

	var centres []area.Position
	shape, err := area.Read(in.Geometry.Type, in.Geometry.Coordinates)
	if err == nil {
		centres, err = shape.Scenes(sceneKm, ledger.MaxScenes)
	}
	if errors.Is(err, area.ErrTooLarge) {
		return nil, tooLarge.about("geometry", "%v", err)
	} else if err != nil {
		return nil, invalid.about("geometry", "%v", err)
	}
	cut := &ledger.Area{Km2: shape.Km2(), SceneKm: sceneKm}
	for _, centre := range centres {
		cut.Centres = append(cut.Centres, centre[:]...)
	}
	cut.Geometry, err = json.Marshal(in.Geometry)
	return &ledger.StartCampaign{Request: request, EveryS: in.EveryS, Area: cut}, err
}

// imagersFor returns those that could take a request with a target.
func imagersFor(c *charter.Charter, r *ledger.Request) (imagers []*charter.Satellite) {
	suits := r.Search(c, nil).Suits
	for i := range c.Satellites {
		if suits(i) {
			imagers = append(imagers, &c.Satellites[i])
		}
	}
	return imagers
}

func (s *server) startCampaign(ctx context.Context, in client.CampaignRequest) (client.Campaign, error) {
	start, err := checkCampaign(s.charter(), in)
	if err != nil {
		return client.Campaign{}, err
	}
	result, err := s.do(ctx, &ledger.Command{Does: &ledger.Command_StartCampaign{StartCampaign: start}})
	if err != nil {
		return client.Campaign{}, err
	}
	return s.viewCampaign(result.Campaign, start.Area), nil
}

func (s *server) noSuchCampaign(id string) *problem {
	return notFound.say("%s has no campaign %.128q: check the id and the nation", s.charter().Nations[s.nation].Name, id)
}

func (s *server) browseCampaign(ctx context.Context, id string, read func(ledger.Archive, *ledger.Campaign) error) error {
	return s.browse(ctx, func(archive ledger.Archive) error {
		if c := archive.FindCampaign(id); c != nil {
			return read(archive, c)
		}
		return s.noSuchCampaign(id)
	})
}

func (s *server) getCampaign(ctx context.Context, in *orderPath) (view client.Campaign, err error) {
	err = s.browseCampaign(ctx, in.ID, func(archive ledger.Archive, c *ledger.Campaign) error {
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
	if wrong := q.readCursor(&from); wrong != nil {
		return page, wrong
	}
	err = s.browse(ctx, func(archive ledger.Archive) error {
		scanned := 0
		for c := range archive.Campaigns(from) {
			if scanned++; scanned > maxScanned || len(page.Items) == min(q.Limit, maxCampaignsPerPage) {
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
	ID    string        `path:"id" maxLength:"128"`
	Round optionalIndex `query:"round" doc:"Counted from 0. Left out: the present one"`
}

func (s *server) listScenes(ctx context.Context, q *scenesQuery) (scenes client.Scenes, err error) {
	err = s.browseCampaign(ctx, q.ID, func(archive ledger.Archive, c *ledger.Campaign) error {
		round := int(c.Plan.RoundAt(s.node.Now()))
		if q.Round.given {
			round = q.Round.index
		}
		if round < 0 || round >= int(c.Plan.Rounds) {
			return invalid.about("round", "give 0 to %d", c.Plan.Rounds-1)
		}
		scenes = footprints(archive.Area(c))
		scenes.Round = round
		for i, scene := range archive.Scenes(c, int32(round)) {
			describeScene(&scenes.Features[i].Properties, c, int32(round)*c.Plan.Scenes+int32(i), scene)
		}
		return nil
	})
	return scenes, err
}

// cancelCampaign answers once every open order is cancelled or cancelling. If it is cut short, the leader goes on.
func (s *server) cancelCampaign(ctx context.Context, in *orderPath) (client.Campaign, error) {
	return s.changeCampaign(ctx, in.ID, &ledger.Command{Does: &ledger.Command_CancelCampaign{CancelCampaign: in.ID}})
}

type rankingInput struct {
	ID   string `path:"id" maxLength:"128"`
	Body client.Ranking
}

func (in *rankingInput) command(campaign bool) *ledger.Command {
	return &ledger.Command{Does: &ledger.Command_Prioritize{Prioritize: &ledger.Prioritize{Id: in.ID, Campaign: campaign, Priority: int32(in.Body.Priority)}}}
}

func (s *server) prioritizeCampaign(ctx context.Context, in *rankingInput) (client.Campaign, error) {
	return s.changeCampaign(ctx, in.ID, in.command(true))
}

func (s *server) changeCampaign(ctx context.Context, id string, command *ledger.Command) (view client.Campaign, err error) {
	if checkName("id", id) != nil {
		return view, s.noSuchCampaign(id)
	}
	result, err := s.do(ctx, command)
	if errors.Is(err, ledger.ErrNotFound) {
		return view, s.noSuchCampaign(id)
	} else if err != nil {
		return view, err
	}
	for err == nil && result.More {
		result, err = s.do(ctx, command)
	}
	if err == nil {
		view, err = s.getCampaign(ctx, &orderPath{ID: id})
	}
	if err != nil { // a 4xx would say that nothing has changed
		return view, unavailable.say("the change is saved, but then: %s", toProblem(err).Detail)
	}
	return view, nil
}
