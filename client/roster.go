package client

import (
	"context"
	"net/http"
	"net/url"
)

// A Roster is a nation's own replicas and stations, which it changes with no vote.
type Roster struct {
	Nation     int             `json:"nation"`
	Generation int             `json:"generation" doc:"How many of the nation's charter keys were replaced before the one that signed it"`
	Version    int             `json:"version" doc:"Counts the changes under that key. 0 while all is as the charter says"`
	Replicas   []RosterReplica `json:"replicas"`
	Stations   []RosterStation `json:"stations"`
	MayAdd     int             `json:"may_add" doc:"How many more stations the nation may ever add"`
}

// A RosterReplica is one replica, as the roster has it.
type RosterReplica struct {
	Replica int    `json:"replica"`
	Address string `json:"address"`
	API     string `json:"api"`
	Key     []byte `json:"key"`
}

// A RosterStation is one station, as the roster has it.
type RosterStation struct {
	Station int    `json:"station"`
	Name    string `json:"name"`
	Address string `json:"address"`
	Key     []byte `json:"key"`
	Retired bool   `json:"retired"`
}

// A NewStation is one to add. It gets the nation's next number.
type NewStation struct {
	Name     string  `json:"name" doc:"One that no station has or had"`
	Position Point   `json:"position"`
	MaskDeg  float64 `json:"mask_deg" doc:"The lowest elevation at which it can talk"`
	Antennas int     `json:"antennas"`
	Address  string  `json:"address" doc:"host:port"`
	Key      []byte  `json:"key" doc:"Its public key, as boreal keys new prints it"`
}

// A StationChange replaces whatever it gives.
type StationChange struct {
	Key     []byte `json:"key,omitempty" doc:"A new public key"`
	Address string `json:"address,omitempty"`
}

// A ReplicaChange replaces whatever it gives.
type ReplicaChange struct {
	Key     []byte `json:"key,omitempty" doc:"A new public key"`
	Address string `json:"address,omitempty"`
	API     string `json:"api,omitempty"`
	Force   bool   `json:"force,omitempty" doc:"Go ahead though the other replicas are no majority just now"`
}

// A Hearing says which of one nation's processes have this nation's newest roster.
type Hearing struct {
	Nation   int     `json:"nation"`
	Replicas Hearers `json:"replicas"`
	Stations Hearers `json:"stations"`
}

// Hearers sorts some processes, by number.
type Hearers struct {
	Heard  []int `json:"heard"`
	Behind []int `json:"behind" doc:"They answer, and have an older roster"`
	Silent []int `json:"silent" doc:"They can't be reached, or answer without their present key"`
}

// A CharterFile is the founding charter, with every change that a replica has heard of.
type CharterFile struct {
	Edition int    `json:"edition" doc:"How many rulings it has"`
	Mark    string `json:"mark" doc:"Differs after any ruling or roster"`
	Text    string `json:"text,omitempty" doc:"A file for --charter. Left out if the mark is the one that was given"`
}

// Roster returns the nation's own.
func (c *Client) Roster(ctx context.Context) (Roster, error) {
	return fetch[Roster](ctx, c, call{method: http.MethodGet, path: "/v1/roster"})
}

// Hearings asks every replica and station of the Accord whether it has the nation's newest roster.
func (c *Client) Hearings(ctx context.Context) ([]Hearing, error) {
	page, err := fetch[Page[Hearing]](ctx, c, call{method: http.MethodGet, path: "/v1/roster/heard", bulk: true})
	return page.Items, err
}

// AddStation adds one of the nation's own. The same station again changes nothing.
func (c *Client) AddStation(ctx context.Context, station NewStation) (RosterStation, error) {
	return fetch[RosterStation](ctx, c, call{method: http.MethodPost, path: "/v1/stations", body: station})
}

// RetireStation takes one of the nation's own out of service for good.
func (c *Client) RetireStation(ctx context.Context, station int) (Roster, error) {
	return fetch[Roster](ctx, c, call{method: http.MethodPost, path: pathOf("stations", station, "retire")})
}

// ChangeStation replaces the key or the address of one of the nation's own.
func (c *Client) ChangeStation(ctx context.Context, station int, change StationChange) (Roster, error) {
	return fetch[Roster](ctx, c, call{method: http.MethodPost, path: pathOf("stations", station, "change"), body: change})
}

// ChangeReplica replaces a replica's key or addresses. It is shut out until it is started with them.
func (c *Client) ChangeReplica(ctx context.Context, replica int, change ReplicaChange) (Roster, error) {
	return fetch[Roster](ctx, c, call{method: http.MethodPost, path: pathOf("replicas", replica, "change"), body: change})
}

// Charter exports the charter. If known is its mark, the text is left out.
func (c *Client) Charter(ctx context.Context, known string) (CharterFile, error) {
	return fetch[CharterFile](ctx, c, call{method: http.MethodGet, path: "/v1/charter?known=" + url.QueryEscape(known), bulk: true})
}
