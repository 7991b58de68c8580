package launch

import (
	"context"
	"fmt"

	"accord.example/boreal/internal/wire"
)

// A Target picks the processes that a fault strikes.
type Target struct {
	role          wire.Role
	nation, index int
	pick          pick
}

type pick int

const (
	byIndex pick = iota
	theLeader
	everyReplica
)

// Replica picks one replica of a nation.
func Replica(nation, replica int) Target { return Target{wire.Replica, nation, replica, byIndex} }

// Leader picks the replica that leads a nation at the time of the fault.
func Leader(nation int) Target { return Target{wire.Replica, nation, 0, theLeader} }

// AllReplicas picks a nation's whole control node.
func AllReplicas(nation int) Target { return Target{wire.Replica, nation, 0, everyReplica} }

// Station picks a ground station.
func Station(station int) Target { return Target{wire.Station, 0, station, byIndex} }

// Satellite picks a satellite, which must have a process to itself.
func Satellite(satellite int) Target { return Target{wire.Satellite, 0, satellite, byIndex} }

// Identity names the process, for a target that picks one by its number.
func (t Target) Identity() wire.Identity {
	return wire.Identity{Role: t.role, Nation: t.nation, Index: t.index}
}

// Runs reports whether a process is one of this machine's.
func (a *Accord) Runs(t Target) bool { return a.hosts[t.Identity()] != nil }

// Resolve returns the processes that a target picks now.
func (a *Accord) Resolve(ctx context.Context, t Target) ([]Target, error) {
	host, ok := a.hosts[t.Identity()]
	switch {
	case !ok:
		return nil, fmt.Errorf("the Accord has no %v", t.Identity())
	case len(host.hosted) > 1:
		return nil, fmt.Errorf("%v shares its process with others, and a fault would strike them all", t.Identity())
	case t.pick == theLeader:
		leader, err := a.LeaderOf(ctx, t.nation)
		if err != nil {
			return nil, err
		}
		return []Target{Replica(t.nation, leader)}, nil
	case t.pick == everyReplica:
		var all []Target
		for replica := range a.Charter.Nations[t.nation].Replicas {
			all = append(all, Replica(t.nation, replica))
		}
		return all, nil
	}
	return []Target{t}, nil
}

// Describe names one of the Accord's processes as people know it.
func (a *Accord) Describe(id wire.Identity) string {
	switch id.Role {
	case wire.Replica:
		return fmt.Sprintf("replica %d of %s", id.Index, a.Charter.Nations[id.Nation].Name)
	case wire.Station:
		return fmt.Sprintf("%v (%s)", id, a.Edition().Station(id.Index).Name)
	}
	return id.String()
}
