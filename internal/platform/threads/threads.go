// Package threads lowers GOMAXPROCS while a process is lightly loaded, and raises it again when
// the process is busy.
//
// Go wakes a spare thread for nearly every message that one goroutine hands to another, and
// that thread looks for work and goes back to sleep. A replica with eight threads spent a fifth
// of its time on that, and its orders waited for a core.
package threads

import (
	"context"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"accord.example/boreal/internal/platform/clock"
)

const (
	// few leaves one thread for orders while the other does something long.
	few = 2
	// lookEvery is about how long a sudden load has to make do with few, if nobody
	// calls Hurry.
	lookEvery = 50 * time.Millisecond
	// A process is busy from when it uses busyCores until it has stayed under
	// calmCores for calmFor. Each change stops it for a moment.
	busyCores = 1.2
	calmCores = 0.8
	calmFor   = 2 * time.Second
	// On a crowded machine a busy process may not get that many cores. It then counts as busy
	// when this many goroutines wait for a thread.
	busyQueue = 48
)

// FitToLoad changes GOMAXPROCS until ctx ends, and never raises it above what it
// was. Whatever sizes itself by GOMAXPROCS should have done so before.
func FitToLoad(ctx context.Context) {
	all := runtime.GOMAXPROCS(0)
	if all <= few {
		return
	}
	defer runtime.GOMAXPROCS(all)
	var g gauge
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for looks := time.NewTimer(lookEvery); ; looks.Reset(clock.UntilBeat(lookEvery, 0)) {
		metrics.Read(runnable)
		if g.busy(time.Now(), processorTime(), runnable[0].Value.Uint64()) {
			runtime.GOMAXPROCS(all)
		} else {
			runtime.GOMAXPROCS(few)
		}
		alarm := hurried
		if time.Until(g.busyUntil) > calmFor/2 {
			alarm = nil // it rings for every batch of a burst
		}
		select {
		case <-looks.C:
		case <-alarm:
			g.busyUntil = time.Now().Add(calmFor)
		case <-ctx.Done():
			return
		}
	}
}

var hurried = clock.NewBell()

// Hurry says that a heavy load has begun, or goes on. It never blocks.
func Hurry() { hurried.Ring() }

// A gauge judges a process by the processor time that it has used so far, and by
// its queue of goroutines.
type gauge struct {
	at        time.Time
	used      time.Duration
	busyUntil time.Time
}

func (g *gauge) busy(now time.Time, used time.Duration, queue uint64) bool {
	// A ticker that was held up can tick twice at once, which measures nothing.
	if passed := now.Sub(g.at); passed >= lookEvery/2 {
		cores := float64(used-g.used) / float64(passed)
		if cores >= busyCores || queue >= busyQueue || cores >= calmCores && now.Before(g.busyUntil) {
			g.busyUntil = now.Add(calmFor)
		}
		g.at, g.used = now, used
	}
	return now.Before(g.busyUntil)
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
