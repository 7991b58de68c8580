package peers

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

// A StationConn is a connection to a station, which its user must close, and the gauge of what arrives on it.
type StationConn struct {
	*grpc.ClientConn
	Inflow wire.Inflow
	Detour bool // it goes through a sibling

	reachedAt atomic.Pointer[time.Time] // when its path last led to the station
}

// Greeting reports whether the connection has just reached the station, and is in its handshake. A search would only add more of those.
func (c *StationConn) Greeting() bool {
	at := c.reachedAt.Load()
	return at != nil && time.Since(*at) < health.UnknownAtMost && c.GetState() == connectivity.Connecting
}

// DialStation returns a connection without a go-between. It connects at first use.
func (p *Peers) DialStation(station int) (*StationConn, error) {
	to := wire.Identity{Role: wire.Station, Index: station}
	return p.dialStation(p.sparing(station, p.config.Endpoint.Path(to)), to)
}

func (p *Peers) dialStation(path wire.Path, to wire.Identity) (conn *StationConn, err error) {
	conn = new(StationConn)
	conn.ClientConn, err = p.config.Endpoint.DialOver(func(ctx context.Context) (net.Conn, error) {
		raw, err := path(ctx)
		if err == nil {
			conn.reachedAt.Store(new(time.Now()))
		}
		return raw, err
	}, to, &conn.Inflow)
	return conn, err
}

// FindStation knocks on this replica's own path to a station, and on one through each sibling. It calls answered when a knock is,
// and returns the first connection that then completes its handshake. It returns nil once ctx has ended.
func (p *Peers) FindStation(ctx context.Context, station int, answered func()) (found *StationConn) {
	const knockEvery, headStart = time.Second, 20 * time.Millisecond
	if own := p.config.Endpoint.Charter().Station(station).Nation == p.self.Nation; !own && p.stationSearches.Wait(ctx) != nil {
		return nil
	}
	to := wire.Identity{Role: wire.Station, Index: station}
	paths := []wire.Path{p.config.Endpoint.Path(to)}
	for _, sibling := range p.nations[p.self.Nation].direct {
		paths = append(paths, tunnel(sibling.conn, to))
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var searches sync.WaitGroup
	var answers atomic.Int64
	var won atomic.Bool
	for i, path := range paths {
		path = p.sparing(station, path)
		searches.Go(func() {
			for wait := time.Duration(i) * headStart; clock.Pause(ctx, wait) && wire.Knock(ctx, path) != nil; {
				wait = knockEvery
			}
			// Handshakes are large, and the first will nearly always do.
			if !clock.Pause(ctx, time.Duration(answers.Add(1)-1)*knockEvery) {
				return
			}
			answered()
			conn, err := p.dialStation(path, to)
			if err != nil {
				return
			}
			if awaitReady(ctx, conn.ClientConn) && !won.Swap(true) {
				found, conn.Detour = conn, i > 0
				stop()
			} else {
				conn.Close()
			}
		})
	}
	searches.Wait()
	return found
}

func awaitReady(ctx context.Context, conn *grpc.ClientConn) bool {
	for {
		conn.Connect()
		if state := conn.GetState(); state == connectivity.Ready || !conn.WaitForStateChange(ctx, state) {
			return state == connectivity.Ready
		}
	}
}
