package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/wire"
)

// Station 1 is lost, and station 2 has named its last contact. Then the leader stands still, and wakes to read an old heartbeat.
func TestALeaderThatHasStoodStillTrustsNoOldNewsOfStations(t *testing.T) {
	n, _ := firstOfThreeNations(t)
	synctest.Test(t, func(t *testing.T) {
		n.vigil = newVigil(3, 0, func(int) bool { return true })
		c := newCourier(n)
		tickFor := func(lasts time.Duration, heard ...int) (last *ledger.Tick) {
			for range lasts / tickInterval {
				time.Sleep(tickInterval)
				for _, station := range heard {
					c.lines[station].hear(&wire.FromStation{About: &wire.FromStation_Heartbeat{}, LastStart: int64(station)})
				}
				n.vigil.beat()
				last = c.survey()
			}
			return last
		}
		if tick := tickFor(time.Minute, 0, 2); len(tick.Doubted) > 0 || tick.LastStarts == nil {
			t.Fatalf("before the pause, a tick is %v", tick)
		}
		for pause := range 20 { // more than any nation's patience
			time.Sleep(3 * time.Second)
			if tick := tickFor(tickInterval, 0, 2); !slices.Equal(tick.Doubted, []int32{1, 2}) || tick.LastStarts != nil {
				t.Fatalf("the first tick after pause %d is %v", pause, tick)
			}
		}
		if tick := tickFor(hearAgainWithin-tickInterval, 0, 2); !slices.Contains(tick.Doubted, 1) {
			t.Errorf("while the lost station may still answer, a tick is %v", tick)
		}
		if tick := tickFor(hearAgainWithin, 0, 2); len(tick.Doubted) > 0 || tick.LastStarts == nil {
			t.Errorf("once it has had its time, a tick is %v", tick)
		}
	})
}
