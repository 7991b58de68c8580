package offsite

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

const (
	// readWithin bounds how long a slow keeper can hold up a new life. It is still read afterwards, until that begins.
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

// readBack tells the ledger once each keeper has been read or has failed, and goes on trying those that failed.
func (c *Copy) readBack(ctx context.Context) {
	r := &reading{Copy: c, taken: map[[sha256.Size]byte]bool{}}
	var readers sync.WaitGroup
	defer readers.Wait()
	keepers := c.keepers()
	for _, k := range keepers.all {
		readers.Go(func() {
			c.visit(k, func(client wire.KeeperClient) {
				for pause := callEvery; r.read(ctx, k, client) != nil && clock.Pause(ctx, pause); {
					pause = min(2*pause, time.Minute)
				}
			})
		})
	}
	began, said := time.Now(), int32(-1)
	for clock.Pause(ctx, backlogEvery) {
		done, waited := r.done.Load(), time.Since(began)
		over := int(done) == len(keepers.all) || waited > answerWithin && r.busy.Load() == 0 || waited > readWithin
		if over && done != said && c.recover(ctx, &ledger.Recover{Step: &ledger.Recover_ReadFrom{ReadFrom: done}}) == nil {
			said = done
		}
	}
}

func (c *Copy) recover(ctx context.Context, step *ledger.Recover) error {
	return c.Commit(ctx, &ledger.Command{Does: &ledger.Command_Recover{Recover: step}})
}

func (r *reading) read(ctx context.Context, k *keeper, client wire.KeeperClient) error {
	if _, err := askNewest(ctx, client, false); err != nil {
		return err
	}
	r.busy.Add(1)
	defer r.busy.Add(-1)
	unopened := map[string]bool{} // by key
	for cursor, leftBytes := uint64(0), 2*wire.CopyRoomBytes; leftBytes > 0 && len(unopened) < mostUnknownKeys; {
		call, cancel := context.WithTimeout(ctx, pieceWithin)
		kept, err := client.Kept(call, &wire.KeptRequest{Cursor: cursor})
		cancel()
		if err != nil {
			return err
		}
		if len(kept.Pieces) == 0 {
			break
		}
		for _, piece := range kept.Pieces {
			if records, err := r.open(piece); err == nil {
				r.take(ctx, records)
			} else if !unopened[string(piece.Key)] {
				r.Log.Error("a part of the nation's copy can't be opened", "keeper", k.Identity, "error", err)
				if unopened[string(piece.Key)] = true; len(unopened) == mostUnknownKeys {
					break
				}
			}
		}
		cursor, leftBytes = kept.Cursor, leftBytes-kept.SizeVT()
	}
	if len(unopened) > 0 {
		return errors.New("some pieces are damaged, or need a key that may yet be given")
	}
	r.done.Add(1)
	return nil
}

func (r *reading) take(ctx context.Context, encoded []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if hash, records := sha256.Sum256(encoded), new(ledger.Records); !r.taken[hash] && records.UnmarshalVT(encoded) == nil {
		persist(ctx, func() bool {
			return r.recover(ctx, &ledger.Recover{Step: &ledger.Recover_Records{Records: records}}) == nil
		})
		r.taken[hash] = true
	}
}

// unheard reports whether a call failed with no word from its keeper.
func unheard(err error) bool {
	return status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
}
