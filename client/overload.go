package client

import (
	"cmp"
	"context"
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

// turnedAway keeps a call that got 429 from every replica that has lately failed, for the pause that was asked for. The call
// also moves to the small window of those that try again. So a flood waits in the client, and does not become a
// storm of retries, nor hold up new calls, which a replica may have room for.
func (c *Client) turnedAway(ctx context.Context, held *place, tries []try, pause time.Duration) (*place, error) {
	until := time.Now().Add(pause)
	for _, r := range c.replicas {
		if r.isShunned() && tries[r.index].notBefore.Before(until) {
			tries[r.index].notBefore = until
		}
	}
	if held.window == c.retries {
		return held, nil
	}
	held.leave()
	next, err := c.retries.enter(ctx)
	return cmp.Or(next, held), err
}
