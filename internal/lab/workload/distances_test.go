package workload

import (
	"strings"
	"testing"
	"time"
)

const apart = `{"accord": {"nations": 2, "satellites": 6, "stations": 7, "speed": 60, "rtt_ms": 80, "mbit_s": 100, ` +
	`"replica_rtt_ms": 15, "station_rtt_ms": [20, 300, 600], "fsync_ms": 0.5}}
`

func TestStationsDistancesAreDealtInsideEachNation(t *testing.T) {
	w, err := Read(strings.NewReader(apart))
	if err != nil {
		t.Fatal(err)
	}
	h := w.Header
	for station, wantMs := range []time.Duration{20, 20, 300, 300, 600, 600, 20} {
		if got := h.StationRoundTrip(station); got != wantMs*time.Millisecond {
			t.Errorf("station %d is %v away, want %d ms", station, got, wantMs)
		}
	}
	if h.ReplicaRoundTrip() != 15*time.Millisecond || h.FlushDelay() != 500*time.Microsecond {
		t.Errorf("replicas are %v apart, and a flush takes %v", h.ReplicaRoundTrip(), h.FlushDelay())
	}
}

func TestAWrongDistanceIsRefusedWithItsCause(t *testing.T) {
	for _, c := range [][3]string{
		{`15`, `-1`, "replica_rtt_ms is -1"},
		{`600`, `60001`, "station_rtt_ms is 60001"},
		{`[20, 300, 600]`, `20`, "station_rtt_ms"},
		{`0.5`, `-4`, "fsync_ms is -4"},
	} {
		if _, err := Read(strings.NewReader(strings.Replace(apart, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s for %s: got %v, want an error about %s", c[1], c[0], err, c[2])
		}
	}
}
