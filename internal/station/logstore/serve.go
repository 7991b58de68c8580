package logstore

import (
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/headroom"
	"accord.example/boreal/internal/wire"
)

// Register serves the store to one nation's replicas.
func (s *Store) Register(server grpc.ServiceRegistrar, nation int) {
	wire.RegisterLogKeeperServer(server, service{store: s, nation: nation})
}

type service struct {
	wire.UnimplementedLogKeeperServer
	store  *Store
	nation int
}

func serve[Answer any](ctx context.Context, s service, do func(replica int) (*Answer, error)) (*Answer, error) {
	caller, ok := wire.Caller(ctx)
	if !ok || caller.Role != wire.Replica || caller.Nation != s.nation {
		return nil, status.Errorf(codes.PermissionDenied, "this station keeps no log for %v", caller)
	}
	switch answer, err := do(caller.Index); {
	case errors.Is(err, ErrReplaced):
		return nil, status.Error(codes.NotFound, err.Error())
	case errors.Is(err, headroom.ErrFull):
		return nil, status.Error(codes.ResourceExhausted, err.Error())
	case err != nil:
		return nil, status.Error(codes.DataLoss, err.Error())
	default:
		return answer, nil
	}
}

func (s service) Hold(ctx context.Context, offer *wire.LogOffer) (*wire.LogHolding, error) {
	return serve(ctx, s, func(replica int) (*wire.LogHolding, error) { return s.store.Hold(replica, offer) })
}

func (s service) ReadBase(ctx context.Context, wanted *wire.BaseRange) (*wire.BaseChunk, error) {
	return serve(ctx, s, func(int) (*wire.BaseChunk, error) { return s.store.ReadBase(wanted) })
}

func (s service) ReadLog(ctx context.Context, from *wire.LogCursor) (*wire.LogPieces, error) {
	return serve(ctx, s, func(int) (*wire.LogPieces, error) { return s.store.ReadLog(from) })
}
