package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
)

const (
	keysEvery = 250 * time.Millisecond
	// askForKeysEvery is how often the siblings are asked while nothing changes. A hand-over gets as long.
	askForKeysEvery = 3 * time.Second
)

// handOverForKeys runs for one term. Only the leader signs, so one that lacks the key of a mandate makes way
// for a sibling that can sign for more satellites. Until none can, no key counts as missing, and so no order is refused for one.
//
// A lack of links is no reason to hand over, since siblings carry the leader's connections. So no partner can move the lead.
func (n *Node) handOverForKeys(ctx context.Context, missingKeys *atomic.Pointer[[][]byte]) {
	asked, askedAt := 0, time.Time{}
	for clock.Pause(ctx, keysEvery) {
		keyless, missing := n.keyless()
		if len(missing) == 0 {
			missingKeys.Store(nil)
		}
		if keyless == 0 || keyless <= asked && time.Since(askedAt) < askForKeysEvery {
			continue
		}
		sibling := n.siblingWithMoreKeys(ctx, keyless)
		if asked, askedAt = keyless, time.Now(); ctx.Err() != nil {
			return
		}
		if sibling < 0 {
			missingKeys.Store(&missing)
			continue
		}
		missingKeys.Store(nil)
		n.log.Warn("a sibling has a key that this leader lacks, so it makes way", "sibling", sibling, "missing_keys", len(missing))
		n.replica.HandOverTo(ctx, sibling)
	}
}

// siblingWithMoreKeys returns the first to say that it lacks keys on fewer satellites, or -1.
func (n *Node) siblingWithMoreKeys(ctx context.Context, keyless int) (sibling int) {
	ctx, stop := context.WithTimeout(ctx, askForKeysEvery)
	defer stop()
	var asking sync.WaitGroup
	var first sync.Once
	sibling = -1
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
			if theirs, err := wire.NewSiblingClient(conn).Keys(ctx, new(wire.KeysRequest)); err == nil && int(theirs.Satellites) < keyless {
				first.Do(func() { sibling = member; stop() })
			}
		})
	}
	asking.Wait()
	return sibling
}

func (s siblingService) Keys(ctx context.Context, _ *wire.KeysRequest) (*wire.Keyless, error) {
	n := s.node
	if _, err := n.sibling(ctx); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	// It must know of the same grants as the leader.
	if _, stuck := n.watchdog.stuck(); stuck || n.replica.Barrier(ctx) != nil || !n.replica.Status().Ready {
		return nil, status.Error(codes.Unavailable, "this replica should not lead now")
	}
	keyless, _ := n.keyless()
	return &wire.Keyless{Satellites: int32(keyless)}, nil
}
