package node

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/store/disk"
	"accord.example/boreal/internal/wire"
)

const (
	crashFile = "crash"
	// healthTimeout is waited out only for a sibling that hangs, and only after a crash.
	healthTimeout = 2 * time.Second
)

// watchCrashes reports whether a store brought the last process down. A panic
// doesn't say which, so both the ledger and the mirror are then in doubt.
func (n *Node) watchCrashes() (storeCrashed bool) {
	err := os.MkdirAll(n.config.Dir, 0o700)
	if err == nil {
		storeCrashed, err = disk.WatchCrashes(filepath.Join(n.config.Dir, crashFile))
	}
	if err != nil {
		n.log.Warn("a crash that a damaged store causes would not be noticed", "error", err)
	}
	return storeCrashed
}

// othersServe reports whether the siblings that are current are a majority by themselves.
func (n *Node) othersServe() bool {
	ctx, cancel := context.WithTimeout(context.Background(), healthTimeout)
	defer cancel()
	members := len(n.charter.Nations[n.config.Nation].Replicas)
	var current atomic.Int32
	var asking sync.WaitGroup
	for member := range members {
		if member == n.config.Replica {
			continue
		}
		asking.Go(func() {
			conn, err := n.dialSibling(member)
			if err != nil {
				return
			}
			defer conn.Close()
			if health, _ := wire.NewSiblingClient(conn).Serving(ctx, new(wire.ServingRequest)); health.GetCurrent() {
				current.Add(1)
			}
		})
	}
	asking.Wait()
	return int(current.Load()) > members/2
}
