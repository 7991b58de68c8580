package node

import (
	"context"
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Keepers says which stations count, and how the leader last found each. It takes no lock.
func (n *Node) Keepers() keeperset.State { return *n.machine.keepers.Load() }

var errNoQuorumToChange = fmt.Errorf("%w: too few keepers answer, and another site may have been recovered from them. "+
	`Start them, or if they are gone for good, ask the partners for others with "boreal keepers appeal"`, ErrRosterUnsafe)

// giveNotice returns once a change of the roster can't give this site a quorum that misses a recovered site's. keeperset/alone.go has the rule.
func (k rosterKeeper) giveNotice(ctx context.Context, change *msg.RosterChange) error {
	n, rosters := k.node, k.node.Rosters()
	station, ok := keeperset.StationOf(change)
	_, removes := change.Does.(*msg.RosterChange_RemoveStation)
	if !ok || !n.Keepers().Set.NeedsNotice(rosters.Charter(), n.Nation(), rosters.Changes(n.Nation()), station, removes) {
		return nil
	}
	hold, voted := n.machine.gate.Hold(), false
	n.look(func(l *ledger.Ledger) { voted = l.VotedLife() != 0 })
	relists := func(c *msg.RosterChange) bool { return c.GetStation() != nil && c.GetStation().Site == nil }
	switch {
	case n.halted() && (removes || voted): // the ledger refuses the one, and the other has ended every site's mandate
		return nil
	case n.halted(): // newer disks would hear of the change
		return fmt.Errorf("%w: a halted nation gives most of its keepers no other key or address until it has been voted a new life", ErrRosterUnsafe)
	case removes && !slices.ContainsFunc(rosters.Changes(n.Nation()), relists) && n.copy.IsFounding(ctx): // it awaits every station, so no notice can be safe
		return nil
	case !n.copy.Reread(ctx):
		return errNoQuorumToChange
	case removes && !n.copy.AnswersWithout(ctx, station):
		return fmt.Errorf("%w: too few of the other keepers answer to go on without that one; start or remove those first", ErrRosterUnsafe)
	}
	if err := k.changeKeepers(ctx, &keeperset.Change{Does: &keeperset.Change_Notice{Notice: station}}); err != nil {
		return err
	}
	return n.awaitSafe(ctx, hold)
}

func (k rosterKeeper) changeKeepers(ctx context.Context, change *keeperset.Change) error {
	return k.node.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Keepers{Keepers: change}}).Err
}

// dropKeeper is for a removal that is in force already. A ledger that has only heard of one still counts the station, since its set may be old.
func (k rosterKeeper) dropKeeper(ctx context.Context, change *msg.RosterChange) error {
	n := k.node
	removal, ok := change.Does.(*msg.RosterChange_RemoveStation)
	if !ok || !n.Keepers().Set.Quorum(n.Rosters().Charter(), n.Nation()).Has(removal.RemoveStation) {
		return nil
	} else if err := k.giveNotice(ctx, change); err != nil {
		return err
	}
	return k.changeKeepers(ctx, &keeperset.Change{Does: &keeperset.Change_Drop{Drop: removal.RemoveStation}})
}

// noteSafeRoster tells the ledger once its own roster is safe, which spares later changes their notice, and once its new life is.
func (k rosterKeeper) noteSafeRoster(ctx context.Context) {
	n := k.node
	hold := n.machine.gate.Hold()
	version, set := n.Rosters().Head(n.Nation()).Version, n.Keepers().Set
	if (version > set.GetSafeRoster() || set.GetUnkeptLife()) && !n.halted() && hold.Await(ctx) == nil {
		_ = k.changeKeepers(ctx, &keeperset.Change{Does: &keeperset.Change_SafeRoster{SafeRoster: version}}) // the next round tries again
	}
}

// calls reports whether the leader keeps a line to a station. One that has no antenna is only its own nation's business.
func (n *Node) calls(s charter.Station) bool {
	return !s.OutOfService && (s.HasAntenna() || s.Nation == n.Nation())
}
