package feed

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A rig is an Accord of feeds with real TLS, on slow links in memory. A store that
// a nation's replicas share stands in for Raft.
type rig struct {
	t       testing.TB
	charter *charter.Charter
	keys    *charter.Keyring
	under   memnet.Network
	network *links.Network
	nations []*nation

	roomBytes   uint64
	commitTakes time.Duration
	voicing     func(nation int) *Voicing
	due         func(nation int) bool // whether its authority may be committed
	overtake    func(context.Context, *wire.Carried) error
	awaitSafe   func(context.Context) error // for Config.Hold
	advertised  func() []byte
	era         atomic.Uint64
	carried     func(from *wire.Endpoint, to int) (grpc.ClientConnInterface, *wire.Inflow) // for Config.Leader
}

type nation struct {
	replicas []*replica

	mu      sync.Mutex
	state   *store.Memory
	notices map[int][]string // by the partner that published them
	commits int
	// How many notices are on their way into the state, and the most that ever were.
	committing, mostCommitting int

	changes    atomic.Int64
	suspicions atomic.Int32
	standing   atomic.Int32
}

type replica struct {
	wire.UnimplementedPartnerServer
	*Feed
	listener net.Listener
	dir      string
	files    vfs.FS
	distrust bool
	lag      time.Duration // since it last confirmed that it is current
	options  []grpc.ServerOption
	stop     func()

	toSiblings *memnet.Link // nil if they are next door

	certificateCalls atomic.Int32

	adrift atomic.Bool
	paused atomic.Bool
	// The replica's reads of its ledger hang, until the test ends.
	diskHangs atomic.Bool
	// lie, if set, serves in the feed's place.
	lie        atomic.Pointer[func(*wire.Cursor, chunkStream) error]
	falsePulse atomic.Pointer[func(context.Context, *wire.Challenge) (*msg.Signed, error)]
}

type chunkStream = grpc.ServerStreamingServer[msg.Chunk]

// tampering changes each chunk on its way out.
type tampering struct {
	chunkStream
	change func(*msg.Chunk)
}

func (t tampering) Send(chunk *msg.Chunk) error {
	own := new(msg.Chunk)
	if err := own.UnmarshalVT(msg.Encode(chunk)); err != nil {
		return err
	}
	t.change(own)
	return t.chunkStream.Send(own)
}

func (r *replica) Follow(cursor *wire.Cursor, stream chunkStream) error {
	stall := func(*msg.Chunk) {
		if r.paused.Load() {
			<-stream.Context().Done()
		}
	}
	stall(nil)
	if lie := r.lie.Load(); lie != nil {
		return (*lie)(cursor, stream)
	}
	return r.Feed.Follow(cursor, tampering{stream, stall})
}

func (r *replica) Pulse(ctx context.Context, challenge *wire.Challenge) (*msg.Signed, error) {
	if lie := r.falsePulse.Load(); lie != nil {
		return (*lie)(ctx, challenge)
	}
	return r.Answer(ctx, challenge)
}

func newRig(t testing.TB, size charter.Size, conditions links.Conditions) *rig {
	size.Stations, size.Satellites = size.Nations, max(size.Satellites, 6)
	c, keys, err := charter.Reference(size)
	check(t, err)
	r := &rig{advertised: func() []byte { return nil }, t: t, charter: c, keys: keys}
	for n := range c.Nations {
		r.nations = append(r.nations, &nation{state: store.NewMemory(), notices: map[int][]string{}})
		for i := range c.Nations[n].Replicas {
			listener, err := r.under.Listen(r.under.Address())
			check(t, err)
			t.Cleanup(func() { listener.Close() })
			c.Nations[n].Replicas[i].Address = listener.Addr().String()
			r.nations[n].replicas = append(r.nations[n].replicas, &replica{listener: listener, dir: t.TempDir()})
		}
	}
	r.network, err = links.StartOver(&r.under, c, conditions)
	check(t, err)
	t.Cleanup(r.network.Close)
	return r
}

func (r *rig) startAll() *rig {
	for n, nation := range r.nations {
		for i := range nation.replicas {
			r.start(n, i)
		}
	}
	return r
}

func (r *rig) endpoint(n, i int) *wire.Endpoint {
	e, err := wire.NewEndpoint(r.charter, wire.Identity{Role: wire.Replica, Nation: n, Index: i}, r.keys.Replicas[n][i], r.network.Proxy(n))
	check(r.t, err)
	e.Use(nearOrFar{&r.under, r.nations[n].replicas[i].toSiblings, r.charter.Nations[n].Replicas})
	return e
}

func (r *rig) open(n, i int) *Feed {
	nation := r.nations[n]
	var voicing *Voicing
	if r.voicing != nil {
		voicing = r.voicing(n)
	}
	var leader func(int) (grpc.ClientConnInterface, *wire.Inflow)
	if r.carried != nil {
		leader = func(to int) (grpc.ClientConnInterface, *wire.Inflow) { return r.carried(r.endpoint(n, i), to) }
	}
	var hold func() func(context.Context) error
	if r.awaitSafe != nil {
		hold = func() func(context.Context) error { return r.awaitSafe }
	}
	f, err := Open(Config{
		Hold: hold, Voicing: voicing, Overtake: r.overtake, Era: r.era.Load, Leader: leader,
		Charter: r.charter, Endpoint: r.endpoint(n, i), Key: r.keys.Nations[n], Dir: nation.replicas[i].dir, RoomBytes: r.roomBytes,
		FS: nation.replicas[i].files, Distrust: nation.replicas[i].distrust,
		View: func(read func(store.Reader)) {
			if nation.replicas[i].diskHangs.Load() {
				<-r.t.Context().Done()
			}
			nation.mu.Lock()
			state := nation.state.Clone()
			nation.mu.Unlock()
			read(state)
		},
		Follows:    func(reader wire.Identity) bool { return reader.Index != len(r.nations[reader.Nation].replicas)-1 },
		Advertised: func(int) []byte { return r.advertised() },
		Replicas: func(nation int) (conns []*grpc.ClientConn) {
			for replica := range r.nations[nation].replicas {
				conn, err := r.endpoint(n, i).Dial(wire.Identity{Role: wire.Replica, Nation: nation, Index: replica})
				check(r.t, err)
				r.t.Cleanup(func() { conn.Close() })
				conns = append(conns, conn)
			}
			return conns
		},
		Changes:   nation.changes.Load,
		Current:   func() bool { return !nation.replicas[i].adrift.Load() },
		Confirmed: func() time.Time { return time.Now().Add(-nation.replicas[i].lag) },
		Suspect:   func(chain.Log, *msg.Signed) { nation.suspicions.Add(1) },
		Standing:  func() Standing { return Standing(nation.standing.Load()) },
		AwaitDue: func(ctx context.Context, from int, _ *msg.Chunk) error {
			if r.due != nil && !r.due(from) {
				<-ctx.Done()
			}
			return ctx.Err()
		},
		Log: slog.New(slog.DiscardHandler),
	})
	check(r.t, err)
	return f
}

// start runs a replica. The last of a nation's is its leader.
func (r *rig) start(n, i int) {
	nation, rep := r.nations[n], r.nations[n].replicas[i]
	f := r.open(n, i)
	nation.mu.Lock()
	rep.Feed = f
	nation.mu.Unlock()
	server := f.config.Endpoint.NewServer(append(rep.options, grpc.WaitForHandlers(true))...)
	wire.RegisterPartnerServer(server, rep)
	f.RegisterMirror(server)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	// Wrapped, as a replica's is. gRPC has the kernel drop a bare TCP connection whose window stays full.
	running.Go(func() { _ = server.Serve(socket.LimitListener(rep.listener, 4096)) })
	running.Go(func() { f.Run(ctx) })
	if i == len(nation.replicas)-1 {
		running.Go(func() {
			f.Lead(ctx, func(taking context.Context, from int, chunk *msg.Chunk) (err error) {
				r.write(n, func(store.Store) {
					nation.committing += len(chunk.Entries)
					nation.mostCommitting = max(nation.mostCommitting, nation.committing)
				})
				clock.Pause(ctx, r.commitTakes)
				r.write(n, func(s store.Store) {
					var fresh [][]byte
					fresh, err = authority(from).Accept(s, r.charter, chunk, f.voiceToTake(taking, authority(from))...)
					for _, entry := range fresh {
						nation.notices[from] = append(nation.notices[from], string(entry))
					}
					nation.commits++
					nation.committing -= len(chunk.Entries)
				})
				return err
			})
		})
	}
	rep.stop = sync.OnceFunc(func() {
		cancel()
		server.Stop()
		running.Wait()
		check(r.t, f.Close())
	})
	r.t.Cleanup(rep.stop)
}

func (r *rig) write(n int, change func(store.Store)) {
	nation := r.nations[n]
	nation.mu.Lock()
	defer nation.mu.Unlock()
	change(nation.state)
	for _, rep := range nation.replicas {
		if rep.Feed != nil {
			rep.Notify()
		}
	}
}

func authority(n int) chain.Log { return chain.Log{Nation: n, Kind: msg.Log_AUTHORITY} }
func claims(n int) chain.Log    { return chain.Log{Nation: n, Kind: msg.Log_CLAIMS} }

// announce has a nation publish a notice and a claim.
func (r *rig) announce(n int, notice string) {
	r.write(n, func(s store.Store) {
		authority(n).Append(s, []byte(notice))
		serial, _ := authority(n).End(s)
		claims(n).AppendClaims(s, []*msg.Claim{{Order: serial, Start: 100, DurationS: 1, State: msg.State_ACCEPTED}})
	})
}

// Mirror is for tests in which the mirror is never replaced.
func (f *Feed) Mirror() *mirror.Mirror { return f.keeper.mirror }

func (r *rig) leader(n int) *replica { return r.nations[n].replicas[len(r.nations[n].replicas)-1] }

func (r *rig) notices(n, from int) []string {
	r.nations[n].mu.Lock()
	defer r.nations[n].mu.Unlock()
	return r.nations[n].notices[from]
}

// sees waits until all of a nation's replicas have just so many announcements
// of another's.
func (r *rig) sees(n, from, count int) time.Duration {
	r.t.Helper()
	return r.until("the announcements arrive", func() bool {
		for _, rep := range r.nations[n].replicas {
			if rep.Used(from, 0, 0).Seconds != int64(count) {
				return false
			}
		}
		return len(r.notices(n, from)) == count
	})
}

// hears waits until both of a partner's logs stand as wanted at a nation's leader.
func (r *rig) hears(n, from int, how string, want func(Progress) bool) {
	r.t.Helper()
	r.until("the partner is heard "+how, func() bool {
		p := r.leader(n).Partner(from)
		return want(p.Authority) && want(p.Claims)
	})
}

func directly(p Progress) bool { return p.Direct && time.Since(p.AsOf) < time.Second }
func notAtAll(p Progress) bool { return !p.Reachable }

// until allows the ten seconds within which partners must see each other.
func (r *rig) until(what string, done func() bool) time.Duration {
	r.t.Helper()
	began := time.Now()
	for poll := time.Tick(2 * time.Millisecond); !done(); <-poll {
		if time.Since(began) > 10*time.Second {
			r.t.Fatalf("gave up waiting until %s", what)
		}
	}
	return time.Since(began)
}

// withoutSiblings keeps a nation's replicas from relaying to each other, so each must find its own way abroad.
func (r *rig) withoutSiblings(n int) {
	for _, rep := range r.nations[n].replicas {
		rep.lie.Store(new(func(cursor *wire.Cursor, stream chunkStream) error {
			if caller, _ := wire.Caller(stream.Context()); caller.Nation == n {
				return errNoSource
			}
			return rep.Feed.Follow(cursor, stream)
		}))
	}
}

func (r *rig) cut(a, b int, how links.Break) (heal func()) {
	heal, err := r.network.Cut([]links.Way{{From: a, To: b}, {From: b, To: a}}, how)
	check(r.t, err)
	return heal
}

// blames waits for an incident, and checks that no other nation is blamed.
func (r *rig) blames(n, culprit int, kind string) {
	r.t.Helper()
	r.until("a nation is reported as "+kind, func() (found bool) {
		for _, in := range r.leader(n).Incidents() {
			if in.Nation != culprit {
				r.t.Fatalf("the wrong nation is blamed: %+v", in)
			}
			found = found || in.Kind == kind
		}
		return found
	})
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
