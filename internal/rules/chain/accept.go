package chain

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Why a chunk is refused. ErrMalformed and msg.ErrForged are the fault of
// whoever sent it.
var (
	// ErrGap is nobody's fault: the entries before the chunk must come first.
	ErrGap = errors.New("the chunk starts after the end of our copy")
	// ErrAhead is nobody's fault either. The entries may name a nation, satellite or station that we don't know yet,
	// and would be lost if they were taken now.
	ErrAhead = errors.New("the chunk needs a later edition of the charter")
	// ErrFormerKey is not the fault of a relay, which may have taken the chunk in while that key counted.
	ErrFormerKey = errors.New("the chunk is signed with a charter key that has been replaced")
	// ErrForked is the owner's fault, whoever sent the chunk.
	ErrForked    = errors.New("the log's owner has signed two histories")
	ErrMalformed = errors.New("the chunk is malformed")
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

	log      Log
	from, to point
	signed   *msg.Signed
}

// Grows reports whether saving the extension would change our copy.
func (e *Extension) Grows() bool { return e.Skips || len(e.Fresh) > 0 }

// Accept checks a chunk of a partner's log, stores what is new in it, and
// returns those entries. It changes nothing if it returns an error.
func (l Log) Accept(s store.Store, c *charter.Charter, chunk *msg.Chunk) (fresh [][]byte, err error) {
	e, err := l.Check(s, c, chunk)
	if err != nil {
		return nil, err
	}
	e.Save(s)
	return e.Fresh, nil
}

// AcceptChecked is Accept for a chunk that has passed Check, though perhaps against an
// older copy. It checks all of it again but the signature, which costs more than the rest.
func (l Log) AcceptChecked(s store.Store, c *charter.Charter, chunk *msg.Chunk) (fresh [][]byte, err error) {
	head := new(msg.Head)
	if err := head.UnmarshalVT(chunk.GetHead().GetBody()); err != nil || !l.owns(head) {
		return nil, fmt.Errorf("%w: its head is not of this log", ErrMalformed)
	}
	if head.Position < l.Offset(c) {
		return nil, ErrFormerKey // since it was checked
	}
	e, err := l.check(s, c, chunk, head)
	if err != nil {
		return nil, err
	}
	e.Save(s)
	return e.Fresh, nil
}

// Check is the half of Accept that only reads.
func (l Log) Check(r store.Reader, c *charter.Charter, chunk *msg.Chunk) (*Extension, error) {
	head, err := l.open(c, chunk.GetHead())
	if l.ahead(c, head) && (err != nil || len(chunk.Entries) > 0) { // a later edition may have a new key too
		return nil, ErrAhead
	}
	if err != nil {
		return nil, err
	}
	return l.check(r, c, chunk, head)
}

func (l Log) ahead(c *charter.Charter, head *msg.Head) bool {
	return head != nil && (int64(head.Rulings) > int64(c.Edition()) || charter.Rank(head.Roster) > c.Nations[l.Nation].Roster.Rank)
}

func (l Log) check(r store.Reader, c *charter.Charter, chunk *msg.Chunk, head *msg.Head) (*Extension, error) {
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
		return nil, fmt.Errorf("%w: they differ by entry %d", ErrForked, ours.position)
	}
	return e, nil
}

// verify checks that the log's owner signed for a chunk of our copy, with any of its keys, and says what
// the chunk adds to a copy that ends at a position.
func (l Log) verify(c *charter.Charter, chunk *msg.Chunk, end uint64) (*Extension, error) {
	head, err := l.open(c, chunk.GetHead())
	if err != nil && !errors.Is(err, ErrFormerKey) {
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

// Chunk returns a chunk with only the new entries. It leaves out any unsigned bytes that the
// sender added.
func (e *Extension) Chunk() *msg.Chunk {
	return &msg.Chunk{After: e.from.position, Previous: e.from.hash[:], Entries: e.Fresh, Head: e.signed.Bare()}
}

// Save is the other half of Accept. The log must not have changed since Check.
func (e *Extension) Save(s store.Store) {
	if !e.Grows() {
		return
	}
	l := e.log
	chunk := e.Chunk()
	stretch := msg.Encode(chunk)
	if e.Skips {
		s.DeleteRange(l.key(partStretch), l.key(partStretch+1))
		s.Set(l.key(partStart), stretch)
	} else {
		s.Set(l.keyAt(partStretch, e.to.position), stretch)
	}
	s.Set(l.key(partHead), msg.Encode(chunk.Head))
	l.setEnd(s, e.to)
}

// Head returns the owner's signed head for the end of our copy of a partner's log, or nil if the copy is empty.
func (l Log) Head(r store.Reader) *msg.Signed {
	value, ok := r.Get(l.key(partHead))
	if !ok {
		return nil
	}
	return decode(value, new(msg.Signed))
}

// Lost reports whether head is our own signature on entries that our log lacks. That proves
// that the log has lost entries only if r holds all that is committed.
func (l Log) Lost(r store.Reader, c *charter.Charter, head *msg.Signed) bool {
	h, err := l.open(c, head)
	if err != nil {
		return false
	}
	position := h.Position - l.Offset(c)
	if position > l.end(r).position {
		return true
	}
	ours, ok := l.at(r, position)
	return ok && !bytes.Equal(ours.hash[:], h.Hash)
}

// open checks a head's signature. If the head is forged, or signed with a former key, it is returned along with the
// error.
func (l Log) open(c *charter.Charter, signed *msg.Signed) (*msg.Head, error) {
	if l.Nation < 0 || l.Nation >= len(c.Nations) || len(signed.GetBody()) > 256 {
		return nil, fmt.Errorf("%w: no such nation, or an oversized head", ErrMalformed)
	}
	head, owner := new(msg.Head), &c.Nations[l.Nation]
	openWith := func(key ed25519.PublicKey) error {
		return msg.Accord(c.Fingerprint()).Open(signed, head, func() (ed25519.PublicKey, error) { return key, nil })
	}
	switch err := openWith(owner.Key); {
	case errors.Is(err, msg.ErrForged):
		if slices.ContainsFunc(owner.FormerKeys, func(key ed25519.PublicKey) bool { return openWith(key) == nil }) {
			return head, ErrFormerKey
		}
		return head, err
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	case !l.owns(head):
		return nil, fmt.Errorf("%w: its head is not of this log", ErrMalformed)
	case charter.GenerationOf(head.Position) != uint64(owner.Generation()):
		return head, fmt.Errorf("%w: its position is not in its key's range", ErrMalformed)
	}
	return head, nil
}

func (l Log) owns(head *msg.Head) bool {
	return int(head.Nation) == l.Nation && head.Log == l.Kind && head.Position <= maxPosition
}
