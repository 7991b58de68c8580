package web

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"

	"accord.example/boreal/internal/socket"
)

// maxHeaderLines is several times what a browser sends. net/http bounds only a header's bytes, and
// takes twenty-five times as many to hold one that is all short lines.
const maxHeaderLines = 100

var errTooManyLines = errors.New("the header has too many lines")

// A visit is a client's connection. Until it has shown a live token it is a stranger's: it gets
// one request, with a header of few lines, and the lobby may close it to make room.
type visit struct {
	net.Conn          // in the clear
	socket   net.Conn // the lobby's
	known    atomic.Bool

	// Only reads use these.
	lines      int
	inLine     bool
	pastHeader bool
}

// A secureVisit tells net/http that its requests came over TLS.
type secureVisit struct{ *visit }

func (v secureVisit) ConnectionState() tls.ConnectionState {
	return v.Conn.(*tls.Conn).ConnectionState()
}

// visits is a lobby, with TLS if there is a config.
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
	if v.lines > maxHeaderLines {
		return 0, errTooManyLines // net/http may have passed over the first
	}
	n, err := v.Conn.Read(p)
	if clear, ok := errors.AsType[tls.RecordHeaderError](err); ok && clear.Conn != nil {
		io.WriteString(v.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis port speaks only HTTPS.\n") // a courtesy
		return 0, io.EOF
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

func withVisit(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(secureVisit); ok {
		conn = secure.visit
	}
	return context.WithValue(ctx, visitKey{}, conn)
}

// oneRequestForStrangers closes a connection after the answer, unless welcome is called.
func oneRequestForStrangers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.Context().Value(visitKey{}).(*visit).known.Load() {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}

// welcome says that a request has shown a live token.
func welcome(w http.ResponseWriter, r *http.Request) {
	if v, ok := r.Context().Value(visitKey{}).(*visit); ok && !v.known.Swap(true) {
		socket.Admit(v.socket)
		w.Header().Del("Connection")
	}
}
