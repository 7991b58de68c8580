package replica

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"
)

// maxConfirmedReads bounds the reads that wait for a slow machine. Later Barriers then gather in one read.
const maxConfirmedReads = 64

// A read is one ReadIndex request, shared by all the Barriers that began before it was sent.
type read struct {
	done chan struct{}
	err  error // set before done is closed

	born  int
	index uint64
}

// reads is the loop's part of Barrier. One read at a time is being confirmed, and Barriers that begin meanwhile share
// the next.
type reads struct {
	readWanted bool    // nextRead is there
	asking     *read   // waiting for a majority to confirm the leader
	readNumber uint64  // names asking
	confirmed  []*read // waiting to be applied
}

// Barrier returns once this replica's machine has applied everything that any replica had acknowledged when it was
// called. It always asks a majority, so a leader that was paused or cut off gets ErrNoLeader, not a stale read.
func (r *Replica) Barrier(ctx context.Context) error {
	r.mu.Lock()
	if r.nextRead == nil {
		r.nextRead = &read{done: make(chan struct{})}
		r.loop.finished.put(func() { r.loop.readWanted = true })
	}
	joined := r.nextRead
	r.mu.Unlock()
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return ctx.Err()
	case <-r.stopped:
		return errStopped
	}
}

// advanceReads answers the reads whose index has been applied, and sends the next read if there is one.
func (l *loop) advanceReads() {
	l.confirmed = slices.DeleteFunc(l.confirmed, func(r *read) bool {
		if r.index > l.applied.index {
			return false
		}
		close(r.done)
		return true
	})
	if !l.readWanted || l.asking != nil || len(l.confirmed) >= maxConfirmedReads {
		return
	}
	l.mu.Lock()
	l.asking, l.nextRead = l.nextRead, nil
	l.mu.Unlock()
	l.readWanted, l.asking.born = false, l.now
	l.readNumber++
	l.askReadIndex()
}

// askReadIndex waits for readiness because Raft lets a group of one answer before it has committed in its term.
func (l *loop) askReadIndex() {
	if l.ready {
		id := l.id(l.readNumber)
		l.node.ReadIndex(id[:])
	}
}

func (l *loop) confirmRead(state raft.ReadState) {
	if l.asking == nil || l.numberOf(state.RequestCtx) != l.readNumber {
		return
	}
	l.asking.index = state.Index
	l.confirmed, l.asking = append(l.confirmed, l.asking), nil
	l.advanceReads()
}

// expireReads gives up on reads that have no leader, and repeats a request that may have been lost.
func (l *loop) expireReads() {
	if l.outOfPatience(l.now) {
		for _, r := range l.confirmed {
			r.fail()
		}
		l.confirmed = nil
	}
	switch {
	case l.asking == nil:
	case l.outOfPatience(l.asking.born):
		l.asking.fail()
		l.asking = nil
	default:
		l.askReadIndex()
	}
}

func (r *read) fail() {
	r.err = ErrNoLeader
	close(r.done)
}
