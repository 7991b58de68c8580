package client

import (
	"context"
	"io"
	"net/http/httptrace"
	"net/textproto"
	"sync/atomic"
	"time"
)

// ProgressHeader asks a replica to send "102 Processing" several times a second until it has the
// whole body. A sender can't see that by itself, since the buffers on the way take a body at once.
const ProgressHeader = "Boreal-Progress"

// TimeHeader has the sender's clock, in Unix seconds. A replica that is behind it may have been frozen, and
// asks its nation's stations for the time before it answers. The header itself sets no clock.
const TimeHeader = "Boreal-Time"

const (
	// longBodyBytes is the size from which a request asks for progress.
	longBodyBytes = 4 << 10
	// crawlAfter is when an attempt that still moves gets a rival all the same, since the thin link
	// may be that replica's alone. A replica waits no longer for a body.
	crawlAfter = 10 * time.Second
	// recordTakes is the least patience of a read that has dropped a copy. TLS hands over an
	// answer only in whole records of up to 16 kB, and on a thin link each looks like silence.
	recordTakes = 3 * time.Second
)

// A progress says when an attempt's replica last showed that it was taking the request or sending the answer.
type progress struct {
	began    time.Time
	moved    atomic.Int64 // since began, plus 1; 0 if it never has
	received atomic.Int64 // bytes of the answer
	first    atomic.Int64 // since began, when the first of those came
}

func (p *progress) note() { p.moved.Store(int64(time.Since(p.began)) + 1) }

// pace returns how many bytes of the answer have come in a second.
func (p *progress) pace() float64 {
	return float64(p.received.Load()) / (time.Since(p.began) - time.Duration(p.first.Load())).Seconds()
}

// traced makes ctx note a replica's interim answers.
func (p *progress) traced(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		p.note()
		return nil
	}})
}

// A notedBody notes each part of an answer that comes.
type notedBody struct {
	io.ReadCloser
	*progress
}

func (b notedBody) Read(into []byte) (int, error) {
	// A read within a chunk returns only once it is full, so a long one would look like silence.
	n, err := b.ReadCloser.Read(into[:min(len(into), 1<<10)])
	if n > 0 {
		b.first.CompareAndSwap(0, int64(time.Since(b.began)))
		b.received.Add(int64(n))
		b.note()
	}
	return n, err
}

// stillMoving returns how much longer a call should make no new attempt because one is moving, or 0.
// On a thin link a copy would take half of it, and then neither might arrive in time. An upload,
// or a call that has seen an attempt break off, leaves even one that crawls alone.
func stillMoving(tries []try, patience time.Duration, mayCrawl bool) (wait time.Duration) {
	for _, t := range tries {
		if t.progress == nil {
			continue
		}
		age, moved := time.Since(t.began), time.Duration(t.moved.Load())
		if moved > 0 && (age < crawlAfter || mayCrawl) {
			wait = max(wait, moved+patience-age)
		}
	}
	return wait
}

// dropCopies ends a read's attempts whose answers are arriving behind one that moves, since they
// may share a thin link with it. One that is silent takes nothing from it, and one that comes
// over twice as fast has a link of its own. Those are left alone.
func dropCopies(tries []try, patience time.Duration) {
	best, most := 0, int64(0)
	for i, t := range tries {
		if t.progress != nil && !t.dropped && t.received.Load() > most && stillMoving(tries[i:i+1], patience, false) > 0 {
			best, most = i, t.received.Load()
		}
	}
	for i, t := range tries {
		if t.progress != nil && i != best && t.received.Load() > 0 && t.received.Load() <= most && t.pace() <= 2*tries[best].pace() {
			t.drop()
			tries[i].dropped = true
		}
	}
}
