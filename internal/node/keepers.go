package node

import (
	"context"

	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Keepers says which stations count, and how the leader last found each. It takes no lock.
func (n *Node) Keepers() keeperset.State { return *n.machine.keepers.Load() }

// dropKeeper follows a change of the roster that is in force, and takes a station that it removes out of the set at once. A swap would need a
// quorum, and a removal is the way on without one. It is an administrator's step, since a ledger that only hears of a removal may have an old set.
func (n *Node) dropKeeper(ctx context.Context, change *msg.RosterChange) error {
	removal, ok := change.Does.(*msg.RosterChange_RemoveStation)
	if !ok || !n.Keepers().Set.Quorum(n.Rosters().Charter(), n.Nation()).Has(removal.RemoveStation) {
		return nil
	}
	drop := &keeperset.Change{Does: &keeperset.Change_Drop{Drop: removal.RemoveStation}}
	return n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Keepers{Keepers: drop}}).Err
}

// calls reports whether the leader keeps a line to a station. One that has no antenna is only its own nation's business.
func (n *Node) calls(s charter.Station) bool {
	return !s.OutOfService && (s.HasAntenna() || s.Nation == n.Nation())
}
