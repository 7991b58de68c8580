package client

import (
	"context"
	"net/http"
)

// A probe is the path of a read that shows a replica to be fit for a request.
type probe string

const (
	isReady probe = "/readyz"
	// hasMajority is answered by a replica that is in touch with its siblings, whatever the nation's stations do.
	hasMajority probe = "/v1/rosters"
)

// find returns a replica that has just passed a probe.
func (c *Client) find(ctx context.Context, fit probe) (*replica, error) {
	result := c.race(ctx, call{method: http.MethodGet, path: string(fit)}, nil)
	return result.from, result.err
}
