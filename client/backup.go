package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"syscall"
	"time"

	"accord.example/boreal/client/backup"
)

const (
	// BackupHeader names a backup, so that its download can be resumed. A replica that can do so repeats it in the answer.
	BackupHeader = "Boreal-Backup"
	// BackupOffsetHeader asks for that backup from some byte on.
	BackupOffsetHeader = "Boreal-Backup-Offset"

	// A download counts as broken after a silence of brokenAfter, and is given up if resuming has failed for resumeWithin.
	// That outlasts the 30 s for which a replica may go on writing to the broken one, and take no other.
	brokenAfter, resumeWithin = 30 * time.Second, 45 * time.Second
)

// Backup copies a consistent snapshot of the nation's ledger to w. It returns nil only if w has all of it, by the backup's own checksums.
// If the connection breaks, it goes on from where it was, unless NoRetry is set.
func (c *Client) Backup(ctx context.Context, w io.Writer) (written int64, err error) {
	d := &download{client: c, ctx: ctx, name: rand.Text()}
	to, response, err := c.streamFrom(ctx, hasMajority, d.call())
	for CodeOf(err) == CodeUnavailable && !c.config.NoRetry { // as until a nation that has started has heard its stations
		select {
		case <-time.After(4 * retryPause):
		case <-ctx.Done():
			return 0, gaveUp(ctx, err)
		}
		to, response, err = c.streamFrom(ctx, hasMajority, d.call())
	}
	if err != nil {
		return 0, err
	}
	if d.body = response.Body; response.Header.Get(BackupHeader) == d.name && !c.config.NoRetry {
		d.from = to
	}
	defer func() { d.body.Close() }()
	copied := &endWatcher{to: w}
	err = backup.Check(io.TeeReader(d, copied))
	return copied.written, err
}

// A download reads a backup. Nothing is read beyond a backup's end, so even the end of an answer is a break.
type download struct {
	client *Client
	ctx    context.Context
	from   *replica // nil if the download can't be resumed
	name   string
	offset int64
	body   io.ReadCloser
}

func (d *download) call() call {
	return call{method: http.MethodGet, path: "/v1/backup", header: http.Header{BackupHeader: {d.name}, BackupOffsetHeader: {strconv.FormatInt(d.offset, 10)}}}
}

func (d *download) Read(p []byte) (int, error) {
	for until := (time.Time{}); ; {
		body := d.body
		watchdog := time.AfterFunc(brokenAfter, func() { body.Close() })
		n, broke := body.Read(p)
		if watchdog.Stop(); n > 0 || broke == nil {
			d.offset += int64(n)
			return n, nil
		}
		if until.IsZero() {
			until = time.Now().Add(resumeWithin)
		}
		if body.Close(); d.from == nil || d.ctx.Err() != nil {
			return 0, broke
		} else if err := d.resume(until); err != nil {
			return 0, fmt.Errorf("%w, and it could not be resumed: %v", broke, err)
		}
	}
}

// resume asks for the rest, until a replica has either sent it or shown that it can't.
func (d *download) resume(until time.Time) error {
	failure := errors.New("nothing more came")
	for time.Now().Before(until) {
		select {
		case <-time.After(4 * retryPause):
		case <-d.ctx.Done():
			return context.Cause(d.ctx)
		}
		ctx, cancel := context.WithCancel(d.ctx)
		watchdog := time.AfterFunc(time.Until(until), cancel)
		response, err := d.client.roundTrip(ctx, d.from, d.call(), nil)
		if failure = err; err == nil && response.StatusCode == http.StatusOK && response.Header.Get(BackupHeader) == d.name {
			watchdog.Stop()
			d.body = closer{response.Body, cancel}
			return nil
		}
		passing := !errors.Is(err, syscall.ECONNREFUSED) // a backup ends with its process
		if err == nil {
			body, _ := readAnswer(response) // its status says enough
			failure = cmp.Or(problemIn(response, body), errors.New("another replica answered"))
			passing = slices.Contains([]int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, response.StatusCode)
		}
		watchdog.Stop()
		if cancel(); !passing {
			break
		}
	}
	return failure
}

// A closer also ends its request's context.
type closer struct {
	io.ReadCloser
	cancel func()
}

func (c closer) Close() error {
	c.cancel()
	return c.ReadCloser.Close()
}
