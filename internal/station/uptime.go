package station

import (
	"context"

	"accord.example/boreal/internal/wire"
)

// Uptime gives a count of mission time that no setting of the station's clock moves.
func (s *Station) Uptime(context.Context, *wire.TimeRequest) (*wire.Count, error) {
	now, setting := s.clock.Read(), s.config.Clock.Setting()
	if now.Wall.Before(setting.Wall) {
		setting.Speed = 0 // a trial's clock has yet to start
	}
	return &wire.Count{Boot: s.run, SteadyMs: now.MissionMs - now.SetMs, Speed: setting.Speed}, nil
}
