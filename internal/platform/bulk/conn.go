// Package bulk carries a long stream of bytes between two processes that trust each other, over a link that may be far,
// thin or often broken.
//
// A Conn is a pipe in both directions, over a series of gRPC streams. It promises that what is read is what was written,
// once and in order; that after a break it goes on from the first byte that the other end had not read; and that it uses
// the whole link but leaves its queue short (see Window). It ends with either process.
package bulk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var (
	errSilent   = status.Error(codes.DeadlineExceeded, "the other end of the transfer has gone silent")
	errMuddled  = status.Error(codes.Internal, "the two ends of the transfer disagree on how far it has got")
	errReplaced = status.Error(codes.Canceled, "the transfer has moved to a newer stream")
)

// A Stream is either end of a gRPC stream of parts in both directions.
type Stream interface {
	Send(*Part) error
	Recv() (*Part, error)
}

// A Conn is one end of a transfer.
type Conn struct {
	id       uint64
	ctx      context.Context
	end      context.CancelCauseFunc
	patience time.Duration
	silence  *time.Timer

	mu          sync.Mutex // guards the rest
	changed     sync.Cond
	leg         *leg
	heardAt     time.Time
	inbox       bytes.Buffer // from the offset read on
	outbox      bytes.Buffer // from the offset acked on
	read, acked uint64
}

// A leg is the state of one stream.
type leg struct {
	broke      error
	sent, told uint64 // the offset of the next byte to send, and the last value of Part.read
	greeted    bool
	window     Window
	flying     [][2]uint64 // the offsets at which the parts in flight start and end
}

func newConn(ctx context.Context, id uint64, patience time.Duration) *Conn {
	c := &Conn{id: id, patience: patience, leg: new(leg)}
	c.changed.L = &c.mu
	c.ctx, c.end = context.WithCancelCause(ctx)
	c.silence = time.AfterFunc(patience, func() { c.end(errSilent) })
	context.AfterFunc(c.ctx, func() { c.change(func() { c.silence.Stop() }) })
	return c
}

func (c *Conn) change(do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	do()
	c.changed.Broadcast()
}

// await returns once ready is true, or fails if the transfer ends first. The caller holds mu.
func (c *Conn) await(ready func() bool) error {
	for !ready() {
		if c.ctx.Err() != nil {
			return context.Cause(c.ctx)
		}
		c.changed.Wait()
	}
	c.changed.Broadcast() // for what the caller is about to change
	return nil
}

// Read returns io.EOF once the server has ended the transfer without an error.
func (c *Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.await(func() bool { return c.inbox.Len() > 0 }); err != nil {
		return 0, err
	}
	n, err := c.inbox.Read(p)
	c.read += uint64(n)
	return n, err
}

// Write waits while enough is ready to be sent.
func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.await(func() bool { return c.ctx.Err() == nil && len(c.unsent(c.leg)) < MostPartBytes }); err != nil {
		return 0, err
	}
	return c.outbox.Write(p)
}

// Close ends the transfer at once. The other end may learn of that only from the silence.
func (c *Conn) Close() { c.end(io.ErrClosedPipe) }

// Progress returns how many bytes this end has read, and for how long it has heard nothing.
func (c *Conn) Progress() (bytes uint64, silent time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.read, time.Since(c.heardAt)
}

func (c *Conn) unsent(l *leg) []byte { return c.outbox.Bytes()[max(l.sent, c.acked)-c.acked:] }

// carry uses a stream until it breaks or is replaced, or the transfer ends. The caller must then end the stream.
// first is a part that has been received from it already, or nil.
func (c *Conn) carry(stream Stream, first *Part) error {
	l := new(leg)
	c.change(func() { c.leg.broke, c.leg = errReplaced, l })
	go func() {
		var err error
		if first != nil {
			err = c.take(l, first)
		}
		for err == nil {
			var part *Part
			if part, err = stream.Recv(); err == nil {
				err = c.take(l, part)
			}
		}
		c.change(func() { l.broke = err })
	}()
	for {
		part, err := c.next(l)
		if err != nil {
			return err
		}
		if err := stream.Send(part); err != nil && !errors.Is(err, io.EOF) { // after EOF, Recv says why
			return err
		}
	}
}

// next waits until there is something to say.
func (c *Conn) next(l *leg) (*Part, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	size := 0
	err := c.await(func() bool {
		size = min(len(c.unsent(l)), l.window.Room())
		return l.broke != nil || size > 0 || l.told != c.read || !l.greeted
	})
	if l.broke != nil {
		return nil, l.broke
	} else if err != nil {
		return nil, err
	}
	part := &Part{Transfer: c.id, Resumes: !c.heardAt.IsZero(), Offset: max(l.sent, c.acked), Data: bytes.Clone(c.unsent(l)[:size]), Read: c.read}
	if l.sent, l.told, l.greeted = part.Offset+uint64(size), c.read, true; size > 0 {
		l.window.Sent(size)
		l.flying = append(l.flying, [2]uint64{part.Offset, l.sent})
	}
	return part, nil
}

// take keeps what is new in a part. After a break the other end repeats all that it doesn't know to be read.
func (c *Conn) take(l *leg, part *Part) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer c.changed.Broadcast()
	received := c.read + uint64(c.inbox.Len())
	switch {
	case l.broke != nil || c.ctx.Err() != nil:
		return errReplaced
	case part.Offset > received || part.Read > c.acked+uint64(c.outbox.Len()):
		return errMuddled
	}
	c.heardAt = time.Now()
	c.silence.Reset(c.patience)
	c.inbox.Write(part.Data[min(received-part.Offset, uint64(len(part.Data))):])
	if part.Read > c.acked {
		c.outbox.Next(int(part.Read - c.acked))
		c.acked = part.Read
	}
	for ; len(l.flying) > 0 && l.flying[0][1] <= c.acked; l.flying = l.flying[1:] {
		l.window.Arrived(int(l.flying[0][1] - l.flying[0][0]))
	}
	return nil
}
