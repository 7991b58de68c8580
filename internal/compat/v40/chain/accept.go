// Frozen at version 40, as commit d0f5ced has it. Do not edit: see package compat.

package chain

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Why a chunk is refused. ErrMalformed and msg.ErrForged are the fault of
// whoever sent it.
var (
	// ErrGap is nobody's fault: the entries before the chunk must come first.
	ErrGap = errors.New("the chunk starts after the end of our copy")
	// ErrForked is the owner's fault, whoever sent the chunk.
	ErrForked    = errors.New("the log's owner has signed two histories")
	ErrMalformed = errors.New("the chunk is malformed")
	// ErrReplacedKey may be nobody's fault: the chunk can be from before its owner heard of its new key.
	ErrReplacedKey = errors.New("the chunk is signed only with a key that has been replaced")
	// ErrDisowned means that the chunk is good, and that our copy must be erased and fetched again.
	ErrDisowned = errors.New("the owner's new key contradicts our copy, which only a replaced key has signed")
)

// maxPosition keeps sums of positions from overflowing.
const maxPosition = 1 << 62

// An Extension is a chunk that has been checked against our copy of its log.
type Extension struct {
	Head  *msg.Head
	Fresh [][]byte // the entries that our copy lacks
	// Skips says that the chunk is a checkpoint past the end of our copy. The
	// entries in between are gone for good.
	Skips bool
	// Repeats says that the chunk has entries that our copy has too.
	Repeats bool
	// Checkpoint is the newest that our copy will have, if the chunk came with one.
	Checkpoint *msg.Signed

	log      Log
	from, to link
	signed   *msg.Signed
	renews   bool // Checkpoint is not yet saved
}

// Accept checks a chunk of a partner's log, stores what is new in it, and
// returns those entries. It changes nothing if it returns an error. If the owner has been
// given a voice, one of those keys must have endorsed the head.
func (l Log) Accept(s store.Store, c *charter.Charter, chunk *msg.Chunk, voice ...ed25519.PublicKey) (fresh [][]byte, err error) {
	e, err := l.Check(s, c, chunk, voice...)
	if err != nil {
		return nil, err
	}
	e.Save(s)
	return e.Fresh, nil
}

// AcceptChecked is Accept for a chunk that has passed Check, though perhaps against an
// older copy. It checks all of it again but the signature, which costs more than the rest.
func (l Log) AcceptChecked(s store.Store, c *charter.Charter, chunk *msg.Chunk, voice ...ed25519.PublicKey) (fresh [][]byte, err error) {
	head := new(msg.Head)
	if err := head.UnmarshalVT(chunk.GetHead().GetBody()); err != nil || !l.owns(head) {
		return nil, fmt.Errorf("%w: its head is not of this log", ErrMalformed)
	}
	e, err := l.check(s, c, chunk, head, voice)
	if err != nil {
		return nil, err
	}
	e.Save(s)
	return e.Fresh, nil
}

// Check is the half of Accept that only reads.
func (l Log) Check(r store.Reader, c *charter.Charter, chunk *msg.Chunk, voice ...ed25519.PublicKey) (*Extension, error) {
	head, err := l.open(c, chunk.GetHead())
	if err != nil {
		return nil, err
	}
	return l.check(r, c, chunk, head, voice)
}

func (l Log) check(r store.Reader, c *charter.Charter, chunk *msg.Chunk, head *msg.Head, voice []ed25519.PublicKey) (*Extension, error) {
	if !msg.Endorsed(head.Endorsements, voice) {
		return nil, ErrReplacedKey
	}
	end := l.end(r)
	e, err := l.extend(chunk, head, end.position)
	if err != nil {
		return nil, err
	}
	if e.from.position > end.position {
		if e.Head.TrimmedAt == 0 || len(chunk.Entries) > 0 {
			return nil, ErrGap
		}
		e.Skips = true
	} else if ours, ok := l.at(r, e.from.position); ok && ours != e.from {
		l.mustBeSigned(r, c, ours)
		if l.Unendorsed(r, voice) {
			return nil, ErrDisowned
		}
		return nil, fmt.Errorf("%w: they differ by entry %d", ErrForked, ours.position)
	} else if head.WallMs > 0 && head.Position < end.position && l.Unendorsed(r, voice) {
		return nil, ErrDisowned // it goes on past the log's end
	}
	if chunk.Checkpoint != nil && !e.Skips {
		e.consider(r, c, chunk.Checkpoint, voice)
	}
	return e, nil
}

// verify checks that the log's owner signed for a chunk, and says what the chunk adds to a copy that ends at a position.
func (l Log) verify(c *charter.Charter, chunk *msg.Chunk, end uint64) (*Extension, error) {
	head, err := l.open(c, chunk.GetHead())
	if err != nil {
		return nil, err
	}
	return l.extend(chunk, head, end)
}

// extend is verify, once the chunk's head is known to be the owner's.
func (l Log) extend(chunk *msg.Chunk, head *msg.Head, end uint64) (*Extension, error) {
	switch {
	case len(chunk.Previous) != sha256.Size, chunk.After > head.Position,
		head.Position-chunk.After != uint64(len(chunk.Entries)):
		return nil, fmt.Errorf("%w: it does not end at its head", ErrMalformed)
	case !l.fits(len(chunk.Entries), size(chunk.Entries)):
		return nil, fmt.Errorf("%w: it is too large", ErrMalformed)
	}

	known := min(max(end, chunk.After), head.Position) - chunk.After
	from := before(chunk).then(chunk.Entries[:known]...)
	e := &Extension{Head: head, Fresh: chunk.Entries[known:], Repeats: known > 0, log: l, from: from, signed: chunk.Head}
	e.to = from.then(e.Fresh...)
	if !bytes.Equal(e.to.hash[:], head.Hash) {
		return nil, fmt.Errorf("the entries are not those that the head vouches for: %w", msg.ErrForged)
	}
	return e, nil
}

// Chunk returns a chunk with only what is new. It leaves out any unsigned bytes that the
// sender added.
func (e *Extension) Chunk() *msg.Chunk {
	chunk := &msg.Chunk{After: e.from.position, Previous: e.from.hash[:], Entries: e.Fresh, Head: e.signed.Bare()}
	if e.renews {
		chunk.Checkpoint = e.Checkpoint
	}
	return chunk
}

// Save is the other half of Accept. The log must not have changed since Check.
func (e *Extension) Save(s store.Store) {
	l := e.log
	if e.renews {
		s.Set(l.key(partCheckpoint), msg.Encode(e.Checkpoint))
	}
	if !e.Skips && len(e.Fresh) == 0 {
		return
	}
	chunk := e.Chunk()
	chunk.Checkpoint = nil
	stretch := msg.Encode(chunk)
	if e.Skips {
		s.DeleteRange(l.key(partStretch), l.key(partStretch+1))
		s.Set(l.key(partStart), stretch)
		s.Set(l.key(partCheckpoint), msg.Encode(chunk.Head))
	} else {
		s.Set(l.keyAt(partStretch, e.to.position), stretch)
	}
	s.Set(l.key(partHead), msg.Encode(chunk.Head))
	l.setEnd(s, e.to)
}

// Erase empties our copy of a partner's log.
func (l Log) Erase(s store.Store) { s.DeleteRange(l.Prefix(), store.PrefixEnd(l.Prefix())) }

// Head returns the owner's signed word for the end of our copy of a partner's
// log, or nil if that is empty.
func (l Log) Head(r store.Reader) *msg.Signed {
	value, ok := r.Get(l.key(partHead))
	if !ok {
		return nil
	}
	return decode(value, new(msg.Signed))
}

// Unendorsed reports whether our copy has a head, and only a replaced key has signed that.
func (l Log) Unendorsed(r store.Reader, voice []ed25519.PublicKey) bool {
	if len(voice) == 0 {
		return false
	}
	head := l.Head(r)
	return head != nil && !msg.Endorsed(decode(head.Body, new(msg.Head)).Endorsements, voice)
}

// Lost reports whether head is our own signature on entries that our log lacks. That proves
// that the log has lost entries only if r holds all that is committed. A head that lacks our voice proves nothing.
func (l Log) Lost(r store.Reader, c *charter.Charter, head *msg.Signed, voice ...ed25519.PublicKey) bool {
	h, err := l.open(c, head)
	if err != nil || !msg.Endorsed(h.Endorsements, voice) {
		return false
	}
	if h.Position > l.end(r).position {
		return true
	}
	ours, ok := l.at(r, h.Position)
	return ok && !bytes.Equal(ours.hash[:], h.Hash)
}

func (l Log) open(c *charter.Charter, signed *msg.Signed) (*msg.Head, error) {
	if l.Nation < 0 || l.Nation >= len(c.Nations) || len(signed.GetBody()) > 256+128*msg.MaxEndorsements {
		return nil, fmt.Errorf("%w: no such nation, or an oversized head", ErrMalformed)
	}
	head, accord := new(msg.Head), msg.Accord(c.Fingerprint())
	err := accord.Open(signed, head, func() (ed25519.PublicKey, error) {
		return ed25519.PublicKey(c.Nations[l.Nation].Key), nil
	})
	if err == nil {
		err = accord.CheckEndorsements(head, &head.Endorsements)
	}
	switch {
	case errors.Is(err, msg.ErrForged):
		return nil, err
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	case !l.owns(head):
		return nil, fmt.Errorf("%w: its head is not of this log", ErrMalformed)
	}
	return head, nil
}

func (l Log) owns(head *msg.Head) bool {
	return int(head.Nation) == l.Nation && head.Log == l.Kind && head.Position <= maxPosition
}
