package wire

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/rules/health"
)

// A cut cable sends no reset, and TCP would go on retrying for minutes. gRPC's clients won't
// ping more often than every ten seconds, which is all the time that partners have to catch up.
// So a connection watches for silence itself: after probeAfter it makes a call, and after deadAfter
// it gives up.
//
// Between nations, a long queue on a thin link is just as silent, and new connections would wait in the same queue.
// So there it gives up only once a knock has got through beside it, or after health.HangUpAfter.
//
// On an idle connection within a nation, the server's own ping comes first, after pingAfter, and that costs both ends less than a call.
// Most connections between nations are idle spares, and there are a thousand of them. So one that has been heard since it last wrote
// rests: it makes no call for restFor, or until probeAfter after its next write.
//
// On a thin link a server's ping may wait behind a backlog, until the server takes us for dead. So a client that only hears also calls.
//
// A probe may wait behind the connection's own backlog too. So a sibling's server sends a pulse while a backlog arrives.
const (
	restFor    = 30 * time.Second
	pingAfter  = 2 * time.Second
	probeAfter = 2500 * time.Millisecond
	deadAfter  = 5 * time.Second
	pulseEvery = time.Second
)

// A Path makes a bare connection to one process.
type Path func(context.Context) (net.Conn, error)

// A watchedDialer makes the connections under one gRPC channel.
type watchedDialer struct {
	path    Path
	channel *grpc.ClientConn
	inflow  *Inflow // may be nil
	patient bool    // see access
	pulses  bool    // the server is a sibling
}

func (l *watchedDialer) dial(ctx context.Context, _ string) (net.Conn, error) {
	conn, err := l.path(ctx)
	if err != nil {
		return nil, err
	}
	if l.inflow != nil {
		conn = gauged{conn, l.inflow}
	}
	w := &watched{Conn: conn, probe: l.probe, rest: probeAfter}
	if l.patient {
		w.path, w.rest = l.path, restFor
	}
	if l.pulses {
		go l.hearPulses()
	}
	return w, nil
}

// hearPulses asks for pulses on the connection that is being made, for as long as that lasts. To arrive is all that they do.
func (l *watchedDialer) hearPulses() {
	pulses, err := NewLineClient(l.channel).Pulse(context.Background(), new(TimeRequest))
	for err == nil {
		_, err = pulses.Recv()
	}
}

type lineService struct{ UnimplementedLineServer }

func (lineService) Pulse(_ *TimeRequest, stream Line_PulseServer) error {
	inflow, ticks := CallerInflow(stream.Context()), time.NewTicker(pulseEvery)
	defer ticks.Stop()
	for last := inflow.bulkAt.Load(); ; {
		select {
		case <-ticks.C:
		case <-stream.Context().Done():
			return nil
		}
		if at := inflow.bulkAt.Load(); at != last {
			if err := stream.Send(new(TimeRequest)); err != nil {
				return err
			}
			last = at
		}
	}
}

// probe makes the peer say something. No server has this method, and its
// refusal is all the answer that is needed.
func (l *watchedDialer) probe() {
	ctx, cancel := context.WithTimeout(context.Background(), deadAfter-probeAfter)
	defer cancel()
	_ = l.channel.Invoke(ctx, "/boreal.wire.Line/Probe", new(TimeRequest), new(TimeRequest))
}

// A watched connection fails a read that hears nothing for deadAfter. gRPC
// always has a read under way, and ends a connection by closing it.
type watched struct {
	net.Conn
	probe func()
	path  Path          // if set, the connection is kept for longer, while no knock gets through on that either
	rest  time.Duration // the silence before a probe, while no answer is owed

	spokeAt time.Time // about; only reads use it

	mu      sync.Mutex
	wrote   bool // since the last read
	resting bool // a read is under way, with rest as its limit
}

func (c *watched) Write(p []byte) (int, error) {
	c.mu.Lock()
	if c.resting && c.rest > probeAfter {
		_ = c.SetReadDeadline(time.Now().Add(probeAfter)) // if that fails, so does the write
	}
	c.wrote, c.resting = true, false
	c.mu.Unlock()
	return c.Conn.Write(p)
}

// readUnprobed reads until a probe is due. It also says whether anything was written since it last returned.
func (c *watched) readUnprobed(p []byte) (n int, wrote bool, err error) {
	c.mu.Lock()
	limit := probeAfter
	if c.resting = !c.wrote; c.resting {
		limit = c.rest
	}
	err = c.SetReadDeadline(time.Now().Add(limit))
	c.mu.Unlock()
	if err == nil {
		n, err = c.Conn.Read(p)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	wrote, c.wrote, c.resting = c.wrote, false, false
	return n, wrote, err
}

func (c *watched) Read(p []byte) (int, error) {
	n, wrote, err := c.readUnprobed(p)
	if now := time.Now(); wrote || c.spokeAt.IsZero() {
		c.spokeAt = now
	} else if n > 0 && now.Sub(c.spokeAt) > c.rest {
		c.spokeAt = now
		go c.probe()
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		go c.probe()
		n, err = c.readWithin(deadAfter-probeAfter, p)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) && c.path != nil {
		silent, heard := context.WithCancel(context.Background())
		defer heard()
		go c.closeIfOvertaken(silent)
		n, err = c.readWithin(health.HangUpAfter-deadAfter, p)
	}
	return n, err
}

// closeIfOvertaken knocks until ctx ends. The probe was sent before any knock, so if a knock is answered or
// refused first, the connection is dead, or TCP has backed off too far to wait for.
func (c *watched) closeIfOvertaken(ctx context.Context) {
	const lead = 500 * time.Millisecond
	for overtaken := false; !overtaken; {
		overtaken = !errors.Is(Knock(ctx, c.path), errUnanswered)
		select {
		case <-time.After(lead):
		case <-ctx.Done():
			return
		}
	}
	c.Close()
}

func (c *watched) readWithin(limit time.Duration, p []byte) (int, error) {
	if err := c.SetReadDeadline(time.Now().Add(limit)); err != nil {
		return 0, err
	}
	return c.Conn.Read(p)
}

// tunnel connects to address through an HTTP CONNECT proxy.
func tunnel(ctx context.Context, network socket.Network, proxy, address string) (net.Conn, error) {
	conn, err := network.Dial(ctx, proxy)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	if _, err = fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address); err == nil {
		err = readTunnelAnswer(conn)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("reaching %s through %s: %w", address, proxy, err)
	}
	return conn, nil
}

// readTunnelAnswer returns nil if the proxy has opened the tunnel. Its buffer can't swallow
// any of the tunnel's bytes, since a TLS server never speaks first.
func readTunnelAnswer(conn io.Reader) error {
	const maxAnswerBytes = 1024
	answer, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxAnswerBytes)), &http.Request{Method: http.MethodConnect})
	if err != nil {
		return fmt.Errorf("reading the proxy's answer: %w", err)
	}
	if answer.StatusCode != http.StatusOK {
		return fmt.Errorf("the proxy answered %q", answer.Status)
	}
	return nil
}
