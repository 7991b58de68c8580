// Package maxprocs lowers GOMAXPROCS while a process is lightly loaded, and raises it again when
// the process is busy.
//
// Go wakes a spare thread for nearly every message that one goroutine hands to another, and
// that thread looks for work and goes back to sleep. A replica with eight threads spent a fifth
// of its time on that, and its orders waited for a core.
package maxprocs

import (
	"context"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"accord.example/boreal/internal/platform/clock"
)

const (
	// idleProcs leaves one thread for orders while the other does something long.
	idleProcs = 2
	// sampleEvery is about how long a sudden load has to make do with idleProcs, if nobody calls Raise.
	sampleEvery = 200 * time.Millisecond
	// A process is busy from when it uses busyCores until it has stayed under
	// calmCores for calmFor. Each change stops it for a moment. Orders begin to wait for a thread
	// long before both are full, since work comes in lumps and the collector takes one.
	busyCores = 0.6
	calmCores = 0.4
	calmFor   = 2 * time.Second
	// On a crowded machine a busy process may not get that many cores. It then counts as busy
	// when this many goroutines wait for a thread.
	busyQueue = 48
)

// FitToLoad changes GOMAXPROCS until ctx ends, and never raises it above what it
// was. Whatever sizes itself by GOMAXPROCS should have done so before.
func FitToLoad(ctx context.Context) {
	all := runtime.GOMAXPROCS(0)
	if all <= idleProcs {
		return
	}
	defer runtime.GOMAXPROCS(all)
	var g loadGauge
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	for {
		metrics.Read(runnable)
		if g.busy(time.Now(), processorTime(), runnable[0].Value.Uint64()) {
			runtime.GOMAXPROCS(all)
		} else {
			runtime.GOMAXPROCS(idleProcs)
		}
		alarm := raised
		if time.Until(g.busyUntil) > calmFor/2 {
			alarm = nil // ignore Raise for now, since a burst calls it for every batch
		}
		select {
		case <-time.After(clock.UntilBeat(sampleEvery, 0)):
		case <-alarm:
			g.busyUntil = time.Now().Add(calmFor)
		case <-ctx.Done():
			return
		}
	}
}

var raised = clock.NewBell()

// Raise says that a heavy load has begun, or goes on. It never blocks.
func Raise() { raised.Ring() }

// A loadGauge judges a process by the processor time that it has used so far, and by
// its queue of goroutines.
type loadGauge struct {
	at        time.Time
	used      time.Duration
	busyUntil time.Time
}

func (g *loadGauge) busy(now time.Time, used time.Duration, queue uint64) bool {
	// Two samples that come close together measure nothing.
	if passed := now.Sub(g.at); passed >= sampleEvery/2 {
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
