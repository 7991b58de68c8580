package client

import (
	"context"
	"net/http"
)

// Versions says which release a nation, its replicas and its partners run.
type Versions struct {
	Ledger   int       `json:"ledger" doc:"The version of the rules that the nation goes by"`
	Restarts uint64    `json:"restarts" doc:"How often an upgrade has restarted its replicas"`
	Replicas []Program `json:"replicas"`
	Wires    []int     `json:"wires" doc:"By nation, the newest version of signed records that it has said it reads"`
}

// A Program is what one replica runs.
type Program struct {
	Answers bool   `json:"answers"`
	Commit  string `json:"commit,omitempty"`
	Ledger  int    `json:"ledger,omitzero"`
}

// An UpgradeRequest restarts a nation's replicas.
type UpgradeRequest struct {
	Restarts uint64 `json:"restarts" doc:"As GET /v1/upgrade showed it. If there have been more since, nothing is restarted"`
}

// Versions says which release the nation, its replicas and its partners run.
func (c *Client) Versions(ctx context.Context) (Versions, error) {
	return get[Versions](ctx, c, "/v1/upgrade", nil)
}

// Upgrade restarts every replica as the program that is installed on its machine, and returns once the nation
// serves again. It then goes by the release that most of them run.
func (c *Client) Upgrade(ctx context.Context) (Versions, error) {
	before, err := c.Versions(ctx)
	if err != nil {
		return before, err
	}
	return fetch[Versions](ctx, c, call{method: http.MethodPost, path: "/v1/upgrade", body: UpgradeRequest{before.Restarts}, ownIDs: true})
}
