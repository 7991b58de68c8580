// Package host tells how much time the host of a virtual machine has withheld from it.
//
// Only the kernel's count of stolen time is believed. No work inside the machine raises that count,
// so a program that is slow by itself can't pass for one that was held up.
package host

import (
	"cmp"
	"context"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"accord.example/boreal/internal/platform/clock"
)

// A Reading is the kernel's count of processor time at one moment. Without such a count, nothing is ever withheld.
type Reading struct {
	At               time.Time
	WorkedS, StolenS float64
}

// ownCores are those that this process, and so its children, may run on.
var ownCores = sync.OnceValue(func() []uint64 {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	status, _ := self.NewStatus() // without it, all count
	return status.CpusAllowedList
})

// Read takes a reading of this process's cores from /proc, or from the folder that HOST_PROC names.
func Read() Reading {
	r := Reading{At: time.Now()}
	proc, err := procfs.NewFS(cmp.Or(os.Getenv("HOST_PROC"), procfs.DefaultMountPoint))
	if err != nil {
		return r
	}
	if stat, err := proc.Stat(); err == nil {
		r.WorkedS, r.StolenS = count(stat, ownCores())
	}
	return r
}

// OwnRows returns the counts of this process's cores.
func OwnRows(stat procfs.Stat) []procfs.CPUStat { return rowsOf(stat, ownCores()) }

// rowsOf returns those of some cores, or of the whole machine if the kernel doesn't list each of them.
func rowsOf(stat procfs.Stat, cores []uint64) (rows []procfs.CPUStat) {
	for _, core := range cores {
		if row, listed := stat.CPU[int64(core)]; listed {
			rows = append(rows, row)
		}
	}
	if len(rows) < max(1, len(cores)) {
		rows = []procfs.CPUStat{stat.CPUTotal}
	}
	return rows
}

func count(stat procfs.Stat, cores []uint64) (workedS, stolenS float64) {
	for _, s := range rowsOf(stat, cores) {
		workedS, stolenS = workedS+s.User+s.Nice+s.System+s.IRQ+s.SoftIRQ, stolenS+s.Steal
	}
	return workedS, stolenS
}

// WithheldSince is how long a process that wanted to run all the time since before has had to wait for the host.
// It is never more than was stolen from all processors together.
func (r Reading) WithheldSince(before Reading) time.Duration {
	stolenS, workedS := r.StolenS-before.StolenS, r.WorkedS-before.WorkedS
	if stolenS <= 0 || workedS < 0 || before.WorkedS == 0 {
		return 0
	}
	return time.Duration(min(stolenS, r.At.Sub(before.At).Seconds()*stolenS/(stolenS+workedS)) * float64(time.Second))
}

// WatchStalls reports each quarter of a second of which the host withholds a fifth or more, until ctx ends.
func WatchStalls(ctx context.Context, stalled func(from, to time.Time)) {
	for before := Read(); clock.Pause(ctx, 250*time.Millisecond); {
		now := Read()
		if 5*now.WithheldSince(before) >= now.At.Sub(before.At) {
			stalled(before.At, now.At)
		}
		before = now
	}
}

// A Watch is a stopwatch that stands still while the host withholds the processors.
type Watch struct {
	mu      sync.Mutex
	last    Reading
	elapsed time.Duration
}

// Start starts a watch.
func Start() *Watch { return &Watch{last: Read()} }

// Elapsed is the time that the machine has been given since the start.
func (w *Watch) Elapsed() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := Read()
	w.elapsed += now.At.Sub(w.last.At) - now.WithheldSince(w.last)
	w.last = now
	return w.elapsed
}

// WithTimeout is context.WithTimeout by a Watch. The context has no deadline, and its cause is context.DeadlineExceeded.
func WithTimeout(parent context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	watch := Start()
	go func() {
		for left := limit; left > 0; left = limit - watch.Elapsed() {
			select {
			case <-time.After(left):
			case <-ctx.Done():
				return
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
