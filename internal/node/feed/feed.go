// Package feed carries nations' logs between control nodes.
//
// It serves a nation's own two logs and relays its partners'. It follows every
// partner's: directly from any replica that is in touch with its own group, or
// through a sibling or a third nation while none is heard. Authority goes into Raft, on
// connections of its own. Claims go into a mirror on this replica's disk.
//
// It promises that nothing is taken in unless its owner signed it, in its
// order; that a view counts as fresh only on its owner's signed word; and that
// whatever a partner sends is at worst refused and reported. A mirror that
// proves damaged is thrown away and fetched again, while the replica carries on.
// Until it has caught up, with the partner or with its siblings, it is not Filled.
//
// A chunk's way through the files: serve.go sends it, at the pace of backlog.go and rest.go,
// packed by packing.go and columns.go, unless standing.go finds that the nation may be an old copy.
// follow.go reads it from the source that route.go picks, for as long as watchdog.go allows.
// poll.go asks the relays that wait for their turn, unheard.go passes over those that have nothing, and spares.go keeps connections ready.
// room.go bounds what it may take, way.go says what goes first after a cut, and track.go
// notes how fresh the view now is, with pulse.go if it came by a relay. confirm.go tells the owner how far we have got.
// Votes and certificates also come by overtake.go.
// keeper.go and disk.go hold the mirror, stall.go watches its writes, and refill.go fills it from siblings,
// who answer in siblings.go.
package feed

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/bulk"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Config is what a Feed needs from its replica.
type Config struct {
	Charter  *charter.Charter
	Endpoint *wire.Endpoint
	Key      ed25519.PrivateKey // the nation's
	Dir      string             // for the mirror alone; what is in it may be deleted
	// RoomBytes is how much of that disk one partner's claims may fill, and its authority
	// as much again. Default: see defaultRoomBytes.
	RoomBytes uint64
	// Distrust says that a store brought the last process down. The mirror then starts empty.
	Distrust bool
	FS       vfs.FS // for the mirror's database. Default: the real one

	// Leader, if set, reaches a partner's leader by any route. Its authority is followed that way too, while it is not heard directly.
	Leader    func(nation int) (grpc.ClientConnInterface, *wire.Inflow)
	RoundTrip func(nation int) time.Duration // as measured; timeouts allow for it. Default: 0
	// Follows reports whether another replica is known to lead a reader's nation. Default: none is; see rest.go.
	Follows func(reader wire.Identity) bool
	Changes func() int64 // counts those to our claims, for Follows
	Relays  Relays       // may be nil; see unheard.go
	// View lends the Raft state, as committed and unchanging, for one short read.
	// It need not call read while there is no state to lend.
	View func(read func(store.Reader))
	// Hold is called before one of our own logs is read. What it returns fails unless all that has been read may be told. Default: it may.
	Hold func() (awaitSafe func(context.Context) error)
	// Current reports whether this replica is in touch with its group and has
	// applied what the group has committed. It is called often.
	Current func() bool
	// Confirmed is when a replica that is current last made sure of that. Default: now.
	Confirmed func() time.Time
	// Suspect is given a head of ours, shown by a partner, that this replica's
	// log lacks. The replica may just be behind, so only Log.Lost, run through
	// Raft, can say. It is called again every second or so, and must not block.
	Suspect func(chain.Log, *msg.Signed)
	// Standing is what the ledger has made of such heads. It is called often.
	Standing func() Standing
	// Overtake is given the certificates and open votes that a partner knows of, unchecked, while
	// Lead runs. If it fails, it is given them again. Default: they are not fetched.
	Overtake func(context.Context, *wire.Carried) error
	// Advertised is the digest of those, by the partner's heartbeats. They are fetched while it is nil, or not the last that was fetched.
	Advertised func(nation int) []byte
	// Replicas returns connections to a partner's replicas that carry no log, for Overtake.
	Replicas func(nation int) []*grpc.ClientConn
	Era      func() uint64 // the ledger's, for Overtake
	// AwaitDue returns once a checked chunk of a partner's authority may be committed, or says why not. Default: at once.
	AwaitDue func(ctx context.Context, nation int, chunk *msg.Chunk) error
	// Room says why no more of a partner's authority should be committed for now, if so.
	Room func(nation int, diskBytes uint64) error
	// Hurry is called again and again while a backlog of claims comes in, and must not block. It may be nil.
	Hurry   func()
	Voicing *Voicing // Default: every nation has its charter key

	Log *slog.Logger
}

// A Feed is one replica's end of all logs.
type Feed struct {
	config    Config
	self      wire.Identity
	keeper    *keeper
	histories bulk.Server // the copies of the mirror that siblings are reading
	// unweighedBytes is what each partner has sent since its room was last checked.
	unweighedBytes []int
	paces          []*rate.Limiter // by nation, for its authority log

	tracks    [][2]track         // by nation and kind of log
	lines     [2][][]*sourceConn // by kind of log, nation and replica
	siblings  []*sourceConn
	leaders   []*sourceConn // by nation; see Config.Leader
	dialled   []*channel    // under all of those
	leading   atomic.Bool
	budgets   budgets
	callers   [][2]*allowance // by nation and kind of log
	presses   [2]press        // by kind of log, for our own
	relayers  relayers
	incidents incidents

	applied clock.Bell
	bulk    chan struct{} // a slot for each chunk of claims being worked on
	way     *rightOfWay
}

// Open opens the mirror. Nothing is followed until Run and Lead.
func Open(config Config) (*Feed, error) {
	if config.Log == nil {
		config.Log = slog.Default()
	}
	if config.Confirmed == nil {
		config.Confirmed = time.Now
	}
	if config.Hold == nil {
		config.Hold = func() func(context.Context) error { return func(context.Context) error { return nil } }
	}
	if config.RoundTrip == nil {
		config.RoundTrip = func(int) time.Duration { return 0 }
	}
	if config.AwaitDue == nil {
		config.AwaitDue = func(context.Context, int, *msg.Chunk) error { return nil }
	}
	config.Voicing = cmp.Or(config.Voicing, noVoicing)
	way := newRightOfWay()
	way.claiming = config.Hurry
	keeper := &keeper{files: yieldingFS{cmp.Or(config.FS, disk.System), way}, dir: config.Dir, charter: config.Charter, log: config.Log, alarm: clock.NewBell()}
	if err := keeper.open(config.Distrust); err != nil {
		return nil, err
	}
	config.RoomBytes = cmp.Or(config.RoomBytes, defaultRoomBytes(config))
	nations := config.Charter.Nations
	f := &Feed{
		config: config, self: config.Endpoint.Self(), keeper: keeper,
		tracks:  make([][2]track, len(nations)),
		applied: clock.NewBell(),
		// Catching up leaves half of the processors to live orders.
		bulk: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)),
		way:  way, budgets: newBudgets(len(nations)),
	}
	f.unweighedBytes = slices.Repeat([]int{weighEveryBytes}, len(nations))
	for _, nation := range nations {
		streams := 2 * len(nations) * len(nation.Replicas)
		f.callers = append(f.callers, [2]*allowance{newAllowance(streams), newAllowance(streams)})
		f.paces = append(f.paces, rate.NewLimiter(authorityBytesS, authorityStoreBytes))
	}
	if err := f.dialAll(); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close must come after Run, Lead and every Follow have returned.
func (f *Feed) Close() error {
	for _, c := range f.dialled {
		c.current().Close()
	}
	f.histories.Close()
	return f.keeper.close()
}

// partners returns the other nations, starting after our own, so that not all
// nations lean on the same relay.
func (f *Feed) partners() (partners []int) {
	for step := 1; step < len(f.tracks); step++ {
		partners = append(partners, (f.self.Nation+step)%len(f.tracks))
	}
	return partners
}

func (f *Feed) track(log chain.Log) *track { return &f.tracks[log.Nation][log.Kind] }

// WithMirror lends this replica's copy of the partners' claims. If it returns ErrMirrorDamaged, use
// was not called or was cut short, and what it read is void. use must read no other store, because
// any disk failure during it is blamed on the mirror.
func (f *Feed) WithMirror(use func(*mirror.Mirror)) error {
	return f.keeper.lend(func(_ *pebble.DB, m *mirror.Mirror) { use(m) })
}

// Used returns the mirror's Used, for guessing who could lend. A damaged mirror gives zero. That
// misleads no borrower, since no partner's Freshness is Up until the mirror has been filled again.
func (f *Feed) Used(nation, satellite int, hour int64) (used mirror.Use) {
	_ = f.WithMirror(func(m *mirror.Mirror) { used = m.Used(nation, satellite, hour) })
	return used
}

// Claimed returns the mirror's Claimed, or nothing if the mirror is damaged.
func (f *Feed) Claimed(nation, satellite int, hour int64) (claimed escrow.Runs) {
	_ = f.WithMirror(func(m *mirror.Mirror) { claimed = m.Claimed(nation, satellite, hour) })
	return claimed
}

// view lends the store that a log is in. While that can't be read, read is not
// called or is cut short.
func (f *Feed) view(log chain.Log, read func(store.Reader)) {
	if log.Kind == msg.Log_AUTHORITY || log.Nation == f.self.Nation {
		f.config.View(read)
		return
	}
	_ = f.keeper.lend(func(db *pebble.DB, _ *mirror.Mirror) {
		snapshot := db.NewSnapshot()
		defer snapshot.Close()
		read(disk.Reader(snapshot))
	})
}

func (f *Feed) end(log chain.Log) (position uint64) {
	f.view(log, func(r store.Reader) { position, _ = log.End(r) })
	return position
}

// Notify says that our authority log may have grown. It never blocks.
func (f *Feed) Notify() {
	f.applied.Ring()
}

// Run mirrors the partners' claims, and wakes the streams of our authority log, until
// ctx ends. Every replica runs it.
func (f *Feed) Run(ctx context.Context) {
	var mirroring sync.WaitGroup
	defer mirroring.Wait()
	mirroring.Go(func() { f.mirrorClaims(ctx) })
	mirroring.Go(func() { clock.Every(ctx, stallBeat, f.checkWrites) })
	mirroring.Go(func() { clock.Every(ctx, heartbeatEvery, f.sayUnheard) })

	// Claims wait for each stream's next heartbeat, and share its signature.
	authority, woken := chain.Log{Nation: f.self.Nation, Kind: msg.Log_AUTHORITY}, uint64(0)
	warm := time.Tick(time.Second)
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.applied:
			if end := f.end(authority); end != woken {
				woken = end
				f.track(authority).wake()
			}
		case <-warm:
			f.keepSpares()
		}
	}
}

// mirrorClaims follows the partners' claims, from the start again whenever the
// mirror proves damaged. No follower outlives its mirror, so nothing that was
// heard about one can vouch for the next.
func (f *Feed) mirrorClaims(ctx context.Context) {
	renewals := rate.NewLimiter(rate.Every(renewEvery), renewalsAtOnce)
	for made := true; ; made = f.keeper.renew() {
		following, stop := context.WithCancel(ctx)
		var followers sync.WaitGroup
		for _, nation := range f.partners() {
			followers.Go(func() {
				f.newFollower(chain.Log{Nation: nation, Kind: msg.Log_CLAIMS}, f.takeClaims).refillAndFollow(following)
			})
		}
		select {
		case <-f.keeper.alarm:
		case <-ctx.Done():
		}
		stop()
		followers.Wait()
		if ctx.Err() != nil {
			return
		}
		for _, nation := range f.partners() {
			f.tracks[nation][msg.Log_CLAIMS].forget()
		}
		f.keeper.discard()
		if made && renewals.Wait(ctx) != nil || !made && !clock.Pause(ctx, reopenEvery) {
			return
		}
	}
}

func (f *Feed) takeClaims(ctx context.Context, log chain.Log, chunk *msg.Chunk) (*chain.Extension, error) {
	if len(chunk.Entries) > 0 {
		if err := f.checkRoom(ctx, log.Nation, chunk); err != nil {
			return nil, err
		}
		if len(chunk.Entries) >= leastHeldBack {
			f.way.claim(time.Now()) // on a swamped replica, its turn may be long in coming
		}
		select {
		case f.bulk <- struct{}{}:
			defer func() { <-f.bulk }()
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	var e *chain.Extension
	var refused, err error
	if damaged := f.WithMirror(func(m *mirror.Mirror) {
		m.Follow(f.config.Endpoint.Charter())
		if e, refused, err = m.Accept(log.Nation, chunk, f.voiceToTake(ctx, log)...); err == nil && !behind(e) && !f.way.claimed(time.Now()) {
			m.Warm(log.Nation)
		}
	}); damaged != nil {
		return nil, damaged
	}
	if refused != nil {
		f.report(log.Nation, refused, nil)
	}
	if err == nil && behind(e) {
		f.way.claim(time.Now())
	}
	return e, err
}

// noticesAtOnce bounds what all partners together have on its way through Raft, since
// orders wait behind it. It is four full chunks, or some 15 ms of the ledger's thread.
const noticesAtOnce = 1024

// Lead follows the partners' authority logs until ctx ends. Only the leader runs
// it. Each chunk that would add to a log is checked and then given to commit,
// which returns once View shows it. Heartbeats and bad chunks never reach Raft.
func (f *Feed) Lead(ctx context.Context, commit func(ctx context.Context, nation int, chunk *msg.Chunk) error) {
	f.leading.Store(true)
	defer f.leading.Store(false)
	var followers sync.WaitGroup
	room, lastBehind := semaphore.NewWeighted(noticesAtOnce), make([]time.Time, len(f.tracks))
	take := func(ctx context.Context, log chain.Log, chunk *msg.Chunk) (e *chain.Extension, err error) {
		err = errNoState
		f.view(log, func(r store.Reader) { e, err = log.Check(r, f.config.Charter, chunk, f.voiceToTake(ctx, log)...) })
		if err != nil || !e.Grows() {
			return e, err
		}
		if err := f.checkLedgersRoom(ctx, log.Nation); err != nil {
			return nil, err
		}
		asOf := f.track(log).progress(time.Now()).AsOf
		if now := time.Now(); behind(e) {
			if now.Sub(lastBehind[log.Nation]) > farBehind && now.Sub(asOf) > farBehind {
				f.way.claim(now) // a backlog has begun, and that of the claims sets out a moment later
			}
			lastBehind[log.Nation] = now
		}
		if err := f.pace(ctx, log.Nation, chunk); err != nil {
			return nil, err
		}
		for behind(e) && !f.way.admits(time.Now(), asOf, len(e.Fresh)) {
			if !clock.Pause(ctx, yieldFor) {
				return nil, ctx.Err()
			}
		}
		if err := f.config.AwaitDue(ctx, log.Nation, e.Chunk()); err != nil { // before it takes room that others need
			return nil, err
		}
		if err := room.Acquire(ctx, int64(len(e.Fresh))); err != nil {
			return nil, err
		}
		defer room.Release(int64(len(e.Fresh)))
		return e, commit(ctx, log.Nation, e.Chunk())
	}
	for _, nation := range f.partners() {
		fo := f.newFollower(chain.Log{Nation: nation, Kind: msg.Log_AUTHORITY}, take)
		fo.commit = commit
		followers.Go(func() { fo.follow(ctx) })
		if f.config.Overtake != nil {
			followers.Go(func() { f.overtake(ctx, nation) })
		}
	}
	<-ctx.Done()
	followers.Wait()
}
