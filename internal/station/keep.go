package station

import (
	"context"

	"accord.example/boreal/internal/wire"
)

// Keep adds to the copy of the station's own nation.
func (s *Station) Keep(ctx context.Context, request *wire.KeepRequest) (*wire.Newest, error) {
	newest, err := s.keeper.Keep(ctx, request)
	if err != nil {
		return nil, err
	}
	newest.ClockS = s.clock.Now()
	return newest, nil
}

// Kept reads that copy back.
func (s *Station) Kept(ctx context.Context, request *wire.KeptRequest) (*wire.KeptPieces, error) {
	return s.keeper.Kept(ctx, request)
}
