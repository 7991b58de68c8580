package client

import (
	"context"
	"net/http"
)

// An Upgrade says how far a nation is with one.
type Upgrade struct {
	Rules    int   `json:"rules" doc:"The version that the ledger goes by. No program of an earlier one can run it"`
	Replicas []int `json:"replicas" doc:"The version of each replica's program, or 0 for one that does not answer"`
}

// Upgrade returns the versions of the nation's rules and programs.
func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) {
	return get[Upgrade](ctx, c, "/v1/upgrade", nil)
}

// FinishUpgrade makes the nation go by the rules of the program that all its replicas run. There is no way back.
func (c *Client) FinishUpgrade(ctx context.Context) (Upgrade, error) {
	return fetch[Upgrade](ctx, c, call{method: http.MethodPost, path: "/v1/upgrade/finish", bulk: true})
}
