package logship

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

// entryBytes is what an entry counts for beyond its size, since even a small one takes time to apply again.
const entryBytes = 512

var errMayBeOld = errors.New("the keeper has another history's base, which may be newer than this ledger")

// A sender sends one keeper a base.
type sender struct {
	*Shipper
	keeper wire.LogKeeperClient
	pace   pace
	held   *wire.LogHolding
	base   *openBase // that is on its way, if any
}

// SendBases sends the keeper a base whenever it needs one and counts, until ctx ends.
func (t *Tail) SendBases(ctx context.Context, counts func() bool) {
	s, complaints := t.shipper, rate.Sometimes{Interval: 10 * time.Minute}
	for clock.Pause(ctx, lookEvery) {
		if !counts() || !s.needsBase(t.base.Load(), t.last.Load()) {
			continue
		}
		keeper, conn, err := s.Dial(t.station)
		if err == nil {
			err = errors.Join((&sender{Shipper: s, keeper: keeper}).run(ctx, t, counts), conn.Close())
		}
		if err != nil && ctx.Err() == nil && status.Code(err) != codes.Unavailable { // others say that a station is down
			complaints.Do(func() {
				s.Logger.Warn("a keeper is not getting a base for the log", "station", t.station, "error", err)
			})
		}
		if status.Code(err) == codes.ResourceExhausted {
			clock.Pause(ctx, fullFor)
		}
	}
}

// run returns at the first failure. The next run asks the keeper where to go on from.
func (s *sender) run(ctx context.Context, t *Tail, counts func() bool) error {
	defer s.dropBase()
	err, run := s.offer(ctx, new(wire.LogOffer)), t.last.Load().Run
	if err == nil && s.held.Base != nil && !proto.Equal(s.held.Base.Run, run) && !s.Current(ctx) {
		return errMayBeOld
	}
	for err == nil && counts() && proto.Equal(s.held.Last.GetRun(), run) {
		if t.base.Store(s.held.Base); !s.needsBase(s.held.Base, s.held.Last) {
			break
		}
		err = s.sendBase(ctx)
	}
	return err
}

func (s *sender) offer(ctx context.Context, offer *wire.LogOffer) error {
	return s.pace.timed(ctx, func(ctx context.Context) (_ int, err error) {
		s.held, err = s.keeper.Hold(ctx, offer)
		return offer.SizeVT(), err
	})
}

// needsBase reports whether a keeper lacks a base that its log goes on from, or the log has outgrown that.
func (s *Shipper) needsBase(base *wire.Base, last *wire.LogPiece) bool {
	if !proto.Equal(base.GetRun(), last.Run) || !s.fresh(base) {
		return true
	}
	return last.RunBytes+entryBytes*last.End.GetIndex() > base.RunBytes+entryBytes*base.At.GetIndex()+max(base.Bytes, s.leastLogBytes)
}

// sendBase sends the next chunk of a base that is better than the keeper's.
func (s *sender) sendBase(ctx context.Context) (err error) {
	run, from := s.held.Last.Run, s.held.Last.Run.From
	if base := s.held.Base; proto.Equal(base.GetRun(), run) {
		if from = base.At.GetIndex(); s.fresh(base) { // so the log has outgrown it
			from++
		}
	}
	if s.base == nil || s.base.At.Index < from {
		s.dropBase()
		if s.base, err = s.baseFrom(ctx, from); err != nil {
			return err
		}
	}
	offer := &wire.LogOffer{Base: proto.CloneOf(s.base.Base), Chunk: &wire.BaseChunk{Offset: s.base.sent}}
	offer.Base.Run = run
	if offer.Chunk.Data, err = io.ReadAll(io.NewSectionReader(s.base.file, int64(s.base.sent), int64(s.pace.bytes()))); err != nil {
		return err
	}
	if err := s.offer(ctx, offer); err != nil {
		return err
	}
	switch {
	case bytes.Equal(s.held.Base.GetName(), s.base.Name) && proto.Equal(s.held.Base.Run, run):
		s.dropBase()
	case s.held.Received == 0: // it has refused the base, or found it damaged
		s.recheckBase()
		return errors.New("the keeper did not take its base")
	default:
		s.base.sent = s.held.Received
	}
	return nil
}

func (s *sender) dropBase() {
	if s.base != nil {
		s.base.file.Close()
		s.base = nil
	}
}
