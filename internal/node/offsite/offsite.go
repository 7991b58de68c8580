// Package offsite keeps a copy of a nation's own records at its stations and at two partners, and reads it back after a loss.
//
// Keepers can neither read nor forge it: they can only withhold it. pieces.go cuts it into pieces, send.go sends those
// over stream.go, and gate.go holds back all word of a change until a quorum has that. steward.go changes which stations make one. check.go
// compares a ledger that has just started with it, and read.go gives a halted ledger, and then its new life, what that lacks.
// log.go sends Raft's log along, from which a nation can go on with no new life, by package recovery.
package offsite

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/node/logship"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// answerWithin is how long a keeper has to show its newest head, before it counts as silent.
	answerWithin = 2 * time.Second
	// pieceWithin is how long a piece may take to cross a link.
	pieceWithin = 30 * time.Second
	retryEvery  = 250 * time.Millisecond
)

// Config is what a Copy needs of its replica.
type Config struct {
	Charter  *charter.Charter
	Endpoint *wire.Endpoint
	Key      ed25519.PrivateKey // the nation's charter key
	// Voices returns the later keys of the nation's that the replica holds, newest first, and Voice those of which one must endorse a head.
	Voices func() []ed25519.PrivateKey
	Voice  func() []ed25519.PublicKey
	// Knows reports whether the ledger has ever had a key for its voice.
	Knows func(ed25519.PublicKey) bool
	// FindKey returns any key that the replica holds.
	FindKey func(ed25519.PublicKey) (ed25519.PrivateKey, error)
	// View lends the ledger's store, if there is one just now.
	View   func(func(store.Reader))
	Halted func() bool
	// HasReadBack reports whether the ledger has halted, and says that it has read its copy.
	HasReadBack func() bool
	// Wants reports whether a keeper, by the ledger's number for it, may hold orders that the ledger lacks.
	Wants func(keeper int32) bool
	// Life returns the mandate of the ledger's life. If it is halted, that is of the life that it has been voted, if any, with the number that it asked for.
	Life func() (mandate uint32, asked uint64)
	// Barrier and Commit go through Raft, and don't wait for Check.
	Barrier func(context.Context) error
	Commit  func(context.Context, ...*ledger.Command) error
	// ShowDeeds has the ledger halt if it has lost one of some deeds, which may be hostile.
	ShowDeeds func(context.Context, []*msg.Signed) error
	// Keeping says which stations count. It must show a change before View does.
	Keeping func() keeperset.State
	// Gate is opened as far as a quorum of those has the log.
	Gate *Gate
	// Line, if set, is the connection over which a station is sent the copy. HearClock is given the clock in each of its answers.
	Line      func(station int) grpc.ClientConnInterface
	HearClock func(station int, clockS int64)
	// Follow, if set, is logship.Shipper's.
	Follow func(ctx context.Context, station int32, held *wire.LogHolding) (*logship.Tail, error)
	Log    *slog.Logger
}

// A Copy is one replica's dealings with its nation's keepers.
type Copy struct {
	Config
	changes chain.Log
	// Nothing is sent until checked is closed: an old ledger that sent its own changes sooner could make the newer disks halt.
	checked                 chan struct{}
	endWait                 func() // closes checked
	heardEnough, heardEvery atomic.Bool
	readSinceStart          atomic.Bool
	rereads                 rereads
	arrivals                arrivals
	bulkTurn                chan struct{} // see Pace

	mu      sync.Mutex // guards the rest
	edition *charter.Charter
	listed  *keeperList // by that edition
	set     *keeperset.Set
	counts  *keeperset.Quorum // by that edition and set, or nil
}

// A keeperList has all that are sent the copy, whether they count or not.
type keeperList struct {
	all, stations, partners []*keeper
}

// station returns nil for one that is not in service.
func (l *keeperList) station(number int32) *keeper {
	if i := slices.IndexFunc(l.stations, func(k *keeper) bool { return k.number() == number }); i >= 0 {
		return l.stations[i]
	}
	return nil
}

type keeper struct {
	wire.Identity
	// As the leader last found it:
	answers   atomic.Bool
	diskFails atomic.Bool // it could not store the last piece, and so doesn't count as answering
	position  atomic.Uint64
	whole     atomic.Bool // see wire.Newest.Whole
	trips     shortestTrip
	courted   atomic.Bool // it is a spare that is about to count
	// awaitedSince is when it was first called since it last took the copy, or nil.
	awaitedSince atomic.Pointer[time.Time]

	tail     atomic.Pointer[logship.Tail] // nil unless it is being sent Raft's log
	logIndex atomic.Uint64                // that it has flushed

	refillPlanned atomic.Bool // and it has taken no piece since
}

// number is how the ledger names a keeper.
func (k *keeper) number() int32 {
	if k.Role == wire.Station {
		return int32(k.Index)
	}
	return int32(-1 - k.Nation)
}

// New does nothing until Check and Lead are called.
func New(config Config) *Copy {
	nation := config.Endpoint.Self().Nation
	checked := make(chan struct{})
	return &Copy{Config: config, changes: ledger.ChangeLog(nation), bulkTurn: make(chan struct{}, 1), checked: checked, endWait: sync.OnceFunc(func() { close(checked) })}
}

// keepers returns the same list until a roster adds or removes one of them.
func (c *Copy) keepers() *keeperList {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.followRoster()
	return c.listed
}

// quorum returns the same until the roster or the set changes.
func (c *Copy) quorum() *keeperset.Quorum {
	set := c.Keeping().Set
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.followRoster(); c.counts == nil || c.set != set {
		c.set, c.counts = set, new(set.Quorum(c.edition, c.changes.Nation))
	}
	return c.counts
}

// followRoster needs mu.
func (c *Copy) followRoster() {
	if c.edition == c.Endpoint.Charter() {
		return
	}
	c.edition, c.counts = c.Endpoint.Charter(), nil
	stations, partners := wire.Keepers(c.edition, c.changes.Nation)
	now := new(keeperList)
	for _, id := range append(stations, partners...) {
		now.all = append(now.all, &keeper{Identity: id})
	}
	now.stations, now.partners = now.all[:len(stations)], now.all[len(stations):]
	if c.listed == nil || !slices.EqualFunc(now.all, c.listed.all, func(a, b *keeper) bool { return a.Identity == b.Identity }) {
		c.listed = now
	}
}

// Keepers is how many there are.
func (c *Copy) Keepers() int { return len(c.keepers().all) }

// visit lends a connection to a keeper.
func (c *Copy) visit(k *keeper, use func(wire.KeeperClient)) {
	conn, err := c.Endpoint.Dial(k.Identity)
	if err != nil {
		c.Log.Warn("a keeper of the nation's copy can't be called", "error", err)
		return
	}
	defer conn.Close()
	use(wire.NewKeeperClient(k.Identity, conn))
}

func askNewest(ctx context.Context, client wire.KeeperClient, starting bool, options ...grpc.CallOption) (*wire.Newest, error) {
	ctx, cancel := context.WithTimeout(ctx, pieceWithin)
	defer cancel()
	return client.Keep(ctx, &wire.KeepRequest{Starting: starting}, append([]grpc.CallOption{grpc.WaitForReady(true)}, options...)...)
}

// judge says how far a keeper with some head has the nation's changes, and whether this replica's ledger lacks what that head covers.
// If ok is false, there is no ledger to judge by just now.
func (c *Copy) judge(head *msg.Signed) (position uint64, lost, ok bool) {
	c.View(func(r store.Reader) {
		position, ok = c.changes.Reached(r, c.Charter, head), true
		lost = ledger.Archive{Reader: r}.LacksChanges(c.Charter, c.changes.Nation, head, c.Voice())
		for _, kind := range []msg.Log{msg.Log_AUTHORITY, msg.Log_CLAIMS} {
			lost = lost || chain.Log{Nation: c.changes.Nation, Kind: kind}.Lost(r, c.Charter, head, c.Voice()...)
		}
	})
	return position, lost, ok
}

// show has the ledger itself judge a head, since this replica may only be behind.
func (c *Copy) show(ctx context.Context, head *msg.Signed) error {
	return c.Commit(ctx, &ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: head.Bare()}})
}
