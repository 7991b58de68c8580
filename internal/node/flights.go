package node

import (
	"context"
	"errors"
	"slices"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// takeFlights commits what is new among a partner's flight notices.
func (n *Node) takeFlights(ctx context.Context, news []*msg.FlightNews) error {
	command, fault := control.FilterNews(n.Charter(), n.look, news)
	if command == nil {
		return fault
	}
	return errors.Join(fault, n.duties.do(ctx, command).Err)
}

// LoadOrbits judges an administrator's elements, fills in the verdicts, and commits those that pass.
// It takes a few at a time, so that orders get in between.
func (n *Node) LoadOrbits(ctx context.Context, loads []control.OrbitLoad, force bool, by string) error {
	for some := range slices.Chunk(loads, ledger.NewsAtOnce) {
		err := ledger.ErrOrbitsChanged
		for errors.Is(err, ledger.ErrOrbitsChanged) {
			err = n.loadOrbits(ctx, some, force, by)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) loadOrbits(ctx context.Context, loads []control.OrbitLoad, force bool, by string) error {
	var sky *orbit.Sky
	var revision uint64
	err := n.Read(ctx, func(l *ledger.Ledger) error {
		sky, revision = l.Sky(), l.ConditionsRevision()
		return nil
	})
	if err != nil {
		return err
	}
	if command := control.JudgeLoads(n.Charter(), sky, revision, n.Now(), loads, force); command != nil {
		command.By = by
		_, err = n.Do(ctx, command)
	}
	return err
}
