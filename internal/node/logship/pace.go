package logship

import (
	"context"
	"time"
)

const (
	leastBytes, mostBytes = 4 << 10, 512 << 10
	// leastDelay is the queueing that a transfer may always cause. It covers a flush at the keeper.
	leastDelay = 20 * time.Millisecond
	// callWithin is enough for mostBytes on a link that has just become very slow.
	callWithin = 20 * time.Second
)

// A pace sizes the messages of a transfer that has one on its way at a time. They grow until one takes half as long again as the
// quickest. So the transfer takes about a third of any link, and delays other traffic by half a round trip at most.
type pace struct {
	size     int
	quickest time.Duration
	// greedy is for a link that has nothing else to carry. A message may then take seconds, and so the transfer takes most of the link.
	greedy bool
}

func (p *pace) bytes() int { return max(p.size, leastBytes) }

// timed makes a call, and learns from how long it takes. moved returns how many bytes the call carried.
func (p *pace) timed(ctx context.Context, call func(context.Context) (moved int, _ error)) error {
	ctx, cancel := context.WithTimeout(ctx, callWithin)
	defer cancel()
	began := time.Now()
	moved, err := call(ctx)
	took := time.Since(began)
	if err == nil && (p.quickest == 0 || took < p.quickest) {
		p.quickest = took
	}
	delay := max(p.quickest/2, leastDelay)
	if p.greedy {
		delay = callWithin / 4
	}
	switch {
	case err != nil:
		*p = pace{greedy: p.greedy} // the link may come back as another
	case took > p.quickest+delay:
		p.size = p.bytes() * 3 / 4
	case moved >= p.bytes()/2:
		p.size = min(p.bytes()*3/2, mostBytes)
	}
	return err
}
