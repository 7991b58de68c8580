package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

const (
	fitnessEvery = 250 * time.Millisecond
	// askSiblingsEvery is how often an unfit leader asks them while nothing changes.
	askSiblingsEvery = 3 * time.Second
	// refillWithin is how long a new leader may take to bring its mirror level with its siblings'.
	refillWithin = 1200 * time.Millisecond
)

// fitness says what this replica would lack as a leader, and which keys. Only the leader signs, and only
// the leader borrows, which takes a mirror. Links don't count, since siblings carry the leader's connections.
func (n *Node) fitness() (_ *wire.Fitness, missingKeys [][]byte) {
	keyless, missing := n.keyless()
	return &wire.Fitness{Keyless: int32(keyless), Mirrorless: n.feed.Unusable()}, missing
}

// fitter is a strict order, so the lead never goes round in a circle. No partner has a say in it.
func fitter(a, b *wire.Fitness) bool {
	return a.Keyless < b.Keyless || a.Keyless == b.Keyless && !a.Mirrorless && b.Mirrorless
}

// handOverIfUnfit runs for one term, and makes way for any sibling that is fitter. While
// a sibling has more keys, none counts as missing, and so no order is refused for one.
func (n *Node) handOverIfUnfit(ctx context.Context, missingKeys *atomic.Pointer[[][]byte]) {
	began, fit := time.Now(), new(wire.Fitness)
	for asked, askedAt := fit, began; clock.Pause(ctx, fitnessEvery); {
		own, missing := n.fitness()
		if own.Mirrorless = own.Mirrorless && time.Since(began) > refillWithin; len(missing) == 0 {
			missingKeys.Store(nil)
		}
		if !fitter(fit, own) || !fitter(asked, own) && time.Since(askedAt) < askSiblingsEvery {
			continue
		}
		sibling, theirs := n.fitterSibling(ctx, own)
		if asked, askedAt = own, time.Now(); ctx.Err() != nil {
			return
		}
		if theirs != nil && theirs.Keyless < own.Keyless {
			missingKeys.Store(nil)
		} else {
			missingKeys.Store(&missing)
		}
		if theirs != nil {
			n.log.Warn("a sibling has a key or a mirror that this leader lacks, so it makes way", "sibling", sibling, "missing_keys", len(missing))
			n.replica.HandOverTo(ctx, sibling)
		}
	}
}

// fitterSibling returns the first to say that it is. Its fitness is nil if none does.
func (n *Node) fitterSibling(ctx context.Context, than *wire.Fitness) (sibling int, theirs *wire.Fitness) {
	ctx, stop := context.WithTimeout(ctx, askSiblingsEvery)
	defer stop()
	var asking sync.WaitGroup
	var first sync.Once
	for member := range n.charter.Nations[n.Nation()].Replicas {
		if member == n.config.Replica {
			continue
		}
		asking.Go(func() {
			conn, err := n.dialSibling(member)
			if err != nil {
				return
			}
			defer conn.Close()
			if answer, err := wire.NewSiblingClient(conn).Fit(ctx, new(wire.FitRequest)); err == nil && fitter(answer, than) {
				first.Do(func() { sibling, theirs = member, answer; stop() })
			}
		})
	}
	asking.Wait()
	return sibling, theirs
}

func (s siblingService) Fit(ctx context.Context, _ *wire.FitRequest) (*wire.Fitness, error) {
	n := s.node
	if _, err := n.sibling(ctx); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	// It must know of the same grants as the leader.
	if _, stuck := n.watchdog.stuck(); stuck || n.replica.Barrier(ctx) != nil || !n.replica.Status().Ready {
		return nil, status.Error(codes.Unavailable, "this replica should not lead now")
	}
	own, _ := n.fitness()
	return own, nil
}
