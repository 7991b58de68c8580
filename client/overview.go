package client

import (
	"context"
	"time"
)

// Tracks is where the fleet will be for the next orbit or so, for drawing maps.
type Tracks struct {
	From       time.Time `json:"from"`
	StepS      int64     `json:"step_s"`
	Satellites [][]Point `json:"satellites" doc:"For each satellite, the [longitude, latitude] beneath it at each step"`
}

// Loans sums deeds.
type Loans struct {
	Loans   []Loan `json:"loans"`
	Partial bool   `json:"partial,omitzero" doc:"Some deeds may be left out: there were too many, or this replica has not kept a partner's oldest"`
}

// A Loan is all that one nation has given another. Quota that went back is a
// loan the other way.
type Loan struct {
	Giver    int `json:"giver"`
	Receiver int `json:"receiver"`
	Deeds    int `json:"deeds"`
	Amounts
	InTransit int `json:"in_transit" doc:"How many of the deeds the receiver is not known to have"`
}

// Tracks returns the fleet's ground tracks from now on.
func (c *Client) Tracks(ctx context.Context) (Tracks, error) {
	return get[Tracks](ctx, c, "/v1/tracks", nil)
}

// Loans returns who has lent how much to whom, as far as the nation knows.
func (c *Client) Loans(ctx context.Context) (Loans, error) {
	return get[Loans](ctx, c, "/v1/loans", nil)
}

// LoansBetween sums all the deeds for the whole days that a span touches.
func (c *Client) LoansBetween(ctx context.Context, from, to time.Time) (Loans, error) {
	return get[Loans](ctx, c, "/v1/loans", query{}.span(from, to))
}
