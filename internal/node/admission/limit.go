package admission

import (
	"cmp"
	"math"
	"time"
)

const (
	// targetDelay is the delay that a grant's notice allows for. Within it, a tick is in time to seal
	// the order.
	targetDelay = 100 * time.Millisecond
	// interval is how often the limit moves.
	interval = 250 * time.Millisecond
	// A commit costs much the same whatever it holds, so a limit below minLimit would save nothing.
	minLimit, maxLimit = 64, 32_768
	// quickestWindow is how long a quick commit is remembered, at least.
	quickestWindow = 10 * time.Second
)

// An adaptiveLimit bounds the orders that are in progress. It moves so as to keep their delay at
// targetDelay. Only the time until an order's first commit is measured. Whatever delays that also delays
// ticks, loans and partners' logs, and no partner can lengthen it. As in CoDel, only a lasting delay
// counts: an election or a pause makes one interval late, and a standing queue makes them all late.
type adaptiveLimit struct {
	value float64
	disk  diskPace

	// Of the current interval.
	began         time.Time
	delay         time.Duration // in all
	samples, peak int
	wasLate       bool // the previous interval was

	// The quickest commit in this quickestWindow, and in the one before. It shows what the disks and the
	// network take, which fewer orders would not shorten.
	quickest, quickestBefore time.Duration
	quickestSince            time.Time
}

func newAdaptiveLimit() adaptiveLimit { return adaptiveLimit{value: maxLimit} }

func (l *adaptiveLimit) orders() int { return int(l.value) }

// observe records a piece of work that has ended, and how many orders were in progress then.
func (l *adaptiveLimit) observe(now time.Time, took time.Duration, working int) {
	if l.samples == 0 {
		l.began = now
	}
	l.delay, l.samples, l.peak = l.delay+took, l.samples+1, max(l.peak, working)
	if now.Sub(l.began) < interval {
		return
	}
	allowed := targetDelay + max(2*min(l.quickest, l.quickestBefore), syncsPerCommit*l.disk.mean)
	// By Little's law the delay is proportional to the limit. The square root damps each correction,
	// since its effect shows only later.
	gradient := min(max(math.Sqrt(float64(allowed)*float64(l.samples)/float64(l.delay)), 0.5), 2)
	late := gradient < 1
	if !late {
		l.value = min(l.value*gradient, maxLimit)
	} else if l.wasLate {
		l.value = max(min(l.value, float64(l.peak))*gradient, minLimit)
	}
	l.delay, l.samples, l.peak, l.wasLate = 0, 0, 0, late
}

func (l *adaptiveLimit) committed(now time.Time, took time.Duration) {
	if now.Sub(l.quickestSince) > quickestWindow {
		l.quickest, l.quickestBefore, l.quickestSince = took, cmp.Or(l.quickest, took), now
	}
	l.quickest = min(l.quickest, took)
}
