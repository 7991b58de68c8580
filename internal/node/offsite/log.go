package offsite

// A keeper is sent every entry of Raft's log that led to a piece of the copy, with that piece or before it, and flushes both before it
// answers. So whatever is safe can be rebuilt from the keepers' logs. A keeper that can't take the log, or has much of it to catch up
// on, still counts: no right answer rests on the log, since a recovery compares what it has rebuilt with the heads of the copy.

import (
	"context"
	"math"
	"sync"
	"time"

	"accord.example/boreal/internal/node/logship"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

// A logFeed adds the log to one stream, from when its keeper first counts.
type logFeed struct {
	*sending
	keeper *keeper
	to     *stream
	tail   *logship.Tail
	bases  sync.WaitGroup
}

func (f *logFeed) possible() bool { return f.Follow != nil && f.to.met.Log.Takes() }

// lacks reports whether there is cause to send the log, though the copy has nothing new.
func (f *logFeed) lacks(pushed uint64) bool {
	return f.possible() && (f.tail == nil || f.tail.Lacks(pushed) || f.tail.CatchingUp())
}

// pause is how long the stream may be idle.
func (f *logFeed) pause() time.Duration {
	if f.tail != nil && f.tail.CatchingUp() && f.to.awaited() {
		return backlogEvery
	}
	return clock.UntilBeat(sendEvery, 0)
}

// sendAllButLast sends the log up to an index, but for the last piece, which it returns. That may be nil.
// The keeper has been sent the copy up to a position. It reports false if the stream has ended.
func (f *logFeed) sendAllButLast(through, position uint64, roomBytes int) (last *wire.LogPiece, open bool) {
	if !f.possible() {
		return nil, true
	}
	var err error
	if f.tail == nil {
		if f.tail, err = f.Follow(f.to.ctx, f.keeper.number(), f.to.met.Log); err == nil {
			f.keeper.tail.Store(f.tail)
			f.bases.Go(func() { f.tail.SendBases(f.to.ctx, f.to.awaited) })
		}
	}
	for open = true; open && err == nil && f.tail.Lacks(through); roomBytes, open = f.to.awaitRoom() {
		if last, err = f.tail.Next(through, roomBytes); err != nil || !f.tail.Lacks(through) || f.tail.CatchingUp() {
			break
		}
		f.to.send(nil, last, position, true, true)
	}
	if err != nil {
		f.to.fail(err)
	}
	return last, f.to.ctx.Err() == nil
}

// close must follow the stream's.
func (f *logFeed) close() {
	f.keeper.tail.Store(nil)
	f.bases.Wait()
}

// rebuilds reports whether a ledger could be rebuilt from the keeper alone.
func (k *keeper) rebuilds() bool {
	tail := k.tail.Load()
	return tail != nil && tail.Rebuilds()
}

// Pace does some work that commits many bytes, for which no desk waits. It lets the next such work begin only once a quorum has
// flushed this one's entries. So an order has the entries of one ahead of it on the keepers' links, and not those of a whole backlog.
func (c *Copy) Pace(ctx context.Context, commit func() error) error {
	select {
	case c.bulkTurn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-c.bulkTurn }()
	err := commit()
	index, keepers := c.Gate.pushLog(), c.keepers()
	flushed := func(station int32) uint64 {
		k := keepers.station(station)
		if k.isMissing() {
			return math.MaxUint64
		} else if tail := k.tail.Load(); tail == nil || tail.CatchingUp() {
			return math.MaxUint64
		}
		return k.logIndex.Load()
	}
	for q := c.quorum(); len(q.Groups) > 0 && q.Reached(flushed) < index && !c.Halted() && clock.Pause(ctx, 2*time.Millisecond); q = c.quorum() {
	}
	return err
}
