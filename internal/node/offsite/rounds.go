package offsite

// Every keeper is sent the copy on a beat. When something waits at the gate, the leader also begins a round, which sends the
// log's end at once. Each piece costs its station an fsync, so a round goes only to the quickest stations that make a quorum.
// The others join it if it is overdue, and one that then proves quicker takes the slow one's place.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"accord.example/boreal/internal/platform/clock"
)

const (
	// After a burst, rounds are so few that each is shared by all that has come since the last.
	roundsPerSecond, roundsBurst = 50, 100
	// A round is overdue after twice as long as the last one took, within these bounds.
	leastPatience, mostPatience = 20 * time.Millisecond, 200 * time.Millisecond
	// missingAfter is how long a station may fail to take the copy, before it counts as missing.
	missingAfter = 3 * time.Second
)

// A sending is one leader's sending to one list of keepers, until any halt.
type sending struct {
	*Copy
	to     *keeperList
	hold   Hold
	pieces pieceCache
	round  atomic.Pointer[round]

	counting sync.Mutex
}

type round struct {
	through uint64
	overdue time.Time
	over    chan struct{} // closed as the next one begins
}

// hurry makes rounds, one at a time, until ctx ends.
func (s *sending) hurry(ctx context.Context) {
	pace := rate.NewLimiter(roundsPerSecond, roundsBurst)
	for took := time.Duration(0); ; {
		wanted, ok := s.Gate.AwaitWanted(ctx, Wanted{})
		if !ok || pace.Wait(ctx) != nil {
			return
		}
		through := s.pieces.extend()
		for ; through < wanted.Position && clock.Pause(ctx, time.Millisecond); through = s.pieces.extend() { // the gate hears of a change before the store
		}
		began := time.Now()
		close(s.round.Swap(&round{through, began.Add(min(max(2*took, leastPatience), mostPatience)), make(chan struct{})}).over)
		if s.hold.AwaitPosition(ctx, through) != nil {
			return
		}
		took = time.Since(began)
	}
}

// awaitTurn returns after a pause, or as soon as a round needs the keeper. It reports false once ctx has ended.
func (s *sending) awaitTurn(ctx context.Context, k *keeper, pause time.Duration) bool {
	if !slices.Contains(s.to.quorum, k) {
		return clock.Pause(ctx, pause)
	}
	for rested := time.Now().Add(pause); ctx.Err() == nil; {
		r, wait := s.round.Load(), time.Until(rested)
		if needed := r.through > max(k.position.Load(), s.Gate.Safe()); needed && !k.slow.Load() {
			break
		} else if needed {
			wait = min(wait, time.Until(r.overdue))
		}
		if wait <= 0 {
			break
		}
		select {
		case <-time.After(wait):
		case <-r.over:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// flushed notes how far a keeper has the log on its disk, and opens the gate as far as a quorum has it.
func (s *sending) flushed(k *keeper, position uint64) {
	s.counting.Lock()
	defer s.counting.Unlock()
	if k.position.Swap(position) < position {
		k.slow.Store(position <= s.Gate.Safe())
	}
	s.open()
}

// open does nothing until the start has been checked. An old ledger could otherwise fill an emptied station, and count that.
func (s *sending) open() (checked bool) {
	if checked = s.HeardEnough(); checked {
		s.hold.Raise(heldBy(s.to.quorum, s.to.needed))
	}
	return checked
}

// heldBy returns the furthest position that so many of some keepers have.
func heldBy(keepers []*keeper, needed int) uint64 {
	if needed == 0 || needed > len(keepers) {
		return 0
	}
	positions := make([]uint64, len(keepers))
	for i, k := range keepers {
		positions[i] = k.position.Load()
	}
	slices.Sort(positions)
	return positions[len(positions)-needed]
}

// missing lists the stations that don't take the copy, if the others make no quorum.
func (l *keeperList) missing() (stations []int32) {
	for _, k := range l.quorum {
		if since := k.awaitedSince.Load(); since != nil && time.Since(*since) > missingAfter {
			stations = append(stations, k.number())
		}
	}
	if len(l.quorum)-len(stations) >= l.needed {
		return nil
	}
	return stations
}
