package node

import (
	"context"
	"slices"

	"accord.example/boreal/internal/rules/fleet"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// A flownFleet is an edition of the charter, and a sky with just its satellites.
type flownFleet struct {
	edition *charter.Charter
	sky     *orbit.Sky
}

// Fleet returns Edition and Sky as of one moment.
func (n *Node) Fleet() (*charter.Charter, *orbit.Sky) {
	f := n.machine.fleet.Load()
	return f.edition, f.sky
}

// Edition returns the charter as this replica's ledger has it now. Whatever looks up a satellite needs this one. It takes no lock.
func (n *Node) Edition() *charter.Charter { return n.machine.fleet.Load().edition }

// VoteOnFleet makes the checks of a change that a ledger can't, and casts the nation's vote for it.
func (n *Node) VoteOnFleet(ctx context.Context, change *msg.FleetChange, by string) error {
	now, err := n.AwaitNow(ctx)
	if err != nil {
		return err
	}
	if rosters := n.Rosters(); change.Number == rosters.Fleet().Next() {
		if err = rosters.Fleet().Check(change); err == nil {
			err = rosters.Charter().CheckAdded(fleet.Added(change), now)
		}
		if err != nil {
			return &ledger.InvalidError{Field: "change", Why: err.Error()}
		}
		if slices.ContainsFunc(change.Add, func(s *msg.AddedSatellite) bool { return rosters.HasListed(s.Key) }) {
			return &ledger.InvalidError{Field: "key", Why: "another process has or had that key; each needs its own"}
		}
	}
	_, err = n.Do(ctx, &ledger.Command{By: by, Does: &ledger.Command_FleetVote{FleetVote: change}})
	return err
}
