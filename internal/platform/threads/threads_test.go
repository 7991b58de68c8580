package threads

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/clock"
)

func TestGaugeIsQuickToRiseAndSlowToFall(t *testing.T) {
	var g gauge
	now, used := time.Unix(1e9, 0), time.Hour
	for _, step := range []struct {
		story  string
		cores  float64
		queue  uint64
		length time.Duration
		busy   bool
	}{
		{"what it used before the first look is no load", 0, 5, lookEvery, false},
		{"two threads are enough for one core's work", 1, 5, time.Minute, false},
		{"one look shows a burst", 1.9, 5, lookEvery, true},
		{"a load in between changes nothing", 1, 5, time.Minute, true},
		{"nor does a lull", 0.1, 5, calmFor / 2, true},
		{"but calm does", 0.1, 5, calmFor, false},
		{"a starved process is busy too", 0.4, 200, lookEvery, true},
	} {
		var busy bool
		for range step.length / lookEvery {
			now, used = now.Add(lookEvery), used+time.Duration(step.cores*float64(lookEvery))
			busy = g.busy(now, used, step.queue)
		}
		if busy != step.busy {
			t.Errorf("%s: busy is %v", step.story, busy)
		}
	}
}

func TestACalmProcessHasFewThreadsUnlessItIsHurried(t *testing.T) {
	const all = 6
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(all))
	bubble.Test(t, func(t *testing.T) {
		hurried = clock.NewBell() // one that the bubble can wait for
		ctx, stop := context.WithCancel(t.Context())
		go FitToLoad(ctx)
		synctest.Wait()
		if got := runtime.GOMAXPROCS(0); got != few {
			t.Errorf("it has %d threads while calm", got)
		}
		Hurry()
		synctest.Wait()
		if got := runtime.GOMAXPROCS(0); got != all {
			t.Errorf("it has %d threads in a hurry", got)
		}
		<-time.After(calmFor + 2*lookEvery)
		if got := runtime.GOMAXPROCS(0); got != few {
			t.Errorf("it has %d threads once the hurry is over", got)
		}
		stop()
		synctest.Wait()
		if got := runtime.GOMAXPROCS(0); got != all {
			t.Errorf("it was left with %d threads", got)
		}
	})
}
