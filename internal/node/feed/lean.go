package feed

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/world/msg"
)

// A nation's replicas share one link to a partner, so a backlog of claims that each fetched for itself would cross it
// once for each. Where the link is what they wait for, one replica fetches the backlog, and the others lean on it: they read
// its mirror instead. One leans only while that is at least as quick as its own stream was. So a fetcher that
// is dead, frozen or slow is soon left for the next, and its siblings need no word of its health.

const (
	// leanAfter outlasts the time over which an owner spreads a backlog on purpose.
	leanAfter = longestSpread + longestSpread/5
	leanSlack = silence
)

var errLinkBound = errors.New("the link holds the backlog up")

// A crossing measures a backlog on one stream.
type crossing struct {
	began         time.Time
	took          time.Duration
	waited        time.Duration // for chunks, as against taking them in
	chunks, bytes int
}

// add notes a chunk that was waited for between two times. One that reaches its log's end ends the backlog.
func (c *crossing) add(chunk *msg.Chunk, asked, came time.Time) {
	if len(chunk.Entries) == 0 || isDated(chunk) {
		*c = crossing{}
		return
	}
	if c.chunks == 0 {
		c.began = asked
	}
	c.took = came.Sub(c.began)
	c.waited, c.chunks, c.bytes = c.waited+came.Sub(asked), c.chunks+1, c.bytes+chunk.SizeVT()
}

// linkBound reports whether the backlog has lasted for leanAfter, of which a third or more went on waiting.
func (c *crossing) linkBound() bool { return c.took > leanAfter && 3*c.waited > c.took }

// fetcher returns the sibling that fetches a log's backlog once so many have failed to, or nil if this replica does.
// All replicas try them in one order, and stop at themselves, so no two lean on each other.
func (fo *follower) fetcher(failed int) *line {
	f := fo.feed
	switch replica := (fo.log.Nation + failed) % (len(f.siblings) + 1); {
	case fo.log.Kind != msg.Log_CLAIMS || replica == f.self.Index:
		return nil
	case replica < f.self.Index:
		return f.siblings[replica]
	default:
		return f.siblings[replica-1]
	}
}

// lean reads the log from a fetcher, and reports whether that kept up with our own crossing to the backlog's end.
func (fo *follower) lean(ctx context.Context, fetcher *line, own crossing) bool {
	began, patience := time.Now(), leanSlack+own.took/time.Duration(own.chunks)
	call, hangUp := context.WithCancel(ctx)
	defer hangUp()
	watchdog := time.AfterFunc(patience, hangUp)
	defer watchdog.Stop()
	stream, err := fetcher.Follow(call, fo.cursor(), grpc.MaxCallRecvMsgSize(maxChunkMessageBytes))
	if err != nil {
		return false
	}
	for bytes := 0; ; {
		chunk, err := stream.Recv()
		if watchdog.Stop(); err != nil || len(chunk.Entries) == 0 {
			return err == nil
		}
		fo.track.expect(time.Now().Add(max(patience, backlogSilence)))
		if _, err := fo.hear(ctx, chunk, fo.feed.self.Nation, false); err != nil {
			return false
		}
		bytes += chunk.SizeVT()
		ahead := time.Duration(float64(own.took)*float64(bytes)/float64(own.bytes)) - time.Since(began)
		if ahead < -patience {
			return false
		}
		watchdog.Reset(patience)
	}
}

// expect lets the owner count as heard until some time, since its backlog is coming by way of a sibling.
// Otherwise relays would be asked for that backlog too.
func (t *track) expect(until time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.directUntil, t.until = until, until
}
