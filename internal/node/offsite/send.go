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
		goOnWhile := func(haltedIs bool) bool {
			for clock.Pause(ctx, backlogEvery) && c.keepers() == keepers {
				if c.Halted() != haltedIs {
					return true
				}
			}
			return false
		}
		if !halted || goOnWhile(true) { // the reading goes on into the new life
			work.Go(func() { c.sendAll(phase) })
			goOnWhile(false)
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
	var positions []uint64
	for _, k := range keepers.counted {
		positions = append(positions, k.position.Load())
	}
	if slices.Sort(positions); len(positions) > 0 {
		progress.Position = positions[(len(positions)-1)/2] // a majority is so far
	}
	return progress
}

func (c *Copy) sendAll(ctx context.Context) {
	select {
	case <-c.checked:
	case <-ctx.Done():
		return
	}
	pieces := &pieceCache{copy: c}
	var sending sync.WaitGroup
	for _, k := range c.keepers().all {
		sending.Go(func() {
			c.visit(k, func(client wire.KeeperClient) {
				for again := true; again; again = clock.Pause(ctx, retryEvery) {
					err := c.send(ctx, k, client, pieces)
					if k.answers.Swap(false) && ctx.Err() == nil {
						c.Log.Info("a keeper has stopped taking the nation's copy", "keeper", k.Identity, "error", err)
					}
				}
			})
		})
	}
	sending.Wait()
}

// send keeps one keeper up to date, until a call fails.
func (c *Copy) send(ctx context.Context, k *keeper, client wire.KeeperClient, pieces *pieceCache) error {
	calledAt := time.Now()
	newest, err := askNewest(ctx, client, false)
	if err != nil {
		return err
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
	k.answers.Store(!k.diskFails.Load())
	pause, pieceBytes := clock.UntilBeat(sendEvery, 0), leastPieceBytes
	if k.Role == wire.Replica && time.Since(calledAt) > answerWithin {
		pause = partnersRest
	}
	for k.position.Store(position); clock.Pause(ctx, pause) && !c.Halted(); {
		next := pieces.after(position, pieceBytes)
		if pause = clock.UntilBeat(sendEvery, 0); next.Piece == nil && time.Since(calledAt) < callEvery {
			continue
		}
		calledAt = time.Now()
		call, cancel := context.WithTimeout(ctx, pieceWithin)
		newest, err := client.Keep(call, &wire.KeepRequest{Piece: next.Piece, Follows: head.GetSignature(), Partial: next.full || !c.HeardEnough()})
		cancel()
		if k.diskFails.Store(status.Code(err) == codes.DataLoss); err != nil {
			return err
		}
		if k.answers.Store(true); next.Piece != nil {
			head, position = next.Head, next.through
		}
		if !bytes.Equal(newest.Head.GetSignature(), head.GetSignature()) {
			return errStartOver
		}
		k.position.Store(position)
		took := time.Since(calledAt)
		if pause = clock.UntilBeat(sendEvery, 0); next.full {
			pause = backlogEvery
		}
		pause = max(pause, restPerSending*took)
		if took > sendEvery {
			pieceBytes = max(pieceBytes/2, leastPieceBytes)
		} else if next.full {
			pieceBytes = min(2*pieceBytes, mostPieceBytes)
		}
	}
	return ctx.Err()
}

// A pieceCache makes each piece once for all the keepers that are equally far. All pieces that are made within one
// beat end at the same position, or keepers that differed once would differ for ever.
type pieceCache struct {
	copy *Copy

	mu     sync.Mutex
	beat   time.Time
	end    uint64 // of the log of changes, at the first call in that beat
	recent []madePiece
}

type madePiece struct {
	*wire.Piece    // nil if nothing has changed
	after, through uint64
	roomBytes      int
	full           bool // there is more
}

func (p *pieceCache) after(position uint64, roomBytes int) madePiece {
	p.mu.Lock()
	defer p.mu.Unlock()
	if beat := time.Now().Round(sendEvery); !beat.Equal(p.beat) {
		p.beat = beat
		p.copy.View(func(r store.Reader) { p.end, _ = p.copy.changes.End(r) })
	}
	for _, made := range p.recent {
		if made.after == position && (made.full && made.roomBytes == roomBytes || made.through == p.end && made.roomBytes <= roomBytes) {
			return made
		}
	}
	made := madePiece{after: position, roomBytes: roomBytes}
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
