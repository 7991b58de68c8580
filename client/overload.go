package client

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A pace is how long answers have lately taken. A replica that is short of processors is often
// silent for a while, and sending its requests to the others too would triple the load.
type pace struct{ mean atomic.Int64 }

func (p *pace) observe(took time.Duration) {
	const memory, longest = 32, time.Second
	p.mean.Add((int64(min(took, longest)) - p.mean.Load()) / memory)
}

// patience is the silence that is normal at this pace.
func (p *pace) patience() time.Duration { return 3 * time.Duration(p.mean.Load()) }

// A backoff is how one call stands after being turned away. Such a call keeps its place in the window, so a
// flood waits in the client, and does not become a storm of retries.
type backoff struct {
	times int
	until time.Time
}

// putOff keeps a call from every replica that has lately failed: for the pause that was asked for at first, and later for up to four times that.
func (b *backoff) putOff(replicas []*replica, tries []try, pause time.Duration) {
	if now := time.Now(); now.After(b.until) {
		b.until = now.Add(pause + rand.N(1+pause*time.Duration(min(b.times, 3))))
		b.times++
	}
	for _, r := range replicas {
		if r.isShunned() && tries[r.index].notBefore.Before(b.until) {
			tries[r.index].notBefore = b.until
		}
	}
}
