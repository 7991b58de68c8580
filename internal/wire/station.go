package wire

import (
	"time"

	"accord.example/boreal/internal/platform/clock"
)

// StationHeartbeatEvery is how often a station and each owner send each other a heartbeat.
const StationHeartbeatEvery = 500 * time.Millisecond

// UntilStationHeartbeat returns the time until the next heartbeat on a station's streams, either way.
// Stations send theirs in a few groups. Waking for each stream alone costs too much processor time, and
// all at once would hold orders up.
func UntilStationHeartbeat(station int) time.Duration {
	const groups = 5
	return clock.UntilCommonBeat(StationHeartbeatEvery, time.Duration(station%groups)*StationHeartbeatEvery/groups)
}
