package client

import (
	"context"
	"net/http"
	"strconv"
)

// A Roster is one nation's replicas and stations.
type Roster struct {
	Nation   int      `json:"nation"`
	Version  int      `json:"version" doc:"0 while all are as the charter lists them"`
	Replicas []Listed `json:"replicas"`
	Stations []Listed `json:"stations"`
	Removed  []Listed `json:"removed,omitempty" doc:"The numbers and names of its former stations"`
	Changes  []string `json:"changes,omitempty" doc:"What each version changed, from version 1 on"`
}

// Listed is one replica or station of a roster.
type Listed struct {
	Number    int    `json:"number"`
	Name      string `json:"name,omitempty"`
	NoAntenna bool   `json:"no_antenna,omitzero" doc:"It is a station that only keeps its nation's copy"`
	Listing
}

// A Listing says where a process is found, and by which key it is known. In a change, what is left out stays as it is.
type Listing struct {
	Key     []byte `json:"key,omitempty" doc:"An Ed25519 public key"`
	Address string `json:"address,omitempty" doc:"host:port for other processes"`
	API     string `json:"api,omitempty" doc:"A replica's host:port for clients"`
}

// A NewStation is one that a nation adds.
type NewStation struct {
	Name     string  `json:"name"`
	Position Point   `json:"position"`
	MaskDeg  float64 `json:"mask_deg" doc:"The lowest elevation at which it can talk"`
	Antennas int32   `json:"antennas"`
	Key      []byte  `json:"key" doc:"An Ed25519 public key"`
	Address  string  `json:"address" doc:"host:port"`
}

// Heard says whether one replica or station has a nation's newest roster.
type Heard struct {
	Nation  int    `json:"nation" doc:"Whose process it is"`
	Role    string `json:"role" enum:"replica,station"`
	Number  int    `json:"number"`
	Answers bool   `json:"answers"`
	Current bool   `json:"current"`
	Rival   string `json:"rival,omitempty" doc:"What its roster of the nation has changed, and the nation's own has not"`
}

// SignedRosters is every nation's, as a charter's file keeps them.
type SignedRosters struct {
	Rosters    []byte `json:"rosters"`
	Incomplete string `json:"incomplete,omitempty" doc:"Why they may lack changes that the nation had confirmed"`
}

// RostersPage is Rosters, and also says if they may be old.
func (c *Client) RostersPage(ctx context.Context) (Page[Roster], error) {
	return get[Page[Roster]](ctx, c, "/v1/rosters", nil)
}

// Rosters lists every nation's, as far as this one has heard.
func (c *Client) Rosters(ctx context.Context) ([]Roster, error) {
	return list[Roster](ctx, c, "/v1/rosters")
}

// SignedRosters returns what a process needs in its charter's file to start with a key that the founders didn't list.
func (c *Client) SignedRosters(ctx context.Context) (SignedRosters, error) {
	return get[SignedRosters](ctx, c, "/v1/rosters/signed", nil)
}

// RosterHeard calls every replica and station, and says which have the nation's newest roster.
func (c *Client) RosterHeard(ctx context.Context) ([]Heard, error) {
	return list[Heard](ctx, c, "/v1/roster/heard")
}

// ChangeReplica gives one of the nation's replicas a new key or address. It is shut out until it is started with those.
func (c *Client) ChangeReplica(ctx context.Context, replica int, to Listing) (Roster, error) {
	return fetch[Roster](ctx, c, call{method: http.MethodPut, path: "/v1/roster/replicas/" + strconv.Itoa(replica), body: to})
}

// ChangeStation is ChangeReplica for a station.
func (c *Client) ChangeStation(ctx context.Context, station int, to Listing) (Roster, error) {
	return fetch[Roster](ctx, c, call{method: http.MethodPut, path: "/v1/roster/stations/" + strconv.Itoa(station), body: to})
}

// AddStation adds one to the nation's roster, which gives it its number.
func (c *Client) AddStation(ctx context.Context, station NewStation) (Roster, error) {
	return fetch[Roster](ctx, c, call{method: http.MethodPost, path: "/v1/roster/stations", body: station})
}

// RemoveStation ends one of the nation's stations for good, with all its contacts.
func (c *Client) RemoveStation(ctx context.Context, station int) (Roster, error) {
	return fetch[Roster](ctx, c, call{method: http.MethodDelete, path: "/v1/roster/stations/" + strconv.Itoa(station)})
}
