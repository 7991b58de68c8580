package node

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/node/peers"
	"accord.example/boreal/internal/platform/clock"
)

// A lineConn makes calls over whichever connection the leader's line to a station has. Every answer waits for the copy,
// so that too must leave a connection that has fallen silent, and go through a sibling if need be.
type lineConn struct {
	node    *Node
	station int
}

func (c lineConn) await(ctx context.Context) (*peers.StationConn, error) {
	for again := true; again; again = clock.Pause(ctx, 5*time.Millisecond) {
		if conn, ok := c.node.lineConns.Load(c.station); ok {
			return conn.(*peers.StationConn), nil
		}
	}
	return nil, ctx.Err()
}

func (c lineConn) Invoke(ctx context.Context, method string, request, answer any, options ...grpc.CallOption) error {
	conn, err := c.await(ctx)
	if err != nil {
		return err
	}
	return conn.Invoke(ctx, method, request, answer, options...)
}

func (c lineConn) NewStream(ctx context.Context, stream *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	conn, err := c.await(ctx)
	if err != nil {
		return nil, err
	}
	return conn.NewStream(ctx, stream, method, options...)
}
