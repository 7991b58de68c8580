package node

import (
	"errors"
	"testing"
)

func TestAnUpgradeWaitsForTheStationsThatARestartNeeds(t *testing.T) {
	inVirtualTime(t, 2, 1, func(a *virtualAccord) {
		n := a.nodes[0][0]
		a.hosts[n].lost.Store(a.charter.Stations[0].Address)
		if err := n.Upgrade(a.Context(), 0, "admin"); !errors.Is(err, ErrStationsMissing) || !n.machine.stage.Load().Open() {
			a.Fatalf("with its station silent it got %v, and the stage is %v", err, n.machine.stage.Load())
		}
		a.hosts[n].lost.Store("")
		if err := n.Upgrade(a.Context(), 0, "admin"); !n.machine.stage.Load().Drained {
			a.Errorf("with its station back it was not drained: %v", err)
		}
	})
}
