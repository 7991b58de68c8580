package client

import (
	"context"
	"net/http"
	"time"
)

// A Closing asks to close a satellite or a station, for at least ten minutes.
type Closing struct {
	Start  time.Time `json:"start,omitzero" doc:"Left out: now"`
	End    time.Time `json:"end,omitzero" doc:"Left out: until it is opened again"`
	Reason string    `json:"reason,omitempty" doc:"For every nation to read: at most 200 bytes"`
}

// An Opening says which blackouts or outages to lift.
type Opening struct {
	At   time.Time `json:"at,omitzero" doc:"Lift those that hold this time. Left out: all"`
	Only *Closure  `json:"only,omitempty" doc:"Lift no other than this one, as it is listed"`
}

// A Blackout is a span in which a satellite is closed to all orders.
type Blackout struct {
	Satellite int `json:"satellite"`
	Closure
}

// An Outage is a span in which a station has no contacts.
type Outage struct {
	Station int `json:"station"`
	Closure
}

// A Closure is what blackouts and outages have in common.
type Closure struct {
	Nation int       `json:"nation" doc:"Who announced it: the satellite's pilot, or the station's owner"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end,omitzero" doc:"Left out: until it is opened again"`
	Reason string    `json:"reason,omitempty"`
}

// Blackouts lists those that this nation has heard of and that are not over, by satellite and start.
func (c *Client) Blackouts(ctx context.Context) ([]Blackout, error) {
	return list[Blackout](ctx, c, "/v1/blackouts")
}

// Outages is Blackouts for every nation's stations.
func (c *Client) Outages(ctx context.Context) ([]Outage, error) {
	return list[Outage](ctx, c, "/v1/outages")
}

// CloseSatellite closes one that this nation pilots, and returns its blackouts. The same closing again changes nothing.
func (c *Client) CloseSatellite(ctx context.Context, satellite int, closing Closing) ([]Blackout, error) {
	return postForList[Blackout](ctx, c, pathOf("satellites", satellite, "close"), closing)
}

// OpenSatellite lifts blackouts, and returns those that remain.
func (c *Client) OpenSatellite(ctx context.Context, satellite int, opening Opening) ([]Blackout, error) {
	return postForList[Blackout](ctx, c, pathOf("satellites", satellite, "open"), opening)
}

// CloseStation closes one of this nation's, and returns its outages. The same closing again changes nothing.
func (c *Client) CloseStation(ctx context.Context, station int, closing Closing) ([]Outage, error) {
	return postForList[Outage](ctx, c, pathOf("stations", station, "close"), closing)
}

// OpenStation lifts outages, and returns those that remain.
func (c *Client) OpenStation(ctx context.Context, station int, opening Opening) ([]Outage, error) {
	return postForList[Outage](ctx, c, pathOf("stations", station, "open"), opening)
}

func postForList[T any](ctx context.Context, c *Client, path string, body any) ([]T, error) {
	page, err := fetch[Page[T]](ctx, c, call{method: http.MethodPost, path: path, body: body})
	return page.Items, err
}

// An Orbit is the elements by which this nation plans for one satellite.
type Orbit struct {
	Satellite int       `json:"satellite"`
	Name      string    `json:"name"`
	Pilot     int       `json:"pilot" doc:"The nation that publishes its elements and blackouts"`
	Source    string    `json:"source" enum:"charter,pilot,own" doc:"Where the elements came from. Own ones were loaded here, and are for this nation alone"`
	Epoch     time.Time `json:"epoch"`
	AgeS      int64     `json:"age_s" doc:"Mission time since the epoch"`
	Stale     bool      `json:"stale,omitzero" doc:"They are over three days old"`
}

// MaxOrbitBytes bounds the text of an OrbitFile.
const MaxOrbitBytes = 16 << 20

// An OrbitFile is fresh elements for some satellites.
type OrbitFile struct {
	Text  string `json:"text" doc:"TLEs, or OMMs as JSON, XML, CSV or keyword = value: at most 16 MiB. Each goes to the satellite that has its name"`
	Force bool   `json:"force,omitzero" doc:"Take elements even if they are older than those in use, or implausibly far from them"`
}

// What can become of one satellite's elements.
const (
	OrbitPublished = "published" // this nation is the pilot, so they go to every nation
	OrbitLoaded    = "loaded"    // they are for this nation's own use
	OrbitUnchanged = "unchanged" // these, or newer ones, were in use already
	OrbitRefused   = "refused"
)

// An OrbitResult says what became of one satellite's elements.
type OrbitResult struct {
	Satellite int       `json:"satellite"`
	Name      string    `json:"name"`
	Epoch     time.Time `json:"epoch"`
	Outcome   string    `json:"outcome" enum:"published,loaded,unchanged,refused"`
	Reason    string    `json:"reason,omitempty" doc:"Why they were not taken"`
	MovedKm   float64   `json:"moved_km" doc:"How far from these the elements in use had the satellite, at their epoch"`
}

// OrbitResults answers an OrbitFile.
type OrbitResults struct {
	Results []OrbitResult `json:"results" doc:"By satellite. Of several entries for one, the newest counts"`
	Unknown int           `json:"unknown,omitzero" doc:"How many entries named no satellite of the fleet, and were passed over"`
	Absent  int           `json:"absent,omitzero" doc:"How many satellites of the fleet had no entry"`
}

// Orbits lists every satellite's elements, with their age and its pilot.
func (c *Client) Orbits(ctx context.Context) ([]Orbit, error) {
	return list[Orbit](ctx, c, "/v1/orbits")
}

// LoadOrbits gives the nation fresh elements. A file that can't be read is an error, and changes
// nothing. Otherwise each satellite's elements are taken or refused by themselves.
func (c *Client) LoadOrbits(ctx context.Context, file OrbitFile) (OrbitResults, error) {
	return fetch[OrbitResults](ctx, c, call{method: http.MethodPost, path: "/v1/orbits", body: file, bulk: true, upload: true})
}
