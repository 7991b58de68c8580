package offsite

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	// readWithin bounds how long a slow keeper can hold up a new life. It is still read afterwards.
	readWithin = 5 * time.Minute
	// mostUnknownKeys is how many keys that the replica lacks one keeper may name, since each has the folder of keys read.
	mostUnknownKeys = 16
	// mostTaken bounds the memory of a long reading. To take a piece twice costs only time.
	mostTaken = 1 << 20
)

// A reading is one leader's reading of every keeper. Any of them may lack or withhold some pieces, so it takes all.
type reading struct {
	*Copy
	busy, done atomic.Int32 // keepers

	mu    sync.Mutex                 // lets one piece at a time into the log
	taken map[[sha256.Size]byte]bool // the hashes of records that are committed
	// ended has the keepers that were read to the end, and says of each whether it is whole. They are listed under
	// the mandate that they had been sealed with, and under 0 for their first reading.
	ended map[uint32]map[wire.Identity]bool
	// keptOwn has, under the same numbers, the whole stations whose last piece from the ledger's own life left them whole.
	// Under 0 it has only those that a later life has sealed already.
	keptOwn map[uint32][]int32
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

// arrivals measures a replica's reading.
type arrivals struct {
	bytes  atomic.Int64
	lastAt atomic.Pointer[time.Time]
}

func (a *arrivals) note(bytes int) {
	a.bytes.Add(int64(bytes))
	a.lastAt.Store(new(time.Now()))
}

// ArrivingBytes returns how much of the copy this replica has read back from all keepers, or 0 if nothing has come lately.
func (c *Copy) ArrivingBytes() int64 {
	if at := c.arrivals.lastAt.Load(); at == nil || time.Since(*at) > pieceWithin {
		return 0
	}
	return c.arrivals.bytes.Load()
}

// readBack follows each keeper for as long as the ledger wants its copy. It tells a halted ledger once each has been read or has failed,
// and again once a quorum is sealed and read. That is a quorum of the newest set that the reading has given the ledger.
func (c *Copy) readBack(ctx context.Context, keepers []*keeper) {
	r := &reading{Copy: c, taken: map[[sha256.Size]byte]bool{}, ended: map[uint32]map[wire.Identity]bool{}, keptOwn: map[uint32][]int32{}}
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, k := range keepers {
		if !c.Wants(k.number()) {
			continue
		}
		readers.Go(func() {
			c.visit(k, func(client wire.KeeperClient) {
				done := sync.OnceFunc(func() { r.done.Add(1) })
				for mark, pause := newBookmark(k), callEvery; c.Wants(k.number()); pause = min(2*pause, time.Minute) {
					before := mark.cursor
					err := r.follow(ctx, k, client, mark, done)
					if errors.Is(err, errStartOver) {
						mark = newBookmark(k)
					} else if mark.cursor > before {
						pause = retryEvery
					}
					if err == nil || !clock.Pause(ctx, pause) {
						return
					}
				}
			})
		})
	}
	whileHalted, stop := context.WithCancel(ctx)
	defer stop()
	running, said, saidLacks, saidSealed := runningTime(whileHalted, &readers), int32(-1), false, uint64(0)
	for clock.Pause(ctx, backlogEvery) && c.Halted() {
		done, waited, lacks := r.done.Load(), running(), !r.endedUnder(0).hasQuorum()
		over := int(done) == len(keepers) || waited > answerWithin && r.busy.Load() == 0 || waited > readWithin
		if over && (done != said || lacks != saidLacks) &&
			c.recover(ctx, &ledger.Recover{Step: &ledger.Recover_ReadFrom{ReadFrom: done}, LacksQuorum: lacks}) == nil {
			if said, saidLacks = done, lacks; !lacks {
				c.NoteReading()
			}
		}
		mandate, asked := c.Life()
		if sealed := r.endedUnder(mandate); mandate != 0 && asked != saidSealed && sealed.hasQuorum() &&
			c.recover(ctx, &ledger.Recover{Step: &ledger.Recover_Sealed{Sealed: asked}, Whole: sealed.whole, KeptOwn: r.keptOwnUnder(mandate)}) == nil {
			saidSealed = asked
		}
	}
}

func (r *reading) endedUnder(mandate uint32) tally {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.tally(r.ended[mandate])
}

func (r *reading) keptOwnUnder(mandate uint32) []int32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Concat(r.keptOwn[0], r.keptOwn[mandate])
}

// noteEnd follows the reading of a keeper to its end. One with pieces under a key that the replica lacks counts once that is found.
func (r *reading) noteEnd(k *keeper, newest *wire.Newest, mark *bookmark, mandate uint32) {
	if slices.Contains(slices.Collect(maps.Values(mark.unopened)), true) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended[mandate] == nil {
		r.ended[mandate] = map[wire.Identity]bool{}
	}
	r.ended[mandate][k.Identity] = newest.Whole() && len(mark.unopened) == 0 && mark.leftBytes > 0
	if r.ended[mandate][k.Identity] && mark.keptOwn && (mandate != 0 || mark.sawLater) && !slices.Contains(r.keptOwn[mandate], k.number()) {
		r.keptOwn[mandate] = append(r.keptOwn[mandate], k.number())
	}
}

func (c *Copy) recover(ctx context.Context, steps ...*ledger.Recover) error {
	var commands []*ledger.Command
	for _, step := range steps {
		commands = append(commands, &ledger.Command{Does: &ledger.Command_Recover{Recover: step}})
	}
	return c.Commit(ctx, commands...)
}

// A bookmark is how far one keeper has been read.
type bookmark struct {
	cursor    uint64
	leftBytes int
	// unopened has the keys of pieces that did not open. Each is true if the replica lacked the key, and false if the piece was damaged.
	unopened map[string]bool
	keptOwn  bool           // see reading
	sawLater bool           // a piece of a later life than the ledger's
	landmark *wire.Landmark // just before the cursor, if the keeper gave one
	order    ledger.HoldersOrder
}

// mended returns the records of the keeper's next piece, as the ledger should take them.
func (b *bookmark) mended(records []byte) []byte {
	if piece := new(ledger.Records); piece.UnmarshalVT(records) == nil && b.order.Mend(piece) {
		return msg.Encode(piece)
	}
	return records
}

func newBookmark(k *keeper) *bookmark {
	mark := &bookmark{leftBytes: 2 * wire.MostPartnerBytes, unopened: map[string]bool{}}
	if k.Role == wire.Station { // it holds as much as the load came to, and the newest comes last
		mark.leftBytes = math.MaxInt
	}
	return mark
}

// follow reads all that a keeper has from a bookmark on, and then what an old site adds. After errStartOver the bookmark is void.
func (r *reading) follow(ctx context.Context, k *keeper, client wire.KeeperClient, mark *bookmark, done func()) error {
	newest, err := askNewest(ctx, client, false)
	if err != nil {
		return err
	}
	if mark.landmark == nil { // without one, nothing would show that the keeper has had another disk since
		*mark = *newBookmark(k)
	}
	r.busy.Add(1)
	if err = r.readOn(ctx, k, client, mark); err == nil {
		r.noteEnd(k, newest, mark, 0)
	}
	if err == nil && len(mark.unopened) == 0 {
		done()
	}
	r.busy.Add(-1)
	for sealedFor := uint32(0); err == nil && clock.Pause(ctx, retryEvery) && r.Wants(k.number()); {
		mandate, asked := r.Life()
		if mandate == 0 {
			err = r.readOn(ctx, k, client, mark)
		} else if mandate != sealedFor {
			sealedFor, err = mandate, r.sealAndRead(ctx, k, client, mark, mandate)
		}
		if err == nil && mandate != 0 && asked == 0 && len(mark.unopened) == 0 {
			return r.recover(ctx, &ledger.Recover{Step: &ledger.Recover_Drained{Drained: k.number()}})
		}
		for key, lacked := range mark.unopened {
			if lacked && r.holds([]byte(key)) {
				return errStartOver // a key has been given
			}
		}
	}
	return err
}

// sealAndRead gives a keeper a head that names a life, and then reads it to the end. An old site halts at that head, and so adds nothing after it.
func (r *reading) sealAndRead(ctx context.Context, k *keeper, client wire.KeeperClient, mark *bookmark, mandate uint32) error {
	isSealed := func(n *wire.Newest) bool {
		return chain.BallotOf(n.GetHead()).Life >= mandate && r.changes.Endorsed(r.Charter, n.GetHead(), r.Voice()...)
	}
	newest, err := askNewest(ctx, client, false)
	for err == nil && !isSealed(newest) {
		seal := r.sealAt(newest.Head, mandate)
		seal.KnowsClaim = newest.Claim.GetSignature()
		if isSealed(&wire.Newest{Head: seal.Piece.Head}) { // or else the replica has yet to be given the life's key
			call, cancel := context.WithTimeout(ctx, pieceWithin)
			newest, err = client.Keep(call, seal)
			cancel()
		}
		if err == nil && !isSealed(newest) {
			clock.Pause(ctx, retryEvery)
			newest, err = askNewest(ctx, client, false)
		}
	}
	if err == nil {
		err = r.readOn(ctx, k, client, mark)
	}
	if err != nil {
		return err
	}
	if after, err := askNewest(ctx, client, false); !isSealed(after) { // it has lost its disk meanwhile
		return cmp.Or(err, errStartOver)
	}
	r.noteEnd(k, newest, mark, mandate)
	return nil
}

// sealAt makes an empty piece that names a life. It has a keeper's own position if the ledger shares that, so that less is sent again.
func (c *Copy) sealAt(newest *msg.Signed, mandate uint32) *wire.KeepRequest {
	at := &msg.Head{Hash: make([]byte, sha256.Size)}
	if position, _, _ := c.judge(newest); position > 0 {
		_ = msg.Decode(newest.Body, at) // judge has opened it
	}
	head := &msg.Head{Nation: int32(c.changes.Nation), Log: c.changes.Kind, Position: at.Position, Hash: at.Hash, Life: mandate}
	return &wire.KeepRequest{Piece: c.seal(new(ledger.Records), head), Follows: newest.GetSignature(), FollowsAny: at.Position == 0, Partial: true}
}

func (r *reading) holds(key []byte) bool {
	_, err := r.FindKey(key)
	return err == nil
}

// readOn reads from a bookmark to the keeper's end, as that stands at the first answer. A busy leader, of an old site or of the
// new life, adds a piece in less than a round trip, so there may never be an empty answer.
func (r *reading) readOn(ctx context.Context, k *keeper, client wire.KeeperClient, mark *bookmark) error {
	goesOn := func() bool { return mark.leftBytes > 0 && len(mark.unopened) < mostUnknownKeys }
	if !goesOn() {
		return nil
	}
	end, own := uint64(0), chain.Ballot{}
	r.View(func(s store.Reader) { own = ledger.Archive{Reader: s}.Ballot() })
	for kept, err := range wire.ReadKept(ctx, client, mark.cursor, mark.landmark, pieceWithin) {
		if status.Code(err) == codes.NotFound {
			return errStartOver
		} else if err != nil || len(kept.Pieces) == 0 {
			return err
		}
		var opened [][]byte
		for _, piece := range kept.Pieces {
			life := chain.BallotOf(piece.Head).Life
			if mark.sawLater = mark.sawLater || life > own.Life; life == own.Life && !mark.sawLater {
				mark.keptOwn = !piece.Refilling
			}
			if r.isOurs(piece) {
				continue
			}
			records, err := r.open(piece)
			if _, known := mark.unopened[string(piece.Key)]; err == nil {
				opened = append(opened, mark.mended(records))
			} else if !known {
				r.Log.Error("a part of the nation's copy can't be opened", "keeper", k.Identity, "error", err)
				if mark.unopened[string(piece.Key)] = errors.Is(err, errNoKey); len(mark.unopened) == mostUnknownKeys {
					break
				}
			}
		}
		if err := r.take(ctx, opened); err != nil {
			return err
		}
		r.arrivals.note(kept.SizeVT())
		mark.landmark = kept.Landmark
		mark.cursor, mark.leftBytes, end = kept.Cursor, mark.leftBytes-kept.SizeVT(), cmp.Or(end, kept.End)
		if end != 0 && mark.cursor >= end || !goesOn() {
			break
		}
	}
	return nil
}

// isOurs reports whether a piece comes from the history that a new life has, and so can add nothing to that.
// A former life's piece must match an entry that is still in the log, since nothing tells the branches apart where that is trimmed.
func (r *reading) isOurs(piece *wire.Piece) bool {
	if r.Halted() {
		return false
	}
	head := new(msg.Head)
	if position, _, _ := r.judge(piece.Head); position == 0 || msg.Decode(piece.Head.Body, head) != nil {
		return false
	}
	mandate, _ := r.Life()
	ours := head.Life == mandate
	r.View(func(s store.Reader) { ours = ours || r.changes.Has(s, head.Position, head.Hash) })
	return ours
}

// take commits some pieces' records. A piece may hold a single order, so many share an entry of the log.
func (r *reading) take(ctx context.Context, pieces [][]byte) error {
	const entryBytes = 64 << 10
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.taken) > mostTaken {
		clear(r.taken)
	}
	for len(pieces) > 0 && ctx.Err() == nil {
		var steps []*ledger.Recover
		for size := 0; len(pieces) > 0 && size < entryBytes; pieces = pieces[1:] {
			if hash, records := sha256.Sum256(pieces[0]), new(ledger.Records); !r.taken[hash] && records.UnmarshalVT(pieces[0]) == nil {
				steps = append(steps, &ledger.Recover{Step: &ledger.Recover_Records{Records: records}})
				r.taken[hash], size = true, size+len(pieces[0])
			}
		}
		persist(ctx, func() bool {
			if len(steps) == 0 {
				return true
			}
			err := r.recover(ctx, steps...)
			return err == nil || errors.Is(err, ledger.ErrNotHalted)
		})
	}
	return ctx.Err()
}
