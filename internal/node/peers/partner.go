package peers

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

// A partner is the links to one nation. As a grpc.ClientConnInterface, it calls that nation's leader.
type partner struct {
	peers  *Peers
	nation int
	direct []*link
	inflow wire.Inflow // of its detours

	// These are guarded by the mu of Peers.
	route               *link         // the one that calls take, or nil
	routed              chan struct{} // closed when that changes
	halted, unwitnessed bool          // by the last echo on the route
	detour              detour
	detours             int           // how many have been tried since the last direct route, so that go-betweens take turns
	lastWord            StationSet    // of its stations, at the last tick
	wordChanged         chan struct{} // closed when that changes
}

// A detour is a link through a go-between. The zero value is none.
type detour struct {
	// streams has a tunnel of its own, over a connection of its own to the go-between. On a thin link,
	// the answers of the partner, and of the go-between, would otherwise wait behind a log's backlog.
	streams *grpc.ClientConn

	*link
	through *link
	stop    context.CancelFunc
	// It is given up if it has not been the route for its patience, which allows for a handshake.
	usedAt, patience time.Duration
}

// broken reports whether a detour that is not the route has worked before, or has lost its go-between.
func (d detour) broken() bool { return !d.echoedAt.IsZero() || d.through.hears(d.to.Nation) == nil }

// choose picks the route: a direct link to the leader, or else the detour. It needs mu.
func (r *partner) choose() {
	var route *link
	for _, l := range r.direct {
		if l.leads() && (route == nil || l.echo.Term > route.echo.Term) {
			route, r.detours = l, 0
		}
	}
	for _, l := range r.direct { // any replica may be the next leader, or know a way to it
		l.wanted = route == nil || l == route || r.nation == r.peers.self.Nation
	}
	if route == nil && r.detour.leads() {
		route = r.detour.link
	}
	if route == r.route {
		return
	}
	close(r.routed)
	r.route, r.routed = route, make(chan struct{})
	for _, l := range r.direct {
		if route != nil && (!l.up() || l.echo.Term < route.echo.Term) {
			l.endCalls()
			l.calls, l.endCalls = context.WithCancel(context.Background())
		}
	}
}

// tick looks for a detour while there is no route. It needs mu.
func (r *partner) tick(ctx context.Context, leads bool) {
	p, now := r.peers, r.peers.now()
	for _, l := range r.direct {
		l.detector.Tick(now)
	}
	if l := r.route; l != nil {
		if at := l.inflow.HeardAt(l.echoedAt); at.After(l.echoedAt) { // its echoes wait behind a large answer
			l.detector.Heard(now, 0, time.Since(at))
			p.detector.Heard(now, r.nation, time.Since(at))
		}
	}
	if r.choose(); r.detour.link != nil {
		if r.detour.detector.Tick(now); r.route == r.detour.link {
			r.detour.usedAt = now
		} else if now-r.detour.usedAt > r.detour.patience || r.route == nil && r.detour.broken() {
			r.detour.stop()
			r.detour = detour{}
		}
	}
	if r.route != nil || r.nation == p.self.Nation {
		return
	}
	between := r.goBetweens()
	if len(between) > 0 || slices.ContainsFunc(r.direct, (*link).up) {
		p.detector.Expect(now, r.nation)
	}
	if len(between) > 0 && r.detour.link == nil && (leads || p.followersDetours.Allow()) {
		r.startDetour(ctx, between[r.detours%len(between)])
		r.detours++
	}
}

// goBetweens returns the links to replicas that hear the partner's leader, the shortest way first. It needs mu.
func (r *partner) goBetweens() (between []*link) {
	for _, nation := range r.peers.nations {
		for _, l := range nation.direct {
			if l.wanted && l.hears(r.nation) != nil {
				between = append(between, l)
			}
		}
	}
	slices.SortStableFunc(between, func(a, b *link) int { return cmp.Compare(a.roundTripTo(r.nation), b.roundTripTo(r.nation)) })
	return between
}

// roundTripTo is that of a detour through the link, by the go-between's word.
func (l *link) roundTripTo(nation int) time.Duration {
	return min(l.detector.RoundTrip(0)+time.Duration(l.hears(nation).GetRoundTripMs())*time.Millisecond, health.LongestRoundTrip)
}

func (r *partner) startDetour(ctx context.Context, through *link) {
	const handshakeTrips = 4
	leader := through.hears(r.nation)
	if leader == nil {
		return // the go-between has become overdue since it was chosen
	}
	l, err := r.newLink(tunnel(through.conn, identityOf(leader)), identityOf(leader), &r.inflow)
	if err != nil {
		return // the go-between has named a replica that the charter lacks
	}
	// Neither connects until the first stream. They fail only as the links to the same two replicas would have.
	endpoint := r.peers.config.Endpoint
	carrier, err := endpoint.DialOver(endpoint.Path(through.to), through.to, nil)
	if err != nil {
		l.conn.Close()
		return
	}
	streams, err := endpoint.DialOver(tunnel(carrier, l.to), l.to, &r.inflow)
	if err != nil {
		l.conn.Close()
		carrier.Close()
		return
	}
	ctx, stop := context.WithCancel(ctx)
	roundTrip := through.roundTripTo(r.nation)
	r.detour = detour{link: l, streams: streams, through: through, stop: stop, usedAt: r.peers.now(), patience: handshakeTrips*roundTrip + health.CallTimeout(roundTrip)}
	r.peers.running.Go(func() {
		defer carrier.Close()
		defer streams.Close()
		l.run(ctx)
	})
}

var errNoRoute = status.Error(codes.Unavailable, "no route to the partner's leader is known")

// Invoke makes a call; see Peers.Leader.
func (r *partner) Invoke(ctx context.Context, method string, request, answer any, options ...grpc.CallOption) error {
	for {
		conn, calls, changed := r.current()
		if conn != nil {
			call, cancel := context.WithCancel(ctx)
			defer cancel()
			defer context.AfterFunc(calls, cancel)()
			err := conn.Invoke(call, method, request, answer, options...)
			if err != nil && calls.Err() != nil {
				return errNoRoute
			}
			return err
		}
		select {
		case <-changed:
		case <-r.peers.stopped:
			return errNoRoute
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
}

// NewStream opens a stream; see Peers.Leader.
func (r *partner) NewStream(ctx context.Context, kind *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	conn, _, _ := r.current()
	if conn == nil {
		return nil, errNoRoute
	}
	return conn.NewStream(ctx, kind, method, options...)
}

// detourStreams keeps a partner's direct links free of streams. On a thin link, the answers to calls would wait behind a log's backlog.
type detourStreams struct{ *partner }

var errNoDetour = status.Error(codes.Unavailable, "the partner's leader is not being reached by a detour")

func (r detourStreams) NewStream(ctx context.Context, kind *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	r.peers.mu.Lock()
	conn, inUse := r.detour.streams, r.route != nil && r.route == r.detour.link
	r.peers.mu.Unlock()
	if !inUse {
		return nil, errNoDetour
	}
	return conn.NewStream(ctx, kind, method, options...)
}

func (r *partner) current() (conn *grpc.ClientConn, calls context.Context, changed <-chan struct{}) {
	r.peers.mu.Lock()
	defer r.peers.mu.Unlock()
	if r.route == nil {
		return nil, nil, r.routed
	}
	return r.route.conn, r.route.calls, r.routed
}
