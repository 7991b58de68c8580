package onboard

import "accord.example/boreal/internal/world/msg"

// An owner that finds its machines' clocks ahead of its ledger can't tell whether they leapt or it was frozen. It reports
// the difference as its clock error, and adds that to the two bounds that it gives a satellite: the latest that the time can be
// (its ceiling), and how far the satellite's earlier boots can have got. A boot that has only such bounds could run nothing for it.
//
// But the satellite hears the other owners too. If a majority's ceilings agree with the owner's time, the owner lost no time,
// and the satellite takes the error off both bounds. The owner's own ceiling is no part of that majority, since it is too high.

// A soundClock is what an owner's bounds would be with no clock error. The zero value is none.
type soundClock struct {
	ceiling ceiling
	bootsTo int64
}

func soundClockIn(s *msg.Segment) soundClock {
	if s.SoundClockBootsTo <= 0 || s.ReportedClockErrorS <= 0 || s.ReportedBy <= s.ReportedClockErrorS {
		return soundClock{}
	}
	return soundClock{ceiling{min(s.ReportedBy-s.ReportedClockErrorS, lastTime), s.ReportedWatchS}, min(s.SoundClockBootsTo, lastTime)}
}

// dropClockErrors lowers the bounds of each owner whose time a majority bears out.
func (c *Computer) dropClockErrors() {
	uptimeS, notAfter := c.watch.uptimeS, c.notAfter()
	for nation := range c.owners {
		l := c.currentLane(nation)
		own := l.soundClock.ceiling
		if own.time == 0 || !l.heard || max(own.at(uptimeS)-notAfter, notAfter-own.at(uptimeS)) > msg.LeastLeewayS+l.leewayS {
			continue
		}
		latest := max(own.at(uptimeS), notAfter)
		if latest < c.latest(l) {
			l.ceiling = ceiling{latest, uptimeS}
		}
		laterS := latest - atLeast(uptimeS) - (own.time - own.uptimeS) // than the owner has dated this boot
		l.earlierBootsTo, l.soundClock = min(l.earlierBootsTo, l.soundClock.bootsTo+laterS), soundClock{}
	}
}
