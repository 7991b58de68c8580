package client

import (
	"context"
	"strconv"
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

	Sensor   Sensor `json:"sensor,omitempty" enum:"optical,radar" doc:"Left out for a relay, and for an ideal imager, which needs no light"`
	SlewS    int64  `json:"slew_s,omitzero" doc:"Every order takes so many seconds before its window, to turn"`
	LeastJS  int64  `json:"least_j_s,omitzero" doc:"The least energy for a second of work"`
	LeastMBS int64  `json:"least_mb_s,omitzero" doc:"The least storage for a second of work"`

	LastHeard    time.Time `json:"last_heard,omitzero" doc:"When a station within reach last said that it had answered. Left out: never"`
	MissedPasses int       `json:"missed_passes,omitzero" doc:"In how many contacts it has not answered since"`
	Silent       bool      `json:"silent,omitzero" doc:"It has stopped answering, so it is the last choice for a target"`

	RetiredAt time.Time `json:"retired_at,omitzero" doc:"If the partners have retired it: no window ends later"`
}

// A Station is a ground station.
type Station struct {
	Station   int    `json:"station"`
	Name      string `json:"name,omitempty"`
	Nation    int    `json:"nation"`
	Position  Point  `json:"position" doc:"[longitude, latitude]"`
	Antennas  int    `json:"antennas"`
	Reachable bool   `json:"reachable"`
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
	Nation    int     `json:"nation"`
	Frozen    bool    `json:"frozen,omitzero" doc:"Its mandate is revoked, so nobody can spend this"`
	Uncleared bool    `json:"uncleared,omitzero" doc:"A thief or a former life may have used this hour or given it away, so the nation counts none of it as held"`
	Runs      []Run   `json:"runs"`
	Held      Amounts `json:"held"`
	Claimed   Amounts `json:"claimed"`
	Free      Amounts `json:"free"`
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
	Silent       bool      `json:"silent,omitzero" doc:"The satellite has stopped answering, so an order would run only if it comes back"`
	Sensor       Sensor    `json:"sensor,omitempty" enum:"optical,radar"`
	Best         time.Time `json:"best" doc:"When the satellite is nearest to overhead"`
	View         View      `json:"view" doc:"At that moment"`
}

// A Search describes an order that one might send.
type Search struct {
	Target                  Point
	From, To                time.Time // default: from now, for six hours
	DurationS               int64     // default 4
	EnergyJ, StorageMB      int64     // default: as for an order
	ZeroEnergy, ZeroStorage bool      // as in a Request
	Priority                Priority  // likewise
	Image
	Paging
}

// Satellites lists the fleet.
func (c *Client) Satellites(ctx context.Context) ([]Satellite, error) {
	return list[Satellite](ctx, c, "/v1/satellites")
}

// Stations lists the ground stations.
func (c *Client) Stations(ctx context.Context) ([]Station, error) {
	return list[Station](ctx, c, "/v1/stations")
}

// StationsPage is Stations, and also says if they may be old.
func (c *Client) StationsPage(ctx context.Context) (Page[Station], error) {
	return get[Page[Station]](ctx, c, "/v1/stations", nil)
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

// Opportunities returns one page of the times when a point can be imaged, earliest first unless it prefers the best angle.
func (c *Client) Opportunities(ctx context.Context, search Search) (Page[Opportunity], error) {
	q := query{}.text("lon", strconv.FormatFloat(search.Target[0], 'f', -1, 64)).
		text("lat", strconv.FormatFloat(search.Target[1], 'f', -1, 64)).span(search.From, search.To).
		amount("duration_s", search.DurationS).text("sensor", string(search.Sensor)).text("prefer", string(search.Prefer)).
		degrees("min_sun_deg", search.MinSunDeg).degrees("max_off_nadir_deg", search.MaxOffNadirDeg).text("priority", string(search.Priority))
	for name, amount := range map[string]*int64{"energy_j": stated(search.EnergyJ, search.ZeroEnergy), "storage_mb": stated(search.StorageMB, search.ZeroStorage)} {
		if amount != nil {
			q = q.text(name, strconv.FormatInt(*amount, 10))
		}
	}
	return page[Opportunity](ctx, c, "/v1/opportunities", q, search.Paging)
}
