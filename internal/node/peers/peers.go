// Package peers keeps one replica in touch with every partner's leader, by any route, and says which of them are up.
//
// A replica sends heartbeats to its siblings and to each partner's leader (link.go), though a follower seldom needs to (rest.go). Each echo names the leaders that its
// sender hears. If a partner's leader is silent, but another replica hears it, that one is asked to carry a connection
// to it (partner.go, tunnel.go). The go-between may be a sibling, a follower of that partner's, or a third nation's leader.
//
// TLS runs from end to end through the go-between. So both ends know who the other is, as on any connection, and
// a go-between can delay or drop a call, but not read, forge or replay one.
package peers

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

// Config is what Peers needs from its replica.
type Config struct {
	Charter  *charter.Charter
	Endpoint *wire.Endpoint
	Leader   func() int    // the replica that leads this nation, or -1. It is called often
	Halted   func() bool   // whether the ledger is, or lacks its stations; may be nil. It is called as often
	Term     func() uint64 // Raft's; likewise
	// Witnessed reports whether the nation hears enough witnesses to lend. It may be nil, and may call Partners.
	Witnessed func() bool
}

// Peers is one replica's routes to the others.
type Peers struct {
	Stations *StationPool

	config      Config
	self        wire.Identity
	began       time.Time
	running     sync.WaitGroup
	stopped     chan struct{} // closed when Run returns
	unwitnessed atomic.Bool   // at the last tick
	// followersDetours paces those of a replica that has no calls to make. Each takes several handshakes, and a starved replica loses all routes at once.
	followersDetours *rate.Limiter
	// stationSearches lets a leader look for all partners' stations at once, but not again and again, as it would if it were only starved.
	stationSearches *rate.Limiter
	digest          atomic.Pointer[[]byte]   // see Advertise
	ownWord         lapsing[StationSet]      // see Vouch
	unheard         lapsing[[]*wire.Unheard] // see SayUnheard

	mu       sync.Mutex // guards the detector, and all that changes in nations and their links
	detector *health.Detector
	nations  []*partner    // our own has only links to siblings
	elected  chan struct{} // closed, and replaced, by Announce
}

// New connects to nobody until Run.
func New(config Config) (*Peers, error) {
	p := &Peers{config: config, self: config.Endpoint.Self(), began: time.Now(), stopped: make(chan struct{}), elected: make(chan struct{})}
	p.Stations = &StationPool{dial: p.DialStation, pooled: map[int]*pooled{}}
	p.followersDetours = rate.NewLimiter(1, 6)
	p.stationSearches = rate.NewLimiter(5, config.Charter.StationNumbers())
	p.detector = health.NewDetector(0, len(config.Charter.Nations), health.PartnerBeat)
	for nation, members := range config.Charter.Nations {
		partner := &partner{peers: p, nation: nation, routed: make(chan struct{}), wordChanged: make(chan struct{})}
		p.nations = append(p.nations, partner)
		for replica := range members.Replicas {
			if to := (wire.Identity{Role: wire.Replica, Nation: nation, Index: replica}); to != p.self {
				l, err := partner.newLink(config.Endpoint.Path(to), to, new(wire.Inflow))
				if err != nil {
					return nil, err
				}
				partner.direct = append(partner.direct, l)
			}
		}
	}
	return p, nil
}

func (p *Peers) now() time.Duration { return time.Since(p.began) }

// Run sends heartbeats and keeps routes until ctx ends, and then closes every connection.
func (p *Peers) Run(ctx context.Context) {
	for _, partner := range p.nations {
		for _, l := range partner.direct {
			p.running.Go(func() { l.run(ctx) })
		}
	}
	p.running.Go(func() {
		for beat := 1; clock.Pause(ctx, clock.UntilBeat(health.PartnerBeat, 0)); beat++ {
			if p.pingAll(beat%restBeats == 0); beat%restBeats == 0 {
				p.Stations.sweep(false)
			}
		}
	})
	for ok := true; ok; ok = clock.Pause(ctx, clock.UntilBeat(health.TickEvery, 0)) {
		leads := p.config.Leader == nil || p.config.Leader() == p.self.Index
		p.mu.Lock()
		p.detector.Tick(p.now())
		for _, partner := range p.nations {
			partner.tick(ctx, leads)
			partner.noteStationWord()
		}
		p.mu.Unlock()
		p.unwitnessed.Store(p.config.Witnessed != nil && !p.config.Witnessed())
	}
	p.running.Wait() // not deferred, or a panic would hang here with mu held
	p.Stations.sweep(true)
	close(p.stopped)
}

// Partners judges every nation's leader. It leaves Mirror for the caller to fill in. Our own nation is Up.
// One that has halted is Down, since it neither lends nor countersigns.
func (p *Peers) Partners() []health.Partner {
	p.mu.Lock()
	defer p.mu.Unlock()
	all, now := make([]health.Partner, len(p.nations)), p.now()
	for nation := range all {
		all[nation] = health.Partner{State: p.detector.State(now, nation), RoundTrip: p.detector.RoundTrip(nation), Unwitnessed: p.nations[nation].unwitnessed}
		if p.nations[nation].halted {
			all[nation].State = health.Down
		}
	}
	all[p.self.Nation] = health.Partner{State: health.Up}
	return all
}

// RoundTrip is that of the route to a partner's leader, or 0 until one has been measured.
func (p *Peers) RoundTrip(nation int) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.detector.RoundTrip(nation)
}

// Follows reports whether another replica is heard to lead that one's nation.
func (p *Peers) Follows(replica wire.Identity) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	route := p.nations[replica.Nation].route
	return route != nil && route.to.Index != replica.Index
}

// Advertise puts a digest of this replica's certificates and votes into its echoes, or none if it is nil.
func (p *Peers) Advertise(digest []byte) { p.digest.Store(&digest) }

// Advertised returns the digest in the last echo of a partner's leader, or nil if that is not heard or gives none.
func (p *Peers) Advertised(nation int) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if route := p.nations[nation].route; route != nil {
		return route.echo.GetCertificatesDigest()
	}
	return nil
}

// SayUnheard has this replica's echoes name some logs that it doesn't hear. They do so only while the calls keep coming.
func (p *Peers) SayUnheard(logs []*wire.Unheard) { p.unheard.say(logs) }

// Unheard returns those that the last echo of a partner's leader names, if that is heard.
func (p *Peers) Unheard(nation int) []*wire.Unheard {
	p.mu.Lock()
	defer p.mu.Unlock()
	if route := p.nations[nation].route; route != nil {
		return route.echo.GetUnheard()
	}
	return nil
}

// Redialing reports whether a partner is overdue, and every stream of heartbeats to it has broken.
// It may then turn Down at any moment, even if its link is already whole again.
func (p *Peers) Redialing(nation int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.detector.State(p.now(), nation) != health.Up && !slices.ContainsFunc(p.nations[nation].direct, func(l *link) bool { return l.echo != nil })
}

// Detours counts the partners that are reached only through a go-between.
func (p *Peers) Detours() (count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.nations {
		if r.route != nil && r.route == r.detour.link {
			count++
		}
	}
	return count
}

// cutOff reports whether most partners are Down. It needs mu.
func (p *Peers) cutOff() bool {
	down := 0
	for nation := range p.nations {
		if nation != p.self.Nation && p.detector.State(p.now(), nation) == health.Down {
			down++
		}
	}
	return 2*down > len(p.nations)-1
}

// Leader returns a connection to whichever replica leads a partner. A call waits for a route until its context or Run ends, and
// is sent once. It fails if its route falls silent and another is found, or a later leader is. A stream fails at once if there is no route.
func (p *Peers) Leader(nation int) grpc.ClientConnInterface { return p.nations[nation] }

// Gauged is Leader for a caller with direct connections of its own, so its streams open only over a detour. It comes with
// the gauge of what arrives by detours.
func (p *Peers) Gauged(nation int) (grpc.ClientConnInterface, *wire.Inflow) {
	return detourStreams{p.nations[nation]}, &p.nations[nation].inflow
}

// Replicas returns the direct connections to a partner's replicas, for calls that need no leader.
func (p *Peers) Replicas(nation int) (conns []*grpc.ClientConn) {
	for _, l := range p.nations[nation].direct {
		conns = append(conns, l.conn)
	}
	return conns
}
