package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

// A replica follows the edition of the charter that its ledger has. Only its endpoint may be ahead of
// that, when a peer has told it of changes that the leader has not committed yet.

const (
	// changesBytes limits the changes in one command, and so the time to check their signatures. The
	// largest roster fits.
	changesBytes      = chartersync.MaxRosterBytes + 1<<10
	changesRetryAfter = 100 * time.Millisecond
)

// Charter returns the ledger's edition of the charter. A ledger that is read afterwards has this edition
// or a later one.
func (n *Node) Charter() *charter.Charter { return n.machine.charter.Get() }

// amend passes a new edition to every part of the node, before anything that depends on it can be read
// from the ledger. The ledger may be locked, so amend must not wait for anything that needs that lock.
func (n *Node) amend(c *charter.Charter) error {
	return errors.Join(n.endpoint.Learn(c), n.feed.Amend(c), n.broker.dialNewNations(c))
}

// nationKey returns the charter key that an edition names. While the replica lacks that, it signs
// with the one that it was started with, which nobody will accept.
func (n *Node) nationKey(c *charter.Charter) ed25519.PrivateKey {
	key, err := n.keys.find(c.Nations[n.Nation()].Key)
	if err != nil {
		n.keyWarning.Do(func() { n.log.Error("the nation's charter key has been replaced", "error", err) })
		return n.config.NationKey
	}
	return key
}

// knowsOwnRoster reports whether the replica can ignore what callers say of its own nation's roster. It
// can't once it has been out of touch with its group for a while, because its siblings' keys may all
// have been replaced. A starting replica of three that has met a sibling with an unknown key need not wait
// so long, since its roll call needs that one.
func (n *Node) knowsOwnRoster(wire.Identity) bool {
	confirmed := n.confirmedAt.Load()
	if confirmed == nil {
		stuck := len(n.Charter().Nations[n.Nation()].Replicas) == 3 && n.endpoint.DoubtsSiblingsKey()
		return !stuck && time.Since(n.time.started) < currentFor
	}
	return time.Since(*confirmed) < currentFor
}

// knownCallers rejects calls from a new nation that the endpoint has heard of and the ledger has not.
// The handlers could not look such a nation up.
func (n *Node) knownCallers() []grpc.ServerOption {
	check := func(ctx context.Context) error {
		if caller, _ := wire.Caller(ctx); caller.Nation >= len(n.Charter().Nations) {
			return status.Error(codes.Unavailable, "this replica has yet to take in the ruling that admits the caller")
		}
		return nil
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := check(ctx); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := check(stream.Context()); err != nil {
				return err
			}
			return handle(service, stream)
		}),
	}
}

// commitCharterChanges commits the changes to the charter that the endpoint learns from peers, until the
// term ends.
func (n *Node) commitCharterChanges(term context.Context) {
	n.endpoint.FollowCharter(term, func(*charter.Charter) {
		for n.commitSomeChanges(term) && clock.Pause(term, changesRetryAfter) {
		}
	})
}

// commitSomeChanges commits changes that the endpoint has and the ledger lacks. If there are none, and
// the nation's charter key has been replaced, it signs the roster again with the new key. That overrides
// any roster that a thief of the old key has signed. It reports whether there was anything to do.
func (n *Node) commitSomeChanges(ctx context.Context) bool {
	c := n.Charter()
	if changes := chartersync.Since(n.endpoint.Charter(), chartersync.MarkOf(c), changesBytes); changes != nil {
		n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Changes{Changes: changes}})
		return true
	}
	if !c.Nations[n.Nation()].RosterIsStale() {
		return false
	}
	if n.machine.dormant.Load() {
		return true // only the ledger that the new key was made for may sign with it
	}
	if roster, _ := chartersync.NewDraft(c, n.Nation()).Sign(n.nationKey(c)); roster != nil { // it fails until the key is there
		n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Roster{Roster: roster}})
	}
	return true
}
