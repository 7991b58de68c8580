package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

// siblingDownAfter outlasts an election, during which no replica is up to date.
const siblingDownAfter = 5 * time.Second

// siblingHealth records which of the nation's other replicas serve. That is only for operators' alarms.
type siblingHealth struct {
	failingSince sync.Map // by member: the time of the first check since it last said that it was up to date
}

// watchSiblings asks each other replica once a second whether it is up to date, and has heard enough stations.
func (n *Node) watchSiblings(ctx context.Context) error {
	watchers, ctx := errgroup.WithContext(ctx)
	for member := range n.charter.Nations[n.Nation()].Replicas {
		if member != n.config.Replica {
			watchers.Go(func() error { return n.watchSibling(ctx, member) })
		}
	}
	return watchers.Wait()
}

func (n *Node) watchSibling(ctx context.Context, member int) error {
	conn, err := n.dialSibling(member)
	if err != nil {
		return err
	}
	defer conn.Close()
	clock.Every(ctx, time.Second, func() {
		ctx, cancel := context.WithTimeout(ctx, siblingDownAfter)
		defer cancel()
		n.siblings.failingSince.LoadOrStore(member, time.Now())
		if health, _ := wire.NewSiblingClient(conn).Serving(ctx, new(wire.ServingRequest)); health.GetCurrent() {
			n.siblings.failingSince.Delete(member)
			if health.ReadSinceStart {
				n.copy.NoteReading()
			}
			if health.Corroborated && (n.copy.HeardEnough() || n.raftBarrier(ctx) == nil) { // what the sibling heard may have halted the ledger
				n.copy.TakeWord(health.HeardEveryStation)
			}
		}
	})
	return nil
}

// SiblingsDown lists the nation's other replicas that for a while have not answered, or not been up to date.
func (n *Node) SiblingsDown() (down []int) {
	for member := range n.charter.Nations[n.Nation()].Replicas {
		if since, failing := n.siblings.failingSince.Load(member); failing && time.Since(since.(time.Time)) > siblingDownAfter {
			down = append(down, member)
		}
	}
	return down
}
