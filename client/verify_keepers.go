package client

import (
	"context"

	"github.com/go-json-experiment/json"
)

// A Verification tells of a ledger that was rebuilt from one of the nation's keepers, and found equal to a replica's.
type Verification struct {
	Station   int    `json:"station" doc:"The keeper, which is drawn at random"`
	BaseBytes uint64 `json:"base_bytes"`
	Entries   uint64 `json:"entries" doc:"Of the log, which were applied after the base"`
	Records   int    `json:"records" doc:"That were compared"`
	TookMs    int64  `json:"took_ms"`
}

// VerifyKeepers has a replica rebuild the ledger from a keeper. It fails unless that equals the replica's own. It may take minutes.
func (c *Client) VerifyKeepers(ctx context.Context) (done Verification, err error) {
	response, err := c.stream(ctx, hasMajority, "/v1/keepers/verification")
	if err != nil {
		return done, err
	}
	body, err := readAnswer(response)
	if err != nil {
		return done, err
	}
	return done, json.Unmarshal(body, &done)
}
