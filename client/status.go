package client

import (
	"context"
	"iter"
	"time"
)

// Status is the Accord as one replica sees it. It needs no quorum, so it can
// be had when nothing else can, and it may lag the leader.
type Status struct {
	Nation      int       `json:"nation"`
	Name        string    `json:"name,omitempty"`
	MissionTime time.Time `json:"mission_time"`
	Speed       float64   `json:"speed" doc:"Mission seconds to a wall second"`
	Ready       bool      `json:"ready"`
	Waiting     string    `json:"waiting,omitempty" doc:"Why the replica is not ready"`
	Halted      string    `json:"halted,omitempty" doc:"Why the nation has stopped granting"`
	RevokedOn   int       `json:"revoked_on,omitzero" doc:"On how many satellites the nation's mandate is revoked"`

	KeyMissingOn   int       `json:"key_missing_on,omitzero" doc:"On how many satellites the nation grants nothing, because its leader lacks the mandate's private key"`
	ClockAheadS    int64     `json:"clock_ahead_s,omitzero" doc:"How far this replica's machine is ahead of mission_time, if the two disagree"`
	OverruledUntil time.Time `json:"overruled_until,omitzero" doc:"An administrator has overruled a halt, and nothing halts the nation until then"`

	Life *Life `json:"life,omitempty" doc:"Only if the nation has lost a ledger"`

	OldestOrbitAgeS  int64 `json:"oldest_orbit_age_s" doc:"The list of orbits has each one's"`
	StaleOrbits      int   `json:"stale_orbits,omitzero" doc:"How many are over three days old"`
	ClosedSatellites int   `json:"closed_satellites,omitzero" doc:"How many are in a blackout now"`

	Raft      Raft       `json:"raft"`
	Feeds     Feeds      `json:"feeds" doc:"What this nation has published"`
	Partners  []Partner  `json:"partners"`
	AsksSent  uint64     `json:"asks_sent" doc:"By this replica since it started, one for each partner asked"`
	Incidents []Incident `json:"incidents,omitempty"`
}

// The states of a Life.
const (
	LifeAwaited    = "awaited"    // the ledger was restored, and the partners have yet to vote
	LifeBegun      = "begun"      // it grants
	LifeSuperseded = "superseded" // another ledger has taken this one's place
)

// A Life is how a ledger stands whose nation has lost one.
type Life struct {
	State    string    `json:"state" enum:"awaited,begun,superseded"`
	Key      []byte    `json:"key,omitempty" doc:"While it is awaited: the key that the partners must vote for"`
	BackupAt time.Time `json:"backup_at,omitzero" doc:"Left out if the ledger was made from nothing"`
	Began    time.Time `json:"began,omitzero"`
	Unknown  string    `json:"unknown" doc:"What this ledger can't find out, in words"`

	Mandate          uint32    `json:"mandate,omitzero" doc:"The one with which it began"`
	FirstSerial      uint64    `json:"first_serial,omitzero" doc:"Orders with lower serials came from the backup"`
	FrozenUntil      time.Time `json:"frozen_until,omitzero" doc:"Up to then, the nation uses its share of an hour only once every partner has shown that none of it was lent"`
	Unfenced         int       `json:"unfenced,omitzero" doc:"How many satellites have yet to report the new life. The nation only borrows there"`
	OpenBackupOrders int       `json:"open_backup_orders,omitzero" doc:"How many still wait for their satellites' word"`
}

// Raft is one replica's view of its nation's group.
type Raft struct {
	Replica   int    `json:"replica"`
	Replicas  int    `json:"replicas"`
	Leader    int    `json:"leader" doc:"-1 if none is known"`
	Term      uint64 `json:"term"`
	Committed uint64 `json:"committed"`
	Applied   uint64 `json:"applied"`
}

// Feeds says how far a nation's two logs reach. A mirror has caught up when its
// positions are those that the owner shows.
type Feeds struct {
	Authority uint64 `json:"authority"`
	Claims    uint64 `json:"claims"`
	Orders    uint64 `json:"orders" doc:"How many different orders the claims are about"`
	Deeds     uint64 `json:"deeds" doc:"The number of the last deed that the nation has given"`
}

// A Partner is another nation, as this replica sees it.
type Partner struct {
	Nation int    `json:"nation"`
	Name   string `json:"name,omitempty"`
	Link   string `json:"link" enum:"direct,relayed,none"`
	AgeMs  int64  `json:"age_ms" doc:"Wall time since the partner last vouched that this view was complete; -1 if it never has"`
	Feeds  Feeds  `json:"feeds" doc:"What is mirrored here"`

	AsksSent    uint64 `json:"asks_sent" doc:"To this partner, by this replica since it started"`
	ClockAheadS int64  `json:"clock_ahead_s,omitzero" doc:"How far the time that the partner tells is ahead of ours, if the two disagree"`
}

// An Incident is one kind of misconduct by one partner, however often it was seen.
type Incident struct {
	Nation int       `json:"nation"`
	Kind   string    `json:"kind" doc:"Such as forged, forked or malformed"`
	Detail string    `json:"detail" doc:"Of the latest case"`
	Count  int       `json:"count"`
	Last   time.Time `json:"last" doc:"Wall time"`
}

// Readiness is the body of /healthz and /readyz.
type Readiness struct {
	Ready   bool   `json:"ready"`
	Leader  bool   `json:"leader" doc:"Whether this replica leads its nation"`
	Waiting string `json:"waiting" doc:"Why it is not ready"`
}

// A Claim is what a nation may know of a partner's order. It has no target.
type Claim struct {
	Nation    int       `json:"nation"`
	Serial    uint64    `json:"serial"`
	State     State     `json:"state"`
	Satellite int       `json:"satellite"`
	Start     time.Time `json:"start"`
	DurationS int64     `json:"duration_s"`
	EnergyJ   int64     `json:"energy_j"`
	StorageMB int64     `json:"storage_mb"`
}

// A ClaimFilter narrows a list of partners' orders, which is sorted by nation
// and serial. Its zero value matches all.
type ClaimFilter struct {
	Nation, Satellite *int
	States            []State
	From, To          time.Time // the window touches this span
	Paging
}

// Status returns the view of whichever replica answers first.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return get[Status](ctx, c, "/v1/status", nil)
}

// A ClaimPage is part of the list of partners' orders.
type ClaimPage struct {
	Page[Claim]
	Unheard []int `json:"unheard,omitempty" doc:"Partners that this replica does not hear now. They may have orders that it can't list"`
}

// Claims returns one page of partners' orders from a replica's mirror.
func (c *Client) Claims(ctx context.Context, filter ClaimFilter) (ClaimPage, error) {
	q := query{}.number("nation", filter.Nation).number("satellite", filter.Satellite).
		states(filter.States).span(filter.From, filter.To)
	return fetch[ClaimPage](ctx, c, pageCall("/v1/claims", q, filter.Paging))
}

// AllClaims goes through every page.
func (c *Client) AllClaims(ctx context.Context, filter ClaimFilter) iter.Seq2[Claim, error] {
	return All(filter.Paging, func(paging Paging) (Page[Claim], error) {
		filter.Paging = paging
		page, err := c.Claims(ctx, filter)
		return page.Page, err
	})
}

// Claim returns one order of a partner's.
func (c *Client) Claim(ctx context.Context, nation int, serial uint64) (Claim, error) {
	return get[Claim](ctx, c, pathOf("claims", nation, serial), nil)
}
