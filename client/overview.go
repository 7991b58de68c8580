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

// Loans sums the deeds for the present hour and later ones.
type Loans struct {
	Loans   []Loan `json:"loans"`
	Partial bool   `json:"partial,omitzero" doc:"There were too many deeds, and the furthest are left out"`

	Incomplete string `json:"incomplete,omitempty" doc:"Why the sums may lack deeds that the nation had saved. Absent if they are whole"`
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
