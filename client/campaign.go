package client

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"time"

	"github.com/go-json-experiment/json"
)

// A CampaignRequest asks for images of a whole area, or of a place or an area again and again.
type CampaignRequest struct {
	ID        string    `json:"id" required:"false" doc:"The idempotency key, unique among the nation's campaigns: as an order's, but at most 96 bytes. A preview needs none"`
	Geometry  Geometry  `json:"geometry"`
	NotBefore time.Time `json:"not_before,omitzero" doc:"When the first round begins. Left out: now"`
	NotAfter  time.Time `json:"not_after,omitzero" doc:"When the last round ends, at most 366 days ahead. Left out, if it doesn't repeat: 72 hours after it begins"`
	EveryS    int64     `json:"every_s,omitzero" doc:"Image every scene once in each such period, of at least 600 s. Left out: once only"`
	SceneKm   float64   `json:"scene_km,omitzero" doc:"The side of a scene. Left out: the most that every suitable imager covers"`
	Satellite *int      `json:"satellite,omitempty" doc:"Use only this imager"`
	DurationS int64     `json:"duration_s,omitzero" doc:"Of each scene. Left out: 4"`
	EnergyJ   int64     `json:"energy_j,omitzero" doc:"Of each scene. Left out: the least that its satellite needs"`
	StorageMB int64     `json:"storage_mb,omitzero" doc:"Of each scene. Left out: the least that its satellite needs"`
	Priority  int       `json:"priority,omitzero" doc:"From -9 to 9. Among the nation's own campaigns and queued orders, the highest goes first"`
	Note      string    `json:"note,omitempty" doc:"Free text of at most 512 bytes, which its orders get too"`
	Image
}

// A Geometry is GeoJSON's.
type Geometry struct {
	Type        string `json:"type" enum:"Point,Polygon,MultiPolygon"`
	Coordinates any    `json:"coordinates" doc:"At most 2,000 positions. An edge is the shorter great circle between its ends, and a ring means its smaller side"`
}

// Polygon makes a geometry of an outline and any holes. Each ring must end where it begins.
func Polygon(rings ...[]Point) Geometry { return Geometry{"Polygon", rings} }

// Place makes a geometry of one point.
func Place(at Point) Geometry { return Geometry{"Point", at} }

// UnmarshalJSON also takes a Feature, or a FeatureCollection of polygons, which is what map tools save.
func (g *Geometry) UnmarshalJSON(data []byte) error {
	var object geoJSON
	if err := json.Unmarshal(data, &object); err != nil {
		return errNoGeometry
	}
	if len(object.Features) == 1 {
		object = object.Features[0]
	}
	if object.Geometry != nil {
		object = *object.Geometry
	}
	*g = Geometry{object.Type, object.Coordinates}
	var polygons []any
	for _, feature := range object.Features {
		switch part := feature.Geometry; {
		case part != nil && part.Type == "Polygon":
			polygons = append(polygons, part.Coordinates)
		case part != nil && part.Type == "MultiPolygon":
			parts, _ := part.Coordinates.([]any)
			polygons = append(polygons, parts...)
		default:
			return errNoGeometry
		}
		*g = Geometry{"MultiPolygon", polygons}
	}
	return nil
}

var errNoGeometry = errors.New("it is not a GeoJSON geometry, a Feature, or a FeatureCollection of polygons")

type geoJSON struct {
	Type        string    `json:"type"`
	Coordinates any       `json:"coordinates"`
	Geometry    *geoJSON  `json:"geometry"`
	Features    []geoJSON `json:"features"`
}

// CampaignState is where a campaign stands.
type CampaignState string

const (
	CampaignActive     CampaignState = "active"
	CampaignCancelling CampaignState = "cancelling" // some of its orders are sealed, and wait for their satellites' word
	CampaignComplete   CampaignState = "complete"   // every scene is covered
	CampaignIncomplete CampaignState = "incomplete" // it has ended, and some are missing
	CampaignCancelled  CampaignState = "cancelled"
)

// Ended reports whether a campaign in this state has no open order, and will make none.
func (s CampaignState) Ended() bool { return s != CampaignActive && s != CampaignCancelling }

// A Campaign is a saved CampaignRequest and what has become of it. Its times, scene_km and priority are those in force.
type Campaign struct {
	CampaignRequest
	Nation   int           `json:"nation"`
	State    CampaignState `json:"state" enum:"active,cancelling,complete,incomplete,cancelled"`
	By       string        `json:"by" doc:"The name of the token that sent it"`
	Created  time.Time     `json:"created"`
	Ended    time.Time     `json:"ended,omitzero"`
	AreaKm2  float64       `json:"area_km2"`
	Scenes   int           `json:"scenes" doc:"In one round"`
	Rounds   int           `json:"rounds"`
	Round    int           `json:"round" doc:"The present one, or the nearest, counted from 0"`
	Coverage Coverage      `json:"coverage" doc:"Of the scenes of all rounds"`
	Cost     Cost          `json:"cost" doc:"Of the covered and the planned scenes"`
}

// A Coverage counts scenes by their status.
type Coverage struct {
	Covered int `json:"covered" doc:"Their orders ran"`
	Planned int `json:"planned" doc:"Their orders have windows"`
	Pending int `json:"pending" doc:"Yet to be ordered, queued, or to be ordered again"`
	Missing int `json:"missing" doc:"Given up: out of time, never in view, cancelled, of unknown fate, or its data lost"`
}

// A Cost is what some orders take together.
type Cost struct {
	Orders    int   `json:"orders"`
	DurationS int64 `json:"duration_s" doc:"Of work, without slew"`
	EnergyJ   int64 `json:"energy_j"`
	StorageMB int64 `json:"storage_mb"`
}

// A Preview is what a campaign would come to. It saves and promises nothing.
type Preview struct {
	NotBefore    time.Time `json:"not_before"`
	NotAfter     time.Time `json:"not_after"`
	AreaKm2      float64   `json:"area_km2"`
	SceneKm      float64   `json:"scene_km"`
	Scenes       int       `json:"scenes" doc:"In one round"`
	Rounds       int       `json:"rounds"`
	Cost         Cost      `json:"cost" doc:"Of all rounds, on the costliest imager that it may use"`
	SharePercent float64   `json:"share_percent" doc:"An estimate of how much the first round needs of the nation's share of the time in which imagers see the area. Over 100, it must borrow"`
	Warnings     []string  `json:"warnings,omitempty"`
	Footprints   Scenes    `json:"footprints"`
}

// Scenes are those of one round, as a GeoJSON FeatureCollection.
type Scenes struct {
	Type     string  `json:"type" enum:"FeatureCollection"`
	Round    int     `json:"round"`
	Features []Scene `json:"features"`
}

// A Scene is a GeoJSON Feature.
type Scene struct {
	Type       string          `json:"type" enum:"Feature"`
	ID         int             `json:"id"`
	Geometry   Geometry        `json:"geometry" doc:"Its footprint. Near the antimeridian the longitudes may pass ±180, so that it stays in one piece"`
	Properties SceneProperties `json:"properties"`
}

// SceneStatus is where a scene stands; Coverage explains the four.
type SceneStatus string

const (
	Covered SceneStatus = "covered"
	Planned SceneStatus = "planned"
	Pending SceneStatus = "pending"
	Missing SceneStatus = "missing"
)

// SceneProperties say what has become of a scene. A preview has only the first two.
type SceneProperties struct {
	Scene     int         `json:"scene"`
	Center    Point       `json:"center"`
	Status    SceneStatus `json:"status,omitempty" enum:"covered,planned,pending,missing"`
	Tries     int         `json:"tries,omitzero" doc:"How many orders it has had"`
	Order     string      `json:"order,omitempty" doc:"The id of the last"`
	Reason    string      `json:"reason,omitempty" doc:"Why that is queued, was refused or expired; or cancelled, data_lost, or out_of_time if it never had one"`
	Satellite *int        `json:"satellite,omitempty"`
	Start     time.Time   `json:"start,omitzero" doc:"Of its window, if it is planned or covered"`
	Due       time.Time   `json:"due,omitzero" doc:"When it will be ordered again"`
}

// A Ranking gives a campaign, or a queued order, another priority.
type Ranking struct {
	Priority int `json:"priority" minimum:"-9" maximum:"9"`
}

// A CampaignFilter narrows a list of campaigns. Its zero value matches all.
type CampaignFilter struct {
	State CampaignState
	Paging
}

// PreviewCampaign says what a campaign would order, and what that would cost.
func (c *Client) PreviewCampaign(ctx context.Context, request CampaignRequest) (Preview, error) {
	return fetch[Preview](ctx, c, call{method: http.MethodPost, path: "/v1/campaigns/preview", body: &request, bulk: true})
}

// StartCampaign saves a campaign, whose orders the node then makes. Unless an error is a *Problem, it may
// have been saved, and sending the same request again finds out.
func (c *Client) StartCampaign(ctx context.Context, request CampaignRequest) (Campaign, error) {
	return fetch[Campaign](ctx, c, call{method: http.MethodPost, path: "/v1/campaigns", body: &request, bulk: true})
}

// Campaign returns one.
func (c *Client) Campaign(ctx context.Context, id string) (Campaign, error) {
	return get[Campaign](ctx, c, pathOf("campaigns", id), nil)
}

// Scenes returns those of one round of a campaign, or with nil of the present round.
func (c *Client) Scenes(ctx context.Context, id string, round *int) (Scenes, error) {
	return fetch[Scenes](ctx, c, call{method: http.MethodGet, path: query{}.number("round", round).on(pathOf("campaigns", id, "scenes")), bulk: true})
}

// Campaigns returns one page of the nation's campaigns, newest first.
func (c *Client) Campaigns(ctx context.Context, filter CampaignFilter) (Page[Campaign], error) {
	return page[Campaign](ctx, c, "/v1/campaigns", query{}.text("state", string(filter.State)), filter.Paging)
}

// AllCampaigns goes through every page.
func (c *Client) AllCampaigns(ctx context.Context, filter CampaignFilter) iter.Seq2[Campaign, error] {
	return All(filter.Paging, func(paging Paging) (Page[Campaign], error) {
		filter.Paging = paging
		return c.Campaigns(ctx, filter)
	})
}

// CancelCampaign stops a campaign, and cancels its open orders. Those that are sealed may still run.
func (c *Client) CancelCampaign(ctx context.Context, id string) (Campaign, error) {
	return fetch[Campaign](ctx, c, call{method: http.MethodPost, path: pathOf("campaigns", id, "cancel"), bulk: true})
}

// PrioritizeCampaign ranks a campaign and its queued orders anew. It is sent once, since a late copy could undo a later change.
func (c *Client) PrioritizeCampaign(ctx context.Context, id string, priority int) (Campaign, error) {
	return fetch[Campaign](ctx, c, call{method: http.MethodPut, path: pathOf("campaigns", id, "priority"), body: Ranking{priority}, once: true})
}

// PrioritizeOrder is PrioritizeCampaign for an order. One that is not queued comes back as it is.
func (c *Client) PrioritizeOrder(ctx context.Context, id string, priority int) (Order, error) {
	return fetch[Order](ctx, c, call{method: http.MethodPut, path: pathOf("orders", id, "priority"), body: Ranking{priority}, once: true})
}
