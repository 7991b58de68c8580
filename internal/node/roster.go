package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

// ErrNeeded means that the nation would halt without a replica.
var ErrNeeded = errors.New("the other replicas that are serving are no majority")

// ChangeRoster signs and commits the nation's next roster, unless edit changes nothing. It may
// call edit again, if another change comes first.
func (n *Node) ChangeRoster(ctx context.Context, by string, edit func(*chartersync.Draft) error) error {
	for {
		if err := n.Barrier(ctx); err != nil {
			return err
		}
		c := n.Charter()
		key, err := n.keys.find(c.Nations[n.Nation()].Key)
		if err != nil {
			return fmt.Errorf("%w: %w", ledger.ErrNoKey, err)
		}
		draft := chartersync.NewDraft(c, n.Nation())
		draft.CountersignAs(n.config.Replica, n.config.Key)
		if err := edit(draft); err != nil {
			return err
		}
		roster, err := draft.Sign(key)
		if roster == nil {
			return err
		}
		if _, err = n.Do(ctx, &ledger.Command{By: by, Does: &ledger.Command_Roster{Roster: roster}}); !errors.Is(err, ledger.ErrRosterChanged) {
			return err
		}
	}
}

// CanSpare returns ErrNeeded if the nation has several replicas, and couldn't do without one of them.
func (n *Node) CanSpare(ctx context.Context, replica int) error {
	answers, current := n.askSiblings(ctx), 0
	for member, health := range answers {
		if member != replica && (health.GetCurrent() || member == n.config.Replica && n.current()) {
			current++
		}
	}
	if len(answers) > 1 && current <= len(answers)/2 {
		return fmt.Errorf("%w, so the nation would halt until replica %d is started again; bring them back first, or force it", ErrNeeded, replica)
	}
	return nil
}

// A RosterStatus says whether a process answers, and whether it has the nation's newest roster.
type RosterStatus struct {
	wire.Identity
	Answers, Heard bool
}

// RosterStatuses asks every replica and station. Their answers are not verified, and are only for
// display.
func (n *Node) RosterStatuses(ctx context.Context) (all []RosterStatus) {
	const atOnce, within = 256, 2 * time.Second
	c := n.Charter()
	for nation := range c.Nations {
		for replica := range c.Nations[nation].Replicas {
			all = append(all, RosterStatus{Identity: wire.Identity{Role: wire.Replica, Nation: nation, Index: replica}})
		}
	}
	for i := range c.Stations {
		if s := &c.Stations[i]; s.InService() {
			all = append(all, RosterStatus{Identity: wire.Identity{Role: wire.Station, Nation: s.Nation, Index: i}})
		}
	}
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i := range all {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, within)
			defer cancel()
			mark, err := n.endpoint.AskMark(ctx, all[i].Identity)
			all[i].Answers = err == nil
			all[i].Heard = err == nil && chartersync.RankIn(mark, n.Nation()) >= c.Nations[n.Nation()].Roster.Rank
			return nil
		})
	}
	_ = asking.Wait() // none fails
	return all
}
