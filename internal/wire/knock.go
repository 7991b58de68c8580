package wire

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
)

// A knock asks whether a new connection would get through, with one byte each way. A TLS handshake would tell as much,
// but it takes thousands, and on a thin link the handshakes of all silent connections kept its queue full.
// Anybody may knock, and anybody on the path can answer, so an answer is only a reason to try that path.
const knockByte = '?' // no TLS record begins with it

var (
	errKnock      = errors.New("the caller only knocked")
	errUnanswered = errors.New("the knock had no answer")
)

// Knock returns nil if a server answers at the end of a path. That takes two round trips.
func Knock(ctx context.Context, path Path) error {
	conn, err := path(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		return errUnanswered
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, roundTripWithin)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	word := []byte{knockByte}
	if _, err = conn.Write(word); err == nil {
		_, err = io.ReadFull(conn, word)
	}
	if err != nil {
		return errUnanswered
	}
	return nil
}

// answerKnock returns an error if the caller only knocks, or else the connection as it was.
func answerKnock(conn net.Conn) (net.Conn, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(conn, first); err != nil {
		return nil, err
	}
	if first[0] == knockByte {
		_, err := conn.Write(first)
		return nil, errors.Join(errKnock, err)
	}
	return peeked{conn, io.MultiReader(bytes.NewReader(first), conn)}, nil
}

type peeked struct {
	net.Conn
	whole io.Reader
}

func (c peeked) Read(p []byte) (int, error) { return c.whole.Read(p) }
