package main

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A processor stands for a leader's lock on its ledger, which commits and the controller's ticks take in turn.
// With -computing it is held for as long as they really compute. Otherwise computing is free, and a run repeats exactly.
type processor struct {
	freeAt  time.Duration
	waiting []func()
	depth   int
}

func init() { runtime.LockOSThread() }

// computed is the processor time of the one thread that plays the model, so other programs hardly disturb it.
func computed() time.Duration {
	var used unix.Timespec
	if *computing {
		must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &used))
	}
	return time.Duration(used.Nano())
}

// charge begins some work under the lock, and returns the function that ends it.
func (n *nation) charge() (end func()) {
	if n.depth++; n.depth > 1 {
		return func() { n.depth-- }
	}
	began := computed()
	return func() {
		n.depth--
		n.freeAt = max(n.freeAt, time.Duration(n.nowMs)*time.Millisecond) + computed() - began
	}
}

// inTurn does some work once the processor has done all that came before it.
func (n *nation) inTurn(work func()) {
	if n.processor.waiting = append(n.processor.waiting, work); len(n.processor.waiting) == 1 {
		n.work()
	}
}

func (n *nation) work() {
	for p := &n.processor; len(p.waiting) > 0; p.waiting = p.waiting[1:] {
		if busyMs := p.freeAt.Milliseconds() - n.nowMs; busyMs > 0 {
			n.after(busyMs, n.work)
			return
		}
		p.waiting[0]()
	}
}
