package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// bufferBytes is about what Linux holds for a new connection, at both ends together.
const bufferBytes = 256 << 10

// A buffer is one direction of a connection.
type buffer struct {
	mu             sync.Mutex
	changed        sync.Cond
	bytes          bytes.Buffer
	reader, writer end
}

type end struct {
	closed   bool
	deadline time.Time
}

func newBuffer() *buffer {
	b := new(buffer)
	b.changed.L = &b.mu
	return b
}

func (e *end) err() error {
	switch {
	case e.closed:
		return net.ErrClosed
	case !e.deadline.IsZero() && !time.Now().Before(e.deadline):
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (b *buffer) change(do func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	do()
	b.changed.Broadcast()
}

// await returns at the next change, or at an end's deadline. It needs mu.
func (b *buffer) await(e *end) {
	if !e.deadline.IsZero() {
		defer time.AfterFunc(time.Until(e.deadline), func() { b.change(func() {}) }).Stop()
	}
	b.changed.Wait()
}

type conn struct {
	in, out *buffer
	address net.Addr
}

func (c *conn) Read(p []byte) (int, error) {
	b := c.in
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; b.reader.err() == nil; b.await(&b.reader) {
		if b.bytes.Len() > 0 {
			b.changed.Broadcast()
			return b.bytes.Read(p)
		}
		if b.writer.closed {
			return 0, io.EOF
		}
	}
	return 0, b.reader.err()
}

func (c *conn) Write(p []byte) (written int, err error) {
	b := c.out
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; b.writer.err() == nil; b.await(&b.writer) {
		if b.reader.closed {
			return written, syscall.EPIPE
		}
		if fits := min(len(p)-written, bufferBytes-b.bytes.Len()); fits > 0 {
			b.bytes.Write(p[written:][:fits])
			written += fits
			b.changed.Broadcast()
		}
		if written == len(p) {
			return written, nil
		}
	}
	return written, b.writer.err()
}

func (c *conn) Close() error {
	c.in.change(func() { c.in.reader.closed = true })
	c.out.change(func() { c.out.writer.closed = true })
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.reader.deadline = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.change(func() { c.out.writer.deadline = t })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) LocalAddr() net.Addr  { return c.address }
func (c *conn) RemoteAddr() net.Addr { return c.address }
