package onboard

import "accord.example/boreal/internal/world/msg"

// An owner whose machines' clocks are ahead of its time can't tell a leap of theirs from a freeze of its own. So
// its ceiling, and its word on how far earlier boots can have got, allow for both. A boot that has no ceiling from
// before that doubt could then run nothing for it.
//
// But the satellite hears the other owners, even if this one doesn't. If a majority's ceilings agree with the owner's
// time, that has lost none, and the doubt is left out. The owner's own ceiling is no part of that majority, since it is too high.

// An undoubted is what an owner's bounds would be without its doubt. The zero value is none.
type undoubted struct {
	ceiling ceiling
	bootsTo int64
}

func undoubtedIn(s *msg.Segment) undoubted {
	if s.UndoubtedBootsTo <= 0 || s.ReportedDoubtS <= 0 || s.ReportedBy <= s.ReportedDoubtS {
		return undoubted{}
	}
	return undoubted{ceiling{min(s.ReportedBy-s.ReportedDoubtS, lastTime), s.ReportedWatchS}, min(s.UndoubtedBootsTo, lastTime)}
}

// endDoubts lowers the bounds of each owner whose time a majority bears out.
func (c *Computer) endDoubts() {
	uptimeS, notAfter := c.watch.uptimeS, c.notAfter()
	for nation := range c.owners {
		l := c.currentLane(nation)
		own := l.undoubted.ceiling
		if own.time == 0 || !l.heard || max(own.at(uptimeS)-notAfter, notAfter-own.at(uptimeS)) > msg.LeastLeewayS+l.leewayS {
			continue
		}
		latest := max(own.at(uptimeS), notAfter)
		if latest < c.latest(l) {
			l.ceiling = ceiling{latest, uptimeS}
		}
		laterS := latest - atLeast(uptimeS) - (own.time - own.uptimeS) // than the owner has dated this boot
		l.earlierBootsTo, l.undoubted = min(l.earlierBootsTo, l.undoubted.bootsTo+laterS), undoubted{}
	}
}
