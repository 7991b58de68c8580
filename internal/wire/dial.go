package wire

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/world/charter"
)

// A cut cable sends no reset, and TCP would go on retrying for minutes. gRPC's clients won't ping more
// often than every ten seconds, which is all the time that partners have to catch up. So each connection
// watches for silence itself. If nothing is heard within probeAfter of a write, it makes a call, and
// after deadAfter it gives up.
//
// Most connections are idle spares, and owe no answer. Those are probed only after idleProbeAfter.
// A server pings a caller that has been silent for longer still, to free what a dead one holds.
const (
	probeAfter     = 2500 * time.Millisecond
	deadAfter      = 5 * time.Second
	idleProbeAfter = 10 * time.Second
	pingAfter      = idleProbeAfter + 2*time.Second
)

// When a cut ends, all the dials that hung in it succeed together, and live orders would wait
// behind hundreds of handshakes. So each waits a random part of a spread, which grows with the
// Accord. A partner has several replicas, and the first of them to be reached is enough.
const (
	spreadPerReplica = 30 * time.Millisecond
	maxSpread        = 1500 * time.Millisecond
)

func handshakeSpread(c *charter.Charter) (spread time.Duration) {
	for _, nation := range c.Nations {
		spread += spreadPerReplica * time.Duration(len(nation.Replicas))
	}
	return min(spread, maxSpread)
}

// A dialer makes the TCP connections under one gRPC channel.
type dialer struct {
	proxy   string
	spread  time.Duration // zero within a nation
	channel *grpc.ClientConn
	dialled atomic.Bool
}

func (l *dialer) dial(ctx context.Context, address string) (net.Conn, error) {
	again := l.dialled.Swap(true)
	conn, err := connect(ctx, l.proxy, address)
	if err != nil {
		return nil, err
	}
	if again && l.spread > 0 {
		wait := rand.N(l.spread)
		if deadline, ok := ctx.Deadline(); ok {
			wait = min(wait, time.Until(deadline)/2) // the handshake needs the rest
		}
		clock.Pause(ctx, wait)
	}
	return &probedConn{Conn: socket.Raw(conn), probe: l.probe}, nil
}

// probe makes the peer say something. No server has this method, and its
// refusal is all the answer that is needed.
func (l *dialer) probe() {
	ctx, cancel := context.WithTimeout(context.Background(), deadAfter-probeAfter)
	defer cancel()
	_ = l.channel.Invoke(ctx, "/boreal.wire.Line/Probe", new(TimeRequest), new(TimeRequest))
}

// A probedConn fails a read when even a probe gets no answer. gRPC always has a read under way, and ends
// a connection by closing it.
type probedConn struct {
	net.Conn
	probe func()

	mu     sync.Mutex // guards silent and the read deadline
	silent bool       // nothing has been read since the last write
}

func (c *probedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	if !c.silent {
		c.silent = true
		_ = c.SetReadDeadline(time.Now().Add(probeAfter)) // if it fails, so does the write
	}
	c.mu.Unlock()
	return c.Conn.Write(p)
}

func (c *probedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.expect(true, deadAfter-probeAfter)
		go c.probe()
		n, err = c.Conn.Read(p)
	}
	if err == nil {
		c.expect(false, idleProbeAfter)
	}
	return n, err
}

func (c *probedConn) expect(silent bool, within time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.silent = silent
	_ = c.SetReadDeadline(time.Now().Add(within)) // if it fails, so does the next read
}

func connect(ctx context.Context, proxy, address string) (net.Conn, error) {
	if proxy == "" {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	return tunnel(ctx, proxy, address)
}

// tunnel connects to address through an HTTP CONNECT proxy.
func tunnel(ctx context.Context, proxy, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", proxy)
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
