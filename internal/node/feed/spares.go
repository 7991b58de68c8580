package feed

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"accord.example/boreal/internal/world/msg"
)

// unusedFor is how long a connection that is no spare outlasts its last stream.
const unusedFor = 5 * time.Second

// A channel is a connection to one replica. It connects at first use, and again at the first use after it was hung up.
type channel struct {
	dial func() (*grpc.ClientConn, error)

	mu      sync.Mutex
	conn    *grpc.ClientConn
	streams int
	usedAt  time.Time // zero while it is hung up
}

// use needs mu.
func (c *channel) use() *grpc.ClientConn {
	c.usedAt = time.Now()
	return c.conn
}

func (c *channel) current() *grpc.ClientConn {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.use()
}

// connect begins to connect, if need be, and says how that stands.
func (c *channel) connect() connectivity.State {
	conn := c.current()
	state := conn.GetState()
	if state == connectivity.Idle {
		conn.Connect()
	}
	return state
}

func (c *channel) Invoke(ctx context.Context, method string, request, answer any, options ...grpc.CallOption) error {
	return c.current().Invoke(ctx, method, request, answer, options...)
}

// NewStream counts the stream as open until ctx ends.
func (c *channel) NewStream(ctx context.Context, kind *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	count := func(streams int) *grpc.ClientConn {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.streams += streams
		return c.use()
	}
	conn := count(1)
	context.AfterFunc(ctx, func() { count(-1) })
	return conn.NewStream(ctx, kind, method, options...)
}

func (c *channel) hangUpIfUnused() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.streams > 0 || c.usedAt.IsZero() || time.Since(c.usedAt) < unusedFor {
		return
	}
	if fresh, err := c.dial(); err == nil { // it worked for the same replica before
		go c.conn.Close()
		c.conn, c.usedAt = fresh, time.Time{}
	}
}

// keepSpares has a connection ready to the replica that each log would turn to next, which then takes one round trip and not four.
// A follower has one for each authority log, for when it leads. A leader has all, since only a relay's leader has that log's heartbeats.
func (f *Feed) keepSpares() {
	for _, nation := range f.partners() {
		for _, kind := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
			lines, wanted := f.lines[kind][nation], 2
			first := int(f.tracks[nation][kind].replica.Load())
			if kind == msg.Log_AUTHORITY {
				if first, wanted = f.firstSource(nation), 1; f.leading.Load() {
					wanted = len(lines)
				}
			}
			for i := range lines {
				if c := lines[(first+i)%len(lines)].channel; wanted == 0 {
					c.hangUpIfUnused()
				} else if c.connect() != connectivity.TransientFailure {
					wanted--
				}
			}
		}
	}
	for _, sibling := range f.siblings {
		sibling.channel.connect()
	}
}

// firstSource is the replica of a nation's that this one tries first. Readers differ in that, which spreads the work.
func (f *Feed) firstSource(nation int) int {
	return (f.self.Nation + f.self.Index) % len(f.config.Charter.Nations[nation].Replicas)
}

// worthCalling reports whether a call on a line might be answered. With mayWait, that may be after a handshake.
func (l *sourceConn) worthCalling(mayWait bool) bool {
	if l.channel == nil {
		return true
	}
	state := l.channel.connect()
	return state == connectivity.Ready || mayWait && state != connectivity.TransientFailure
}
