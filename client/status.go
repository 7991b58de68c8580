package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"
	"time"
)

// Status is the Accord as one replica sees it. It needs no quorum, so it can
// be had when nothing else can, and it may lag the leader.
type Status struct {
	Nation      int       `json:"nation"`
	Name        string    `json:"name,omitempty"`
	MissionTime time.Time `json:"mission_time"`
	TimeUnknown bool      `json:"time_unknown,omitzero" doc:"The replica has yet to learn the nation's time, so mission_time is only its machine's"`
	Speed       float64   `json:"speed" doc:"Mission seconds to a wall second"`
	Ready       bool      `json:"ready"`
	Waiting     string    `json:"waiting,omitempty" doc:"Why the replica is not ready"`
	Halted      string    `json:"halted,omitempty" doc:"Why the nation has stopped granting"`
	RevokedOn   int       `json:"revoked_on,omitzero" doc:"On how many satellites the nation's mandate is revoked"`

	KeyMissingOn    int   `json:"key_missing_on,omitzero" doc:"On how many satellites the nation grants nothing, because its leader lacks the mandate's private key"`
	PendingDeeds    int   `json:"pending_deeds,omitzero" doc:"How many of the nation's deeds are debited, and wait for their witnesses"`
	TooFewWitnesses bool  `json:"too_few_witnesses,omitzero" doc:"Too few of the nation's witnesses are heard, so it lends nothing and its gifts wait"`
	ClockLeadS      int64 `json:"clock_lead_s,omitzero" doc:"How far this machine's clock is ahead of the nation's time, if they disagree; negative if it is behind"`

	OrdersAwaitingLoans int       `json:"orders_awaiting_loans,omitzero" doc:"How many granted orders wait for a loan's countersignatures"`
	Earmarks            []Earmark `json:"earmarks,omitempty" deprecated:"true" doc:"Always absent"`

	StationsReached  int   `json:"stations_reached" doc:"How many stations, of any nation, can take its orders up"`
	StationsDown     []int `json:"stations_down,omitempty" doc:"The nation's own stations that its leader can't reach"`
	SilentSatellites []int `json:"silent_satellites,omitempty" doc:"Those that have stopped answering the stations"`

	ClosedSatellites []int `json:"closed_satellites,omitempty" doc:"Those that are in a blackout now"`
	ClosedStations   []int `json:"closed_stations,omitempty" doc:"Those of any nation that are in an announced outage now. They don't count as down"`
	StaleOrbits      int   `json:"stale_orbits,omitzero" doc:"How many satellites' elements are over three days old"`

	Raft      Raft       `json:"raft"`
	Copy      Copy       `json:"copy"`
	Keepers   Keepers    `json:"keepers,omitzero"`
	Life      Life       `json:"life,omitzero"`
	Feeds     Feeds      `json:"feeds" doc:"What this nation has published"`
	Partners  []Partner  `json:"partners"`
	AsksSent  uint64     `json:"asks_sent" doc:"By this replica since it started, one for each partner asked"`
	Incidents []Incident `json:"incidents,omitempty"`
}

// An Earmark was a hold on a lender's quota, which releases before ledger 45 could report.
type Earmark struct {
	Holder    int       `json:"holder"`
	Lender    int       `json:"lender"`
	Satellite int       `json:"satellite"`
	Hour      time.Time `json:"hour"`
	Since     time.Time `json:"since"`
}

// Raft is one replica's view of its nation's group.
type Raft struct {
	Replica   int    `json:"replica"`
	Replicas  int    `json:"replicas"`
	Leader    int    `json:"leader" doc:"-1 if none is known"`
	Term      uint64 `json:"term"`
	Committed uint64 `json:"committed"`
	Applied   uint64 `json:"applied"`
	Down      []int  `json:"down,omitempty" doc:"The other replicas that for five seconds have not answered this one, or not been up to date"`
	Pair      []int  `json:"pair,omitempty" doc:"The replicas that have paired up while the rest are away, if this one is among them. Any of them may restart, but none may stay down"`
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
	Ran       Ran       `json:"ran,omitempty" enum:"yes,no,partly,unknown" doc:"Whether it ran, once it has ended"`
	Reason    string    `json:"reason,omitempty" enum:"no_record,cut_short" doc:"Only for an expired order that may have run. Any other expired one did not"`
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
	Unheard []int     `json:"unheard,omitempty" doc:"Partners that this replica does not hear now, or whose news is over 5 s old. They may have orders that it can't list"`
	Partial []Partial `json:"partial,omitempty" doc:"Partners whose older orders this replica may lack, after a snapshot or past the retention"`
}

// A Partial says how far back a list of one partner's orders is whole.
type Partial struct {
	Nation    int       `json:"nation"`
	WholeFrom time.Time `json:"whole_from" doc:"No order is missing whose window starts then or later"`
}

// Claims returns one page of partners' orders from a replica's mirror.
func (c *Client) Claims(ctx context.Context, filter ClaimFilter) (ClaimPage, error) {
	q := query{}.number("nation", filter.Nation).number("satellite", filter.Satellite).
		states(filter.States).span(filter.From, filter.To)
	return fetch[ClaimPage](ctx, c, pageCall("/v1/claims", q, filter.Paging))
}

// AllClaims goes through every page. It ends with [ErrIncomplete] if any names a partner as Unheard or Partial.
func (c *Client) AllClaims(ctx context.Context, filter ClaimFilter) iter.Seq2[Claim, error] {
	return All(filter.Paging, func(paging Paging) (Page[Claim], error) {
		filter.Paging = paging
		page, err := c.Claims(ctx, filter)
		var doubts []string
		for _, nation := range page.Unheard {
			doubts = append(doubts, fmt.Sprintf("nation %d is not heard", nation))
		}
		for _, p := range page.Partial {
			doubts = append(doubts, fmt.Sprintf("nation %d may have more orders before %s", p.Nation, p.WholeFrom.Format(time.RFC3339)))
		}
		page.Incomplete = cmp.Or(page.Incomplete, strings.Join(doubts, "; "))
		return page.Page, err
	})
}

// Claim returns one order of a partner's.
func (c *Client) Claim(ctx context.Context, nation int, serial uint64) (Claim, error) {
	return get[Claim](ctx, c, pathOf("claims", nation, serial), nil)
}
