package wire

import (
	"slices"

	"accord.example/boreal/internal/world/charter"
)

// Quorum returns the stations that count for a nation, and how many of them must have flushed a change before the nation tells
// anyone of it. They are its keepers that have an address. A nation with no such station needs none.
func Quorum(c *charter.Charter, nation int) (stations []Identity, needed int) {
	stations, _ = Keepers(c, nation)
	stations = slices.DeleteFunc(stations, func(id Identity) bool { return c.Station(id.Index).Address == "" })
	return stations, min(len(stations)/2+1, len(stations))
}
