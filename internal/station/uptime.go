package station

import (
	"context"

	"accord.example/boreal/internal/wire"
)

// Uptime gives a count of mission time that no setting of the station's clock moves.
func (s *Station) Uptime(context.Context, *wire.TimeRequest) (*wire.Count, error) {
	pace, now := s.config.Clock.Pace(), s.clock.Read()
	return &wire.Count{Boot: s.run, SteadyMs: now.MissionMs - now.SetMs, Speed: pace}, nil
}
