package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/wire"
)

// lastRetellAfter is the pause before the last call at a former address. The pauses double, so the calls go on for about twice as long.
const lastRetellAfter = 24 * time.Hour

// tellMovedStations passes the roster to the former address of each own station that moves or is removed, until ctx ends. A process that was
// left running there has an old copy, and would vouch for disks from before the move. Once told, it sends them to the new address.
func (n *Node) tellMovedStations(ctx context.Context) {
	var telling sync.WaitGroup
	defer telling.Wait()
	last := n.endpoint.Charter()
	clock.Every(ctx, rostersEvery, func() {
		was := last
		if last = n.endpoint.Charter(); last == was {
			return
		}
		present := keeperset.Stations(last, n.Nation())
		for _, number := range keeperset.Stations(was, n.Nation()) {
			station := wire.Identity{Role: wire.Station, Nation: n.Nation(), Index: int(number)}
			if slices.Contains(present, number) && last.Station(station.Index).Address == was.Station(station.Index).Address {
				continue
			}
			telling.Go(func() {
				for pause := time.Second; n.endpoint.TellFormer(ctx, station, was) != nil && pause < lastRetellAfter && clock.Pause(ctx, pause); {
					pause *= 2
				}
			})
		}
	})
}
