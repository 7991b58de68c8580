package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/access"
)

// Barrier returns once this replica has all that was committed before the call.
func (n *Node) Barrier(ctx context.Context) error {
	if err := n.awaitChecked(ctx); err != nil {
		return err
	}
	return n.raftBarrier(ctx)
}

// Read calls read with the ledger, once that has all that was committed before the call. Orders
// wait meanwhile, so read must be brief. It must keep no reference into the ledger.
func (n *Node) Read(ctx context.Context, read func(*ledger.Ledger) error) error {
	if err := n.Barrier(ctx); err != nil {
		return err
	}
	return n.Peek(read)
}

// Peek is Read without asking the others, so the ledger may be behind.
func (n *Node) Peek(read func(*ledger.Ledger) error) error {
	return n.machine.peek(read)
}

// look is Peek for the node's own routine work. While a snapshot is replacing the ledger it does
// nothing, and the work waits for its next turn.
func (n *Node) look(read func(*ledger.Ledger)) {
	_ = n.Peek(func(l *ledger.Ledger) error { read(l); return nil })
}

// Browse is Read for what is on disk. It holds up no order, and so may take long.
func (n *Node) Browse(ctx context.Context, read func(ledger.Archive) error) error {
	err := n.Barrier(ctx)
	if err == nil {
		err = errCatchingUp
		n.machine.view(func(r store.Reader) { err = read(ledger.Archive{Reader: r}) })
	}
	return err
}

// Token returns the token with a secret, revoked or not, or nil. It takes no
// lock, and may be behind until the next Barrier.
func (n *Node) Token(secret string) *access.Token {
	return (*n.machine.tokens.Load())[sha256.Sum256([]byte(secret))]
}

// Bootstraps says which bootstrap secrets a restore has barred. Like Token, it takes no lock.
func (n *Node) Bootstraps() access.Bootstraps { return *n.machine.bootstraps.Load() }

// Halted reports whether the ledger has halted. It takes no lock.
func (n *Node) Halted() bool { return n.halted() }

// Restored reports whether the ledger is halted as a backup's copy. Like Token, it takes no lock.
func (n *Node) Restored() bool { return n.machine.restored.Load() }

// DoubtfulSerials is the ledger's, with no lock.
func (n *Node) DoubtfulSerials() uint64 { return n.machine.doubtful.Load() }

// SilentSatellites lists those that have stopped answering the stations, in order. It takes no lock either.
func (n *Node) SilentSatellites() []int { return *n.machine.silent.Load() }

// A Status is whether a replica can serve.
type Status struct {
	replica.Status
	Halted   string
	AsksSent uint64
	// AwaitsStations says that the replica is sound and has its majority, but is not ready for want of the nation's stations.
	AwaitsStations bool
}

// Status never waits for other replicas.
func (n *Node) Status() Status {
	s := Status{Status: n.replicaStatus(), AsksSent: n.driver.asksSent.Load()}
	err := n.Peek(func(l *ledger.Ledger) error {
		s.Halted = l.Halted()
		return ignore(l.Ready(), ledger.ErrHalted)
	})
	if err == nil && n.time.tell().Now == 0 {
		err = errNoTime
	}
	if err == nil && n.config.CheckOut && !n.checkedOut.Load() {
		err = errCheckingOut
	}
	lack := n.CheckQuorum()
	if !n.checked() {
		lack = errUnchecked
	} else if s.Halted == "" && n.CheckCorroborated() != nil {
		lack = errFewStations
	}
	d, stuck := n.watchdog.stuck()
	stuck = stuck && s.Role == replica.Leader
	s.AwaitsStations = s.Ready && !stuck && lack != nil
	if err = cmp.Or(err, lack); err != nil && s.Ready {
		s.Ready, s.Waiting = false, err.Error()
	}
	if stuck && s.Ready {
		s.Ready, s.Waiting = false, fmt.Sprint("it leads, but is stuck in ", d)
	}
	return s
}

// Readiness is Status for a probe. A replica that isn't ready leaves the ledger alone, since a hung
// disk may be holding its lock.
func (n *Node) Readiness() replica.Status {
	if s := n.replicaStatus(); !s.Ready {
		return s
	}
	return n.Status().Status
}

func (n *Node) replicaStatus() replica.Status {
	s := n.replica.Status()
	if n.endpoint.Replaced() {
		s.Ready, s.Waiting = false, errKeyReplaced.Error()
	}
	return s
}

// translate turns Raft's errors into this package's.
func translate(err error) error {
	switch {
	case errors.Is(err, replica.ErrBusy):
		return ErrOverloaded
	case errors.Is(err, replica.ErrNoLeader), errors.Is(err, replica.ErrUnknownOutcome):
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return err
}
