package web

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"accord.example/boreal/internal/platform/socket"
)

// maxHeaderLines is several times what a browser sends. net/http bounds only a header's bytes, and
// takes twenty-five times as many to hold one that is all short lines.
const maxHeaderLines = 100

var errTooManyLines = errors.New("the header has too many lines")

// A visit is a client's connection. Until it has shown a live token it is a stranger's: it gets
// one request, with a header of few lines, and the listener may close it to make room.
type visit struct {
	net.Conn          // in the clear
	socket   net.Conn // the listener's
	known    atomic.Bool
	leave    func()      // gives its token's place back
	revoked  func() bool // of that token
	// awaited is set while a request after the first has yet to reach its handler.
	awaited atomic.Bool
	// These decide whether its close is a reset. See cut_short.go.
	resets, unfinished, lostBytes atomic.Bool

	// Only reads use these, and betweenRequests while there is none.
	lines, laterLines int
	inLine            bool
	pastHeader        bool
	greeted           bool // its TLS handshake is over
}

// A secureVisit tells net/http that its requests came over TLS.
type secureVisit struct{ *visit }

func (v secureVisit) ConnectionState() tls.ConnectionState {
	return v.Conn.(*tls.Conn).ConnectionState()
}

// visits is a socket.LimitListener, with TLS if there is a config.
type visits struct {
	net.Listener
	secure  *tls.Config
	orClear bool // each client chooses whether to use it
}

func (l visits) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	switch {
	case err != nil:
		return nil, err
	case l.orClear:
		return &visit{Conn: &eitherWay{Conn: conn, secure: l.secure}, socket: conn}, nil
	case l.secure != nil:
		return secureVisit{&visit{Conn: tls.Server(conn, l.secure), socket: conn}}, nil
	}
	return &visit{Conn: conn, socket: conn}, nil
}

func (v *visit) Read(p []byte) (int, error) {
	if v.lines > maxHeaderLines || v.awaited.Load() && v.laterLines > maxHeaderLines {
		return 0, errTooManyLines // net/http may have passed over the first
	}
	if secure, ok := v.Conn.(*tls.Conn); ok && !v.greeted {
		v.greeted, _ = true, socket.Handshake(v.socket, secure.Handshake) // the read returns the same error
	}
	n, err := v.Conn.Read(p)
	if clear, ok := errors.AsType[tls.RecordHeaderError](err); ok && clear.Conn != nil {
		io.WriteString(v.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis port speaks only HTTPS.\n") // a courtesy
		return 0, io.EOF
	}
	// A later header may have begun in net/http's buffer, so we can't tell where it ends. But if
	// net/http reads again before it calls the handler, all these lines were the header's.
	if v.awaited.Load() {
		v.laterLines += bytes.Count(p[:n], []byte{'\n'})
	}
	for i := 0; i < n && !v.pastHeader; i++ {
		switch p[i] {
		case '\r':
		case '\n':
			// A line of several returns is not empty to net/http, but it ends the request with an error.
			v.pastHeader, v.inLine = !v.inLine, false
			if v.lines++; v.lines > maxHeaderLines {
				return 0, errTooManyLines
			}
		default:
			v.inLine = true
		}
	}
	return n, err
}

type visitKey struct{}

func visitOf(conn net.Conn) *visit {
	if secure, ok := conn.(secureVisit); ok {
		return secure.visit
	}
	return conn.(*visit)
}

func withVisit(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, visitKey{}, visitOf(conn))
}

// betweenRequests has the lines of each later header counted, and notes a connection's end.
func betweenRequests(conn net.Conn, state http.ConnState) {
	switch v := visitOf(conn); state {
	case http.StateIdle:
		v.laterLines = 0
		v.awaited.Store(true)
	case http.StateClosed:
		if v.leave != nil {
			v.leave()
		}
	}
}

// oneRequestForStrangers closes a connection after the answer, unless welcome is called.
func oneRequestForStrangers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		v := r.Context().Value(visitKey{}).(*visit)
		v.awaited.Store(false)
		if !v.known.Load() || v.revoked() || len(r.Header) > maxHeaderLines {
			w.Header().Set("Connection", "close")
		}
		if len(r.Header) > maxHeaderLines {
			writeProblem(w, malformed.say("the header may have at most %d lines", maxHeaderLines))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// keptConnections counts the connections that each token keeps open between requests.
type keptConnections struct {
	most int

	mu      sync.Mutex
	byToken map[string]int // guarded by mu
}

func newKeptConnections() *keptConnections {
	return &keptConnections{most: socket.Afford(maxConnections) / 4, byToken: map[string]int{}}
}

// change reports whether a token has room for so many more, and if so counts them.
func (k *keptConnections) change(token string, by int) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.byToken[token]+by > k.most {
		return false
	}
	if k.byToken[token] += by; k.byToken[token] == 0 {
		delete(k.byToken, token)
	}
	return true
}

// welcome says that a request has shown a live token. It will be answered, but its connection is kept
// only if the token has room for it, and until the token is revoked.
func welcome(w http.ResponseWriter, r *http.Request, kept *keptConnections, token string, revoked func() bool) {
	v, ok := r.Context().Value(visitKey{}).(*visit)
	if !ok || v.known.Load() {
		return
	}
	socket.Admit(v.socket)
	if kept.change(token, +1) {
		v.leave, v.revoked = func() { kept.change(token, -1) }, revoked
		v.known.Store(true)
		w.Header().Del("Connection")
	}
}
