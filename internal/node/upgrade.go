package node

// A nation changes its release in three steps, and a crash at any point only delays them:
//
//   - An administrator has it commit a Drain, once the new program is installed beside the running ones.
//   - Each replica applies that, and restarts as whichever program is installed.
//   - When a majority has restarted as one release, it commits an Upgrade to that release. That may be the old one
//     again, so no ledger stays drained for want of an operator.
//
// If a majority is started with the new program and no Drain, as after a crash, it commits the Drain itself.
// Package compat says why the log must be drained.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

var (
	// ErrRestart is what Run returns when the installed program should be started in this one's place.
	ErrRestart = errors.New("the replica has stopped for an upgrade; start it again")
	// ErrReplicaMissing means that an upgrade was not begun.
	ErrReplicaMissing = errors.New("an upgrade restarts every replica, and they would wait for one that is missing")
	// ErrStationsMissing means the same.
	ErrStationsMissing = errors.New("an upgrade restarts every replica, and they would wait to hear half of the nation's stations, which don't answer now")

	errStranded = errors.New(`the ledger is an earlier release's, and was not drained, and most of the nation's replicas still run that release: ` +
		`install this one beside them, and run "boreal upgrade apply"`)
	errUpgrading = fmt.Errorf("%w: the nation is being upgraded", ErrUnavailable)
)

const (
	// compareWithin is waited out only for a sibling that hangs.
	compareWithin = 2 * time.Second
	// reopenEvery is how often a replica with a closed ledger asks whether its siblings have restarted.
	reopenEvery = 50 * time.Millisecond
	// strandedFor is how long a sibling that is stranded counts as being there. It exits, and its supervisor starts it again.
	strandedFor = 30 * time.Second
)

// An upgrader takes a replica through a change of release.
type upgrader struct {
	wire.UnimplementedLedgersServer
	node *Node
	// strandedAt says when each sibling last called with a later program than ours. It was restarted too early, and waits for the Drain.
	strandedAt []atomic.Pointer[time.Time]
}

func newUpgrader(n *Node) *upgrader {
	return &upgrader{node: n, strandedAt: make([]atomic.Pointer[time.Time], len(n.charter.Nations[n.Nation()].Replicas))}
}

func (u *upgrader) status() *wire.LedgerStatus {
	m := u.node.machine
	stage := m.stage.Load()
	return &wire.LedgerStatus{
		Commit: release.Commit(), Program: release.Ledger, Version: stage.GetVersion(), Drained: stage.GetDrained(), Drains: stage.GetDrains(),
		Restarting: m.drainedSinceStart(stage), Checksums: m.checksums.latest(),
		Ready: u.node.replica != nil && u.node.replica.Status().Ready, // nil if its disk was refused
	}
}

func (u *upgrader) Compare(ctx context.Context, theirs *wire.LedgerStatus) (*wire.LedgerStatus, error) {
	member, err := u.node.sibling(ctx)
	if err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	if theirs.Program > release.Ledger {
		u.strandedAt[member].Store(new(time.Now()))
	}
	ours := u.status()
	u.node.noteMismatch(ours, theirs, member)
	return ours, nil
}

// Ledgers returns the status of each of the nation's replicas, or nil for one that doesn't answer.
func (n *Node) Ledgers(ctx context.Context) []*wire.LedgerStatus {
	ctx, cancel := context.WithTimeout(ctx, compareWithin)
	defer cancel()
	own := n.upgrader.status()
	all := make([]*wire.LedgerStatus, len(n.charter.Nations[n.Nation()].Replicas))
	var asking sync.WaitGroup
	for member := range all {
		if member == n.config.Replica {
			all[member] = own
		} else if conn, err := n.dialSibling(member); err == nil {
			asking.Go(func() {
				defer conn.Close()
				all[member], _ = wire.NewLedgersClient(conn).Compare(ctx, own)
			})
		}
	}
	asking.Wait()
	return all
}

// most reports whether a majority of all the replicas has answered with something.
func most(all []*wire.LedgerStatus, shows func(*wire.LedgerStatus) bool) bool {
	count := 0
	for _, s := range all {
		if s != nil && shows(s) {
			count++
		}
	}
	return count > len(all)/2
}

// Upgrade restarts every replica as the program that is installed, unless the ledger has been drained more often than
// the caller has seen. The restart cuts the call short, and a repeat then returns nil.
func (n *Node) Upgrade(ctx context.Context, drains uint64, by string) error {
	if err := n.Barrier(ctx); err != nil || n.machine.stage.Load().Drains > drains {
		return err
	}
	for member, s := range n.Ledgers(ctx) {
		stranded := n.upgrader.strandedAt[member].Load()
		if !s.GetReady() && (stranded == nil || time.Since(*stranded) > strandedFor) {
			if err := n.Barrier(ctx); err != nil { // a repeat of this call may have begun the restart
				return err
			}
			return fmt.Errorf("%w: replica %d is down or behind", ErrReplicaMissing, member)
		}
	}
	if !n.copy.ReachesHalf(ctx) {
		return cmp.Or(n.Barrier(ctx), ErrStationsMissing)
	}
	if err := n.proposeStage(ctx, &ledger.Batch{Version: release.Ledger, Drain: &ledger.Drain{Drains: drains, By: by}}); err != nil {
		return err
	}
	return n.Barrier(ctx)
}

func (n *Node) proposeStage(ctx context.Context, batch *ledger.Batch) error {
	_, err := n.replica.Propose(ctx, msg.Encode(batch))
	return translate(err)
}

// run opens a ledger that is closed. It returns ErrRestart once this process has seen the ledger drained.
func (u *upgrader) run(ctx context.Context) error {
	n := u.node
	for {
		stage, err := n.machine.awaitStage(ctx, false)
		if err != nil {
			return err
		}
		if n.machine.drainedSinceStart(stage) {
			n.log.Info("the ledger is drained; restarting as the program that is installed")
			return ErrRestart
		}
		all := n.Ledgers(ctx)
		if most(all, goesOnAsOlder) {
			return errStranded
		}
		if most(all, func(s *wire.LedgerStatus) bool {
			return s.Program == release.Ledger && s.Version == stage.Version && s.Drains == stage.Drains && !s.Restarting
		}) {
			_ = n.proposeStage(ctx, compat.NextStep(stage)) // the stage shows whether it worked
		}
		clock.Pause(ctx, reopenEvery)
	}
}

// goesOnAsOlder reports whether a replica's ledger is open under an earlier release. Among a majority of those, this
// replica could follow the log. But it could also be elected, and the nation would then seal and borrow nothing.
func goesOnAsOlder(s *wire.LedgerStatus) bool {
	return s.Program < release.Ledger && s.Version == s.Program && !s.Drained
}

// openReplica refuses a replica that is stranded, before it has written anything which its earlier program couldn't open.
func (u *upgrader) openReplica(config replica.Config) (*replica.Replica, error) {
	r, err := replica.Open(config)
	if errors.Is(err, syscall.EIO) && u.node.othersServe() {
		config.Replaceable = true
		r, err = replica.Open(config)
	}
	if err == nil && !u.node.machine.stage.Load().Open() && most(u.node.Ledgers(context.Background()), goesOnAsOlder) {
		r.Close()
		return nil, errStranded
	}
	return r, err
}

// pauseIfUnknown refuses a chunk of a partner's authority log that only a later release can read, and shows that as an incident.
func (n *Node) pauseIfUnknown(ctx context.Context, nation int, chunk *msg.Chunk) error {
	const rest = 5 * time.Second // or the chunk would be fetched over and over
	err := ledger.CheckKnown(chunk)
	if err != nil {
		n.feed.Report(nation, err)
		clock.Pause(ctx, rest)
	}
	return err
}
