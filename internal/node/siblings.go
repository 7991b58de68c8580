package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/wire"
)

// healthTimeout is waited out only for a sibling that hangs, and only after a crash.
const healthTimeout = 2 * time.Second

// A siblingService is what the nation's other replicas may call, apart from Raft and the mirror.
type siblingService struct {
	wire.UnimplementedSiblingServer
	node *Node
}

func (s siblingService) Serving(ctx context.Context, _ *wire.ServingRequest) (*wire.Health, error) {
	if _, err := s.node.sibling(ctx); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	return &wire.Health{
		Current: s.node.current(), Corroborated: s.node.CheckCorroborated() == nil, HeardEveryStation: s.node.HeardEveryStation(),
		ReadSinceStart: s.node.copy.ReadSinceStart(),
	}, nil
}

func (s siblingService) Time(ctx context.Context, _ *wire.TimeRequest) (*wire.Reading, error) {
	if _, err := s.node.sibling(ctx); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	return s.node.time.reading(), nil
}

// othersServe reports whether the siblings that are current are a majority by themselves.
func (n *Node) othersServe() bool {
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	members := len(n.charter.Nations[n.config.Nation].Replicas)
	var current atomic.Int32
	var asking sync.WaitGroup
	for member := range members {
		if member == n.config.Replica {
			continue
		}
		asking.Go(func() {
			conn, err := n.dialSibling(member)
			if err != nil {
				return
			}
			defer conn.Close()
			if health, _ := wire.NewSiblingClient(conn).Serving(ctx, new(wire.ServingRequest)); health.GetCurrent() {
				current.Add(1)
			}
		})
	}
	asking.Wait()
	return int(current.Load()) > members/2
}
