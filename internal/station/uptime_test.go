package station_test

import (
	"testing"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

// A replica carries a count forward at its speed, and would take that for time which it had lost.
func TestAStationsUptimeHasNoSpeedUntilATrialsClockStarts(t *testing.T) {
	r := newRig(t)
	r.startStation(clock.Fixed(clock.Setting{Mission: r.charter.Start, Wall: time.Now().Add(time.Hour), Speed: 60}))
	conn := r.dial(wire.Identity{Role: wire.Replica}, r.keys.Replicas[0][0], wire.Identity{Role: wire.Station})
	if count := must(wire.NewStationClient(conn).Uptime(t.Context(), new(wire.TimeRequest), grpc.WaitForReady(true))); count.Speed != 0 || count.Boot == 0 {
		t.Errorf("it says %v", count)
	}
}
