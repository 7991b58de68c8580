package station

import (
	"context"

	"accord.example/boreal/internal/wire"
)

// diskMigrations has nothing to change. Format 4 only keeps out an earlier release, which would read just the last piece of each flush.
var diskMigrations = map[string]func(map[string][]byte) error{"station 3": func(map[string][]byte) error { return nil }}

// Keep adds to the copy of the station's own nation.
func (s *Station) Keep(ctx context.Context, request *wire.KeepRequest) (*wire.Newest, error) {
	return s.keep(ctx, request)
}

// KeepAll does so from a stream.
func (s *Station) KeepAll(stream wire.Station_KeepAllServer) error {
	return s.keeper.ServeStream(stream, s.keep)
}

func (s *Station) keep(ctx context.Context, requests ...*wire.KeepRequest) (*wire.Newest, error) {
	newest, err := s.keeper.Keep(ctx, requests...)
	if err != nil {
		return nil, err
	}
	newest.ClockS, newest.Streams = s.clock.Now(), true
	return newest, nil
}

// Kept reads that copy back.
func (s *Station) Kept(ctx context.Context, request *wire.KeptRequest) (*wire.KeptPieces, error) {
	return s.keeper.Kept(ctx, request)
}

// KeptAll does so on a stream.
func (s *Station) KeptAll(stream wire.Station_KeptAllServer) error {
	return wire.ServeKept(stream, s.Kept)
}
