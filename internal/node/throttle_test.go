package node

import (
	"errors"
	"testing"
	"time"

	"accord.example/boreal/internal/rules/ledger"
)

// A pace is how many changes a partner takes in each second.
type pace = int64

// flood offers a throttle 20,000 orders a second for a minute, in batches of 100. It returns how many
// a second went in, and the most seconds for which the quickest partner had to wait for one.
func flood(t *throttle, partners ...pace) (ordersS int64, lagS float64) {
	const seconds, batch, steps = 60, 100, int64(time.Second / throttleEvery)
	now, has := time.Now(), make([]int64, len(partners))
	for range seconds * steps {
		now = now.Add(throttleEvery)
		confirmed := map[int]uint64{}
		for i, each := range partners {
			has[i] = min(has[i]+each/steps, t.changes.Load())
			confirmed[i] = uint64(has[i]) // an entry for each change
		}
		t.measure(now, uint64(t.changes.Load()), confirmed)
		for range 20_000 / steps / batch {
			if t.allows(now, batch) {
				t.changes.Add(batch)
			}
		}
		if len(partners) > 0 && partners[0] > 0 {
			lagS = max(lagS, float64(t.changes.Load()-has[0])/float64(partners[0]))
		}
	}
	return t.changes.Load() / seconds, lagS
}

func TestOnlyMostPartnersTogetherHoldANationBackAndNeverBelowAFloor(t *testing.T) {
	const quick, thin, never = 100_000, 1000, 0
	for name, c := range map[string]struct {
		partners    []pace // the quickest first
		least, most int64
	}{
		"cut off":                    {nil, 20_000, 20_000},
		"all keep up":                {[]pace{quick, quick}, 20_000, 20_000},
		"one of two lies":            {[]pace{quick, never}, 20_000, 20_000},
		"half are slow or lie":       {[]pace{quick, quick, quick, thin, never, never}, 20_000, 20_000},
		"its own link is thin":       {[]pace{thin, thin, thin}, 900, 1100},
		"the only one that it hears": {[]pace{never}, floorOrdersS, 2 * floorOrdersS},
	} {
		if ordersS, lagS := flood(newThrottle(), c.partners...); ordersS < c.least || ordersS > c.most || lagS > 7 {
			t.Errorf("%s: %d orders a second went in, and waited up to %.1f s; want %d to %d", name, ordersS, lagS, c.least, c.most)
		}
	}
}

func TestDesksAreTurnedAwayWhileSealingLags(t *testing.T) {
	th := newThrottle()
	th.observe(&ledger.Outcome{Ticked: true, Behind: true})
	th.observe(new(ledger.Outcome))
	if ordersS, _ := flood(th); ordersS < floorOrdersS || ordersS > 2000 {
		t.Errorf("%d orders a second went in", ordersS)
	}
	th.floor.SetLimit(0)
	if err := th.admit(t.Context(), floorBurst); !errors.Is(err, ErrOverloaded) {
		t.Errorf("a batch got %v", err)
	}
	th.observe(&ledger.Outcome{Ticked: true})
	if th.measure(time.Now().Add(time.Hour), 0, nil); th.admit(t.Context(), floorBurst) != nil {
		t.Error("a batch was turned away after sealing had caught up")
	}
}
