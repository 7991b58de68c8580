package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/release"
)

// healthTimeout is waited out only for a sibling that hangs.
const healthTimeout = 2 * time.Second

// ErrNotUpgraded means that an upgrade can't be finished yet.
var ErrNotUpgraded = errors.New("not every replica is known to run the new version")

// A siblingService is what the nation's other replicas may call, apart from Raft and the mirror.
type siblingService struct {
	wire.UnimplementedSiblingServer
	node *Node
}

func (s siblingService) Serving(_ context.Context, _ *wire.ServingRequest) (*wire.Health, error) {
	return &wire.Health{Current: s.node.current(), Release: release.Version, Checksums: s.node.machine.checksums.latest()}, nil
}

// askSiblings returns each replica's health, or nil for this one and for any that is silent.
func (n *Node) askSiblings(ctx context.Context) []*wire.Health {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	answers := make([]*wire.Health, len(n.Charter().Nations[n.config.Nation].Replicas))
	var asking sync.WaitGroup
	for member := range answers {
		if member == n.config.Replica {
			continue
		}
		asking.Go(func() {
			if conn, err := n.dialSibling(member); err == nil {
				defer conn.Close()
				answers[member], _ = wire.NewSiblingClient(conn).Serving(ctx, new(wire.ServingRequest))
			}
		})
	}
	asking.Wait()
	return answers
}

// othersServe reports whether the siblings that are current are a majority by themselves.
func (n *Node) othersServe() bool {
	answers, current := n.askSiblings(context.Background()), 0
	for _, health := range answers {
		if health.GetCurrent() {
			current++
		}
	}
	return current > len(answers)/2
}

// Releases returns the version of each replica's program, or 0 for one that is silent.
func (n *Node) Releases(ctx context.Context) (versions []int) {
	for _, health := range n.askSiblings(ctx) {
		versions = append(versions, int(health.GetRelease()))
	}
	versions[n.config.Replica] = release.Version
	return versions
}

// FinishUpgrade makes the nation go by this program's rules, if all its replicas run it. There is no way back.
func (n *Node) FinishUpgrade(ctx context.Context, by string) error {
	for member, version := range n.Releases(ctx) {
		if version == 0 {
			return fmt.Errorf("%w: replica %d does not answer", ErrNotUpgraded, member)
		} else if version != release.Version {
			return fmt.Errorf("%w: replica %d runs version %d, and replica %d runs %d", ErrNotUpgraded, member, version, n.config.Replica, release.Version)
		}
	}
	_, err := n.Do(ctx, &ledger.Command{By: by, Does: &ledger.Command_Upgrade{Upgrade: release.Version}})
	return err
}
