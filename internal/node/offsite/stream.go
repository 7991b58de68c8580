package offsite

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// A stream's window begins small, and grows while its pieces cross quickly.
const leastPieceBytes, mostPieceBytes = 8 << 10, 256 << 10

var (
	errOtherHead = errors.New("the keeper has taken another's piece or claim, or has lost its disk")
	errSilent    = errors.New("the keeper has not answered in time")
)

// A stream carries pieces to one keeper in order, and reports how far that has flushed them. It knows nothing of what they hold.
// Each names the one before it, and the keeper takes it only if that is its newest. spec/stream.pml is the model.
//
// No piece leaves while a window's worth of bytes is unanswered, or while an answer has taken twice as long as one does on an
// idle link. What comes meanwhile shares one piece. So a silent keeper takes little memory, and no queue builds up on a thin link.
// A keeper that serves no stream is called with one piece at a time.
type stream struct {
	ctx     context.Context // ends with the stream, and has the reason
	fail    context.CancelCauseFunc
	client  wire.KeeperClient
	pipe    wire.Station_KeepAllClient // nil if the keeper serves none
	awaited func() bool                // answers wait for this keeper
	flushed func(newest *wire.Newest, through, logThrough uint64, took time.Duration)
	met     *wire.Newest   // what the keeper showed at the start
	head    *msg.Signed    // of the last piece that was sent
	log     *wire.LogPiece // likewise

	receiving sync.WaitGroup
	answered  clock.Bell

	mu           sync.Mutex // guards the rest
	inFlight     []flight   // oldest first
	bytes        int        // of those
	size         pieceSize  // both the window, and the most for one piece
	silence      *time.Timer
	awaitedSince *atomic.Pointer[time.Time] // see keeper
}

// A flight is a request that has yet to be answered.
type flight struct {
	head          *msg.Signed    // which the keeper must then show
	log           *wire.LogPiece // likewise
	through       uint64
	sentAt        time.Time
	bytes, window int
	alone, full   bool // nothing was ahead of it; the window held something back
}

// openStream goes on from what a keeper has just shown. The caller must close the stream, and use it from one goroutine.
func openStream(ctx context.Context, client wire.KeeperClient, newest *wire.Newest, awaited func() bool, awaitedSince *atomic.Pointer[time.Time],
	flushed func(*wire.Newest, uint64, uint64, time.Duration)) *stream {
	s := &stream{
		client: client, awaited: awaited, flushed: flushed, met: newest, head: newest.Head, answered: clock.NewBell(),
		size: pieceSize{bytes: leastPieceBytes}, awaitedSince: awaitedSince,
	}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	s.silence = time.AfterFunc(pieceWithin, func() { s.fail(errSilent) })
	s.silence.Stop()
	if station, ok := client.(wire.StationClient); ok && newest.Streams {
		var err error
		if s.pipe, err = station.KeepAll(s.ctx); err != nil {
			s.fail(err)
			return s
		}
		s.receiving.Go(func() {
			for err == nil {
				var newest *wire.Newest
				if newest, err = s.pipe.Recv(); err == nil {
					err = s.take(newest, int(newest.Answers))
				}
			}
			s.fail(err)
		})
	}
	return s
}

// close returns why the stream ended. After it, flushed is called no more.
func (s *stream) close() error {
	s.fail(nil)
	s.receiving.Wait()
	s.silence.Stop()
	return context.Cause(s.ctx)
}

func (s *stream) pipelined() bool { return s.pipe != nil }

// awaitRoom returns how large the next piece may be, once that may leave. It reports false if the stream has ended.
func (s *stream) awaitRoom() (roomBytes int, open bool) {
	s.await(func() bool {
		roomBytes = s.size.bytes
		return len(s.inFlight) == 0 || s.bytes < roomBytes && time.Since(s.inFlight[0].sentAt) <= 2*s.size.smallTook
	})
	return roomBytes, s.ctx.Err() == nil
}

// drain returns once all is answered, or the stream has ended.
func (s *stream) drain() { s.await(func() bool { return len(s.inFlight) == 0 }) }

func (s *stream) await(done func() bool) {
	for s.ctx.Err() == nil {
		s.mu.Lock()
		over := done()
		s.mu.Unlock()
		if over {
			return
		}
		select {
		case <-s.answered:
		case <-s.ctx.Done():
		}
	}
}

// send sends a piece that reaches a position. With none, it only asks whether the keeper still has the last one.
// For log and partial, see wire.KeepRequest. full says that the request had no room for all that there is.
func (s *stream) send(piece *wire.Piece, log *wire.LogPiece, through uint64, partial, full bool) {
	request := &wire.KeepRequest{Piece: piece, Log: log, Follows: s.head.GetSignature(), KnowsClaim: s.met.Claim.GetSignature(), Partial: partial}
	if piece != nil {
		s.head = piece.Head
	}
	s.log = cmp.Or(log, s.log)
	f := flight{head: s.head, log: s.log, through: through, sentAt: time.Now(), bytes: request.SizeVT()}
	s.mu.Lock()
	s.bytes += f.bytes
	f.window, f.alone, f.full = s.size.bytes, len(s.inFlight) == 0, full || s.bytes >= s.size.bytes
	if s.inFlight = append(s.inFlight, f); f.alone {
		s.silence.Reset(pieceWithin)
		s.awaitedSince.CompareAndSwap(nil, new(f.sentAt))
	}
	s.mu.Unlock()
	if s.pipelined() {
		if s.pipe.Send(request) != nil {
			s.receiving.Wait() // for the reason
		}
		return
	}
	newest, err := s.client.Keep(s.ctx, request)
	if err == nil {
		err = s.take(newest, 1)
	}
	if err != nil {
		s.fail(err)
	}
}

// take takes the keeper's answer to so many of the oldest requests.
func (s *stream) take(newest *wire.Newest, requests int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if requests < 1 || requests > len(s.inFlight) {
		return errOtherHead
	}
	last := s.inFlight[requests-1]
	if !bytes.Equal(newest.Head.GetSignature(), last.head.GetSignature()) || !bytes.Equal(newest.Claim.GetSignature(), s.met.Claim.GetSignature()) ||
		newest.Log.Takes() != s.met.Log.Takes() || last.log != nil && newest.Log.GetLast().GetId() != last.log.Id {
		return errOtherHead
	}
	s.flushed(newest, last.through, last.log.GetEnd().GetIndex(), time.Since(last.sentAt))
	for _, f := range s.inFlight[:requests] {
		if s.bytes -= f.bytes; f.window == s.size.bytes && (f.alone || f.full) { // the others' times say nothing of this size
			s.size.note(time.Since(f.sentAt), f.full, s.awaited())
		}
	}
	if s.inFlight = s.inFlight[requests:]; len(s.inFlight) == 0 {
		s.silence.Stop()
		s.awaitedSince.Store(nil)
	} else {
		s.silence.Reset(pieceWithin)
		s.awaitedSince.Store(new(time.Now()))
	}
	s.answered.Ring()
	return nil
}

// A pieceSize suits one keeper's pieces to its link.
type pieceSize struct {
	bytes     int
	smallTook time.Duration // by the last small piece, which is what the keeper's disk and distance add to any
}

// note takes in how long a piece took. One that nobody awaits grows only while twice its size would hold up no heartbeat.
func (p *pieceSize) note(took time.Duration, full, awaited bool) {
	if !full || p.bytes == leastPieceBytes {
		p.smallTook = took
	}
	switch crossing := took - p.smallTook; {
	case crossing > sendEvery, took > sendEvery && !awaited:
		p.bytes = max(p.bytes/2, leastPieceBytes)
	case full && (awaited || crossing < sendEvery/4):
		p.bytes = min(2*p.bytes, mostPieceBytes)
	}
}
