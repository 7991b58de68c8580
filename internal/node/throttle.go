package node

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
)

const (
	throttleEvery = 50 * time.Millisecond
	// A partner may lack unconfirmedChanges of our orders' changes, and as many more as it took in
	// during the last paceOver. It may lack none that is older than mostLag.
	unconfirmedChanges = 4000
	paceOver           = 2 * time.Second
	mostLag            = 3 * time.Second
	// floorOrdersS are let in at each replica whatever lags. That is 27 times the whole Accord's usual load.
	floorOrdersS = 300
	floorBurst   = 1000 // the largest batch
	// roomWithin is how long orders wait for room before they are turned away. It outlasts a partner's word on a burst,
	// and the time in which a cut is noticed.
	roomWithin = time.Second
)

// ErrLagging is the ErrOverloaded of orders that the throttle turned away, none of which was looked at.
var ErrLagging = fmt.Errorf("%w: the nation's orders are reaching its partners late, or being sealed late", ErrOverloaded)

// A throttle turns desks away while the nation grants faster than it can seal, or tell its partners.
//
// Partners say how far they have our claims. They may be slow or lie, so only those that are heard
// count, it takes most of them to hold the nation back, and even all can't hold it below a floor.
// A nation that is cut off hears none, and is held back by none.
type throttle struct {
	changes     atomic.Int64 // to orders that partners are told of, since the start
	behindSince atomic.Int64 // in Unix nanoseconds, while ticks leave work undone; else 0
	floor       *rate.Limiter

	marks []throttleMark // of the last mostLag, and one before; only measure uses them

	mu   sync.Mutex
	room int64 // for orders until the next measure; guarded by mu
}

// A throttleMark is how things stood at one moment.
type throttleMark struct {
	at       time.Time
	position uint64        // the end of our claims log
	changes  int64         // that it held
	taken    map[int]int64 // of those, by each partner that was heard
}

func newThrottle() *throttle {
	return &throttle{floor: rate.NewLimiter(floorOrdersS, floorBurst), room: math.MaxInt64}
}

// observe is told of every batch.
func (t *throttle) observe(outcome *ledger.Outcome) {
	var told int64
	for _, o := range outcome.Changed {
		if o.Start != 0 {
			told++
		}
	}
	t.changes.Add(told)
	switch {
	case outcome.Behind:
		t.behindSince.CompareAndSwap(0, time.Now().UnixNano())
	case outcome.Ticked:
		t.behindSince.Store(0)
	}
}

// measure works out the room, from the end of our claims log and how far each partner that is heard has it.
func (t *throttle) measure(now time.Time, end uint64, confirmed map[int]uint64) {
	mark := throttleMark{now, end, t.changes.Load(), map[int]int64{}}
	t.marks = append(t.marks, mark)
	for len(t.marks) > 1 && now.Sub(t.marks[1].at) >= mostLag {
		t.marks = t.marks[1:]
	}
	var rooms []int64
	for partner, position := range confirmed {
		rooms = append(rooms, t.roomAt(partner, position, mark))
	}
	room := int64(math.MaxInt64)
	if slices.Sort(rooms); len(rooms) > 0 {
		room = rooms[len(rooms)/2]
	}
	if since := t.behindSince.Load(); since != 0 && now.Sub(time.Unix(0, since)) > mostLag {
		room = 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.room = room
}

// idle reports whether a measure can be left out, if no order has changed since the last: that was lately, and the room is still ample.
func (t *throttle) idle(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.room >= unconfirmedChanges && t.behindSince.Load() == 0 && now.Sub(t.marks[len(t.marks)-1].at) < paceOver/4
}

// roomAt is how many more changes one partner could take in time. It notes in the newest mark what it has taken.
func (t *throttle) roomAt(partner int, position uint64, newest throttleMark) int64 {
	if position < t.marks[0].position {
		return 0
	}
	var taken int64
	for _, m := range t.marks {
		if m.position <= position {
			taken = m.changes
		}
	}
	newest.taken[partner] = taken
	var lately int64
	for _, m := range t.marks {
		if before, heard := m.taken[partner]; heard && newest.at.Sub(m.at) <= paceOver {
			lately = max(taken-before, 0)
			break
		}
	}
	return unconfirmedChanges + lately - (newest.changes - taken)
}

// allows reports whether some orders may go in now.
func (t *throttle) allows(now time.Time, orders int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.room > 0 {
		t.room -= int64(orders)
		return true
	}
	return t.floor.AllowN(now, min(orders, floorBurst))
}

// admit waits a little for room for some orders. After an error none of them has been looked at.
func (t *throttle) admit(ctx context.Context, orders int) error {
	for began := time.Now(); !t.allows(time.Now(), orders); {
		if time.Since(began) > roomWithin || !clock.Pause(ctx, throttleEvery) {
			return ErrLagging
		}
	}
	return nil
}

func (n *Node) measureLag(ctx context.Context) {
	var end uint64
	counted := int64(-1)
	clock.Every(ctx, throttleEvery, func() {
		if changes := n.throttle.changes.Load(); changes != counted { // an idle replica is spared the read
			counted, end = changes, n.feed.OwnClaims()
		} else if n.throttle.idle(time.Now()) {
			return
		}
		n.throttle.measure(time.Now(), end, n.feed.Confirmed())
	})
}
