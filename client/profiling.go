package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// A profile of some time lasts DefaultProfileS seconds, unless it is told otherwise.
const DefaultProfileS, MaxProfileS = 10, 300

// TakeProfile writes one of Go's runtime profiles of a replica: cpu, heap, goroutine, mutex or trace. endpoint is an index into
// Config.Endpoints, and only that one is tried. seconds may be 0. After an error, what was written is no profile.
func (c *Client) TakeProfile(ctx context.Context, endpoint int, kind string, seconds int, w io.Writer) (written int64, err error) {
	if endpoint < 0 || endpoint >= len(c.replicas) {
		return 0, fmt.Errorf("there is no replica %d among %d endpoints", endpoint, len(c.replicas))
	}
	path := pathOf("profiles", kind)
	if seconds != 0 {
		path += fmt.Sprint("?seconds=", seconds)
	}
	response, err := c.roundTrip(ctx, c.replicas[endpoint], call{method: http.MethodGet, path: path}, nil)
	if err != nil {
		return 0, err
	}
	if response.StatusCode != http.StatusOK {
		body, err := readAnswer(response)
		return 0, errors.Join(err, problemIn(response, body))
	}
	defer response.Body.Close()
	return io.Copy(w, response.Body)
}
