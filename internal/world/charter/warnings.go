package charter

import (
	"fmt"
	"slices"
	"time"
)

// staleAfter is about when a real satellite has drifted from its elements by
// enough to matter to a pass.
const staleAfter = 30 * 24 * time.Hour

// Warnings lists what a valid charter allows but its nations are unlikely to want.
func (c *Charter) Warnings() (warnings []string) {
	var unaddressed, stale int
	for i, nation := range c.Nations {
		if !slices.ContainsFunc(c.Stations, func(s Station) bool { return s.Nation == i && s.HasAntenna() }) {
			warnings = append(warnings, nation.Name+" has no station, so it can task nothing while it is cut off")
		}
		if c.SmallShares != Pieces && small(Imaging, nation.Share, c.dealt().totalShares) {
			warnings = append(warnings, nation.Name+"'s share is spread so thinly that it can task little while it is cut off; a new charter can have `small_shares: pieces`")
		}
		for _, replica := range nation.Replicas {
			if replica.Address == "" || replica.API == "" {
				unaddressed++
			}
		}
	}
	for _, station := range c.Stations {
		if station.Address == "" {
			unaddressed++
		}
	}
	for _, satellite := range c.Satellites {
		if satellite.Address == "" {
			unaddressed++
		}
		if c.Start.Sub(satellite.Orbit.Epoch).Abs() > staleAfter {
			stale++
		}
	}
	if unaddressed > 0 {
		warnings = append(warnings, fmt.Sprintf("%d of the processes lack an address, and can't be reached until they have one", unaddressed))
	}
	if stale > 0 {
		warnings = append(warnings, fmt.Sprintf("%d of the orbits have an epoch over 30 days from the start, so real passes would differ", stale))
	}
	return warnings
}
