package onboard

import "slices"

// A segment can be dated later than both the clock on board and its owner's earlier ceiling allow. Either the satellite was
// frozen, or the owner's clock has gone ahead, and nothing that the owner says can tell the two apart. So the ceiling rises
// at once, which stops the owner's orders, and the satellite asks every other owner for the time.
//
// A freeze would show in their answers, since those are to reports that were written after the segment came. So the ceiling
// goes down to what a majority has answered. It never goes below the owner's earlier ceiling: on a satellite that has lost
// no time, no majority can make an order run late.

// A dispute lasts from such a segment until the owner's ceiling agrees with the clock again.
type dispute struct {
	earlier ceiling // the later of the clock and the owner's ceiling, as they stood before. It is zero once the dispute is over
	fromS   int64   // every report of this uptime or a later one was written after the owner's last such segment came
}

func (d dispute) open() bool { return d.earlier.time != 0 }

// openDispute is given the time at which a segment was written, before that raises the ceiling.
func (c *Computer) openDispute(l *lane, written int64) {
	uptimeS, earlier := c.watch.uptimeS, l.dispute.earlier
	if !l.dispute.open() {
		earlier = ceiling{max(c.latest(l), c.watch.clockS), uptimeS}
	}
	if written <= earlier.at(uptimeS)+roundingS {
		return
	}
	l.dispute = dispute{earlier, uptimeS}
	if slices.ContainsFunc(c.owners, func(o owner) bool { return o.reportedS == uptimeS }) {
		l.dispute.fromS++
	}
}

// settleDisputes lowers each disputed ceiling as far as a majority's answers allow.
func (c *Computer) settleDisputes() {
	uptimeS := c.watch.uptimeS
	for nation := range c.owners {
		l := c.currentLane(nation)
		if !l.dispute.open() {
			continue
		}
		answered := c.byMajority(func(other *lane) int64 {
			if other == l || other.answeredS < l.dispute.fromS {
				return lastTime
			}
			return max(ceiling{other.answeredBy, other.answeredS}.at(uptimeS), c.latest(other))
		})
		if latest := max(answered, l.dispute.earlier.at(uptimeS)); latest < c.latest(l) {
			l.ceiling, l.lowCeiling = ceiling{latest, uptimeS}, false
		}
		if !c.farAheadOfClock(l, c.latest(l)) {
			l.dispute.earlier = ceiling{}
		}
	}
}

// awaitedInDispute reports whether another owner's dispute lacks this one's answer, and this contact has yet to ask for it.
// An owner whose own time has been disputed in this contact is not asked: two such would renew each other's disputes with every answer.
func (c *Computer) awaitedInDispute(nation int) bool {
	l, reportedS := c.currentLane(nation), c.owners[nation].reportedS
	if l.dispute.fromS > c.hailedS {
		return false
	}
	for other := range c.owners {
		if d := c.currentLane(other).dispute; other != nation && d.open() && l.answeredS < d.fromS && reportedS < max(d.fromS, c.hailedS) {
			return true
		}
	}
	return false
}

// insists reports whether a disputed owner has answered in this contact. Each further answer would only begin the dispute again.
func (c *Computer) insists(l *lane) bool { return l.dispute.open() && l.answeredS > c.hailedS }
