package logship

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

var (
	errOvertaken = errors.New("the keeper has taken another piece in this one's place")
	errMayBeOld  = errors.New("the keeper has another log, which may be newer than this ledger")
)

// A sender keeps one keeper level.
type sender struct {
	*Shipper
	keeper wire.LogKeeperClient
	pace   pace
	held   *wire.LogHolding // nil unless the keeper's log is known to lead to this replica's state
	base   *openBase        // that is on its way, if any
}

func (s *Shipper) keepLevel(ctx context.Context, station int32) {
	complaints := rate.Sometimes{Interval: 10 * time.Minute}
	for more := true; more; more = clock.Pause(ctx, sendEvery) {
		keeper, conn, err := s.Dial(station)
		if err == nil {
			err = errors.Join((&sender{Shipper: s, keeper: keeper}).run(ctx), conn.Close())
		}
		// Others say that a station is down, and one of an earlier release has no such service.
		if code := status.Code(err); ctx.Err() == nil && code != codes.Unavailable && code != codes.Unimplemented {
			complaints.Do(func() { s.Logger.Warn("a keeper is not getting the log", "station", station, "error", err) })
		}
		if status.Code(err) == codes.ResourceExhausted {
			clock.Pause(ctx, fullFor)
		}
	}
}

// run returns at the first failure. The next run asks the keeper where to go on from.
func (s *sender) run(ctx context.Context) error {
	defer s.dropBase()
	if err := s.meet(ctx); err != nil {
		return err
	}
	for {
		next := time.Now().Add(sendEvery)
		head, err := s.head()
		for err == nil && s.held.Last.End.Index < head.Index {
			err = s.sendEntries(ctx, head.Index)
		}
		// The base has at least one message of each round, or a log that fills its part of the link would keep it out for ever.
		for more := true; more && err == nil && s.needsBase(); more = time.Now().Before(next) {
			err = s.sendBase(ctx)
		}
		if err != nil {
			return err
		} else if !clock.Pause(ctx, time.Until(next)) {
			return ctx.Err()
		}
	}
}

func (s *sender) offer(ctx context.Context, offer *wire.LogOffer) error {
	return s.pace.timed(ctx, func(ctx context.Context) (_ int, err error) {
		last := s.held.GetLast().GetId()
		if offer.Piece != nil {
			offer.Piece.Id, offer.Piece.Follows = rand.Uint64()|1, last
			last = offer.Piece.Id
		}
		held, err := s.keeper.Hold(ctx, offer)
		if err == nil && s.held != nil && held.Last.GetId() != last {
			err = errOvertaken
		}
		s.held = held
		return offer.SizeVT(), err
	})
}

// meet finds out what the keeper has. If that doesn't lead to this replica's state, it begins another run, at a base.
func (s *sender) meet(ctx context.Context) error {
	if err := s.offer(ctx, new(wire.LogOffer)); err != nil {
		return err
	}
	follows, err := s.leadsHere(ctx, s.held.Last.GetEnd())
	if err != nil || follows && s.held.Last.Run != nil {
		return err
	}
	if (s.held.Last != nil || s.held.Base != nil) && !s.Current(ctx) {
		return errMayBeOld
	}
	if s.base, err = s.baseFrom(ctx, 0); err != nil {
		return err
	}
	return s.offer(ctx, &wire.LogOffer{Piece: &wire.LogPiece{Run: &wire.LogRun{Id: rand.Uint64(), From: s.base.At.Index}, End: s.base.At}})
}

// sendEntries sends the next entries up to an index, in as many pieces as the link needs.
func (s *sender) sendEntries(ctx context.Context, through uint64) (err error) {
	// Raft's log counts an entry as a kilobyte more than it is, and it shrinks when it is sealed.
	const readTimes = 8
	last := s.held.Last
	entries, digest := &wire.LogEntries{After: last.End}, last.End.Digest
	entries.Through, err = s.Log.Committed(last.End.Index, through, readTimes*s.pace.bytes(), func(index uint64, proposal []byte) {
		entries.Indexes, entries.Proposals, digest = append(entries.Indexes, index), append(entries.Proposals, proposal), compat.Extend(digest, proposal)
	})
	var sealed bytes.Buffer
	if err == nil {
		_, err = s.Keys.sealer(&sealed).Write(msg.Encode(entries))
	}
	for continues := false; sealed.Len() > 0 && err == nil; continues = true {
		piece := &wire.LogPiece{Run: last.Run, End: last.End, Sealed: sealed.Next(s.pace.bytes()), Continues: continues}
		if piece.Unfinished = sealed.Len() > 0; !piece.Unfinished {
			piece.End = &wire.LogMark{Index: entries.Through, Digest: digest}
		}
		piece.RunBytes = s.held.Last.RunBytes + uint64(len(piece.Sealed))
		err = s.offer(ctx, &wire.LogOffer{Piece: piece})
	}
	return err
}

// needsBase reports whether the keeper lacks a base that its log goes on from, or the log has outgrown that.
func (s *sender) needsBase() bool {
	base, last := s.held.Base, s.held.Last
	return !proto.Equal(base.GetRun(), last.Run) || !s.fresh(base) || last.RunBytes > base.RunBytes+max(base.Bytes, s.leastLogBytes)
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
		s.doubtBase()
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
