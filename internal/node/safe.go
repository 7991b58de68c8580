package node

// A change is safe once a quorum of the nation's own stations has flushed it, since it then outlives all the replicas' disks.
// Nothing that rests on a change leaves the nation sooner. Whoever tells of the ledger takes a hold before it reads, and awaits
// that before it speaks: Submit and Confirm for desks, watchers, the partner service, pleas and words, the feed, and the lines
// to the stations. The leader's own duties don't wait. The leader hears the stations, and the other replicas ask the leader.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/node/offsite"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

const (
	// safeWithin outlasts an election.
	safeWithin = 4 * time.Second
	// askLeaderEvery is how soon a replica that waits notices a new leader.
	askLeaderEvery = 25 * time.Millisecond
)

// errOutOfTime is for a caller whose own deadline left the stations less than safeWithin.
var errOutOfTime = fmt.Errorf("%w, or the request's time ran out before its last changes were confirmed, so their outcome is unknown", ErrUnavailable)

// A QuorumError means that too few of the nation's stations have taken its copy. It counts as ErrUnavailable.
type QuorumError struct {
	Missing []int32 // stations, if the leader has named any
	// TurnedAway says that the request was not looked at. Otherwise it may have taken effect.
	TurnedAway bool
}

func (e *QuorumError) Error() string {
	why := "this replica has not heard in time that most of the nation's keepers have its copy"
	if len(e.Missing) > 0 {
		why = fmt.Sprintf("too few of this nation's stations take its copy (stations %v are missing)", e.Missing)
	}
	if e.TurnedAway {
		return why + ", so it takes no writes"
	}
	return why + ", so it can't confirm its last changes, and their outcome is unknown"
}

// Is serves errors.Is.
func (e *QuorumError) Is(target error) bool { return target == ErrUnavailable }

// CheckQuorum fails while the leader says that it has no quorum of stations. It takes no lock.
func (n *Node) CheckQuorum() error {
	if missing := *n.machine.missing.Load(); len(missing) > 0 {
		return &QuorumError{Missing: missing, TurnedAway: true}
	}
	return nil
}

// Confirm does some work, and returns its error once all that it may have read or committed is safe. If that takes too long,
// it returns another error, and nothing of the work may be told.
func (n *Node) Confirm(ctx context.Context, work func() error) error {
	hold := n.machine.gate.Hold()
	err := work()
	if errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded) { // which tell nothing
		return err
	}
	if unsafe := n.awaitSafe(ctx, hold); unsafe != nil {
		return unsafe
	}
	return err
}

// awaitSafe is a hold's Await, for a caller who must have an answer soon.
func (n *Node) awaitSafe(ctx context.Context, hold offsite.Hold) error {
	position, passes := hold.End()
	if passes {
		return nil
	}
	patience := safeWithin
	if n.CheckQuorum() != nil {
		patience = tickInterval // the leader's word may be so old
	}
	soon, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	err := hold.AwaitPosition(soon, position)
	if err == nil {
		n.ration.secured(began, time.Now())
	} else if errors.Is(err, offsite.ErrOvertaken) {
		return fmt.Errorf("%w, or %w", ErrUnavailable, err)
	} else if errors.Is(err, context.DeadlineExceeded) {
		if ctx.Err() != nil && n.CheckQuorum() == nil {
			return errOutOfTime
		}
		return &QuorumError{Missing: *n.machine.missing.Load()}
	}
	return err
}

// safely is Confirm for an answer to a partner.
func safely[Request, Answer any](ctx context.Context, n *Node, work func(context.Context, Request) (*Answer, error), request Request) (*Answer, error) {
	hold := n.machine.gate.Hold()
	answer, err := work(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := n.awaitSafe(ctx, hold); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return answer, nil
}

// hold takes a hold, and returns what awaits it.
func (n *Node) hold() func(context.Context) error {
	hold := n.machine.gate.Hold()
	return func(ctx context.Context) error { return n.awaitSafe(ctx, hold) }
}

// followSafe asks the leader about each position that is waited for here, until ctx ends.
func (n *Node) followSafe(ctx context.Context) error {
	siblings := map[int]wire.SiblingClient{}
	for member := range n.charter.Nations[n.Nation()].Replicas {
		if member != n.config.Replica {
			conn, err := n.dialSibling(member)
			if err != nil {
				return err
			}
			defer conn.Close()
			siblings[member] = wire.NewSiblingClient(conn)
		}
	}
	for again := len(siblings) > 0; again; again = clock.Pause(ctx, askLeaderEvery) {
		if _, ok := n.machine.gate.AwaitWanted(ctx, offsite.Wanted{}); ok {
			if leader := n.replica.Status().Leader; siblings[leader] != nil {
				n.askLeader(ctx, leader, siblings[leader])
			}
		}
	}
	return nil
}

// askLeader returns once a call has failed, or another replica leads. No call waits for the one before it.
func (n *Node) askLeader(ctx context.Context, leader int, client wire.SiblingClient) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	gate := &n.machine.gate
	for asked := (offsite.Wanted{}); ; {
		end, ok := gate.AwaitWanted(ctx, asked)
		if !ok || n.replica.Status().Leader != leader {
			return
		}
		asked = end
		call, answered := context.WithTimeout(ctx, safeWithin)
		calls.Go(func() {
			for clock.Pause(call, askLeaderEvery) {
				if n.replica.Status().Leader != leader {
					stop()
				}
			}
		})
		calls.Go(func() {
			defer answered()
			safety, err := client.Safe(call, &wire.SafeRequest{Position: end.Position, Hash: end.Hash})
			if err != nil {
				stop()
				return
			}
			n.time.hearStationClocks(safety.StationClocks)
			end.Hold.Raise(end.Position)
		})
	}
}

// Safe returns once the log of changes is safe up to a position, and has the caller's hash there.
func (s siblingService) Safe(ctx context.Context, request *wire.SafeRequest) (*wire.Safety, error) {
	n := s.node
	if _, err := n.sibling(ctx); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	same := false
	if gate := &n.machine.gate; gate.Hold().AwaitPosition(ctx, request.Position) == nil {
		n.machine.view(func(r store.Reader) { // a halted ledger's gate is open to what is not safe
			same = gate.Safe() >= request.Position && ledger.ChangeLog(n.Nation()).Has(r, request.Position, request.Hash)
		})
	}
	if !same {
		return nil, status.Error(codes.Unavailable, "this replica does not know those changes to be safe")
	}
	return &wire.Safety{StationClocks: n.time.stationClocks()}, nil
}

// Unconfirmed reports whether the ledger halted before its stations had an order as it stands. It takes no lock.
func (n *Node) Unconfirmed(o *ledger.Order) bool { return n.machine.unconfirmed.Load().Has(o) }

// AwaitKnownSafe returns once the ledger itself records that the keepers have all its changes so far, which takes a tick.
// A backup needs that, since a restore trusts no later setting that the keepers lack. If they are away, it returns without that.
func AwaitKnownSafe(ctx context.Context, n *Node) {
	ctx, cancel := context.WithTimeout(ctx, safeWithin)
	defer cancel()
	var end uint64
	n.machine.view(func(r store.Reader) {
		if len(keeperset.SetIn(r).Quorum(n.Edition(), n.Nation()).Everyone) > 0 {
			end, _ = ledger.ChangeLog(n.Nation()).End(r)
		}
	})
	known := func() (known bool) {
		n.machine.view(func(r store.Reader) { known = ledger.Archive{Reader: r}.CopiedThrough() >= end })
		return known
	}
	for !known() && !n.halted() && n.CheckQuorum() == nil && clock.Pause(ctx, askLeaderEvery) {
	}
}
