package client

import (
	"context"
	"net/http"
	"time"
)

// A FleetProposal asks the partners to add or retire satellites.
type FleetProposal struct {
	Add      []NewSatellite `json:"add,omitempty" maxItems:"100"`
	Retire   []int          `json:"retire,omitempty" maxItems:"5000"`
	RetireAt time.Time      `json:"retire_at,omitzero" doc:"No window on those ends later. Left out: the first full hour beyond the horizon"`
	Reason   string         `json:"reason,omitempty" maxLength:"200" doc:"For the partners to read"`
}

// A NewSatellite describes one that is to be added.
type NewSatellite struct {
	Elements string           `json:"elements" doc:"Its orbit, as the text of one TLE or OMM"`
	Name     string           `json:"name,omitempty" doc:"Left out: as in the elements"`
	Kind     string           `json:"kind,omitempty" enum:"imaging,relay" doc:"Left out: imaging"`
	Sensor   string           `json:"sensor,omitempty" enum:"optical,radar,none" doc:"Left out: optical for an imager, unless no imager of the fleet has a sensor"`
	Model    map[string]int64 `json:"model,omitempty" doc:"Budgets and hardware, under their names in the charter's models. Left out: the reference ones of its kind"`
	Pilot    *int             `json:"pilot,omitempty" doc:"The nation that flies it. Left out: the one that proposes"`
	Address  string           `json:"address" doc:"host:port, for the stations"`
	Key      []byte           `json:"key" doc:"Its public key"`
	SealKey  []byte           `json:"seal_key" doc:"The key to which targets are encrypted"`
}

// A FleetChange is a proposal, and what has become of it.
type FleetChange struct {
	ID       string           `json:"id"`
	Number   uint32           `json:"number" doc:"Counts the fleet's changes. Once one with this number has carried, the others are dropped"`
	Add      []AddedSatellite `json:"add,omitempty"`
	Retire   []int            `json:"retire,omitempty"`
	RetireAt time.Time        `json:"retire_at,omitzero"`
	Reason   string           `json:"reason,omitempty"`

	Carried       bool   `json:"carried"`
	Voters        []int  `json:"voters,omitempty" doc:"While it is open"`
	Needed        int    `json:"needed" doc:"How many votes it takes"`
	SignersNeeded int    `json:"signers_needed" doc:"How many nations must be in touch to sign it, once it has its votes"`
	Signers       []int  `json:"signers,omitempty" doc:"Once it has carried"`
	Place         uint64 `json:"place,omitzero" doc:"In the Accord's sequence of rulings, once it has carried"`
}

// An AddedSatellite is a NewSatellite as the partners vote on it.
type AddedSatellite struct {
	Satellite      int              `json:"satellite" doc:"The number that it has, or will have"`
	Name           string           `json:"name"`
	Kind           string           `json:"kind"`
	Sensor         string           `json:"sensor,omitempty"`
	Model          map[string]int64 `json:"model"`
	Pilot          int              `json:"pilot"`
	Address        string           `json:"address"`
	Key            []byte           `json:"key"`
	SealKey        []byte           `json:"seal_key"`
	InclinationDeg float64          `json:"inclination_deg"`
	RevsPerDay     float64          `json:"revs_per_day"`
}

// ProposeFleetChange puts a change to the partners, with this nation's vote for it.
func (c *Client) ProposeFleetChange(ctx context.Context, proposal FleetProposal) (FleetChange, error) {
	return fetch[FleetChange](ctx, c, call{method: http.MethodPost, path: "/v1/fleet-changes", body: proposal, once: true})
}

// VoteOnFleet gives this nation's yes to a change. That takes the place of its vote for any other open one.
func (c *Client) VoteOnFleet(ctx context.Context, changeID string) (FleetChange, error) {
	return fetch[FleetChange](ctx, c, call{method: http.MethodPost, path: pathOf("fleet-changes", changeID, "votes")})
}

// FleetChanges lists those that have carried, in order, and then the open ones.
func (c *Client) FleetChanges(ctx context.Context) ([]FleetChange, error) {
	return list[FleetChange](ctx, c, "/v1/fleet-changes")
}
