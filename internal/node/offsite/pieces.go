package offsite

import (
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

// sharedPieces is after how many positions the pieces are remembered, since most keepers want the same ones.
const sharedPieces = 64

// A pieceCache makes each piece once for all the keepers that are equally far.
type pieceCache struct {
	copy *Copy
	// overlaps lets a keeper with a backlog have a piece that begins before its position, which brings it into step with the others.
	overlaps bool

	mu     sync.Mutex
	beat   time.Time
	end    uint64 // of the log of changes
	recent []*pieceSlot
}

// A pieceSlot has the pieces that begin at one position. Its own lock keeps the making of a backlog's pieces out of the others' way.
type pieceSlot struct {
	after uint64

	mu   sync.Mutex
	made []madePiece
}

type madePiece struct {
	*wire.Piece // nil if nothing has changed
	through     uint64
	roomBytes   int  // before compression
	full        bool // it had no room for all that there was
}

// slot returns the log's end, which is no less than stored, and the slot for a position before that.
func (p *pieceCache) slot(position, stored uint64) (slot *pieceSlot, end uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if beat := time.Now().Round(sendEvery); !beat.Equal(p.beat) {
		p.beat = beat
		p.copy.View(func(r store.Reader) { p.end, _ = p.copy.changes.End(r) })
	}
	if p.end = max(p.end, stored); position >= p.end {
		return nil, p.end
	}
	if i := slices.IndexFunc(p.recent, func(s *pieceSlot) bool { return s.after == position }); i >= 0 {
		return p.recent[i], p.end
	}
	slot = &pieceSlot{after: position}
	p.recent = append(p.recent[max(len(p.recent)+1-sharedPieces, 0):], slot)
	return slot, p.end
}

// spanning returns a full piece that begins before a position and ends after it, if one has been made for so much room.
func (p *pieceCache) spanning(position uint64, roomBytes int) (best madePiece) {
	p.mu.Lock()
	recent := p.recent
	p.mu.Unlock()
	for _, slot := range recent {
		if slot.after < position {
			slot.mu.Lock()
			for _, made := range slot.made {
				if made.full && made.roomBytes == roomBytes && made.through > max(position, best.through) {
					best = made
				}
			}
			slot.mu.Unlock()
		}
	}
	return best
}

// after returns a piece that begins at a position, and whether the log goes on beyond that. A keeper that is pipelined can be sent
// the rest at once, so it takes a piece that was made when the log was shorter. That keeps all of them in step.
func (p *pieceCache) after(position, stored uint64, roomBytes int, pipelined bool) (made madePiece, more bool) {
	slot, end := p.slot(position, stored)
	if slot == nil {
		return made, false
	}
	slot.mu.Lock()
	defer slot.mu.Unlock()
	for _, made := range slices.Backward(slot.made) {
		if made.full && made.roomBytes == roomBytes || !made.full && len(made.Sealed) <= roomBytes && (pipelined || made.through >= end) {
			return made, made.full || made.through < end
		}
	}
	if p.overlaps {
		if made = p.spanning(position, roomBytes); made.full {
			return made, true
		}
	}
	makePiece := func(r store.Reader) {
		if records, head := (ledger.Archive{Reader: r}).Piece(p.copy.changes.Nation, position, end-position, roomBytes); head != nil {
			made = madePiece{p.copy.seal(records, head), head.Position, roomBytes, head.Position < end}
			slot.made = append(slot.made[max(len(slot.made)-1, 0):], made)
		}
	}
	p.copy.View(func(r store.Reader) { disk.Sequential(r, makePiece) })
	return made, made.through < end
}
