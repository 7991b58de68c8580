// Package feed carries nations' logs between control nodes.
//
// It serves a nation's own two logs and relays its partners'. It follows every
// partner's: directly from any replica that is in touch with its own group, or
// through a third nation while none is heard. Authority goes into Raft, on
// connections of its own. Claims and deeds go into a mirror on this replica's disk.
//
// It promises that nothing is taken in unless its owner signed it, in its
// order; that a view counts as fresh only on its owner's signed word; and that
// whatever a partner sends is at worst refused and reported. A mirror that
// proves damaged is thrown away and fetched again, while the replica carries on.
// Until it has caught up, with the partner or with its siblings, it is not Filled.
//
// To follow a chunk: serve.go sends it, at the pace of backlog.go, unless rollback.go finds that the
// nation may be an old copy. follow.go reads it from the source that rotation.go picks, limits.go bounds
// what a partner may send, and state.go records how fresh the view now is. mirror.go and disk.go hold
// the mirror, and refill.go fills it from siblings, who answer in siblings.go. Votes and certificates
// are also polled apart from the logs, in motions.go.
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
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Config is what a Feed needs from its replica.
type Config struct {
	Charter  *charter.Charter // the first edition; see Amend
	Endpoint *wire.Endpoint
	Key      func(*charter.Charter) ed25519.PrivateKey // the nation's, in an edition
	Dir      string                                    // for the mirror alone; what is in it may be deleted
	// PartnerLimitBytes is how much of that disk one partner's claims may fill. Default 8 GiB.
	PartnerLimitBytes uint64
	// StoreCrashed says that a store brought the last process down. The mirror then starts empty.
	StoreCrashed bool
	FS           vfs.FS // for the mirror's database. Default: the real one

	// View calls read with a snapshot of the committed Raft state, for one short read. It need not call
	// read while there is no state.
	View func(read func(store.Reader))
	// Current reports whether this replica is in touch with its group and has
	// applied what the group has committed. It is called often.
	Current func() bool
	// Rules, if set, returns the version of the rules that the nation goes by.
	Rules func() uint32
	// CheckOwnHead is given a head of ours, shown by a partner, that this replica's
	// log lacks. The replica may just be behind, so only Log.Lost, run through
	// Raft, can say. It is called again every second or so, and must not block.
	CheckOwnHead func(chain.Log, *msg.Signed)
	// Standing is what the ledger has made of such heads. It is called often.
	Standing func() Standing
	// TakeMotions is given the votes and certificates that a partner knows of, unchecked, whenever
	// they have changed. If it fails, it is given them again.
	TakeMotions func(context.Context, []*msg.Notice) error
	// TakeMinutes is likewise given what a partner knows of amendments.
	TakeMinutes func(context.Context, *msg.Minutes) error
	// TakeFlights is likewise given the flight notices that are new to a partner.
	TakeFlights func(context.Context, []*msg.FlightNews) error
	// Busy, if set, is called for each chunk of a backlog, and must not block.
	Busy func()
	// Speed is that of the mission clock.
	Speed func() float64

	Log *slog.Logger
}

// A Feed is one replica's end of all logs.
type Feed struct {
	config Config
	self   wire.Identity
	mirror *mirrorStore
	// The lists by nation have room for charter.MaxNations. A new nation's entries are set before
	// charter includes it.
	charter charter.Current
	// uncheckedBytes is what each partner has sent since its use of the disk was last checked.
	uncheckedBytes    []int
	authorityLimiters [charter.MaxNations]*rate.Limiter // by nation, for its authority log
	limitWarning      rate.Sometimes

	states       [][2]logState                             // by nation and kind of log
	conns        [2][charter.MaxNations][]*grpc.ClientConn // by kind of log, nation and replica
	siblings     []*grpc.ClientConn
	sendLimiters [charter.MaxNations][2]*rate.Limiter // by nation and kind of log
	chunkCaches  [2]chunkCache                        // by kind of log, for our own
	incidents    incidents

	applied     clock.Bell
	bulk        *semaphore.Weighted // shared by the chunks of claims being worked on
	compactions *compactionGate
}

// Open opens the mirror. Nothing is followed until Run and Lead.
func Open(config Config) (*Feed, error) {
	if config.Log == nil {
		config.Log = slog.Default()
	}
	config.PartnerLimitBytes = cmp.Or(config.PartnerLimitBytes, defaultPartnerLimitBytes)
	gate := newCompactionGate()
	mirrored := &mirrorStore{files: gatedFS{cmp.Or(config.FS, vfs.Default), gate}, dir: config.Dir, nation: config.Endpoint.Self().Nation, log: config.Log, onDamage: clock.NewBell()}
	mirrored.charter.Store(config.Charter)
	if err := mirrored.open(config.StoreCrashed); err != nil {
		return nil, err
	}
	nations := config.Charter.Nations
	f := &Feed{
		config: config, self: config.Endpoint.Self(), mirror: mirrored,
		states:       make([][2]logState, charter.MaxNations),
		applied:      clock.NewBell(),
		bulk:         semaphore.NewWeighted(bulkWeight),
		compactions:  gate,
		limitWarning: rate.Sometimes{Interval: time.Minute},
	}
	f.uncheckedBytes = slices.Repeat([]int{checkDiskEveryBytes}, charter.MaxNations)
	if err := f.Amend(config.Charter); err != nil {
		return nil, errors.Join(err, f.mirror.close())
	}
	for replica := range nations[f.self.Nation].Replicas {
		if replica == f.self.Index {
			continue
		}
		conn, err := config.Endpoint.Dial(wire.Identity{Role: wire.Replica, Nation: f.self.Nation, Index: replica})
		if err != nil {
			return nil, errors.Join(err, f.Close())
		}
		f.siblings = append(f.siblings, conn)
	}
	return f, nil
}

// Amend has the feed go by a later edition of the charter, and follow any nation that is new in it.
// Only one caller may do so at a time, and before View shows anything that depends on that edition.
func (f *Feed) Amend(c *charter.Charter) error {
	for nation := range c.Nations {
		if f.authorityLimiters[nation] != nil {
			continue
		}
		f.sendLimiters[nation] = [2]*rate.Limiter{newSendLimiter(), newSendLimiter()}
		f.authorityLimiters[nation] = rate.NewLimiter(authorityBytesS, authorityBurstBytes)
		for kind := 0; kind < len(f.conns) && nation != f.self.Nation; kind++ {
			var err error
			if f.conns[kind][nation], err = f.config.Endpoint.DialReplicas(nation); err != nil {
				return err
			}
		}
	}
	f.mirror.amend(c)
	f.charter.Set(c)
	return nil
}

// Close must come after Run, Lead and every Follow have returned.
func (f *Feed) Close() error {
	f.eachConn(func(conn *grpc.ClientConn) { conn.Close() })
	return f.mirror.close()
}

func (f *Feed) eachConn(do func(*grpc.ClientConn)) {
	for _, conn := range f.siblings {
		do(conn)
	}
	for kind := range f.conns {
		for _, nation := range f.partners() {
			for _, conn := range f.conns[kind][nation] {
				do(conn)
			}
		}
	}
}

// partners returns the other nations, starting after our own, so that not all
// nations lean on the same relay.
func (f *Feed) partners() (partners []int) {
	nations := len(f.charter.Get().Nations)
	for step := 1; step < nations; step++ {
		partners = append(partners, (f.self.Nation+step)%nations)
	}
	return partners
}

func (f *Feed) state(log chain.Log) *logState { return &f.states[log.Nation][log.Kind] }

// WithMirror calls use with this replica's copy of the partners' claims. If it returns ErrMirrorDamaged,
// use was not called or was cut short, and what it read is void. use must read no other store, because
// any disk failure during it is blamed on the mirror.
func (f *Feed) WithMirror(use func(*mirror.Mirror)) error {
	return f.mirror.with(func(_ *pebble.DB, m *mirror.Mirror) { use(m) })
}

// view calls read with a snapshot of the store that a log is in. While that can't be read, read is not
// called or is cut short.
func (f *Feed) view(log chain.Log, read func(store.Reader)) {
	if log.Kind == msg.Log_AUTHORITY || log.Nation == f.self.Nation {
		f.config.View(read)
		return
	}
	_ = f.mirror.with(func(db *pebble.DB, _ *mirror.Mirror) {
		snapshot := db.NewSnapshot()
		defer snapshot.Close()
		read(disk.Reader(snapshot))
	})
}

// end is where a log ends here, as its readers count.
func (f *Feed) end(log chain.Log) (position uint64) {
	f.view(log, func(r store.Reader) { position, _ = log.End(r) })
	if log.Nation == f.self.Nation {
		position += log.Offset(f.charter.Get())
	}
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
				f.state(authority).wake()
			}
		case <-warm:
			// Turning to another replica then costs one round trip, not four.
			f.eachConn((*grpc.ClientConn).Connect)
		}
	}
}

// mirrorClaims follows the partners' claims, from the start again whenever the
// mirror proves damaged. No follower outlives its mirror, so nothing that was
// heard about one can vouch for the next.
func (f *Feed) mirrorClaims(ctx context.Context) {
	renewals := rate.NewLimiter(rate.Every(recreateEvery), recreateBurst)
	for {
		following, stop := context.WithCancel(ctx)
		var followers sync.WaitGroup
		followers.Go(func() {
			f.charter.EachPartner(following, f.self.Nation, func(nation int) {
				followers.Go(func() {
					f.newFollower(chain.Log{Nation: nation, Kind: msg.Log_CLAIMS}, f.takeClaims).refillAndFollow(following)
				})
			})
		})
		select {
		case <-f.mirror.onDamage:
		case <-ctx.Done():
		}
		stop()
		followers.Wait()
		if ctx.Err() != nil {
			return
		}
		for _, nation := range f.partners() {
			f.states[nation][msg.Log_CLAIMS].reset()
		}
		f.mirror.discard()
		if renewals.Wait(ctx) != nil {
			return
		}
		f.mirror.recreate()
	}
}

const bulkWeight = 1 << 20

func (f *Feed) takeClaims(ctx context.Context, log chain.Log, chunk *msg.Chunk) (*chain.Extension, error) {
	if len(chunk.Entries) > 0 {
		if err := f.checkDiskLimit(ctx, log.Nation, chunk); err != nil {
			return nil, err
		}
		if len(chunk.Entries) >= minBacklogEntries {
			f.compactions.hold(time.Now()) // now, since on a busy replica the semaphore may take long
		}
		// Catching up leaves half of the threads to live orders, however many there are just now.
		share := bulkWeight / int64(max(1, runtime.GOMAXPROCS(0)/2))
		if err := f.bulk.Acquire(ctx, share); err != nil {
			return nil, err
		}
		defer f.bulk.Release(share)
	}
	var e *chain.Extension
	var refused, err error
	if damaged := f.WithMirror(func(m *mirror.Mirror) { e, refused, err = m.Accept(log.Nation, chunk) }); damaged != nil {
		return nil, damaged
	}
	if refused != nil {
		f.report(log.Nation, refused, nil)
	}
	if err == nil && e.Skips {
		err = f.authorityLimiters[log.Nation].WaitN(ctx, checkpointBytes)
	}
	if err == nil && behind(e) {
		if f.compactions.hold(time.Now()); f.config.Busy != nil {
			f.config.Busy()
		}
	}
	return e, err
}

// noticesAtOnce bounds what all partners together have on its way through Raft, since
// orders wait behind it. It is four full chunks, or some 15 ms of the ledger's thread.
const noticesAtOnce = 1024

// Lead follows the partners' authority logs, and their motions, until ctx ends. Only the leader runs
// it. Each chunk that would add to a log is checked and then given to commit,
// which returns once View shows it. Heartbeats and bad chunks never reach Raft.
func (f *Feed) Lead(ctx context.Context, commit func(ctx context.Context, nation int, chunk *msg.Chunk) error) {
	var followers sync.WaitGroup
	room := semaphore.NewWeighted(noticesAtOnce)
	take := func(ctx context.Context, log chain.Log, chunk *msg.Chunk) (e *chain.Extension, err error) {
		err = errNoState
		f.view(log, func(r store.Reader) { e, err = log.Check(r, f.charter.Get(), chunk) })
		if err != nil || !e.Grows() {
			return e, err
		}
		if err := f.limitAuthority(ctx, log.Nation, chunk); err != nil {
			return nil, err
		}
		if err := room.Acquire(ctx, int64(len(e.Fresh))); err != nil {
			return nil, err
		}
		defer room.Release(int64(len(e.Fresh)))
		return e, commit(ctx, log.Nation, e.Chunk())
	}
	f.charter.EachPartner(ctx, f.self.Nation, func(nation int) {
		followers.Go(func() { f.newFollower(chain.Log{Nation: nation, Kind: msg.Log_AUTHORITY}, take).follow(ctx) })
		followers.Go(func() { f.pollMotions(ctx, nation) })
	})
	followers.Wait()
}

var errNoState = errors.New("the replica has no state to read yet")
