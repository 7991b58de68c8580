package links

import (
	"context"
	"io"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
)

// maxHeldBytes bounds what one direction of a connection has in flight, as a
// TCP window would.
const maxHeldBytes = 8 << 20

// A pipe is one direction of a connection. Reading stamps bytes with their time
// of arrival and writing waits for it, so any number of writes are in flight at
// once and each is delayed by the same amount.
type pipe struct {
	link    *link
	beyond  time.Duration // the way on from the link's end, inside a nation
	arrival *time.Timer   // set for the first parcel in flight
	freed   clock.Bell

	mu        sync.Mutex // guards all below
	inFlight  []parcel
	heldBytes int
}

// A parcel with no bytes is the end of the stream, which travels like the rest.
type parcel struct {
	bytes   []byte
	arrives time.Time
}

// carry copies from src to dst over a link, and for some time beyond it. It returns once the end of src has
// arrived, or ctx ends; the caller then closes both.
func carry(ctx context.Context, over *link, beyond time.Duration, dst io.Writer, src io.Reader) {
	p := &pipe{link: over, beyond: beyond, arrival: time.NewTimer(time.Hour), freed: clock.NewBell()}
	p.arrival.Stop()
	go p.send(ctx, src)
	p.deliver(ctx, dst)
}

func (p *pipe) send(ctx context.Context, src io.Reader) {
	// Most connections carry only heartbeats, so the buffer starts small.
	buffer := make([]byte, 1024)
	for {
		limit := p.link.now().turnBytes()
		n, err := src.Read(buffer[:min(len(buffer), limit)])
		if !p.link.awaitOpen(ctx) {
			return
		}
		if n > 0 {
			leaves, arrives := p.link.book(n)
			if p.link.now().OneQueue {
				leaves = time.Now()
			}
			// Booking only a turn ahead lets small, urgent writes on other
			// connections in between those of a bulk transfer.
			if !p.push(ctx, parcel{append([]byte(nil), buffer[:n]...), arrives.Add(p.beyond)}) || !clock.Pause(ctx, time.Until(leaves.Add(-turn))) {
				return
			}
		}
		if err != nil {
			_, arrives := p.link.book(0)
			p.push(ctx, parcel{arrives: arrives.Add(p.beyond)})
			return
		}
		if n == len(buffer) && n < limit {
			buffer = make([]byte, min(4*n, limit))
		}
	}
}

func (p *pipe) deliver(ctx context.Context, dst io.Writer) {
	for {
		next, ok := p.pop(ctx)
		if !ok || !p.link.awaitOpen(ctx) || next.bytes == nil {
			return
		}
		// If dst is gone, the other direction reads that and brings the news
		// back at the link's own pace.
		_, _ = dst.Write(next.bytes)
	}
}

func (p *pipe) push(ctx context.Context, next parcel) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inFlight = append(p.inFlight, next)
	p.heldBytes += len(next.bytes)
	if len(p.inFlight) == 1 {
		p.arrival.Reset(time.Until(next.arrives))
	}
	for p.heldBytes > maxHeldBytes {
		if !p.await(ctx, p.freed) {
			return false
		}
	}
	return true
}

// pop returns the first parcel once it has arrived.
func (p *pipe) pop(ctx context.Context) (parcel, bool) {
	select {
	case <-p.arrival.C:
	case <-ctx.Done():
		return parcel{}, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	next := p.inFlight[0]
	p.inFlight[0] = parcel{}
	if p.inFlight = p.inFlight[1:]; len(p.inFlight) > 0 {
		p.arrival.Reset(time.Until(p.inFlight[0].arrives))
	}
	p.heldBytes -= len(next.bytes)
	p.freed.Ring()
	return next, true
}

// await lets go of mu while it waits.
func (p *pipe) await(ctx context.Context, event <-chan struct{}) bool {
	p.mu.Unlock()
	defer p.mu.Lock()
	select {
	case <-event:
		return true
	case <-ctx.Done():
		return false
	}
}
