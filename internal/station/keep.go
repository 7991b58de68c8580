package station

import (
	"context"

	"accord.example/boreal/internal/wire"
)

// Keep adds to the copy of the station's own nation.
func (s *Station) Keep(ctx context.Context, request *wire.KeepRequest) (*wire.Newest, error) {
	return s.keeper.Keep(ctx, request)
}

// Kept reads that copy back.
func (s *Station) Kept(ctx context.Context, request *wire.KeptRequest) (*wire.KeptPieces, error) {
	return s.keeper.Kept(ctx, request)
}
