package drill

import (
	"fmt"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/workload"
)

// A grant is committed by two replicas, and then saved by a station: two round trips and two flushes, one after another.
func TestAGrantWaitsForTheDistancesInsideItsNation(t *testing.T) {
	for name, h := range map[string]workload.Header{
		"replicas": {ReplicaRTTMs: 60},
		"stations": {StationRTTMs: []float64{150}},
		"flushes":  {FsyncMs: 30},
		"all":      {ReplicaRTTMs: 30, StationRTTMs: []float64{50}, FsyncMs: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h.Nations, h.Replicas, h.Stations, h.Satellites, h.Speed = 1, 3, 1, 1, 1
			accord := launchtest.Start(t, launchConfig(&workload.Workload{Header: h}, t.TempDir(), ""))
			desk := launchtest.Client(t, accord, 0)
			least := h.ReplicaRoundTrip() + h.StationRoundTrip(0) + 2*h.FlushDelay()
			for i := range 5 {
				began := time.Now()
				order, err := desk.Submit(launchtest.Within(t, 45*time.Second), client.Request{ID: fmt.Sprint("o", i), Satellite: new(0)})
				if took := time.Since(began); err != nil || order.Window == nil || took < least {
					t.Fatalf("after %v, where a grant needs %v: %+v, %v", took, least, order, err)
				}
				t.Logf("granted in %v, of at least %v", time.Since(began), least)
			}
		})
	}
}
