package workload

import (
	"cmp"
	"time"
)

const maxFsyncMs = 1000

// ReplicaRoundTrip is that between two replicas of one nation.
func (h Header) ReplicaRoundTrip() time.Duration { return milliseconds(h.ReplicaRTTMs) }

// StationRoundTrip is that between a station and its own nation's replicas. A
// partner's way to the station adds the RoundTrip between the two nations.
func (h Header) StationRoundTrip(station int) time.Duration {
	if len(h.StationRTTMs) == 0 {
		return 0
	}
	if h.Keepers > 0 && station >= h.Stations { // it has no antenna, and is in another building, as each replica is
		return h.ReplicaRoundTrip()
	}
	amongItsNations := station / h.Nations
	return milliseconds(h.StationRTTMs[amongItsNations%len(h.StationRTTMs)])
}

// FlushDelay is added to every flush of a replica or a station.
func (h Header) FlushDelay() time.Duration { return milliseconds(h.FsyncMs) }

// InService sets the distances that a nation has in service: replicas at separate
// sites, and stations 20 to 300 ms away, with every tenth reached by satellite.
func (h *Header) InService() {
	h.ReplicaRTTMs, h.FsyncMs = 15, 4
	// Near and far alternate, so that a nation with few stations has some of each.
	h.StationRTTMs = []float64{160, 20, 300, 90, 600, 230, 55, 265, 125, 195}
}

func (h Header) checkDistances() error {
	err := cmp.Or(within("replica_rtt_ms", h.ReplicaRTTMs, 0, maxRTTMs), within("fsync_ms", h.FsyncMs, 0, maxFsyncMs))
	for _, rttMs := range h.StationRTTMs {
		err = cmp.Or(err, within("a station_rtt_ms", rttMs, 0, maxRTTMs))
	}
	return err
}

func milliseconds(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }
