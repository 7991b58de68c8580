package client

import (
	"context"
	"net/http"
)

// MaxAllOrNothing is the most requests that SubmitAllOrNothing takes.
const MaxAllOrNothing = 100

// SubmitAllOrNothing has all of some orders granted in one commit, or all refused. Every result has an Order.
// To ask again, send the same requests in the same order.
func (c *Client) SubmitAllOrNothing(ctx context.Context, requests []Request) ([]Result, error) {
	answer, err := fetch[Results](ctx, c, call{method: http.MethodPost, path: "/v1/batches", body: Batch{Orders: requests, AllOrNothing: true}, bulk: true, ownIDs: true})
	return answer.Results, err
}

// DryRun returns what a batch would get now, and changes nothing.
func (c *Client) DryRun(ctx context.Context, batch Batch) ([]Result, error) {
	answer, err := fetch[Results](ctx, c, call{method: http.MethodPost, path: "/v1/dry-runs", body: batch, bulk: true, onlyReads: true})
	return answer.Results, err
}
