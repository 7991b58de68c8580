package offsite

// Each station that counts is sent every change as soon as the leader has stored it, whatever is still in flight. So the gate opens after
// one round trip to the quickest quorum and one flush, and a station that fails costs no time. Spares and partners, for which nothing
// waits, are sent the copy on a beat.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

const (
	sendEvery = 500 * time.Millisecond
	// A backlog goes faster, but at no more than ten pieces a second, and takes at most a third of a link's time.
	backlogEvery, restPerSending = 100 * time.Millisecond, 2
	// An idle keeper is still called so often, since it may have lost its disk or heard from another ledger.
	callEvery = 3 * time.Second
	// partnersRest leaves a partner's link to its claims, in the ten seconds after a cut.
	partnersRest = 10 * time.Second
	// missingAfter is how long a station may fail to take the copy, before it counts as missing.
	missingAfter = 3 * time.Second
	// NoticedWithin is how soon a nation that has lost its keepers stops answering reads.
	NoticedWithin = callEvery + missingAfter + 2*sendEvery
)

var errStartOver = errors.New("the keeper's newest head must be judged again")

// A sending is one leader's sending to one list of keepers, until any halt.
type sending struct {
	*Copy
	to   *keeperList
	hold Hold
	// Those for whom nothing waits have pieces of their own, which end where the log did at the last beat. If each took
	// the log as far as it found it, no two would be equally far, and each order would be read and sealed for every station.
	pieces, onTheBeat pieceCache
}

// Lead sends the copy unless the ledger is halted, and reads back what the ledger may lack, until ctx ends.
func (c *Copy) Lead(ctx context.Context) {
	for ctx.Err() == nil {
		phase, end := context.WithCancel(ctx)
		halted, keepers := c.Halted(), c.keepers()
		var work sync.WaitGroup
		work.Go(func() { c.readBack(phase, keepers.all) })
		for halted && clock.Pause(ctx, backlogEvery) && c.keepers() == keepers {
			halted = c.Halted()
		}
		if !halted { // the reading goes on into the new life
			hold := c.Gate.Hold()
			work.Go(func() { c.sendAll(phase, hold) })
			for clock.Pause(ctx, backlogEvery) && c.keepers() == keepers && !c.Halted() && c.Gate.Hold() == hold { // a halt may be over by the next look
			}
		}
		end()
		work.Wait()
	}
}

// Progress is what the leader tells the ledger, for every replica's status.
func (c *Copy) Progress() *ledger.CopyProgress {
	progress, keepers := new(ledger.CopyProgress), c.keepers()
	for _, k := range keepers.all {
		if k.answers.Load() {
			progress.Reached++
		}
		progress.Unread = progress.Unread || c.Wants(k.number())
	}
	progress.Position, progress.Missing = c.held(keepers), keepers.missing(c.quorum())
	if len(keepers.stations) == 0 && len(keepers.partners) > 0 {
		progress.Position = min(keepers.partners[0].position.Load(), keepers.partners[len(keepers.partners)-1].position.Load())
	}
	return progress
}

func (c *Copy) sendAll(ctx context.Context, hold Hold) {
	select {
	case <-c.checked:
	case <-ctx.Done():
		return
	}
	s := &sending{Copy: c, to: c.keepers(), hold: hold, pieces: pieceCache{copy: c}, onTheBeat: pieceCache{copy: c, overlaps: true}}
	for _, k := range s.to.all {
		k.position.Store(0) // it may have lost its disk since this replica last led
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	for _, k := range s.to.all {
		supply := func(client wire.KeeperClient) {
			defer k.awaitedSince.Store(nil)
			// A former leader's last pieces may reach a keeper after this one has asked for its head.
			soon := rate.NewLimiter(rate.Every(retryEvery), 20)
			for ctx.Err() == nil {
				err := s.send(ctx, k, client)
				if k.answers.Swap(false) && ctx.Err() == nil {
					c.Log.Info("a keeper has stopped taking the nation's copy", "keeper", k.Identity, "error", err)
				}
				if !errors.Is(err, errOtherHead) || !soon.Allow() {
					clock.Pause(ctx, retryEvery)
				}
			}
		}
		if c.Line != nil && k.Role == wire.Station {
			senders.Go(func() { supply(wire.NewStationClient(c.Line(k.Index))) })
		} else {
			senders.Go(func() { c.visit(k, supply) })
		}
	}
	senders.Go(func() { persist(ctx, s.open) })
	s.steward(ctx)
}

// send keeps one keeper up to date, until a call fails.
func (s *sending) send(ctx context.Context, k *keeper, client wire.KeeperClient) error {
	c, calledAt := s.Copy, time.Now()
	k.awaitedSince.CompareAndSwap(nil, new(calledAt))
	newest, err := askNewest(ctx, client, false)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(newest.Heads(), c.cannotJudge) && !(c.HeardEnough() && c.Reread(ctx)) { // a piece would bury that head
		return errStartOver
	}
	for _, other := range newest.Heads()[1:] {
		if _, lost, _ := c.judge(other); lost {
			return c.show(ctx, other)
		}
	}
	head := newest.Head
	position, lost, ok := c.judge(head)
	if lost {
		return c.show(ctx, head)
	} else if !ok {
		return errStartOver
	}
	if newest.Logged != nil { // a recovery may go by that head, so the rest counts only once it has been sent again
		position, _, _ = c.judge(newest.Logged)
	}
	if k.answers.Store(!k.diskFails.Load()); k.answers.Load() {
		k.awaitedSince.Store(nil)
	}
	k.whole.Store(newest.Whole())
	s.hearClock(k, newest)
	if newest.Blank() && k.Role == wire.Station { // it may have lost a recovery's claim. And one of ledger 42 ignores Partial
		persist(ctx, func() bool { return c.HeardEnough() && (c.neverCopied() || c.Reread(ctx)) })
	}
	if err := s.planRefill(ctx, k, position); err != nil {
		return err
	}
	s.flushed(k, position)
	if k.Role == wire.Replica && time.Since(calledAt) > answerWithin {
		clock.Pause(ctx, partnersRest)
	} else if k.Role == wire.Replica {
		clock.Pause(ctx, clock.UntilBeat(sendEvery, 0))
	}
	awaited := func() bool { return k.courted.Load() || c.quorum().Has(k.number()) }
	to := openStream(ctx, client, newest, awaited, &k.awaitedSince, func(newest *wire.Newest, through, logThrough uint64, took time.Duration) {
		k.logIndex.Store(logThrough)
		k.diskFails.Store(false)
		k.whole.Store(newest.Whole())
		k.trips.note(took)
		if k.answers.Store(true); through > position {
			k.refillPlanned.Store(false)
		}
		s.hearClock(k, newest)
		s.flushed(k, through)
	})
	log := &logFeed{sending: s, keeper: k, to: to}
	s.fill(to, log, position)
	err = to.close()
	log.close()
	k.diskFails.Store(status.Code(err) == codes.DataLoss)
	return err
}

// fill sends the log from a position on, until the stream ends or the ledger halts.
func (s *sending) fill(to *stream, log *logFeed, sent uint64) {
	for calledAt := time.Now(); ; {
		roomBytes, open := to.awaitRoom()
		stored, grown := s.Gate.storedEnd()
		if !open {
			return
		}
		awaited, pieces := to.awaited(), &s.pieces
		if !awaited {
			pieces, stored = &s.onTheBeat, 0
		}
		next, more := pieces.after(sent, stored, roomBytes, awaited && to.pipelined())
		logEnd, pushed := s.Gate.logEnd()
		if s.Halted() || s.Gate.Hold() != s.hold {
			return
		}
		sends := next.Piece != nil || time.Since(calledAt) >= callEvery || awaited && log.lacks(pushed)
		behind := next.full && next.through <= s.Gate.Safe()
		if sends {
			var last *wire.LogPiece
			if calledAt = time.Now(); awaited {
				if last, open = log.sendAllButLast(logEnd, sent, roomBytes); !open {
					return
				}
			}
			sent = max(sent, next.through)
			to.send(next.Piece, last, sent, more || !s.HeardEnough(), next.full || last.GetUnfinished())
		}
		switch {
		case sends && !awaited, behind:
			to.drain()
			s.rest(to, next.full, time.Since(calledAt))
		case next.Piece == nil || !more:
			if !awaited {
				grown = nil
			}
			select {
			case <-grown:
			case <-time.After(log.pause()):
			case <-to.ctx.Done():
			}
		}
	}
}

// rest leaves a keeper's link to its other traffic, after a piece that nothing waited for. A station with a backlog
// doesn't rest while the others fail to open the gate.
func (s *sending) rest(to *stream, backlog bool, took time.Duration) {
	pause := clock.UntilBeat(sendEvery, 0)
	if backlog {
		pause = backlogEvery
	}
	for pause = max(pause, restPerSending*took); pause > 0 && to.ctx.Err() == nil; pause -= backlogEvery {
		if to.awaited() && s.Gate.stuckFor() >= backlogEvery {
			return
		}
		clock.Pause(to.ctx, min(pause, backlogEvery))
	}
}

// planRefill has the ledger copy its orders again, if a station lacks changes that the log no longer holds. One that takes no piece asks only once.
func (s *sending) planRefill(ctx context.Context, k *keeper, position uint64) error {
	lacks := false
	s.View(func(r store.Reader) { lacks = position < s.changes.Dropped(r) })
	if !lacks || k.Role != wire.Station || k.refillPlanned.Load() {
		return nil
	}
	err := s.Commit(ctx, &ledger.Command{Does: &ledger.Command_Recopy{Recopy: true}})
	k.refillPlanned.Store(err == nil)
	return err
}

// hearClock must come before the gate opens. A replica that has just thawed then knows so before it answers.
func (s *sending) hearClock(k *keeper, newest *wire.Newest) {
	if k.Role == wire.Station && newest.ClockS != 0 {
		s.HearClock(k.Index, newest.ClockS)
	}
}

// flushed notes how far a keeper has the log on its disk, and opens the gate as far as a quorum has it.
func (s *sending) flushed(k *keeper, position uint64) {
	k.position.Store(position)
	s.open()
}

// open does nothing until the start has been checked. An old ledger could otherwise fill an emptied station, and count that.
func (s *sending) open() (checked bool) {
	if checked = s.HeardEnough(); checked {
		s.hold.Raise(s.held(s.to))
	}
	return checked
}

// held returns the furthest position that a quorum has. It reads the set last, since what follows a change of that must be held by the new one.
func (c *Copy) held(keepers *keeperList) uint64 {
	for {
		q := c.quorum()
		position := q.Reached(func(station int32) uint64 {
			if k := keepers.station(station); k != nil {
				return k.position.Load()
			}
			return 0
		})
		if c.quorum() == q {
			return position
		}
	}
}

// isMissing is true of nil.
func (k *keeper) isMissing() bool {
	if k == nil {
		return true
	}
	since := k.awaitedSince.Load()
	return since != nil && time.Since(*since) > missingAfter
}

// missing lists the stations that count and don't take the copy, if the others make no quorum.
func (l *keeperList) missing(q *keeperset.Quorum) []int32 {
	takes := func(station int32) bool { return !l.station(station).isMissing() }
	if q.MetBy(takes) {
		return nil
	}
	return slices.DeleteFunc(q.Keepers(), takes)
}
