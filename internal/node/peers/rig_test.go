package peers

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

const roundTrip = 80 * time.Millisecond

// A rig is an Accord of replicas that have only their routes, in virtual time. Replica 0 of each nation leads at first.
// The tests look from the first nation's leader at the second nation.
type rig struct {
	*testing.T
	*links.Network
	charter  *charter.Charter
	keys     *charter.Keyring
	direct   bool // no replica uses its nation's proxy
	replicas [][]*replica
	leaders  []atomic.Int32
}

type replica struct {
	wire.UnimplementedPartnerServer
	*Peers
	*memnet.Network
	lost    sync.Map    // the addresses that it can't dial
	renamed sync.Map    // from an address to the one that it now resolves to
	garbles atomic.Bool // what it writes on connections that it dials from now on
	muted   sync.Map    // the addresses to which all that it writes is lost
	stop    func()
	term    atomic.Uint64
}

// Time says who answered, and whom it took the caller for.
func (r *replica) Time(ctx context.Context, _ *wire.TimeRequest) (*wire.Reading, error) {
	caller, _ := wire.Caller(ctx)
	return &wire.Reading{Era: uint64(r.self.Index), ClockMs: int64(caller.Nation), KeptMs: int64(caller.Index)}, nil
}

func (r *replica) Dial(ctx context.Context, address string) (net.Conn, error) {
	if _, lost := r.lost.Load(address); lost {
		return nil, errors.New("no route to host")
	}
	if other, renamed := r.renamed.Load(address); renamed {
		address = other.(string)
	}
	conn, err := r.Network.Dial(ctx, address)
	if err == nil && r.garbles.Load() {
		conn = replaying{conn}
	}
	if err == nil {
		conn = muting{conn, func() bool { _, muted := r.muted.Load(address); return muted }}
	}
	return conn, err
}

type muting struct {
	net.Conn
	muted func() bool
}

func (c muting) Write(p []byte) (int, error) {
	if c.muted() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// replaying sends each encrypted TLS record twice.
type replaying struct{ net.Conn }

func (c replaying) Write(p []byte) (int, error) {
	const encrypted = 23
	if len(p) > 0 && p[0] == encrypted {
		_, _ = c.Conn.Write(p)
	}
	return c.Conn.Write(p)
}

// simulate calls prepare before any replica runs, and test once all have had time to connect.
func simulate(t *testing.T, nations int, prepare, test func(*rig)) {
	run := func(t *testing.T) {
		c, keys, err := charter.Reference(charter.Size{Nations: nations, Stations: nations, Satellites: 1})
		r, under := &rig{T: t, charter: c, keys: keys, replicas: make([][]*replica, nations), leaders: make([]atomic.Int32, nations)}, new(memnet.Network)
		r.must(err)
		for n := range c.Nations {
			c.Stations[n].Address = under.Address()
			for i := range c.Nations[n].Replicas {
				c.Nations[n].Replicas[i].Address = under.Address()
				r.replicas[n] = append(r.replicas[n], &replica{Network: under})
			}
		}
		r.Network, err = links.StartOver(under, c, links.Conditions{RTT: roundTrip})
		r.must(err)
		defer r.Close()
		if prepare != nil {
			prepare(r)
		}
		for n := range r.replicas {
			proxy := r.Proxy(n)
			if r.direct {
				proxy = ""
			}
			for i, rep := range r.replicas[n] {
				endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Replica, Nation: n, Index: i}, keys.Replicas[n][i], proxy)
				r.must(err)
				r.start(rep, endpoint)
				defer rep.stop()
			}
		}
		time.Sleep(3 * time.Second)
		test(r)
	}
	t.Run("", func(t *testing.T) { memnet.Test(t, run) })
}

func (r *rig) start(rep *replica, endpoint *wire.Endpoint) {
	endpoint.Use(rep)
	listener, err := endpoint.Listen("")
	r.must(err)
	rep.Peers, err = New(Config{Charter: r.charter, Endpoint: endpoint, Term: rep.term.Load, Leader: func() int { return int(r.leaders[endpoint.Self().Nation].Load()) }})
	r.must(err)
	server := endpoint.NewServer()
	rep.Register(server)
	wire.RegisterPartnerServer(server, rep)
	ctx, cancel := context.WithCancel(r.Context())
	go server.Serve(listener)
	go rep.Run(ctx)
	rep.stop = func() { cancel(); server.Stop() }
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) fault(undo func(), err error) func() {
	r.must(err)
	return undo
}

func between(a, b int) []links.Way { return []links.Way{{From: a, To: b}, {From: b, To: a}} }

func (r *rig) partner() health.Partner { return r.replicas[0][0].Partners()[1] }

// watch returns for how long of some time the partner was in each state.
func (r *rig) watch(lasts time.Duration) map[health.State]time.Duration {
	const step = 10 * time.Millisecond
	spent := map[health.State]time.Duration{}
	for range lasts / step {
		time.Sleep(step)
		spent[r.partner().State] += step
	}
	return spent
}

func (r *rig) want(state health.State, after time.Duration) {
	r.Helper()
	if time.Sleep(after); r.partner().State != state {
		r.Fatalf("after %v the partner is %v, not %v", after, r.partner().State, state)
	}
}

func (r *rig) call(within time.Duration) (*wire.Reading, error) {
	ctx, cancel := context.WithTimeout(r.Context(), within)
	defer cancel()
	return wire.NewPartnerClient(r.replicas[0][0].Leader(1)).Time(ctx, new(wire.TimeRequest))
}

// reachesLeader makes a call, which the partner's leader must answer, and know to be from ours.
func (r *rig) reachesLeader() {
	r.Helper()
	answer, err := r.call(health.CallTimeout(r.partner().RoundTrip))
	if r.must(err); answer.Era != uint64(r.leaders[1].Load()) || answer.ClockMs != 0 || answer.KeptMs != 0 {
		r.Fatalf("replica %d answered, and took the caller for replica %d of nation %d", answer.Era, answer.KeptMs, answer.ClockMs)
	}
}
