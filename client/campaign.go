package client

import (
	"context"
	"iter"
	"net/http"
	"time"
)

// A CampaignRequest asks for images of a whole area, or of a place or an area again and again.
type CampaignRequest struct {
	ID        string    `json:"id" required:"false" doc:"The idempotency key, unique among the nation's campaigns: as an order's, but at most 96 bytes. A preview needs none"`
	Geometry  Geometry  `json:"geometry"`
	NotBefore time.Time `json:"not_before,omitzero" doc:"When the first round begins. Left out: now"`
	NotAfter  time.Time `json:"not_after,omitzero" doc:"When the last round ends, at most 366 days ahead. Left out, if it doesn't repeat: 72 hours after it begins"`
	EveryS    int64     `json:"every_s,omitzero" doc:"Image every scene once in each such period, of at least 600 s. Left out: once only"`
	SceneKm   float64   `json:"scene_km,omitzero" doc:"The side of a scene. From 1 to 200. Left out: 40"`
	Satellite *int      `json:"satellite,omitempty" doc:"Use only this imager"`
	DurationS int64     `json:"duration_s,omitzero" doc:"Of each scene. Left out: 4"`
	EnergyJ   int64     `json:"energy_j,omitzero" doc:"Of each scene. Left out, or 0: as for an order"`
	StorageMB int64     `json:"storage_mb,omitzero" doc:"Of each scene. Left out, or 0: as for an order"`
	Note      string    `json:"note,omitempty" doc:"Free text of at most 512 bytes, which its orders get too"`
	Label     string    `json:"label,omitempty" doc:"Its orders get it"`
	Priority  Priority  `json:"priority,omitempty" enum:"routine,urgent" doc:"Of its orders. Left out: routine"`
	Image

	MaxBorrowedS *int64 `json:"max_borrowed_s,omitempty" doc:"The most seconds of all its scenes that may be granted on borrowed quota. 0 forbids borrowing. Left out: no cap"`
}

// DefaultSceneKm is the side of a scene, unless its campaign says otherwise.
const DefaultSceneKm = 40

// CampaignState is where a campaign stands.
type CampaignState string

const (
	CampaignActive     CampaignState = "active"
	CampaignCancelling CampaignState = "cancelling" // it orders nothing more, but some of its orders have yet to end
	CampaignComplete   CampaignState = "complete"   // every scene is covered
	CampaignIncomplete CampaignState = "incomplete" // it has ended, and some are missing
	CampaignCancelled  CampaignState = "cancelled"
)

// Ended reports whether a campaign in this state has no open order, and will make none.
func (s CampaignState) Ended() bool {
	return s == CampaignComplete || s == CampaignIncomplete || s == CampaignCancelled
}

// A Campaign is a saved CampaignRequest and what has become of it. Its times, sizes and amounts are those in force.
type Campaign struct {
	CampaignRequest
	Nation   int           `json:"nation"`
	State    CampaignState `json:"state" enum:"active,cancelling,complete,incomplete,cancelled"`
	Reason   string        `json:"reason,omitempty" enum:"new_life" doc:"What cancelled it, if no desk did"`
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
	Pending int `json:"pending" doc:"Yet to be ordered, or to be ordered again"`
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
	Geometry     Geometry  `json:"geometry" doc:"As it was understood"`
	NotBefore    time.Time `json:"not_before"`
	NotAfter     time.Time `json:"not_after"`
	AreaKm2      float64   `json:"area_km2"`
	SceneKm      float64   `json:"scene_km"`
	Scenes       int       `json:"scenes" doc:"In one round"`
	Rounds       int       `json:"rounds"`
	Cost         Cost      `json:"cost" doc:"Of all rounds"`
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
	SceneCovered SceneStatus = "covered"
	ScenePlanned SceneStatus = "planned"
	ScenePending SceneStatus = "pending"
	SceneMissing SceneStatus = "missing"
)

// SceneProperties say what has become of a scene. A preview has only the first two.
type SceneProperties struct {
	Scene     int         `json:"scene"`
	Center    Point       `json:"center"`
	Status    SceneStatus `json:"status,omitempty" enum:"covered,planned,pending,missing"`
	Tries     int         `json:"tries,omitzero" doc:"How many orders it has had"`
	Order     string      `json:"order,omitempty" doc:"The id of the last"`
	Reason    string      `json:"reason,omitempty" doc:"Why that was refused, expired or was off time; or cancelled, data_lost, or out_of_time if it never had one"`
	Satellite *int        `json:"satellite,omitempty"`
	Start     time.Time   `json:"start,omitzero" doc:"Of its window, if it is planned or covered"`
	Due       time.Time   `json:"due,omitzero" doc:"When it will be ordered again"`
}

// A CampaignFilter narrows a list of campaigns. Its zero value matches all.
type CampaignFilter struct {
	State CampaignState
	Paging
}

// PreviewCampaign says what a campaign would order, and what that would cost.
func (c *Client) PreviewCampaign(ctx context.Context, request CampaignRequest) (Preview, error) {
	return fetch[Preview](ctx, c, call{method: http.MethodPost, path: "/v1/campaigns/preview", body: &request, bulk: true, onlyReads: true})
}

// StartCampaign saves a campaign, whose orders the node then makes. Unless an error is a *Problem below 500, it may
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

// AllCampaigns goes through every page. It ends with [ErrIncomplete] if the ledger may lack some.
func (c *Client) AllCampaigns(ctx context.Context, filter CampaignFilter) iter.Seq2[Campaign, error] {
	return All(filter.Paging, func(paging Paging) (Page[Campaign], error) {
		filter.Paging = paging
		return c.Campaigns(ctx, filter)
	})
}

// CancelCampaign stops a campaign, and cancels its open orders. Those that are sealed may still run.
// The campaign is cancelling until all have ended.
func (c *Client) CancelCampaign(ctx context.Context, id string) (Campaign, error) {
	return fetch[Campaign](ctx, c, call{method: http.MethodPost, path: pathOf("campaigns", id, "cancel"), bulk: true})
}
