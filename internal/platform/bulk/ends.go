package bulk

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const redialEvery = 100 * time.Millisecond

// Dial begins a transfer over a method of a gRPC client, and calls that again after each break. The transfer fails with
// the server's error, if the first call brings no answer, or once nothing has been heard for as long as patience.
// The caller must close it.
func Dial(ctx context.Context, patience time.Duration, method func(context.Context, ...grpc.CallOption) (grpc.BidiStreamingClient[Part, Part], error)) *Conn {
	c := newConn(ctx, rand.Uint64(), patience)
	go func() {
		for c.ctx.Err() == nil {
			call, hangUp := context.WithCancel(c.ctx)
			stream, err := method(call)
			if err == nil {
				err = c.carry(stream, nil)
			}
			hangUp()
			c.change(func() {
				if c.heardAt.IsZero() || status.Code(err) != codes.Unavailable {
					c.end(err)
				}
			})
			select {
			case <-time.After(redialEvery):
			case <-c.ctx.Done():
			}
		}
	}()
	return c
}

// A Server holds the transfers of one gRPC method, from one of their streams to the next. The zero value is ready for use.
type Server struct {
	mu      sync.Mutex
	open    map[uint64]*Conn
	closed  bool
	serving sync.WaitGroup
}

// Serve is the handler of that method. It runs serve once for each transfer, with the values of its first stream's context.
// The transfer ends with serve's error, or else once all that serve has written has been read.
func (s *Server) Serve(stream grpc.BidiStreamingServer[Part, Part], patience time.Duration, serve func(context.Context, *Conn) error) error {
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	s.mu.Lock()
	c := s.open[first.Transfer]
	if c == nil && !first.Resumes && !s.closed {
		c = newConn(context.WithoutCancel(stream.Context()), first.Transfer, patience)
		if s.open == nil {
			s.open = map[uint64]*Conn{}
		}
		s.open[c.id] = c
		s.serving.Go(func() { s.run(c, serve) })
	}
	s.mu.Unlock()
	if c == nil {
		return status.Error(codes.NotFound, "the transfer has ended, or the process has restarted")
	}
	if err = c.carry(stream, first); c.ctx.Err() == nil {
		return err
	}
	switch err = context.Cause(c.ctx); {
	case err == errFinished:
		return nil
	case status.Code(err) == codes.Unavailable: // which the caller would take for a break
		return status.Error(codes.Aborted, status.Convert(err).Message())
	}
	return err
}

var errFinished = errors.New("the transfer is complete")

func (s *Server) run(c *Conn, serve func(context.Context, *Conn) error) {
	err := serve(c.ctx, c)
	if err == nil {
		c.change(func() { err = c.await(func() bool { return c.outbox.Len() == 0 }) })
	}
	c.end(cmp.Or(err, errFinished))
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, c.id)
}

// Close ends all transfers, refuses new ones, and waits until every serve has returned.
func (s *Server) Close() {
	s.mu.Lock()
	s.closed = true
	for _, c := range s.open {
		c.end(io.ErrClosedPipe)
	}
	s.mu.Unlock()
	s.serving.Wait()
}
