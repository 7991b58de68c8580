package mirror

import (
	"maps"
	"slices"

	"accord.example/boreal/internal/world/msg"
)

// acknowledged are the states of an open claim that has its place in a lane.
var acknowledged = []msg.State{msg.State_ACCEPTED, msg.State_SEALED, msg.State_ON_BOARD}

// LaneEnds returns, by satellite, the end of a nation's last acknowledged window. One that has passed may be left out.
// It may read all the nation's open claims and wait for the store, so no order should wait for its caller.
func (m *Mirror) LaneEnds(nation int) map[int]int64 {
	sh := m.shelves[nation]
	sh.writing.Lock()
	defer sh.writing.Unlock()
	if sh.laneEnds == nil {
		sh.laneEnds = map[int]int64{}
		for _, claim := range m.search(sh.nation, Query{States: acknowledged}) {
			if claim != nil {
				sh.moveLane(claim)
			}
		}
	}
	return maps.Clone(sh.laneEnds)
}

// moveLane keeps the cache of lanes' ends true, or drops it if a lane has lost its last order.
func (sh *shelf) moveLane(c *msg.Claim) {
	switch satellite, end := int(c.Satellite), c.Start+c.DurationS; {
	case sh.laneEnds == nil:
	case slices.Contains(acknowledged, c.State):
		sh.laneEnds[satellite] = max(sh.laneEnds[satellite], end)
	case !c.State.Claims() && end == sh.laneEnds[satellite]:
		sh.laneEnds = nil
	}
}
