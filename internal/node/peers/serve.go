package peers

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

// carriedBytesS is how much a replica carries for one partner, both ways together.
const carriedBytesS = 4 << 20

// A lapsing word goes into echoes only while it is renewed, so that a duty that is stuck or over says nothing.
type lapsing[T any] struct {
	mu     sync.Mutex
	word   T
	saidAt time.Time
}

func (l *lapsing[T]) say(word T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.word, l.saidAt = word, time.Now()
}

func (l *lapsing[T]) read() (word T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.saidAt) < health.PauseAfter {
		word = l.word
	}
	return word
}

type service struct {
	wire.UnimplementedRouteServer
	peers *Peers
	paces []*rate.Limiter // by nation
}

// Register serves heartbeats and tunnels to other replicas.
func (p *Peers) Register(server grpc.ServiceRegistrar) {
	s := &service{peers: p}
	for range p.nations {
		s.paces = append(s.paces, rate.NewLimiter(carriedBytesS, carriedBytesS))
	}
	s.paces[p.self.Nation].SetLimit(rate.Inf)
	wire.RegisterRouteServer(server, s)
}

// Announce tells every partner at once that this replica now leads. They would otherwise go on calling the last leader until that was overdue.
func (p *Peers) Announce() {
	defer p.pingAll(true)
	p.mu.Lock()
	defer p.mu.Unlock()
	close(p.elected)
	p.elected = make(chan struct{})
}

func (p *Peers) awaitElection(ctx context.Context) bool {
	p.mu.Lock()
	elected := p.elected
	p.mu.Unlock()
	select {
	case <-elected:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (p *Peers) called(nation int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.detector.Called(p.now(), nation)
}

func (s *service) Beat(stream wire.Route_BeatServer) error {
	caller, ok := wire.Caller(stream.Context())
	if ok && caller.Role == wire.Replica {
		s.peers.called(caller.Nation)
	}
	var sending sync.Mutex
	send := func(echo *wire.Echo) error {
		sending.Lock()
		defer sending.Unlock()
		c := &s.peers.config
		echo.Leader, echo.Halted, echo.Unwitnessed = int32(c.Leader()), c.Halted != nil && c.Halted(), s.peers.unwitnessed.Load()
		echo.Hears = s.peers.leadersHeard(caller.Nation == s.peers.self.Nation && int(echo.Leader) == s.peers.self.Index)
		if digest := s.peers.digest.Load(); digest != nil {
			echo.CertificatesDigest = *digest
		}
		if caller.Nation != s.peers.self.Nation {
			echo.StationsOnTime, echo.Unheard = s.peers.ownWord.read(), s.peers.unheard.read()
		}
		if c.Term != nil {
			echo.Term = c.Term()
		}
		return stream.Send(echo)
	}
	for limiter, announcing := beatLimiter(), false; ; {
		ping, err := stream.Recv()
		if ping.GetWantsNews() && !announcing {
			announcing = true
			go func() {
				for s.peers.awaitElection(stream.Context()) && send(&wire.Echo{Unasked: true}) == nil {
				}
			}()
		}
		if err == nil {
			err = limiter.Wait(stream.Context())
		}
		if err == nil {
			err = send(&wire.Echo{SentUs: ping.SentUs})
		}
		if err != nil {
			return err
		}
	}
}

// leadersHeard lists those that this replica hears for itself, with no go-between. For its followers it adds how long each has been silent.
func (p *Peers) leadersHeard(toFollower bool) (leaders []*wire.Leader) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.nations {
		if l := r.route; l != nil && l != r.detour.link && !l.vouchedFor {
			leader := &wire.Leader{Nation: int32(r.nation), Replica: int32(l.to.Index), RoundTripMs: uint32(l.detector.RoundTrip(0).Milliseconds())}
			if toFollower {
				leader.SilentMs = new(uint32(time.Since(l.echoedAt).Milliseconds()))
			}
			leaders = append(leaders, leader)
		}
	}
	return leaders
}

// Carry connects only to processes of the charter. A partner is carried only to a leader that this replica hears, at the place where it hears it.
func (s *service) Carry(stream wire.Route_CarryServer) error {
	p := s.peers
	caller, _ := wire.Caller(stream.Context())
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	var to wire.Identity
	if about, ok := first.About.(*wire.Parcel_ToStation); ok && caller.Nation == p.self.Nation {
		to = wire.Identity{Role: wire.Station, Index: int(about.ToStation)}
	}
	for _, leader := range p.leadersHeard(false) {
		if wanted := first.GetToLeader(); wanted != nil && wanted.Nation == leader.Nation && wanted.Replica == leader.Replica {
			to = identityOf(leader)
		}
	}
	if to.Role == 0 {
		return status.Error(codes.FailedPrecondition, "this replica carries no connection of yours to there")
	}
	path := p.config.Endpoint.ProvenPath(to)
	if caller.Nation == p.self.Nation {
		path = p.config.Endpoint.Path(to)
	}
	conn, err := path(stream.Context())
	if err != nil {
		return status.Errorf(codes.Unavailable, "this replica can't reach %v either", to)
	}
	_ = stream.Send(new(wire.Parcel)) // if that fails, so does the splice
	splice(stream, conn, s.paces[caller.Nation])
	return nil
}

func identityOf(leader *wire.Leader) wire.Identity {
	return wire.Identity{Role: wire.Replica, Nation: int(leader.Nation), Index: int(leader.Replica)}
}
