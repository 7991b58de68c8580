package wire

// A keeper compares no ballots, and checks no signature. It takes a request only if that names the newest head, the claim and the
// last piece of the log that it has. So whoever adds anything has first seen and judged all three.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/world/msg"
)

// A LogShelf stores the pieces of a nation's log.
type LogShelf interface {
	// Holding returns nil if the shelf can't be read.
	Holding() *LogHolding
	// Append flushes some pieces, of which the first follows the last that it holds. After a failure the holding is Full.
	Append(pieces []*LogPiece)
}

// Keep serves the method of that name, for any number of requests in turn and with one flush. All that it answers with is on the disk.
func (k *Keeper) Keep(ctx context.Context, requests ...*KeepRequest) (*Newest, error) {
	in, beyond, costBytes := &intake{last: new(Piece)}, new(Piece), 0
	for _, request := range requests {
		costBytes += request.Piece.SizeVT()
	}
	newest := new(Newest)
	err := k.with(ctx, costBytes, func(s *shelf) (err error) {
		if err := errors.Join(in.last.UnmarshalVT(s.spool.Last()), beyond.UnmarshalVT(s.spool.Beyond())); err != nil {
			return err
		}
		wasWhole := !in.last.Refilling
		in.last.Refilling = in.last.Refilling || s.spool.Torn() // it may have confirmed later pieces
		in.damaged, in.lastLog = beyond.Head != nil, k.holding().GetLast().GetId()
		for _, request := range requests {
			if !bytes.Equal(request.KnowsClaim, s.claim.GetSignature()) {
				continue
			} else if request.Claim == nil {
				in.take(request)
			} else if err := s.saveClaim(request.Claim); err != nil {
				return err
			}
		}
		var logging sync.WaitGroup
		if len(in.log) > 0 && k.holding().Takes() {
			logging.Go(func() { k.Log.Append(in.log) })
		}
		if len(in.pieces) > 0 {
			if in.last.Earlier = in.pieces[:len(in.pieces)-1]; len(in.log) > 0 {
				in.last.LogFollows = in.log[0].Follows
			}
			err = s.spool.Append(msg.Encode(in.last))
		}
		logging.Wait()
		newest.Claim, newest.Log, newest.Torn = s.claim, k.holding(), wasWhole && s.spool.Torn()
		if previous := new(Piece); err == nil && in.last.LogFollows != 0 && in.last.LogFollows == newest.Log.GetLast().GetId() {
			err = previous.UnmarshalVT(s.spool.Previous())
			newest.Logged = previous.Head
		}
		return err
	})
	newest.Head, newest.BeyondDamage, newest.Refilling = in.last.Head, beyond.Head, in.last.Refilling
	return newest, err
}

func (k *Keeper) holding() *LogHolding {
	if k.Log == nil {
		return nil
	}
	return k.Log.Holding()
}

// An intake gathers what one flush is to store.
type intake struct {
	damaged bool // the spool has sound pieces beyond some that are not
	last    *Piece
	lastLog uint64 // an id
	pieces  []*Piece
	log     []*LogPiece
}

func (in *intake) take(request *KeepRequest) {
	last, piece := in.last, request.Piece
	if !request.FollowsAny && !bytes.Equal(request.Follows, last.Head.GetSignature()) || request.Log != nil && request.Log.Follows != in.lastLog {
		return
	}
	if request.Log != nil {
		in.log, in.lastLog = append(in.log, request.Log), request.Log.Id
	}
	refilling := request.Partial && (last.Head == nil || last.Refilling || in.damaged)
	if piece == nil && (refilling || !last.Refilling || last.Head == nil) {
		return
	}
	piece = cmp.Or(piece, last) // without a piece, the last is stored again only to clear Refilling
	in.last = &Piece{Head: piece.Head, Key: piece.Key, Sealed: piece.Sealed, Refilling: refilling}
	in.pieces = append(in.pieces, in.last)
}

// Whole reports whether the keeper still has all that it ever confirmed, as far as it can know.
func (n *Newest) Whole() bool { return !n.Blank() && !n.Refilling }

// Takes reports whether the keeper takes pieces of the log just now.
func (h *LogHolding) Takes() bool { return h != nil && !h.Full }

// Blank reports whether the keeper has no piece.
func (n *Newest) Blank() bool { return n.GetHead() == nil && n.GetBeyondDamage() == nil }

// Heads returns all that the keeper shows of the nation's log of changes, its newest head first. Any may be nil.
func (n *Newest) Heads() []*msg.Signed {
	return []*msg.Signed{n.GetHead(), n.GetBeyondDamage(), n.GetClaim()}
}

// The claim has a file of its own, so that a torn piece can't take it along.
func (s *shelf) claimPath() string { return filepath.Join(s.dir, "claim") }

func (s *shelf) loadClaim() error {
	saved, err := os.ReadFile(s.claimPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s.claim = new(msg.Signed)
	return errors.Join(err, s.claim.UnmarshalVT(saved))
}

func (s *shelf) saveClaim(claim *msg.Signed) error {
	const mostBytes = 4 << 10
	if claim.SizeVT() > mostBytes {
		return nil
	}
	err := errors.Join(durable.MkdirAll(s.dir, 0o700), durable.Replace(s.claimPath(), msg.Encode(claim), 0o600))
	if err == nil {
		s.claim = claim
	}
	return err
}
