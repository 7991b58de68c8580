package node

import (
	"context"
	"fmt"
	"time"

	"accord.example/boreal/internal/platform/clock"
)

const (
	confirmEvery = 500 * time.Millisecond
	// currentFor is how long a replica counts as current after it last confirmed so. It outlasts an
	// election, and still leaves partners most of their ten seconds in which to turn to another
	// replica.
	currentFor = 3 * time.Second
)

// current reports whether the replica has all that its group had committed a
// moment ago. Being ready is not enough: a follower with a slow disk or link
// hears its leader, and is not told how far behind it is.
func (n *Node) current() bool {
	return n.ConfirmedWithin(currentFor) && n.replica.Status().Ready
}

var errBehind = fmt.Errorf("%w, or is behind the other replicas", ErrUnavailable)

// CheckCurrent fails unless the replica is current, or can confirm at once that it is.
func (n *Node) CheckCurrent(ctx context.Context) error {
	if n.current() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmEvery)
	defer cancel()
	if !n.replica.Status().Ready || n.Barrier(ctx) != nil {
		return errBehind
	}
	return nil
}

// ConfirmedWithin reports whether the replica is known to have all that its group had committed that long ago.
func (n *Node) ConfirmedWithin(age time.Duration) bool {
	confirmed := n.confirmedAt.Load()
	return confirmed != nil && time.Since(*confirmed) < age
}

// confirmed is when the last barrier that succeeded began. There has been one if current has held.
func (n *Node) confirmed() time.Time { return *n.confirmedAt.Load() }

func (n *Node) keepCurrent(ctx context.Context) {
	clock.Every(ctx, confirmEvery, func() {
		if asked := time.Now(); n.Barrier(ctx) == nil {
			n.confirmedAt.Store(&asked)
		}
	})
}
