package node

import (
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/wire"
)

func TestTheTrueTimeIsWithinTheDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		replicas     int
		aheadS       []int64 // of each sibling that has been heard
		lagS, doubtS int64
	}{
		"one behind, of three":     {3, []int64{-900, 0}, 0, 0},
		"one ahead, of three":      {3, []int64{900, 0}, 0, 0},
		"one behind, one unheard":  {3, []int64{-900}, 900, 900},
		"one ahead, one unheard":   {3, []int64{900}, 0, 900},
		"two behind, two unheard":  {5, []int64{-900, -600}, 900, 900},
		"one each way, one silent": {5, []int64{-900, 0, 900}, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			own, err := clock.Open(t.Context(), "")
			if err != nil {
				t.Fatal(err)
			}
			keeper := newTimekeeper(own, 0, c.replicas)
			for i, aheadS := range c.aheadS {
				keeper.readings[i+1] = reading{&wire.Reading{MissionMs: own.NowMilli() + aheadS*1000, Speed: 1}, time.Now()}
			}
			if now, doubtS := keeper.agreed(); own.Now()-now != c.lagS || doubtS != c.doubtS {
				t.Errorf("%s: it lags %d s with a doubt of %d s, want %d and %d", name, own.Now()-now, doubtS, c.lagS, c.doubtS)
			}
		})
	}
}
