package wire

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"
)

const (
	// bulkBytes is more than a ping, a probe or a heartbeat brings at once, and less than a packet.
	bulkBytes = 256
	// crossingAtMost is how long one message may take. The largest needs that at 56 kbit/s.
	crossingAtMost = 5 * time.Minute
)

// An Inflow tells a stream that has fallen silent from one whose next message is crossing a thin
// link. gRPC shows a message only once it is whole, and heartbeats wait behind it.
type Inflow struct{ bulkAt atomic.Pointer[time.Time] }

// CallerInflow returns that of the connection whose call a server's handler is serving.
func CallerInflow(ctx context.Context) *Inflow {
	if from, ok := peer.FromContext(ctx); ok {
		if info, ok := from.AuthInfo.(callerInfo); ok {
			return info.inflow
		}
	}
	return new(Inflow)
}

// HeardAt returns when the connection's stream was last heard, given when its last whole message came.
func (i *Inflow) HeardAt(wholeAt time.Time) time.Time {
	at := i.bulkAt.Load()
	if at == nil || at.Before(wholeAt) {
		return wholeAt
	}
	return wholeAt.Add(min(at.Sub(wholeAt), crossingAtMost))
}

// A gauged connection goes below TLS, which also shows only whole records.
type gauged struct {
	net.Conn
	inflow *Inflow
}

func (c gauged) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if n >= bulkBytes {
		c.inflow.bulkAt.Store(new(time.Now()))
	}
	return n, err
}
