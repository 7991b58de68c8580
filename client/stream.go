package client

// A proxy can end an answer that broke off as if it were whole. So each kind of answer is judged by its own bytes: a backup
// by its last block, an export by its last line, an event of a watch by its empty line, and any other by being whole JSON.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
)

// ErrCutShort means that an answer broke off before its end.
var ErrCutShort = errors.New("the answer is cut short")

// stream opens an answer of any length at a replica that passes a probe. It makes as many tries as there are replicas.
func (c *Client) stream(ctx context.Context, fit probe, path string) (*http.Response, error) {
	_, response, err := c.streamFrom(ctx, fit, call{method: http.MethodGet, path: path})
	return response, err
}

// streamFrom is stream for any call, and says which replica answered.
func (c *Client) streamFrom(ctx context.Context, fit probe, call call) (_ *replica, _ *http.Response, failure error) {
	for range c.replicas {
		to, err := c.find(ctx, fit)
		if err != nil {
			return nil, nil, err
		}
		response, err := c.roundTrip(ctx, to, call, nil)
		if err == nil {
			if response.StatusCode < 400 {
				return to, response, nil
			}
			body, broke := readAnswer(response)
			if err = errors.Join(broke, problemIn(response, body)); response.StatusCode < 500 && response.StatusCode != http.StatusTooManyRequests {
				return nil, nil, err
			}
		}
		if to.shun(); CodeOf(err) != "" || CodeOf(failure) == "" { // what a replica said tells more than that another is down
			failure = err
		}
	}
	return nil, nil, failure
}

// An endWatcher passes writes on, and notes what shows whether they were all of an export.
type endWatcher struct {
	to      io.Writer
	written int64
	quotes  int
	last    []byte
}

func (w *endWatcher) Write(data []byte) (int, error) {
	const kept = 8
	n, err := w.to.Write(data)
	w.written += int64(n)
	w.quotes += bytes.Count(data, []byte{'"'})
	w.last = append(w.last[max(len(w.last)-kept, 0):], data[max(len(data)-kept, 0):]...)
	return n, err
}

// endsExport reports whether the writes end as only a whole export does. A cell in quotes may hold an empty line too.
func (w *endWatcher) endsExport(format Format) bool {
	if format == GeoJSON {
		return bytes.HasSuffix(w.last, []byte("\n]}\n"))
	}
	return bytes.HasSuffix(w.last, []byte("\n\n")) && w.quotes%2 == 0
}
