package offsite

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

const (
	// readWithin bounds how long a slow keeper can hold up a new life. It is still read afterwards.
	readWithin = 5 * time.Minute
	// mostUnknownKeys is how many keys that the replica lacks one keeper may name, since each has the folder of keys read.
	mostUnknownKeys = 16
)

// A reading is one leader's reading of every keeper. Any of them may lack or withhold some pieces, so it takes all.
type reading struct {
	*Copy
	busy, done atomic.Int32 // keepers

	mu    sync.Mutex                 // lets one piece at a time into the log
	taken map[[sha256.Size]byte]bool // the hashes of records that are committed
}

// Unread counts the keepers that a new life has yet to read to the end.
func (c *Copy) Unread(l *ledger.Ledger) (keepers int) {
	for _, k := range c.keepers().all {
		if l.Halted() == "" && l.WantsCopyAt(k.number()) {
			keepers++
		}
	}
	return keepers
}

// readBack follows each keeper for as long as the ledger wants its copy. It tells a halted ledger once each has been read or has failed.
func (c *Copy) readBack(ctx context.Context, keepers []*keeper) {
	r := &reading{Copy: c, taken: map[[sha256.Size]byte]bool{}}
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, k := range keepers {
		if !c.Wants(k.number()) {
			continue
		}
		readers.Go(func() {
			c.visit(k, func(client wire.KeeperClient) {
				done := sync.OnceFunc(func() { r.done.Add(1) })
				for pause := callEvery; c.Wants(k.number()) && r.follow(ctx, k, client, done) != nil && clock.Pause(ctx, pause); {
					pause = min(2*pause, time.Minute)
				}
			})
		})
	}
	began, said := time.Now(), int32(-1)
	for clock.Pause(ctx, backlogEvery) && c.Halted() {
		done, waited := r.done.Load(), time.Since(began)
		over := int(done) == len(keepers) || waited > answerWithin && r.busy.Load() == 0 || waited > readWithin
		if over && done != said && c.recover(ctx, &ledger.Recover{Step: &ledger.Recover_ReadFrom{ReadFrom: done}}) == nil {
			said = done
		}
	}
}

func (c *Copy) recover(ctx context.Context, step *ledger.Recover) error {
	return c.Commit(ctx, &ledger.Command{Does: &ledger.Command_Recover{Recover: step}})
}

// A bookmark is how far one keeper has been read.
type bookmark struct {
	cursor    uint64
	leftBytes int
	// unopened has the keys of pieces that did not open. Each is true if the replica lacked the key, and false if the piece was damaged.
	unopened map[string]bool
}

// follow reads all that a keeper has, and then what an old site adds. If it fails, the keeper must be read again from the start.
func (r *reading) follow(ctx context.Context, k *keeper, client wire.KeeperClient, done func()) error {
	if _, err := askNewest(ctx, client, false); err != nil {
		return err
	}
	mark := &bookmark{leftBytes: 2 * wire.CopyRoomBytes, unopened: map[string]bool{}}
	r.busy.Add(1)
	err := r.readOn(ctx, k, client, mark)
	if err == nil && len(mark.unopened) == 0 {
		done()
	}
	r.busy.Add(-1)
	for final := false; err == nil && clock.Pause(ctx, sendEvery) && r.Wants(k.number()); {
		if !final {
			final = k.tookOurs.Load()
			err = r.readOn(ctx, k, client, mark)
		}
		if err == nil && final && len(mark.unopened) == 0 {
			return r.recover(ctx, &ledger.Recover{Step: &ledger.Recover_Drained{Drained: k.number()}})
		}
		for key, lacked := range mark.unopened {
			if lacked && r.holds([]byte(key)) {
				return errors.New("a key has been given")
			}
		}
	}
	return err
}

func (r *reading) holds(key []byte) bool {
	_, err := r.FindKey(key)
	return err == nil
}

// readOn reads from a bookmark to the keeper's end.
func (r *reading) readOn(ctx context.Context, k *keeper, client wire.KeeperClient, mark *bookmark) error {
	for mark.leftBytes > 0 && len(mark.unopened) < mostUnknownKeys {
		call, cancel := context.WithTimeout(ctx, pieceWithin)
		kept, err := client.Kept(call, &wire.KeptRequest{Cursor: mark.cursor})
		cancel()
		if err != nil || len(kept.Pieces) == 0 {
			return err
		}
		for _, piece := range kept.Pieces {
			if r.isOurs(piece) {
				continue
			}
			records, err := r.open(piece)
			if _, known := mark.unopened[string(piece.Key)]; err == nil {
				r.take(ctx, records)
			} else if !known {
				r.Log.Error("a part of the nation's copy can't be opened", "keeper", k.Identity, "error", err)
				if mark.unopened[string(piece.Key)] = errors.Is(err, errNoKey); len(mark.unopened) == mostUnknownKeys {
					break
				}
			}
		}
		mark.cursor, mark.leftBytes = kept.Cursor, mark.leftBytes-kept.SizeVT()
	}
	return nil
}

// isOurs reports whether a piece comes from the history that a new life has, and so can add nothing to that.
func (r *reading) isOurs(piece *wire.Piece) bool {
	if r.Halted() {
		return false
	}
	position, _, _ := r.judge(piece.Head)
	return position > 0
}

func (r *reading) take(ctx context.Context, encoded []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if hash, records := sha256.Sum256(encoded), new(ledger.Records); !r.taken[hash] && records.UnmarshalVT(encoded) == nil {
		persist(ctx, func() bool {
			err := r.recover(ctx, &ledger.Recover{Step: &ledger.Recover_Records{Records: records}})
			return err == nil || errors.Is(err, ledger.ErrNotHalted)
		})
		r.taken[hash] = true
	}
}
