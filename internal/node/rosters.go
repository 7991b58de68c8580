package node

// A replica has the rosters twice. Its ledger puts the nation's own changes in order, and decides which stations count.
// Its endpoint hears of any nation's in handshakes, even while there is no leader, and decides whose keys do.
// Each is given what the other has.

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	rostersEvery = 500 * time.Millisecond
	// signRosterWithin is waited out only if too few siblings answer.
	signRosterWithin = 2 * time.Second
	// Each try at carrying the roster over to a new key calls every process, so the pauses between them double up to this.
	longestCarryPause = 16 * time.Second
)

// ErrRosterUnsafe means that a change of the roster lacks a key, or could stop the nation.
var ErrRosterUnsafe = errors.New("the roster can't be changed now")

// A rosterKeeper is a replica's part in keeping and changing rosters.
type rosterKeeper struct {
	wire.UnimplementedRosterServer
	node *Node
}

// Rosters returns those that this replica's ledger has. It takes no lock.
func (n *Node) Rosters() *roster.Set { return n.machine.rosters.Load() }

// NewestRosters also has those that this replica has heard of, and that its ledger has yet to commit.
func (n *Node) NewestRosters() *roster.Set {
	rosterKeeper{node: n}.publish()
	return n.endpoint.Rosters()
}

// ChangeRoster has a change of the nation's own roster signed, commits it, and starts passing it on.
func (n *Node) ChangeRoster(ctx context.Context, change *msg.RosterChange, by string) error {
	k := rosterKeeper{node: n}
	defer k.publish()
	change.Nation = int32(n.Nation())
	if change.GetReplica() != nil && n.ReplacedAlone() && n.endpoint.Rosters().InForce(change) {
		return nil // a repeat of the change that replaced it
	}
	for {
		if err := k.change(ctx, change, by); !errors.Is(err, roster.ErrOutranked) {
			return err
		}
	}
}

func (k rosterKeeper) run(ctx context.Context) { clock.Every(ctx, rostersEvery, k.publish) }

// publish gives the endpoint what the ledger has.
func (k rosterKeeper) publish() {
	e := k.node.endpoint
	_ = e.Learn(k.node.Rosters().Since(e.Rosters())...) // it fails only if the endpoint has just heard of a better one
}

// commitHeard gives the ledger what the endpoint has.
func (k rosterKeeper) commitHeard(ctx context.Context) (err error) {
	for _, command := range k.heard() {
		err = errors.Join(err, k.node.duties.do(ctx, command).Err)
	}
	return err
}

func (k rosterKeeper) heard() (commands []*ledger.Command) {
	for _, chain := range k.node.endpoint.Rosters().Since(k.node.Rosters()) {
		commands = append(commands, &ledger.Command{Does: &ledger.Command_Roster{Roster: chain}})
	}
	return commands
}

// lead commits what is heard, for one term. It also carries the nation's roster over to each new
// charter key, since until then that key alone could reclaim the roster.
func (k rosterKeeper) lead(ctx context.Context) {
	var carrying sync.WaitGroup
	defer carrying.Wait()
	carrying.Go(func() { k.carryOver(ctx) })
	carrying.Go(func() { clock.Every(ctx, rostersEvery, func() { k.noteSafeRoster(ctx) }) })
	clock.Every(ctx, rostersEvery, func() { _ = k.commitHeard(ctx) }) // if that fails, the next round tries again
}

func (k rosterKeeper) carryOver(ctx context.Context) {
	n := k.node
	var next time.Time
	pause := rostersEvery
	clock.Every(ctx, rostersEvery, func() {
		if time.Now().Before(next) {
			return
		}
		var grants []*escrow.Ruling
		n.look(func(l *ledger.Ledger) { grants = l.Rosters().NewGrants(n.Nation(), l.Mandates()) })
		for _, grant := range grants {
			if _, err := n.keys.find(grant.Motion.Key); err != nil {
				continue
			}
			if err := n.ChangeRoster(ctx, &msg.RosterChange{Does: &msg.RosterChange_Grant{Grant: grant.Certificate}}, ""); errors.Is(err, ErrRosterUnsafe) {
				n.log.Warn("the new charter key has yet to sign the roster", "error", err)
				next, pause = time.Now().Add(pause), min(2*pause, longestCarryPause)
			}
		}
	})
}

// change makes one attempt, which ends in ErrOutranked if another change gets in first.
func (k rosterKeeper) change(ctx context.Context, change *msg.RosterChange, by string) error {
	n := k.node
	if err := n.Barrier(ctx); err != nil {
		return err
	}
	if err := k.commitHeard(ctx); err != nil {
		return err
	}
	rosters := n.Rosters()
	if rosters.InForce(change) {
		return k.dropKeeper(ctx, change)
	}
	signer, err := rosters.Propose(change)
	if err != nil {
		return err
	}
	key, err := n.keys.find(signer)
	switch newKey := change.GetReplica().GetKey(); {
	case err != nil:
		return fmt.Errorf("%w: %w", ErrRosterUnsafe, err)
	case len(newKey) > 0 && len(n.charter.Nations[n.Nation()].Replicas) == 1 && n.keys.findAfresh(newKey) == nil:
		return fmt.Errorf("%w: a wrong key would lock the nation's only replica out, so put a copy of the new one in its --mandate-keys folder first", ErrRosterUnsafe)
	case change.GetGrant() != nil:
		if err := n.checkRivals(ctx); err != nil {
			return err
		}
		if !rosters.Includes(n.Nation(), n.NewestRosters().Head(n.Nation())) {
			return roster.ErrOutranked // those calls have brought a later version
		}
	}
	if err := k.giveNotice(ctx, change); err != nil {
		return err
	}
	if removal, ok := change.Does.(*msg.RosterChange_RemoveStation); ok && !n.halted() && !n.copy.CanSpare(ctx, int(removal.RemoveStation)) {
		return fmt.Errorf("%w: that station is up, and most are down or behind, so it may be the last with some order; start or remove those first", ErrRosterUnsafe)
	}
	signed, err := k.gatherSignatures(ctx, change, n.accord.Sign(key, change))
	if err != nil && n.Barrier(ctx) == nil && n.Rosters().Head(n.Nation()).Version >= change.Version {
		return roster.ErrOutranked
	} else if err != nil {
		return err
	}
	command := &ledger.Command{By: by, Does: &ledger.Command_OwnRosterChange{OwnRosterChange: signed}}
	if n.CheckCorroborated() != nil {
		command.Does = &ledger.Command_UncheckedRosterChange{UncheckedRosterChange: signed}
	}
	return n.duties.do(ctx, command).Err
}

// gatherSignatures needs a majority without the replica that the change is about, which is shut out until it is started anew.
func (k rosterKeeper) gatherSignatures(ctx context.Context, change *msg.RosterChange, proposal *msg.Signed) (*msg.SignedRosterChange, error) {
	n := k.node
	ctx, stop := context.WithTimeout(ctx, signRosterWithin)
	defer stop()
	members := len(n.charter.Nations[n.Nation()].Replicas)
	signed, needed := &msg.SignedRosterChange{Change: proposal, ByReplicas: make([][]byte, members)}, members/2+1
	var unsigned []int
	var mu sync.Mutex
	var asking sync.WaitGroup
	for member := range members {
		if about := change.GetReplica(); about != nil && int(about.Number) == member && members > 1 {
			continue
		}
		asking.Go(func() {
			answer, err := k.ask(ctx, member, proposal)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				unsigned = append(unsigned, member)
			} else if signed.ByReplicas[member], needed = answer.Signature, needed-1; needed == 0 {
				stop()
			}
		})
	}
	if asking.Wait(); needed > 0 {
		return nil, fmt.Errorf("%w: replicas %v have not signed; start them, with the keys that it lists", ErrRosterUnsafe, unsigned)
	}
	return signed, nil
}

func (k rosterKeeper) ask(ctx context.Context, member int, proposal *msg.Signed) (*msg.Signed, error) {
	if member == k.node.config.Replica {
		return k.sign(ctx, proposal)
	}
	conn, err := k.node.dialSibling(member)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return wire.NewRosterClient(conn).Sign(ctx, proposal)
}

func (k rosterKeeper) Sign(ctx context.Context, proposal *msg.Signed) (*msg.Signed, error) {
	if _, err := k.node.sibling(ctx); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	return k.sign(ctx, proposal)
}

func (k rosterKeeper) sign(ctx context.Context, proposal *msg.Signed) (*msg.Signed, error) {
	n := k.node
	if err := n.Barrier(ctx); err != nil {
		return nil, err
	}
	if k.publish(); n.endpoint.Replaced() {
		return nil, errKeyReplaced
	}
	change, err := n.Rosters().OpenProposal(n.Nation(), proposal)
	if err != nil {
		return nil, err
	}
	n.log.Info("signing a change of the roster", "version", change.Version, "change", roster.Describe(change))
	return n.accord.Sign(n.config.Key, change), nil
}

var errKeyReplaced = errors.New("the nation's roster has replaced this replica's key or address: start it with the new one")

// checkServing fails if the ledger is closed, or if another process may have taken this one's place. A nation's
// only replica has no siblings to shut it out.
func (n *Node) checkServing() error {
	if n.endpoint.Replaced() {
		return fmt.Errorf("%w: %w", ErrUnavailable, errKeyReplaced)
	}
	return n.machine.checkOpen()
}

// ReplacedAlone reports whether this was the nation's only replica, and has been replaced. Then no other can hand out
// the roster that its successor needs.
func (n *Node) ReplacedAlone() bool {
	return len(n.charter.Nations[n.Nation()].Replicas) == 1 && n.endpoint.Replaced()
}
