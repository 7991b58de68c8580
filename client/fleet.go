package client

import (
	"context"
	"net/http"
	"time"
)

// A Satellite is one of the fleet, and where it is now.
type Satellite struct {
	Satellite  int     `json:"satellite"`
	Name       string  `json:"name,omitempty"`
	Kind       string  `json:"kind" enum:"imaging,relay"`
	EnergyJ    int64   `json:"energy_j" doc:"An hour's budget for all nations together"`
	StorageMB  int64   `json:"storage_mb" doc:"An hour's budget for all nations together"`
	Position   Point   `json:"position" doc:"[longitude, latitude] of the point beneath it"`
	AltitudeKm float64 `json:"altitude_km"`
	Retired    bool    `json:"retired,omitzero" doc:"It takes no more orders"`

	Sensor          Sensor `json:"sensor,omitempty" enum:"optical,radar" doc:"Left out for a relay, and for an ideal imager, which needs no light"`
	SlewS           int64  `json:"slew_s,omitzero" doc:"Every order claims so many seconds before its work"`
	LeastEnergyJS   int64  `json:"least_j_s,omitzero" doc:"The least energy of a second of work"`
	LeastStorageMBS int64  `json:"least_mb_s,omitzero" doc:"The least storage of a second of work"`
	SceneKm         int64  `json:"scene_km,omitzero" doc:"The side of the square that one image covers"`
}

// A Station is a ground station.
type Station struct {
	Station   int    `json:"station"`
	Name      string `json:"name,omitempty"`
	Nation    int    `json:"nation"`
	Position  Point  `json:"position" doc:"[longitude, latitude]"`
	Antennas  int    `json:"antennas"`
	Reachable bool   `json:"reachable"`

	Outages []Outage `json:"outages,omitempty" doc:"Those that are not over, for this nation's own stations"`
}

// An Outage is a span in which a station is closed. Its contacts move to the nation's other antennas.
type Outage struct {
	Start  time.Time `json:"start"`
	End    time.Time `json:"end,omitzero" doc:"Left out: until it is opened again"`
	Reason string    `json:"reason,omitempty"`
}

// Quota is who holds what of one satellite, as far as this nation knows.
type Quota struct {
	Satellite int         `json:"satellite"`
	Hours     []QuotaHour `json:"hours"`
}

// A QuotaHour is one hour of a satellite.
type QuotaHour struct {
	Hour    time.Time `json:"hour"`
	Nations []Holding `json:"nations"`
}

// A Holding is one nation's quota in one hour of one satellite.
type Holding struct {
	Nation  int     `json:"nation"`
	Frozen  bool    `json:"frozen,omitzero" doc:"Its mandate is revoked, so nobody can spend this"`
	Runs    []Run   `json:"runs"`
	Held    Amounts `json:"held"`
	Claimed Amounts `json:"claimed"`
	Free    Amounts `json:"free"`
}

// A Run is some seconds in a row with one holder and one epoch.
type Run struct {
	Start   time.Time `json:"start"`
	LengthS int64     `json:"length_s"`
	Epoch   uint32    `json:"epoch"`
}

// Amounts measures the three resources.
type Amounts struct {
	Seconds   int64 `json:"seconds"`
	EnergyJ   int64 `json:"energy_j"`
	StorageMB int64 `json:"storage_mb"`
}

// A Pass is a contact between a station and a satellite.
type Pass struct {
	Station   int       `json:"station"`
	Nation    int       `json:"nation" doc:"The station's owner"`
	Antenna   int       `json:"antenna"`
	Satellite int       `json:"satellite"`
	Cutoff    time.Time `json:"cutoff"`
	Start     time.Time `json:"start"`
	End       time.Time `json:"end"`
	Reachable bool      `json:"reachable" doc:"Whether this nation can reach the station now"`
	Segments  []int     `json:"segments,omitempty" doc:"Once the station has sealed: the nations whose segments are in"`
}

// A PassFilter narrows a list of passes, which is sorted by start.
type PassFilter struct {
	Satellite, Station *int
	From, To           time.Time // default: from now, for three hours
	Paging
}

// An Opportunity is a time when an imager sees a point.
type Opportunity struct {
	Satellite    int       `json:"satellite"`
	Start        time.Time `json:"start"`
	End          time.Time `json:"end"`
	Availability string    `json:"availability" enum:"own,borrow,none" doc:"On this nation's quota, would need borrowing, or can't be had"`
	Reason       string    `json:"reason,omitempty" doc:"What this nation's own quota lacks"`

	Sensor Sensor    `json:"sensor,omitempty" enum:"optical,radar"`
	Best   time.Time `json:"best" doc:"When the satellite is nearest to overhead"`
	View   View      `json:"view" doc:"The geometry at best"`
}

// A Search describes an order that one might send.
type Search struct {
	Target             Point
	From, To           time.Time // default: from now, for six hours
	DurationS          int64     // default 4
	EnergyJ, StorageMB int64
	Image
	Paging
}

// Satellites lists the fleet.
func (c *Client) Satellites(ctx context.Context) ([]Satellite, error) {
	return list[Satellite](ctx, c, "/v1/satellites")
}

// CloseStation closes one of this nation's stations. The same closing again changes nothing.
func (c *Client) CloseStation(ctx context.Context, station int, closing Closing) (Station, error) {
	return fetch[Station](ctx, c, call{method: http.MethodPost, path: pathOf("stations", station, "close"), body: closing})
}

// OpenStation lifts outages of one of this nation's stations.
func (c *Client) OpenStation(ctx context.Context, station int, opening Opening) (Station, error) {
	return fetch[Station](ctx, c, call{method: http.MethodPost, path: pathOf("stations", station, "open"), body: opening})
}

// Stations lists the ground stations.
func (c *Client) Stations(ctx context.Context) ([]Station, error) {
	return list[Station](ctx, c, "/v1/stations")
}

// Quota returns some hours of a satellite, starting with the one that holds
// from, or with the present one if from is zero.
func (c *Client) Quota(ctx context.Context, satellite int, from time.Time, hours int) (Quota, error) {
	return get[Quota](ctx, c, pathOf("satellites", satellite, "quota"),
		query{}.span(from, time.Time{}).amount("hours", int64(hours)))
}

// Passes returns one page of contacts.
func (c *Client) Passes(ctx context.Context, filter PassFilter) (Page[Pass], error) {
	q := query{}.number("satellite", filter.Satellite).number("station", filter.Station).span(filter.From, filter.To)
	return page[Pass](ctx, c, "/v1/passes", q, filter.Paging)
}

// Opportunities returns one page of the times when a point can be imaged: the earliest
// first, or with Prefer set to BestAngle the nearest to overhead.
func (c *Client) Opportunities(ctx context.Context, search Search) (Page[Opportunity], error) {
	q := query{}.degrees("lon", &search.Target[0]).degrees("lat", &search.Target[1]).span(search.From, search.To).
		amount("duration_s", search.DurationS).amount("energy_j", search.EnergyJ).amount("storage_mb", search.StorageMB).
		text("sensor", string(search.Sensor)).text("prefer", string(search.Prefer)).
		degrees("min_sun_deg", search.MinSunDeg).degrees("max_off_nadir_deg", search.MaxOffNadirDeg)
	return page[Opportunity](ctx, c, "/v1/opportunities", q, search.Paging)
}
