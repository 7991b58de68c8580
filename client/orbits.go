package client

import (
	"context"
	"net/http"
	"time"
)

// The reasons for which a granted order is spoiled, and for which it then expires.
const (
	ReasonBlackout  = "blackout"   // its satellite is closed in its window; also a reason for a refusal
	ReasonNewOrbit  = "new_orbit"  // by newer elements, its target is out of view or unlit in its window
	ReasonNoContact = "no_contact" // the passes were replanned, and none is left to send it up
)

// An Orbit is the elements by which this nation plans for one satellite.
type Orbit struct {
	Satellite int       `json:"satellite"`
	Name      string    `json:"name,omitempty"`
	Epoch     time.Time `json:"epoch"`
	AgeS      int64     `json:"age_s" doc:"Mission time since the epoch"`
	Stale     bool      `json:"stale,omitzero" doc:"It is over three days old"`
	Source    string    `json:"source" enum:"charter,pilot,own" doc:"Where the elements came from. Own ones were loaded here, and are for this nation's use alone"`

	Pilot       int    `json:"pilot" doc:"The nation that signs the satellite's flight notices"`
	Appointment uint32 `json:"appointment" doc:"1 for the pilot that the charter names"`
	Notice      uint64 `json:"notice,omitzero" doc:"The number of the newest flight notice that has reached this nation"`
	Refused     string `json:"refused,omitempty" doc:"Why the elements in that notice are not used"`
	Lied        bool   `json:"lied,omitzero" doc:"The pilot has signed two notices with one number"`
}

// An OrbitFile is fresh elements for some satellites.
type OrbitFile struct {
	Text  string `json:"text" doc:"TLEs, or OMMs as JSON, XML, CSV or keyword = value. Each goes to the satellite that has its name in the charter"`
	Force bool   `json:"force,omitzero" doc:"Take elements even if they are older than those in use, or implausibly far from them"`
}

// What can become of one satellite's elements.
const (
	OrbitPublished = "published" // this nation is the pilot, so they go to everyone in a flight notice
	OrbitLoaded    = "loaded"    // they are for this nation's own use
	OrbitUnchanged = "unchanged" // they were in use already
	OrbitRefused   = "refused"
)

// An OrbitResult says what became of one satellite's elements.
type OrbitResult struct {
	Satellite int       `json:"satellite"`
	Name      string    `json:"name"`
	Epoch     time.Time `json:"epoch"`
	Outcome   string    `json:"outcome" enum:"published,loaded,unchanged,refused"`
	Reason    string    `json:"reason,omitempty" doc:"Why they were refused"`
	MovedKm   float64   `json:"moved_km" doc:"How far the old elements were from these, at the new epoch"`
}

// OrbitResults answers an OrbitFile.
type OrbitResults struct {
	Results []OrbitResult `json:"results" doc:"In the file's order"`
	Unknown int           `json:"unknown,omitzero" doc:"How many entries named no satellite of the charter, and were passed over"`
}

// A Closing asks to close a satellite for a span of at least ten minutes.
type Closing struct {
	Start  time.Time `json:"start,omitzero" doc:"Left out: now"`
	End    time.Time `json:"end,omitzero" doc:"Left out: until it is opened again"`
	Reason string    `json:"reason,omitempty" doc:"For every nation to read: at most 64 bytes"`
}

// A Blackout is a span in which a satellite is closed to all orders.
type Blackout struct {
	Satellite int       `json:"satellite"`
	Pilot     int       `json:"pilot" doc:"The nation that closed it"`
	Start     time.Time `json:"start"`
	End       time.Time `json:"end,omitzero" doc:"Left out: until it is opened again"`
	Reason    string    `json:"reason,omitempty"`
	OnBoard   bool      `json:"on_board" doc:"The satellite has told this nation that it has the newest flight notice"`
	Expired   int       `json:"expired" doc:"How many of this nation's orders it has ended. Their reason is blackout"`
	Spoiled   int       `json:"spoiled" doc:"How many more lie in it. The satellite will end those that are sealed, unless it is opened first"`
}

// Orbits lists every satellite's orbit, with its age and its pilot.
func (c *Client) Orbits(ctx context.Context) ([]Orbit, error) {
	return list[Orbit](ctx, c, "/v1/orbits")
}

// LoadOrbits gives the nation fresh elements. A file that can't be read is an error, and changes
// nothing. Otherwise each satellite's elements are taken or refused by themselves.
func (c *Client) LoadOrbits(ctx context.Context, file OrbitFile) (OrbitResults, error) {
	return fetch[OrbitResults](ctx, c, call{method: http.MethodPost, path: "/v1/orbits", body: file, bulk: true})
}

// Blackouts lists those that this nation has heard of and that are not over, by satellite and start.
func (c *Client) Blackouts(ctx context.Context) ([]Blackout, error) {
	return list[Blackout](ctx, c, "/v1/blackouts")
}

// CloseSatellite closes a satellite of which this nation is the pilot. The same closing again
// changes nothing.
func (c *Client) CloseSatellite(ctx context.Context, satellite int, closing Closing) (Blackout, error) {
	return fetch[Blackout](ctx, c, call{method: http.MethodPost, path: pathOf("satellites", satellite, "close"), body: closing})
}

// An Opening says which of a satellite's blackouts to lift.
type Opening struct {
	At time.Time `json:"at,omitzero" doc:"Lift those that hold this time. Left out: all"`
}

// OpenSatellite lifts blackouts of a satellite of which this nation is the pilot, and returns those that remain.
func (c *Client) OpenSatellite(ctx context.Context, satellite int, opening Opening) ([]Blackout, error) {
	page, err := fetch[Page[Blackout]](ctx, c, call{method: http.MethodPost, path: pathOf("satellites", satellite, "open"), body: opening})
	return page.Items, err
}
