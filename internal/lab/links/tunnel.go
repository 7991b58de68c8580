package links

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/socket"
)

// A route is where a caller has asked to go.
type route struct {
	Way
	Address   string
	IsStation bool
	InsideRTT time.Duration // on top of the link's
}

func (n *Network) accept(ctx context.Context, nation int, listener net.Listener) {
	awaitingRelay := make(chan struct{}, mostAwaitingRelay)
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			// Out of descriptors, most likely. Some will be freed.
			clock.Pause(ctx, 50*time.Millisecond)
			continue
		}
		if len(n.allRelays()) == 0 {
			n.running.Go(func() { n.serve(ctx, nation, conn) })
			continue
		}
		awaitingRelay <- struct{}{}
		n.running.Go(func() { n.serve(ctx, nation, conn); conn.Close(); <-awaitingRelay })
	}
}

// serve takes one connection from its CONNECT request to its end.
func (n *Network) serve(ctx context.Context, nation int, caller net.Conn) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { caller.Close() })

	request, err := http.ReadRequest(bufio.NewReaderSize(io.LimitReader(caller, 4096), 256))
	if err != nil {
		return
	}
	r, known := n.routeTo(nation, request.Host)
	if request.Method != http.MethodConnect || !known {
		answer(caller, http.StatusForbidden)
		return
	}
	if relay := n.relayOf(r.Way); relay == nil {
		n.tunnel(ctx, caller, r)
	} else if relay.handOver(caller, r) != nil {
		answer(caller, http.StatusBadGateway)
	}
}

// tunnel answers a caller, and carries its bytes until either end closes. The caller of tunnel then closes the connection.
func (n *Network) tunnel(ctx context.Context, caller net.Conn, r route) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	out, back := n.links[r.From][r.To], n.links[r.To][r.From]
	if !handshake(ctx, caller, out, back, r.InsideRTT) {
		answer(caller, http.StatusBadGateway)
		return
	}
	callee, err := n.under.Dial(ctx, r.Address)
	if err != nil {
		answer(caller, http.StatusBadGateway)
		return
	}
	defer callee.Close()
	answer(caller, http.StatusOK)

	bytes := &n.partnerBytes
	if r.From == r.To {
		bytes = new(atomic.Int64) // they cross no border
	} else if r.IsStation {
		bytes = &n.stationBytes
	}
	near, far := socket.Quiet(caller), socket.Quiet(callee)
	n.running.Go(func() { carry(ctx, out, r.InsideRTT/2, meter{far, bytes}, near); end() })
	n.running.Go(func() { carry(ctx, back, r.InsideRTT/2, meter{near, bytes}, far); end() })
	if awaitReset(ctx, out, back) {
		for _, conn := range []net.Conn{caller, callee} {
			if tcp, ok := conn.(*net.TCPConn); ok {
				_ = tcp.SetLinger(0)
			}
		}
	}
}

func answer(caller io.Writer, status int) {
	fmt.Fprintf(caller, "HTTP/1.1 %d %s\r\n\r\n", status, http.StatusText(status))
}

// handshake waits as long as TCP's handshake would take: one round trip, once both ways are
// open. It returns false at a reset, or when the caller gives up.
func handshake(ctx context.Context, caller net.Conn, out, back *link, insideRTT time.Duration) bool {
	// The caller says nothing until it is answered, so a read ends only when
	// it hangs up or we call the read off.
	ctx, gaveUp := context.WithCancel(ctx)
	go func() {
		_, _ = caller.Read(make([]byte, 1))
		gaveUp()
	}()
	defer func() {
		_ = caller.SetReadDeadline(time.Unix(1, 0))
		<-ctx.Done()
		_ = caller.SetReadDeadline(time.Time{})
	}()
	for {
		there, home := out.now(), back.now()
		var crossed <-chan time.Time
		switch {
		case there.cut == Reset || home.cut == Reset:
			return false
		case there.cut == 0 && home.cut == 0:
			crossed = time.After((there.RTT+home.RTT)/2 + insideRTT)
		}
		select {
		case <-crossed:
			return true
		case <-there.changed:
		case <-home.changed:
		case <-ctx.Done():
			return false
		}
	}
}

// awaitReset returns true when either link is cut by a reset, and false when
// ctx ends.
func awaitReset(ctx context.Context, out, back *link) bool {
	for {
		there, home := out.now(), back.now()
		if there.cut == Reset || home.cut == Reset {
			return true
		}
		select {
		case <-there.changed:
		case <-home.changed:
		case <-ctx.Done():
			return false
		}
	}
}

// A meter counts what is written through it.
type meter struct {
	to    io.Writer
	bytes *atomic.Int64
}

func (m meter) Write(p []byte) (int, error) {
	m.bytes.Add(int64(len(p)))
	return m.to.Write(p)
}
