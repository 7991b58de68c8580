package offsite

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A rig is a lone nation's real ledger and its stations' real keepers, in virtual time.
type rig struct {
	*testing.T
	charter *charter.Charter
	keys    *charter.Keyring
	network memnet.Network
	dirs    []string
	stops   []func()
	flush   atomic.Int64 // how long each station takes over a flush, as a Duration
	sites   []site
	replica int  // which the next start is
	beside  *rig // if this is a second site, the one whose stations it calls

	mu     sync.Mutex
	disk   *store.Memory
	ledger *ledger.Ledger

	keeping atomic.Pointer[keeperset.State] // the ledger's

	voices atomic.Pointer[[]ed25519.PrivateKey] // the nation's later keys that the replica holds, newest first
	voice  atomic.Pointer[[]ed25519.PublicKey]

	unheardOf atomic.Value // a public key of the nation's that its ledger lacks
}

func newRig(t *testing.T, stations int) *rig {
	return &rig{T: t, dirs: make([]string, stations), stops: make([]func(), stations), sites: make([]site, stations)}
}

func withRig(t *testing.T, test func(*rig)) { withRigOf(t, 3, test) }

func withRigOf(t *testing.T, stations int, test func(*rig)) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, stations)
		r.hold()
		r.voice.Store(new([]ed25519.PublicKey))
		var err error
		r.charter, r.keys, err = charter.Reference(charter.Size{Nations: 1, Replicas: 3, Stations: stations, Satellites: 1})
		r.must(err)
		for i := range r.dirs {
			r.charter.Stations[i].Address, r.dirs[i] = r.network.Address(), t.TempDir()
		}
		for i := range r.dirs {
			r.serve(i, func(*wire.KeptPieces) {})
			defer func() { r.stops[i]() }()
		}
		test(r)
	})
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) hold(keys ...ed25519.PrivateKey) { r.voices.Store(&keys) }

func (r *rig) pass(d time.Duration) { clock.Pause(r.Context(), d) }

func (r *rig) endpoint(id wire.Identity, key ed25519.PrivateKey) *wire.Endpoint {
	e, err := wire.NewEndpoint(r.charter, id, key, "")
	r.must(err)
	first := cmp.Or(r.beside, r)
	e.Use(network{&first.network, first})
	return e
}

func (r *rig) serve(i int, alter func(*wire.KeptPieces)) {
	e := r.endpoint(wire.Identity{Role: wire.Station, Index: i}, r.keys.Stations[i])
	listener, err := e.Listen("")
	r.must(err)
	server, keeper := e.NewServer(grpc.WaitForHandlers(true)), wire.NewKeeper(e, r.dirs[i])
	wire.RegisterStationServer(server, station{keeper: keeper, alter: alter, flush: &r.flush, site: &r.sites[i]})
	go server.Serve(listener)
	synctest.Wait()
	r.stops[i] = sync.OnceFunc(func() { server.Stop(); r.must(keeper.Close()) })
}

// start runs a replica on a disk, as far as its lead.
func (r *rig) start(disk *store.Memory) (c *Copy, stop func()) {
	var err error
	r.disk = disk
	r.ledger, err = ledger.Load(r.charter, 0, disk)
	r.must(err)
	r.keeping.Store(new(r.ledger.Keepers()))
	c = New(Config{
		Charter: r.charter, Endpoint: r.endpoint(wire.Identity{Role: wire.Replica, Index: r.replica}, r.keys.Replicas[0][r.replica]), Key: r.keys.Nations[0],
		Voices: func() []ed25519.PrivateKey { return *r.voices.Load() },
		Voice:  func() []ed25519.PublicKey { return *r.voice.Load() },
		Knows:  func(key ed25519.PublicKey) bool { return !key.Equal(r.unheardOf.Load()) },
		FindKey: func(public ed25519.PublicKey) (ed25519.PrivateKey, error) {
			for _, key := range append(slices.Clip(*r.voices.Load()), r.keys.Nations[0]) {
				if public.Equal(key.Public()) {
					return key, nil
				}
			}
			return nil, errors.New("no such key")
		},
		View: func(read func(store.Reader)) { r.locked(func() { read(r.disk) }) },
		HasReadBack: func() (has bool) {
			r.locked(func() { has = r.ledger.Halted() != "" && !r.ledger.AwaitsCopy() })
			return has
		},
		Halted: func() (halted bool) { r.locked(func() { halted = r.ledger.Halted() != "" }); return halted },
		Wants: func(keeper int32) (wants bool) {
			r.locked(func() { wants = r.ledger.WantsCopyAt(keeper) })
			return wants
		},
		Life: func() (mandate uint32, asked uint64) {
			r.locked(func() { mandate, asked = r.ledger.SealingLife() })
			return mandate, asked
		},
		Keeping: func() keeperset.State { return *r.keeping.Load() },
		Gate:    new(Gate),
		Barrier: func(context.Context) error { return nil },
		Commit:  func(_ context.Context, commands ...*ledger.Command) error { return r.commit(commands...) },
		Log:     slog.New(slog.NewTextHandler(r.Output(), nil)),
	})
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() { c.Check(ctx) })
	running.Go(func() { c.ServeRereads(ctx) })
	<-c.checked
	running.Go(func() { c.Lead(ctx) })
	return c, func() { cancel(); running.Wait() }
}

func (r *rig) locked(do func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	do()
}

func (r *rig) commit(commands ...*ledger.Command) (err error) {
	r.locked(func() {
		err = r.ledger.Apply(r.disk, &ledger.Batch{Now: r.charter.Start.Unix(), Commands: commands}).Results[0].Err
		r.keeping.Store(new(r.ledger.Keepers()))
	})
	return err
}

// save has the nation save some more orders.
func (r *rig) save(orders int) { r.must(r.trySaving(orders)) }

func (r *rig) trySaving(orders int) (err error) {
	for hour := range int64(3) {
		err = cmp.Or(err, r.commit(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: &msg.Timetable{Hour: r.charter.Start.Unix()/3600 + hour}}}))
	}
	first := r.saved()
	for i := range orders {
		request := &ledger.Request{Id: fmt.Sprint("order-", first+i), DurationS: 1, NotAfter: r.charter.Start.Unix() + 3600}
		err = cmp.Or(err, r.commit(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: request}}}))
	}
	return err
}

func (r *rig) saved() (orders int) {
	r.locked(func() { orders = len(slices.Collect(ledger.Archive{Reader: r.disk}.Orders(ledger.Listing{}))) })
	return orders
}

func (r *rig) expectReadBack(orders int) {
	r.Helper()
	r.pass(10 * time.Second)
	var read bool
	r.locked(func() { read = r.ledger.Life().CopyRead })
	if got := r.saved(); got != orders || !read {
		r.Errorf("it has %d orders of %d, and has read its copy: %v", got, orders, read)
	}
}

func TestTheCopyLagsByUnderASecond(t *testing.T) {
	withRig(t, func(r *rig) {
		_, stop := r.start(store.NewMemory())
		for range 30 {
			r.save(100)
			r.pass(100 * time.Millisecond)
		}
		r.pass(900 * time.Millisecond)
		stop()
		c, stop := r.start(store.NewMemory())
		defer stop()
		if !c.Halted() {
			r.Error("the check has ended, and an empty ledger goes on")
		}
		r.expectReadBack(3000)
	})
}

func TestDeadStationsStopNoStartAndAreJudgedWhenTheyReturn(t *testing.T) {
	withRig(t, func(r *rig) {
		_, stop := r.start(store.NewMemory())
		r.save(1)
		var old *store.Memory
		r.locked(func() { old = r.disk.Clone() })
		r.save(1)
		r.pass(time.Second)
		stop()
		for _, stop := range r.stops {
			stop()
		}
		began := time.Now()
		c, stop := r.start(old)
		defer stop()
		if took := time.Since(began); took > answerWithin || c.Halted() || c.HeardEnough() {
			r.Errorf("the check took %v; halted: %v; heard enough: %v", took, c.Halted(), c.HeardEnough())
		}
		r.serve(2, func(*wire.KeptPieces) {})
		if r.pass(time.Second); !c.Halted() {
			r.Error("it goes on")
		}
		r.expectReadBack(2)
	})
}

// The first station to return had been down when the order was saved.
func TestAStartWaitsForHalfOfItsStations(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.start(store.NewMemory())
		r.save(1)
		r.pass(time.Second)
		var old *store.Memory
		r.locked(func() { old = r.disk.Clone() })
		r.stops[0]()
		r.save(1)
		r.pass(time.Second)
		if end, _ := c.changes.End(r.disk); c.Progress().Position != end {
			r.Errorf("two stations of three have %d entries, and it reports %v", end, c.Progress())
		}
		stop()
		r.stops[1]()
		r.stops[2]()

		r.serve(0, func(*wire.KeptPieces) {})
		c, stop = r.start(old)
		defer stop()
		if r.pass(time.Minute); c.HeardEnough() {
			r.Error("it takes the word of one station of three")
		}
		r.serve(1, func(*wire.KeptPieces) {})
		if r.pass(time.Second); !c.HeardEnough() || !c.Halted() {
			r.Errorf("it has heard enough: %v; halted: %v", c.HeardEnough(), c.Halted())
		}
		r.expectReadBack(2)
	})
}

// The only honest station had lost its disk, and was sent the copy again.
func TestOneHonestKeeperIsEnough(t *testing.T) {
	withRig(t, func(r *rig) {
		_, stop := r.start(store.NewMemory())
		r.save(1000)
		r.pass(2 * time.Second)
		for i, alter := range []func(*wire.KeptPieces){
			func(kept *wire.KeptPieces) { kept.Pieces = kept.Pieces[:len(kept.Pieces)/2] },
			func(kept *wire.KeptPieces) {
				for i, piece := range kept.Pieces {
					[][]byte{piece.Sealed, piece.Key}[i%2][20]++
				}
			},
			func(*wire.KeptPieces) {},
		} {
			r.stops[i]()
			r.dirs[2] = r.TempDir()
			r.serve(i, alter)
		}
		r.pass(2 * callEvery)
		stop()
		_, stop = r.start(store.NewMemory())
		defer stop()
		r.expectReadBack(1000)
		r.locked(func() {
			if read := r.ledger.Life().ReadFrom; read != 2 {
				r.Errorf("it says that it has read %d keepers, though one's pieces don't open", read)
			}
		})
	})
}

func TestAHeadThatTheNationNeverSignedHaltsNothing(t *testing.T) {
	withRig(t, func(r *rig) {
		conn, err := r.endpoint(wire.Identity{Role: wire.Replica}, r.keys.Replicas[0][0]).Dial(wire.Identity{Role: wire.Station})
		r.must(err)
		defer conn.Close()
		forged := msg.Accord(r.charter.Fingerprint()).Sign(r.keys.Stations[0], &msg.Head{Log: msg.Log_CHANGES, Position: 1 << 40})
		_, err = wire.NewStationClient(conn).Keep(r.Context(), &wire.KeepRequest{Piece: &wire.Piece{Head: forged}})
		r.must(err)
		c, stop := r.start(store.NewMemory())
		defer stop()
		r.save(1)
		if r.pass(time.Second); c.Halted() || c.keepers().all[0].position.Load() != c.keepers().all[1].position.Load() {
			r.Error("the nation has halted, or sends that station nothing")
		}
	})
}

func TestAStationKeepsOnlyItsOwnNationsCopy(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		r.dirs[0] = t.TempDir()
		var err error
		r.charter, r.keys, err = charter.Reference(charter.Size{Nations: 2, Replicas: 1, Stations: 2, Satellites: 1})
		r.must(err)
		r.charter.Stations[0].Address = r.network.Address()
		r.serve(0, func(*wire.KeptPieces) {})
		defer r.stops[0]()
		conn, err := r.endpoint(wire.Identity{Role: wire.Replica, Nation: 1}, r.keys.Replicas[1][0]).Dial(wire.Identity{Role: wire.Station})
		r.must(err)
		defer conn.Close()
		if _, err := wire.NewStationClient(conn).Keep(r.Context(), new(wire.KeepRequest)); status.Code(err) != codes.PermissionDenied {
			r.Errorf("a partner's call got %v", err)
		}
	})
}

// loseLastOrder returns disks that lack an order which only the last station has.
func (r *rig) loseLastOrder() (old *store.Memory) {
	_, stop := r.start(store.NewMemory())
	r.save(1)
	r.pass(time.Second)
	r.locked(func() { old = r.disk.Clone() })
	r.stops[0]()
	r.stops[1]()
	r.save(1)
	r.pass(time.Second)
	stop()
	r.stops[2]()
	return old
}

func TestAStartHearsAStationThatReturnsJustAfterTheFirstHalf(t *testing.T) {
	withRig(t, func(r *rig) {
		c, stop := r.start(r.loseLastOrder())
		defer stop()
		for i := range r.stops {
			if c.HeardEnough() {
				t.Errorf("it takes orders while its stations are still returning: %d have", i)
			}
			r.serve(i, func(*wire.KeptPieces) {})
			r.pass(time.Second)
		}
		r.expectReadBack(2)
	})
}

func TestAStartDeniesNoIDWhileAStationIsUnheard(t *testing.T) {
	withRig(t, func(r *rig) {
		old := r.loseLastOrder()
		r.serve(0, func(*wire.KeptPieces) {})
		r.serve(1, func(*wire.KeptPieces) {})
		began := time.Now()
		c, stop := r.start(old)
		defer stop()
		took := time.Since(began)
		r.must(r.commit(&ledger.Command{Does: &ledger.Command_Submit{Submit: &ledger.Submit{Request: &ledger.Request{Id: "fork", DurationS: 1}}}}))
		if r.pass(time.Minute); took > retryEvery || !c.HeardEnough() || c.HeardEvery() {
			t.Errorf("the check took %v; heard enough: %v; heard every station: %v", took, c.HeardEnough(), c.HeardEvery())
		}
		r.serve(2, func(*wire.KeptPieces) {})
		if r.expectReadBack(3); !c.HeardEvery() {
			t.Error("it still doubts")
		}
	})
}
