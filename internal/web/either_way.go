package web

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"

	"accord.example/boreal/internal/platform/socket"
)

// tlsHandshake is the first byte of a TLS connection, and of no HTTP request.
const tlsHandshake = 0x16

// eitherWay is a connection on loopback, which is in the clear unless the client begins with TLS.
// One that has the address from a charter does, since it must know who answers before it shows a token.
type eitherWay struct {
	net.Conn // the socket, which has the deadlines and is what is closed
	secure   *tls.Config
	chosen   net.Conn // set by the first read, which comes before any other read or write
}

func (c *eitherWay) Read(p []byte) (int, error) {
	if c.chosen == nil {
		first := make([]byte, 1)
		if _, err := io.ReadFull(c.Conn, first); err != nil {
			return 0, err
		}
		if c.chosen = (&rewound{c.Conn, first}); first[0] == tlsHandshake {
			secure := tls.Server(c.chosen, c.secure)
			c.chosen, _ = secure, socket.Handshake(c.Conn, secure.Handshake) // the read returns the same error
		}
	}
	return c.chosen.Read(p)
}

func (c *eitherWay) Write(p []byte) (int, error) {
	if c.chosen == nil {
		return c.Conn.Write(p)
	}
	return c.chosen.Write(p)
}

// overTLS is needed because net/http asks a connection about TLS before its client has chosen.
func overTLS(r *http.Request) bool {
	if v, ok := r.Context().Value(visitKey{}).(*visit); ok {
		if either, ok := v.Conn.(*eitherWay); ok {
			_, secure := either.chosen.(*tls.Conn)
			return secure
		}
	}
	return r.TLS != nil
}

// rewound gives again what has been read from a connection.
type rewound struct {
	net.Conn
	read []byte
}

func (c *rewound) Read(p []byte) (int, error) {
	if len(c.read) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.read)
	c.read = c.read[n:]
	return n, nil
}
