package pilot

import (
	"maps"
	"slices"
	"strings"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

// An Offer is what a file of elements has for one satellite.
type Offer struct {
	Satellite int
	Elements  orbit.Elements
	Err       error // of an entry for it that can't be read, and may be its newest
}

// Match finds the fleet's satellites in a file, and counts the entries that are for none. An entry is for the satellite that
// has any name which a charter would give it, in any case. Of several for one, the newest counts that is not too far ahead.
func Match(c *charter.Charter, entries []orbit.Entry, now int64) (offers []Offer, unknown int) {
	byName, best := map[string]int{}, map[int]orbit.Elements{}
	for i, satellite := range c.Satellites {
		byName[strings.ToLower(satellite.Name)] = i
	}
	rank := func(e orbit.Elements) int64 {
		if e.Epoch.Unix() > now+MaxAheadS {
			return 0
		}
		return e.Epoch.UnixMicro()
	}
	unread := map[int]error{}
	for _, entry := range entries {
		name := orbit.KnownAs(entry, byName)
		if name == "" {
			unknown++
			continue
		}
		satellite := byName[name]
		if entry.Err != nil {
			unread[satellite] = entry.Err
		}
		if had, again := best[satellite]; !again || rank(entry.Elements) >= rank(had) {
			best[satellite] = entry.Elements
		}
	}
	for _, satellite := range slices.Sorted(maps.Keys(best)) {
		offers = append(offers, Offer{satellite, best[satellite], unread[satellite]})
	}
	return offers, unknown
}
