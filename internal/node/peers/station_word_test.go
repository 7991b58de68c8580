package peers

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/health"
)

func TestAStationThatItsNationMissesIsSeldomDialledUntilThatWordEnds(t *testing.T) {
	for _, next := range []StationSet{StationSet{}.With(1), nil} { // the nation hears its station again, or says nothing
		simulate(t, 2, nil, func(r *rig) {
			var word atomic.Pointer[StationSet]
			word.Store(new(StationSet{}))
			go clock.Every(r.Context(), health.TickEvery, func() { r.replicas[1][0].Vouch(*word.Load()) })
			var dials atomic.Int64
			path := r.replicas[0][0].sparing(1, func(context.Context) (net.Conn, error) {
				dials.Add(1)
				return nil, errors.New("refused")
			})
			go clock.Every(r.Context(), 250*time.Millisecond, func() { _, _ = path(r.Context()) })
			time.Sleep(3 * time.Second)
			dials.Store(0)
			if time.Sleep(time.Minute); dials.Load() < 5 || dials.Load() > 7 {
				r.Errorf("it was dialled %d times in a minute", dials.Load())
			}
			dials.Store(0)
			word.Store(&next)
			if time.Sleep(600 * time.Millisecond); dials.Load() == 0 {
				r.Errorf("it is not dialled, though the word is now %v", next)
			}
		})
	}
}
