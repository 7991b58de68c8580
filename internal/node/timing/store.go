package timing

import (
	"hash/maphash"
	"sync"
	"time"
)

// Waits are kept in three rings by their length, so that a flood of quick ones pushes out no slow one.
const (
	ringSize        = 16_384
	slow, verySlow  = 50 * time.Millisecond, 500 * time.Millisecond
	forgottenWithin = 7 * 24 * time.Hour
)

// A Key names one attempt at an order.
type Key struct {
	ID      string
	Attempt uint32
	Serial  uint64 // tells apart two orders that have had the id; 0 if the request got no answer
}

// A store has no index, since it is written for every order and seldom read.
type store struct {
	seed  maphash.Seed
	mu    sync.Mutex
	rings [3]ring
}

type ring struct {
	hashes []uint64 // of the ids and attempts; apart, so that a search reads little
	kept   []kept
	oldest int // once it is full
}

type kept struct {
	serial uint64
	Timing
}

func (s *store) hash(k Key) uint64 { return maphash.String(s.seed, k.ID) + uint64(k.Attempt) }

// add keeps a timing, whose spans must not change afterwards.
func (s *store) add(k Key, t *Timing, wait time.Duration) {
	hash, r := s.hash(k), &s.rings[0]
	if wait >= verySlow {
		r = &s.rings[2]
	} else if wait >= slow {
		r = &s.rings[1]
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(r.kept) < ringSize {
		r.hashes, r.kept = append(r.hashes, hash), append(r.kept, kept{k.Serial, *t})
		return
	}
	r.hashes[r.oldest], r.kept[r.oldest], r.oldest = hash, kept{k.Serial, *t}, (r.oldest+1)%ringSize
}

func (s *store) find(k Key) (best *Timing) {
	wanted := s.hash(k)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.rings {
		for i, hash := range r.hashes {
			if hash == wanted && (r.kept[i].serial == 0 || r.kept[i].serial == k.Serial) && time.Since(r.kept[i].Began) < forgottenWithin {
				best = fuller(best, new(r.kept[i].Timing))
			}
		}
	}
	return best
}

// fuller returns whichever of an order's timings explains more time. Either may be nil.
func fuller(a, b *Timing) *Timing {
	if a == nil || b != nil && b.explained() > a.explained() {
		return b
	}
	return a
}

func (t *Timing) explained() (all time.Duration) {
	for _, s := range t.Spans {
		if s.Step != Unexplained {
			all += s.Took
		}
	}
	return all
}
