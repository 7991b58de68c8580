package offsite

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

const (
	sendEvery = 500 * time.Millisecond
	// A backlog goes faster, but at no more than ten pieces a second, and takes at most a third of a link's time.
	backlogEvery, restPerSending = 100 * time.Millisecond, 2
	// Pieces begin small, and grow while they cross quickly. These sizes are before compression.
	leastPieceBytes, mostPieceBytes = 8 << 10, 256 << 10
	// An idle keeper is still called so often, since it may have lost its disk or heard from another ledger.
	callEvery = 3 * time.Second
	// partnersRest leaves a partner's link to its claims, in the ten seconds after a cut.
	partnersRest = 10 * time.Second
	// sharedPieces is how many of the last pieces are remembered, since most keepers want the same ones.
	sharedPieces = 16
)

var errStartOver = errors.New("the keeper's newest head must be judged again")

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
	progress.Position, progress.Missing = heldBy(keepers.counted, len(keepers.counted)/2+1), keepers.missing()
	return progress
}

func (c *Copy) sendAll(ctx context.Context, hold Hold) {
	select {
	case <-c.checked:
	case <-ctx.Done():
		return
	}
	s := &sending{Copy: c, to: c.keepers(), hold: hold, pieces: pieceCache{copy: c}}
	s.round.Store(&round{over: make(chan struct{})})
	for _, k := range s.to.all {
		k.position.Store(0) // it may have lost its disk since this replica last led
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	for _, k := range s.to.all {
		supply := func(client wire.KeeperClient) {
			defer k.awaitedSince.Store(nil)
			for again := true; again; again = clock.Pause(ctx, retryEvery) {
				err := s.send(ctx, k, client)
				if k.answers.Swap(false) && ctx.Err() == nil {
					c.Log.Info("a keeper has stopped taking the nation's copy", "keeper", k.Identity, "error", err)
				}
			}
		}
		if c.Line != nil && slices.Contains(s.to.quorum, k) {
			senders.Go(func() { supply(wire.NewStationClient(c.Line(k.Index))) })
		} else {
			senders.Go(func() { c.visit(k, supply) })
		}
	}
	senders.Go(func() { persist(ctx, s.open) })
	s.hurry(ctx)
}

// send keeps one keeper up to date, until a call fails.
func (s *sending) send(ctx context.Context, k *keeper, client wire.KeeperClient) error {
	c, calledAt := s.Copy, time.Now()
	k.awaitedSince.CompareAndSwap(nil, new(calledAt))
	newest, err := askNewest(ctx, client, false)
	if err != nil {
		return err
	}
	if (c.cannotJudge(newest.Head) || c.cannotJudge(newest.BeyondDamage)) && !(c.HeardEnough() && c.Reread(ctx)) { // a piece would bury that head
		return errStartOver
	}
	if _, lost, _ := c.judge(newest.BeyondDamage); lost {
		return c.show(ctx, newest.BeyondDamage)
	}
	head := newest.Head
	position, lost, ok := c.judge(head)
	if lost {
		return c.show(ctx, head)
	} else if !ok {
		return errStartOver
	}
	if k.answers.Store(!k.diskFails.Load()); k.answers.Load() {
		k.awaitedSince.Store(nil)
	}
	s.hearClock(k, newest)
	if head == nil && newest.BeyondDamage == nil && k.Role == wire.Station { // one of ledger 42 ignores Partial, and would then vouch for an old ledger
		persist(ctx, c.HeardEnough)
	}
	if err := s.planRefill(ctx, k, position); err != nil {
		return err
	}
	pause, size := clock.UntilBeat(sendEvery, 0), pieceSize{bytes: leastPieceBytes, awaited: slices.Contains(s.to.quorum, k)}
	if k.Role == wire.Replica && time.Since(calledAt) > answerWithin {
		pause = partnersRest
	}
	for s.flushed(k, position); s.awaitTurn(ctx, k, pause) && !c.Halted(); {
		next := s.pieces.after(position, size.bytes)
		if pause = clock.UntilBeat(sendEvery, 0); next.Piece == nil && time.Since(calledAt) < callEvery {
			continue
		}
		calledAt = time.Now()
		k.awaitedSince.CompareAndSwap(nil, new(calledAt))
		call, cancel := context.WithTimeout(ctx, pieceWithin)
		newest, err := client.Keep(call, &wire.KeepRequest{Piece: next.Piece, Follows: head.GetSignature(), Partial: next.full || !c.HeardEnough()})
		cancel()
		if k.diskFails.Store(status.Code(err) == codes.DataLoss); err != nil {
			return err
		}
		if k.answers.Store(true); next.Piece != nil {
			head, position = next.Head, next.through
			k.refillPlanned.Store(false)
		}
		if !bytes.Equal(newest.Head.GetSignature(), head.GetSignature()) {
			return errStartOver
		}
		k.awaitedSince.Store(nil)
		s.hearClock(k, newest)
		s.flushed(k, position)
		took := time.Since(calledAt)
		if pause = clock.UntilBeat(sendEvery, 0); next.full {
			pause = backlogEvery
		}
		pause = max(pause, restPerSending*took)
		size.note(took, next.full)
	}
	return ctx.Err()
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

// A pieceSize suits one keeper's pieces to its link.
type pieceSize struct {
	bytes     int
	awaited   bool          // answers wait for this keeper
	smallTook time.Duration // by the last small piece, which is what the keeper's disk and distance add to any
}

// note takes in how long a piece took. One that nobody awaits grows only while twice its size would hold up no heartbeat.
func (p *pieceSize) note(took time.Duration, full bool) {
	if !full || p.bytes == leastPieceBytes {
		p.smallTook = took
	}
	switch crossing := took - p.smallTook; {
	case crossing > sendEvery, took > sendEvery && !p.awaited:
		p.bytes = max(p.bytes/2, leastPieceBytes)
	case full && (p.awaited || crossing < sendEvery/4):
		p.bytes = min(2*p.bytes, mostPieceBytes)
	}
}

// hearClock must come before the gate opens. A replica that has just thawed then knows so before it answers.
func (s *sending) hearClock(k *keeper, newest *wire.Newest) {
	if k.Role == wire.Station && newest.ClockS != 0 {
		s.HearClock(k.Index, newest.ClockS)
	}
}

// A pieceCache makes each piece once for all the keepers that are equally far. All pieces that are made within one
// beat or round end at the same position, or keepers that differed once would differ for ever.
type pieceCache struct {
	copy *Copy

	mu     sync.Mutex
	beat   time.Time
	end    uint64 // of the log of changes, at the first call in that beat, or as the last round began
	recent []madePiece
}

type madePiece struct {
	*wire.Piece    // nil if nothing has changed
	after, through uint64
	roomBytes      int
	full           bool // there is more
}

// extend lets pieces go as far as the log does now, and returns that position.
func (p *pieceCache) extend() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.readEnd()
	return p.end
}

func (p *pieceCache) readEnd() {
	p.beat = time.Now().Round(sendEvery)
	p.copy.View(func(r store.Reader) { p.end, _ = p.copy.changes.End(r) })
}

func (p *pieceCache) after(position uint64, roomBytes int) madePiece {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !time.Now().Round(sendEvery).Equal(p.beat) {
		p.readEnd()
	}
	for _, made := range p.recent {
		if made.after == position && (made.full && made.roomBytes == roomBytes || made.through == p.end && made.roomBytes <= roomBytes) {
			return made
		}
	}
	made := madePiece{after: position, roomBytes: roomBytes, full: position < p.end}
	if position >= p.end {
		return made
	}
	p.copy.View(func(r store.Reader) {
		if records, head := (ledger.Archive{Reader: r}).Piece(p.copy.changes.Nation, position, p.end-position, roomBytes); head != nil {
			made.Piece, made.through, made.full = p.copy.seal(records, head), head.Position, head.Position < p.end
			p.recent = append(p.recent[max(len(p.recent)+1-sharedPieces, 0):], made)
		}
	})
	return made
}
