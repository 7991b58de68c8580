package node

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/node/timing"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

func newRecorder(config Config) (*timing.Recorder, error) {
	var names []string
	for _, nation := range config.Charter.Nations {
		names = append(names, nation.Name)
	}
	return timing.NewRecorder(timing.Config{Nation: config.Nation, Replica: config.Replica, Names: names, Endpoint: config.TracesEndpoint, Log: config.Log})
}

// ranOutOfTime tells an error after which an order may be saved from one that turned it away.
func ranOutOfTime(err error) bool {
	if quorum, ok := errors.AsType[*QuorumError](err); ok {
		return !quorum.TurnedAway
	}
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ledger.ErrUndecided) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}

// Timing says where an order's wait went, if any replica remembers. silent has the replicas that did not answer.
func (n *Node) Timing(ctx context.Context, o *ledger.Order) (_ *timing.Timing, silent []int) {
	return n.timings.Find(ctx, timing.KeyOf(o), len(n.charter.Nations[n.Nation()].Replicas),
		func(ctx context.Context, member int, request *wire.TimingRequest) (*wire.KeptTiming, error) {
			conn, err := n.dialSibling(member)
			if err != nil {
				return nil, err
			}
			defer conn.Close()
			return wire.NewSiblingClient(conn).Timing(ctx, request)
		})
}

func (s siblingService) Timing(ctx context.Context, request *wire.TimingRequest) (*wire.KeptTiming, error) {
	if _, err := s.node.sibling(ctx); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	return s.node.timings.Serve(request), nil
}
