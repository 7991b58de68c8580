package replica

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/replica/replicapb"
)

const stateBytes = 1 << 20

// leaveBehind stops replica 2, and has the others go beyond the end of its log. They then dial it with the given options.
func (g *group) leaveBehind(options func(from int) []grpc.DialOption) {
	for member := range 2 {
		g.stop(member)
		g.start(member, func(c *Config) {
			near := c.Dial
			c.Dial = func(to int) (*grpc.ClientConn, error) {
				if to != 2 {
					return near(to)
				}
				return dialAs(member, "passthrough:///"+strconv.Itoa(to), options(member)...)
			}
		})
		g.awaitReady(g.all()...)
	}
	g.stop(2)
	g.awaitReady(0, 1)
	for i := range 16 {
		g.add(0, fmt.Sprintf("bulk%d %s", i, strings.Repeat("x", stateBytes/16)), 1)
	}
	pass(5 * time.Second)
}

func TestASnapshotCrossesAThinLinkThatKeepsBreakingAndTheStatusSaysHowFar(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		link := &memnet.Link{BitsS: 384e3}
		defer link.Break()
		g.leaveBehind(func(from int) []grpc.DialOption {
			return []grpc.DialOption{grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
				conn, err := g.network.dial(from, 2)
				if err != nil {
					return nil, err
				}
				return link.Over(conn), nil
			})}
		})
		g.start(2)
		shown := false
		for began := time.Now(); g.at(2).Status().Applied < g.at(0).Status().Applied; link.Break() {
			if pass(5 * time.Second); time.Since(began) > 2*link.Needs(stateBytes) {
				g.Fatalf("after %v, %s", time.Since(began), g.at(2).Status().Waiting)
			}
			shown = shown || strings.Contains(g.at(2).Status().Waiting, "MB so far")
		}
		g.awaitReady(2)
		if g.expect("bulk15", 1, 2); !shown {
			g.Error("the status never said how far the snapshot had got")
		}
	})
}

func TestAReplicaOfWire13IsSentASnapshot(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		var refused atomic.Bool
		g.leaveBehind(func(from int) []grpc.DialOption {
			return []grpc.DialOption{
				grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return g.network.dial(from, 2) }),
				grpc.WithStreamInterceptor(func(ctx context.Context, kind *grpc.StreamDesc, conn *grpc.ClientConn, method string, call grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
					if method == replicapb.Replica_Snapshot_FullMethodName {
						refused.Store(true)
						return nil, status.Error(codes.Unimplemented, "no such method")
					}
					return call(ctx, kind, conn, method, options...)
				}),
			}
		})
		g.start(2)
		g.awaitReady(2)
		if g.expect("bulk15", 1, 2); !refused.Load() {
			g.Error("it needed no snapshot")
		}
	})
}
