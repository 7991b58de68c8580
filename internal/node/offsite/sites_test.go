package offsite

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

// A site is where one of the rig's stations stands. The zero site is next door.
type site struct {
	roundTrip atomic.Int64                // a Duration
	bytesS    atomic.Int64                // towards the station; 0 is no limit
	paused    atomic.Bool                 // nothing reaches the station until this is false again
	wire13    atomic.Bool                 // the station serves no stream
	link      atomic.Pointer[memnet.Link] // if set, it takes the place of roundTrip and bytesS, in both directions

	sent, waiting atomic.Int64 // bytes: in all, and those that have yet to arrive
	flushes       atomic.Int64
	watch         atomic.Pointer[func(*wire.KeepRequest)]
}

type station struct {
	wire.UnimplementedStationServer
	keeper *wire.Keeper
	alter  func(*wire.KeptPieces)
	flush  *atomic.Int64
	site   *site
}

func (s station) Keep(ctx context.Context, request *wire.KeepRequest) (*wire.Newest, error) {
	return s.keep(ctx, request)
}

func (s station) KeepAll(stream wire.Station_KeepAllServer) error {
	if s.site.wire13.Load() {
		return s.UnimplementedStationServer.KeepAll(stream)
	}
	return s.keeper.ServeStream(stream, s.keep)
}

func (s station) keep(ctx context.Context, requests ...*wire.KeepRequest) (*wire.Newest, error) {
	clock.Pause(ctx, time.Duration(s.flush.Load()))
	s.site.flushes.Add(1)
	for _, request := range requests {
		if watch := s.site.watch.Load(); watch != nil {
			(*watch)(request)
		}
	}
	newest, err := s.keeper.Keep(ctx, requests...)
	newest.Streams = !s.site.wire13.Load()
	return newest, err
}

func (s station) Kept(ctx context.Context, request *wire.KeptRequest) (*wire.KeptPieces, error) {
	kept, err := s.keeper.Kept(ctx, request)
	s.alter(kept)
	return kept, err
}

func (s station) KeptAll(stream wire.Station_KeptAllServer) error {
	if s.site.wire13.Load() {
		return s.UnimplementedStationServer.KeptAll(stream)
	}
	return wire.ServeKept(stream, s.Kept)
}

// A network holds up what is sent to a station as its site says. The way back takes no time.
type network struct {
	*memnet.Network
	rig *rig
}

func (n network) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	for i, station := range n.rig.charter.Stations {
		if err == nil && station.Address == address {
			if link := n.rig.sites[i].link.Load(); link != nil {
				return link.Over(conn), nil
			}
			far := &farConn{Conn: conn, site: &n.rig.sites[i], packets: make(chan packet, 1<<14)}
			far.open, far.close = context.WithCancel(context.Background())
			go far.deliver(n.rig.Context())
			return far, nil
		}
	}
	return conn, err
}

// A farConn still delivers what was written before it was closed, as TCP does.
type farConn struct {
	net.Conn
	site    *site
	packets chan packet
	freeAt  time.Time // when the link will have sent all that it has been given
	open    context.Context
	close   func()
}

type packet struct {
	bytes []byte
	due   time.Time
}

func (c *farConn) Write(p []byte) (int, error) {
	if c.open.Err() != nil {
		return 0, net.ErrClosed
	}
	c.freeAt = time.Now().Add(max(time.Until(c.freeAt), 0))
	if bytesS := c.site.bytesS.Load(); bytesS > 0 {
		c.freeAt = c.freeAt.Add(time.Duration(len(p)) * time.Second / time.Duration(bytesS))
	}
	c.site.sent.Add(int64(len(p)))
	c.site.waiting.Add(int64(len(p)))
	c.packets <- packet{bytes.Clone(p), c.freeAt.Add(time.Duration(c.site.roundTrip.Load()))}
	return len(p), nil
}

func (c *farConn) Close() error {
	c.close()
	return c.SetReadDeadline(time.Now())
}

func (c *farConn) Read(p []byte) (int, error) {
	if c.open.Err() != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Read(p)
}

func (c *farConn) deliver(ctx context.Context) {
	defer c.Conn.Close()
	for c.open.Err() == nil || len(c.packets) > 0 {
		select {
		case p := <-c.packets:
			for wait := time.Until(p.due); (wait > 0 || c.site.paused.Load()) && clock.Pause(ctx, max(wait, 0)); {
				wait = 0
				if c.site.paused.Load() {
					clock.Pause(ctx, 10*time.Millisecond)
				}
			}
			_, _ = c.Conn.Write(p.bytes) // the reader hears of any failure
			c.site.waiting.Add(-int64(len(p.bytes)))
		case <-c.open.Done():
		}
	}
}
