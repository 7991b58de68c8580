package socket

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A stranger is charged this for its buffers and stack, and a byte for each that it sends.
	strangerBytes = 16 << 10
	// It is also charged for a read buffer beyond this. Five bytes make TLS set aside a whole record's.
	usualBufferBytes = 4 << 10
	// allStrangersBytes holds the 8,192 orders that a replica allows in flight, should all connect at once.
	allStrangersBytes = 160 << 20
)

// A limitListener is a listener whose callers are strangers until they have shown a key or a token.
//
// A plain limit on connections would let strangers take them all. So when the listener is full, a
// newcomer is let in all the same, and a stranger makes way: the oldest, of the address that has
// the most. A flood thus pushes out itself, and nobody is turned away while there is room.
type limitListener struct {
	net.Listener
	most           int
	freeHandshakes *rate.Limiter
	turns          turns

	mu        sync.Mutex // guards all below, and each caller's place and bytes
	left      sync.Cond  // rung when a connection or the listener closes
	closed    bool
	open      int
	arrivals  uint64
	bytes     int                         // charged to strangers
	strangers map[netip.Prefix]*list.List // of *caller, the oldest first
}

// LimitListener returns a listener with at most so many connections, or as many as it can Afford, of which those that have not been
// given to Admit may be closed to make room. The connections are Quiet.
func LimitListener(l net.Listener, most int) net.Listener {
	limited := &limitListener{Listener: l, most: Afford(most), strangers: map[netip.Prefix]*list.List{}}
	limited.freeHandshakes = rate.NewLimiter(rate.Every(freeAgainAfter/time.Duration(most)), most)
	limited.turns.queues = map[netip.Prefix]*addressQueue{}
	limited.left.L = &limited.mu
	return limited
}

// Admit says that a listener's connection has proved who it is. Any other is left as it is.
func Admit(conn net.Conn) {
	if g, ok := conn.(*caller); ok {
		g.listener.mu.Lock()
		defer g.listener.mu.Unlock()
		g.listener.discharge(g)
	}
}

// ResetOnClose says whether the close of a LimitListener's connection is a reset, which its peer can't take for an orderly end.
func ResetOnClose(conn net.Conn, reset bool) {
	if tcp, ok := conn.(*caller).accepted.(*net.TCPConn); ok {
		lingerS := -1 // the default
		if reset {
			lingerS = 0
		}
		_ = tcp.SetLinger(lingerS) // it fails only if the connection is closed
	}
}

func (l *limitListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	g := &caller{Conn: Quiet(conn), accepted: conn, listener: l, from: addressOf(conn), bufferBytes: usualBufferBytes, gone: make(chan struct{})}
	l.mu.Lock()
	for l.open >= l.most && len(l.strangers) == 0 && !l.closed {
		l.left.Wait()
	}
	var out []*caller
	if l.open >= l.most && len(l.strangers) > 0 {
		out = append(out, l.evict())
	}
	if l.strangers[g.from] == nil {
		l.strangers[g.from] = list.New()
	}
	l.open++
	l.arrivals++
	g.arrival, g.place = l.arrivals, l.strangers[g.from].PushBack(g)
	l.mu.Unlock()
	hangUp(append(out, l.charge(g, strangerBytes)...))
	return g, nil
}

func (l *limitListener) Close() error {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.left.Broadcast()
	return l.Listener.Close()
}

// addressOf counts all of an IPv6 network as one address, since any host has one to itself.
func addressOf(conn net.Conn) netip.Prefix {
	tcp, _ := conn.RemoteAddr().(*net.TCPAddr)
	address := tcp.AddrPort().Addr().Unmap()
	prefix, _ := address.Prefix(min(address.BitLen(), 64))
	return prefix
}

// charge returns the strangers that must go to make room for some more bytes of one's.
func (l *limitListener) charge(g *caller, bytes int) (out []*caller) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.place == nil {
		return nil
	}
	g.bytes += bytes
	for l.bytes += bytes; l.bytes > allStrangersBytes; {
		out = append(out, l.evict())
	}
	return out
}

// evict and discharge need mu.
func (l *limitListener) evict() (out *caller) {
	most := 0
	for _, queue := range l.strangers {
		if oldest := queue.Front().Value.(*caller); queue.Len() > most || queue.Len() == most && oldest.arrival < out.arrival {
			out, most = oldest, queue.Len()
		}
	}
	l.discharge(out)
	return out
}

func (l *limitListener) discharge(g *caller) {
	if g.place == nil {
		return
	}
	queue := l.strangers[g.from]
	if queue.Remove(g.place); queue.Len() == 0 {
		delete(l.strangers, g.from)
	}
	g.place, l.bytes = nil, l.bytes-g.bytes
	g.discharged.Store(true)
}

func hangUp(guests []*caller) {
	for _, g := range guests {
		g.Close() // whoever serves it finds out at its next read
	}
}

type caller struct {
	net.Conn
	accepted net.Conn // what Conn wraps
	listener *limitListener
	from     netip.Prefix

	arrival uint64
	place   *list.Element // nil once it is admitted or gone
	bytes   int
	// bufferBytes is the largest buffer that it has paid for. Only reads use it.
	bufferBytes int
	// discharged spares the reads of an admitted connection the listener's lock.
	discharged atomic.Bool
	closing    sync.Once
	gone       chan struct{} // closed with the connection

	takesTurns atomic.Bool // during a handshake that must
	turnMu     sync.Mutex  // guards hasTurn, since whoever closes a TLS connection writes to it
	hasTurn    bool
}

func (g *caller) Read(p []byte) (int, error) {
	g.pause()
	if !g.discharged.Load() && len(p) > g.bufferBytes {
		hangUp(g.listener.charge(g, len(p)-g.bufferBytes))
		g.bufferBytes = len(p)
	}
	n, err := g.Conn.Read(p)
	if n > 0 && !g.discharged.Load() {
		hangUp(g.listener.charge(g, n))
	}
	return n, g.resume(err)
}

func (g *caller) Write(p []byte) (int, error) {
	g.pause()
	n, err := g.Conn.Write(p)
	return n, g.resume(err)
}

func (g *caller) Close() error {
	g.closing.Do(func() {
		close(g.gone)
		g.listener.mu.Lock()
		defer g.listener.mu.Unlock()
		g.listener.discharge(g)
		g.listener.open--
		g.listener.left.Signal()
	})
	return g.Conn.Close()
}
