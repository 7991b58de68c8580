package peers

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

// A link is a connection to one replica, and what its heartbeats show. They are sent without
// waiting for their echoes, so a link that is slow is heard as often as one that is fast.
type link struct {
	partner *partner
	to      wire.Identity
	conn    *grpc.ClientConn
	inflow  *wire.Inflow
	ping    clock.Bell

	// These are guarded by the mu of Peers.
	detector *health.Detector // of this link alone
	wanted   bool             // heartbeats are sent
	echo     *wire.Echo       // the last on the present stream, if any
	echoedAt time.Time
	// It pings seldom before restsUntil. While vouchedFor, it is up only by our own leader's word; see rest.go.
	restsUntil time.Duration
	vouchedFor bool
	// calls ends when those that are under way on the link are given up.
	calls    context.Context
	endCalls context.CancelFunc
}

func (r *partner) newLink(path wire.Path, to wire.Identity, inflow *wire.Inflow) (l *link, err error) {
	l = &link{partner: r, to: to, inflow: inflow, ping: clock.NewBell(), wanted: true, detector: health.NewDetector(r.peers.now(), 1, health.PartnerBeat)}
	l.calls, l.endCalls = context.WithCancel(context.Background())
	l.conn, err = r.peers.config.Endpoint.DialOver(path, to, inflow)
	return l, err
}

// up, leads and hears need mu, and take nil for a link that is down.
func (l *link) up() bool {
	return l != nil && l.detector.State(l.partner.peers.now(), 0) == health.Up && l.echo != nil
}

func (l *link) leads() bool { return l.up() && int(l.echo.Leader) == l.to.Index }

// hears returns a nation's leader, if the replica at the link's end says that it hears that one.
func (l *link) hears(nation int) *wire.Leader {
	if l.up() {
		for _, leader := range l.echo.Hears {
			if int(leader.GetNation()) == nation {
				return leader
			}
		}
	}
	return nil
}

// run keeps a stream of heartbeats open until ctx ends, and then closes the connection.
func (l *link) run(ctx context.Context) {
	defer l.conn.Close()
	p := l.partner.peers
	clock.Every(ctx, health.PartnerBeat, func() {
		l.beat(ctx)
		p.mu.Lock()
		defer p.mu.Unlock()
		l.echo = nil
		l.partner.choose()
	})
}

// beatLimiter passes the heartbeats that have waited through a cut, but no flood.
func beatLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(health.PartnerBeat/4), int(2*health.HangUpAfter/health.PartnerBeat))
}

// beat runs one stream until it breaks.
func (l *link) beat(ctx context.Context) {
	const mostEchoBytes = 4 << 10
	p := l.partner.peers
	both, ctx := errgroup.WithContext(ctx)
	defer both.Wait()
	stream, err := wire.NewRouteClient(l.conn).Beat(ctx, grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(mostEchoBytes))
	if err != nil {
		return
	}
	ctx = stream.Context() // which also keeps gRPC from moving the stream to a new connection unseen
	both.Go(func() error {
		for limiter := beatLimiter(); limiter.Wait(ctx) == nil; {
			echo, err := stream.Recv()
			if err != nil {
				return err
			}
			l.hear(echo)
		}
		return ctx.Err()
	})
	err = stream.Send(&wire.Ping{SentUs: p.now().Microseconds(), WantsNews: true})
	for err == nil {
		select {
		case <-l.ping:
			err = stream.Send(&wire.Ping{SentUs: p.now().Microseconds()})
		case <-ctx.Done():
			return
		}
	}
}

func (l *link) hear(echo *wire.Echo) {
	p := l.partner.peers
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	roundTrip := now - time.Duration(echo.SentUs)*time.Microsecond
	if echo.Unasked {
		roundTrip = p.detector.RoundTrip(l.to.Nation)
	}
	l.echo, l.echoedAt, l.vouchedFor = echo, time.Now(), now < l.restsUntil
	l.detector.Heard(now, 0, 0)
	l.detector.Measured(0, roundTrip)
	if l.partner.choose(); l != l.partner.route {
		return
	} else if l.to.Nation == p.self.Nation {
		p.takeLeadersWord(echo.Hears)
		return
	}
	if p.detector.State(now, l.to.Nation) == health.Down && p.cutOff() {
		p.detector.Reconnecting(now)
	}
	l.partner.halted, l.partner.unwitnessed = echo.Halted, echo.Unwitnessed
	p.detector.Heard(now, l.to.Nation, 0)
	p.detector.Measured(l.to.Nation, roundTrip)
}
