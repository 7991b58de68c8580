package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"time"
)

// A Deed moves quota within one hour of one satellite.
type Deed struct {
	Giver     int       `json:"giver"`
	Mandate   uint32    `json:"mandate"`
	Number    uint64    `json:"number" doc:"Counts the giver's deeds, from 1"`
	Receiver  int       `json:"receiver"`
	Satellite int       `json:"satellite"`
	Hour      time.Time `json:"hour"`
	Runs      []Run     `json:"runs,omitempty" doc:"The seconds that move, with the epochs that they rise to"`
	Seconds   int64     `json:"seconds"`
	EnergyJ   int64     `json:"energy_j"`
	StorageMB int64     `json:"storage_mb"`
	After     *DeedID   `json:"after,omitempty" doc:"The giver's last deed for this hour"`
	FundedBy  []DeedID  `json:"funded_by,omitempty" doc:"The credits that the giver needed"`
	Taken     time.Time `json:"taken,omitzero" doc:"In lists: when this nation took it in. At its giver that is the debit. Left out for deeds from before ledger 41"`
	InTransit bool      `json:"in_transit,omitzero" doc:"Debited, and the receiver is not known to have it yet"`
	Pending   bool      `json:"pending,omitzero" doc:"Only in its giver's list: it is debited, and waits for its witnesses to countersign it"`
}

// A DeedID names a deed for good.
type DeedID struct {
	Giver   int    `json:"giver"`
	Mandate uint32 `json:"mandate"`
	Number  uint64 `json:"number"`
}

// A DeedFilter narrows a list of deeds, which is sorted by hour and satellite.
// Its zero value matches all.
type DeedFilter struct {
	Giver, Receiver, Satellite *int
	Between                    *[2]int   // from either of two nations to the other
	From, To                   time.Time // the deed's hour touches this span
	InTransit                  bool
	Paging
}

// A Gift is quota given by hand: all of it moves, or none.
type Gift struct {
	ID        string    `json:"id" doc:"The idempotency key: the same gift again gets the same deed"`
	Receiver  int       `json:"receiver"`
	Satellite int       `json:"satellite"`
	Hour      time.Time `json:"hour" doc:"Any time in the hour"`
	Windows   []Window  `json:"windows,omitzero" doc:"Exactly these seconds"`
	Seconds   int64     `json:"seconds,omitzero" doc:"Or this many, of the node's choice"`
	EnergyJ   int64     `json:"energy_j,omitzero"`
	StorageMB int64     `json:"storage_mb,omitzero"`
}

// Policy limits what a nation lends when nobody is there to decide, and has its defaults.
type Policy struct {
	ReservePercent   int   `json:"reserve_percent" doc:"The part of its charter share that it never lends"`
	BarredPartners   []int `json:"barred_partners" required:"false"`
	BarredSatellites []int `json:"barred_satellites" required:"false"`
	RetentionS       int64 `json:"retention_s,omitzero" minimum:"1" doc:"How long ended orders and deeds are kept, and so how long an id stays a retry: 1 to 3,650 days. Left out: unchanged"`

	Acknowledge Acknowledge `json:"acknowledge,omitempty" enum:"now,in_turn" doc:"For orders that don't say. A new nation has now. Left out: unchanged"`

	Revision uint64 `json:"revision,omitzero" minimum:"1" doc:"Rises with each change, from 1. If it is given, only that revision is replaced, and any other is a conflict"`
}

// Deeds returns one page of the deeds that the nation knows of, between any partners.
func (c *Client) Deeds(ctx context.Context, filter DeedFilter) (Page[Deed], error) {
	q := query{}.number("giver", filter.Giver).number("receiver", filter.Receiver).
		number("satellite", filter.Satellite).flag("in_transit", filter.InTransit).span(filter.From, filter.To)
	if pair := filter.Between; pair != nil {
		q.text("between", fmt.Sprintf("%d,%d", pair[0], pair[1]))
	}
	return page[Deed](ctx, c, "/v1/deeds", q, filter.Paging)
}

// AllDeeds goes through every page. It ends with [ErrIncomplete] if the ledger may lack some.
func (c *Client) AllDeeds(ctx context.Context, filter DeedFilter) iter.Seq2[Deed, error] {
	return All(filter.Paging, func(paging Paging) (Page[Deed], error) {
		filter.Paging = paging
		return c.Deeds(ctx, filter)
	})
}

// Give hands quota to a partner, once however often the gift's ID is sent.
func (c *Client) Give(ctx context.Context, gift Gift) (Deed, error) {
	return fetch[Deed](ctx, c, call{method: http.MethodPost, path: "/v1/deeds", body: gift})
}

// Policy returns the nation's lending policy.
func (c *Client) Policy(ctx context.Context) (Policy, error) {
	return get[Policy](ctx, c, "/v1/policy", nil)
}

// SetPolicy replaces the nation's lending policy. It is sent once only, lest a
// late copy undo a newer policy.
func (c *Client) SetPolicy(ctx context.Context, policy Policy) (Policy, error) {
	return c.SetPolicyFields(ctx, policy)
}

// SetsHeader names the fields that a policy with a revision is meant to set.
const SetsHeader = "Boreal-Sets"

// SetPolicyFields is SetPolicy for a policy that was read, and is sent back with its revision. The fields with
// the given JSON names count as set even if they don't change, so that nothing which a recovery reads later undoes them.
func (c *Client) SetPolicyFields(ctx context.Context, policy Policy, fields ...string) (Policy, error) {
	header := http.Header{}
	if len(fields) > 0 {
		header.Set(SetsHeader, strings.Join(fields, ","))
	}
	return fetch[Policy](ctx, c, call{method: http.MethodPut, path: "/v1/policy", body: policy, once: true, header: header})
}
