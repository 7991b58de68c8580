package onboard

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A satellite's clock says when to start a command, but it is not trusted alone. If it were
// ahead, a command would run early. If the disk were then lost, the owner would think that the
// window was still to come, and would send the command to run a second time.
//
// So each owner vouches for the time. A segment says when it was written, and it was written
// before it arrived. So the owner's clock shows at least that time, plus the time that has
// elapsed on board since. A segment that is delayed or replayed only makes this bound earlier,
// which is safe. A command starts only if its window opens no more than the owner's leeway
// after the bound. The owner can thus work out the latest command that an earlier boot may have
// run, and it tells each later boot to run nothing up to there.
//
// That fails if the owner loses count of the time, and starts again from clocks that are behind. So
// its segments name the last such gap, and reports say what lead the time on board has over its new one.
//
// If the clock were behind, a command would run late. So the owner bounds the time from above
// too. A segment says by when the owner had some report of this boot's, which was written before
// it arrived. So it is at most that time, plus what has elapsed on board since the report. A delay
// only makes this bound later. A command starts only if the bound is no more than the leeway
// after its window opens. dispute.go lowers a bound that a wrong clock of the owner's has raised.

// driftDivisor allows for an oscillator that gains one part in so many.
const driftDivisor = 10_000

// lastTime is far from overflow.
const lastTime = 1 << 40

// atLeast is how much time has surely passed, when so much was measured.
func atLeast(measuredS int64) int64 { return measuredS - measuredS/driftDivisor }

// A watch measures the time since the boot. It leaves out the jumps of a clock that has been
// set.
type watch struct{ bootS, clockS, setS, uptimeS int64 }

func (w *watch) read(m Moment) {
	w.clockS, w.setS, w.uptimeS = m.Now, m.SetS, max(w.uptimeS, w.uptimeAt(m.Now, m))
}

// clockAt is what the clock will show at some uptime, unless it is set again.
func (w *watch) clockAt(uptimeS int64) int64 { return w.bootS + w.setS + uptimeS }

// uptimeAt is the uptime at which the clock, as it is set at some moment, shows a time.
func (w *watch) uptimeAt(time int64, m Moment) int64 { return time - m.SetS - w.bootS }

// A vouch is a time that an owner's clock had reached at some uptime.
type vouch struct{ reached, uptimeS int64 }

func (v vouch) at(uptimeS int64) int64 { return v.reached + atLeast(uptimeS-v.uptimeS) }

// reached is a time that the lane's owner's clock has surely reached by now.
func (c *Computer) reached(l *lane) int64 { return l.vouch.at(c.watch.uptimeS) }

// floor is reached, but not cut down to the clock on board, so that it can show that clock to be behind.
func (c *Computer) floor(l *lane) int64 {
	return min(max(c.reached(l), l.sinceGap.at(c.watch.uptimeS)), c.latest(l))
}

// A ceiling is a time that had not passed at some uptime. The zero value bounds nothing.
type ceiling struct{ time, uptimeS int64 }

func (c ceiling) at(uptimeS int64) int64 {
	if c.time == 0 {
		return lastTime
	}
	measuredS := uptimeS - c.uptimeS
	return c.time + measuredS + measuredS/driftDivisor
}

// latest is the latest that it can be now, by the word of the lane's owner.
func (c *Computer) latest(l *lane) int64 { return l.ceiling.at(c.watch.uptimeS) }

// takeTime notes the time and the leeway that a segment vouches for.
//
// The time counts only up to what our own clock shows. Otherwise an owner whose clock was once
// ahead would have vouched for the future. Both count only for the segment's own mandate,
// because a later mandate can't know what a thief of this one's key has allowed. See reachedByFormerKeys for the exception.
func (c *Computer) takeTime(s *msg.Segment) {
	l := c.owners[s.Nation].lane(s.Mandate)
	if s.Era > l.era { // the owner has taken back the times that it gave before
		l.era, l.vouch = s.Era, vouch{}
	} else if s.Era < l.era {
		return
	}
	l.heardS = c.watch.uptimeS
	if written := min(s.Written, c.watch.clockS); written > c.reached(l) {
		l.vouch = vouch{written, c.watch.uptimeS}
	}
	if written := min(max(s.Written, 0), lastTime); s.Gap > l.gap || s.Gap == l.gap && written > l.sinceGap.at(c.watch.uptimeS) {
		l.gap, l.sinceGap = s.Gap, vouch{written, c.watch.uptimeS}
	}
	if s.Boot == c.boot {
		l.leewayS = max(l.leewayS, min(s.LeewayS, c.config.Charter.HorizonS))
		c.takeCeiling(l, s)
	}
}

// A lead is the most by which an owner's orders can be vouched for beyond its own time, since a gap in that.
type lead struct {
	gap     uint64
	seconds int64
}

func (c *Computer) lead(nation int) lead {
	current := c.currentLane(nation)
	ahead := lead{gap: current.gap}
	if ahead.gap > 0 {
		for _, l := range c.owners[nation].lanes {
			ahead.seconds = max(ahead.seconds, c.reached(l)-current.sinceGap.at(c.watch.uptimeS))
		}
	}
	return ahead
}

// takeCeiling keeps the lowest bound that the owner has given, unless the segment was written later
// than that. A segment that answers an older report than some other has is passed over. So once the
// owner has set a wrong clock right and answered again, no replay brings the wrong time back.
func (c *Computer) takeCeiling(l *lane, s *msg.Segment) {
	uptimeS := c.watch.uptimeS
	if s.ReportedWatchS < l.answeredS || s.ReportedWatchS > uptimeS {
		return
	}
	l.answeredS, l.answeredBy, l.soundClock = s.ReportedWatchS, min(max(s.ReportedBy, 0), lastTime), soundClockIn(s)
	if s.ReportedWatchS >= c.owners[s.Nation].wholeFromS {
		l.answeredWholeS = s.ReportedWatchS
	}
	reported := ceiling{min(s.ReportedBy, lastTime), s.ReportedWatchS}
	if s.ReportedClockErrorS > 0 && c.hasKeptPace(l, ceiling{s.ReportedBy - s.ReportedClockErrorS, s.ReportedWatchS}) {
		reported.time = min(s.ReportedBy-s.ReportedClockErrorS, lastTime)
	}
	if l.ifFrozen.time != 0 && reported.time > 0 && reported.uptimeS > l.ifFrozen.uptimeS {
		if l.ifFrozen.at(uptimeS) > c.latest(l) {
			l.ceiling = l.ifFrozen // which the report's then lowers, as far as it shows that there was no freeze
		}
		l.ifFrozen = ceiling{}
	}
	if reported.time > 0 && reported.at(uptimeS) < c.latest(l) {
		l.ceiling, l.lowCeiling = reported, false
	}
	c.openDispute(l, min(s.Written, lastTime))
	if latest := c.latest(l); s.Written > latest || latest == lastTime {
		l.ceiling = ceiling{min(max(s.Written, 0), lastTime), uptimeS}
		l.lowCeiling = l.lowCeiling || s.Written > latest+roundingS || latest == lastTime // rounding alone leaves it a true one
	}
}

// suspectFreeze follows a step forward of the clock. That may make up for a freeze, which the uptime lacks, and which has left
// every ceiling too low. So it counts as the time, even if the clock goes back, until the owner has answered a later report.
func (c *Computer) suspectFreeze(clock ceiling) {
	for i := range c.owners {
		for _, l := range c.owners[i].lanes {
			if l.ifFrozen.time == 0 {
				l.ifFrozen = clock
			}
			l.ifFrozen = ceiling{max(clock.time, l.ifFrozen.at(clock.uptimeS)), clock.uptimeS}
		}
	}
}

// latestIfFrozen is latest, or what it would be if the clock's last steps forward were right.
func (c *Computer) latestIfFrozen(l *lane) int64 {
	if l.ifFrozen.time == 0 {
		return c.latest(l)
	}
	return max(c.latest(l), l.ifFrozen.at(c.watch.uptimeS))
}

// hasKeptPace reports whether an owner's time has gone on from its last ceiling as fast as this boot's
// uptime, give or take drift. It may doubt that time, but the uptime shows that it has lost none.
func (c *Computer) hasKeptPace(l *lane, next ceiling) bool {
	last := l.ceiling
	return last.time != 0 && next.uptimeS >= last.uptimeS && next.time >= last.time+atLeast(next.uptimeS-last.uptimeS)
}

// vouchedFor reports whether, by its owner's word, an order's window opens within the leeway of now.
// The clock too can show that it is later, since a freeze leaves the ceiling too low.
// So can the owner's present key, if the order goes by an earlier one's word.
func (c *Computer) vouchedFor(o *order) bool {
	l := c.timeLane(o)
	leewayS := msg.LeastLeewayS + l.leewayS
	if c.tooLate(l, o) || c.floor(c.currentLane(o.Nation)) > o.Start+leewayS {
		return false
	}
	return !c.tooEarly(l, o) || o.Start <= c.reachedByFormerKeys(o.Nation, l.era)+leewayS
}

func (c *Computer) vouches(l *lane, o *order) bool { return !c.tooLate(l, o) && !c.tooEarly(l, o) }

func (c *Computer) tooEarly(l *lane, o *order) bool {
	return o.Start > c.reached(l)+msg.LeastLeewayS+l.leewayS
}

func (c *Computer) tooLate(l *lane, o *order) bool {
	return max(c.latestIfFrozen(l), c.watch.clockS) > o.Start+msg.LeastLeewayS+l.leewayS
}

// wantsTime reports whether to ask an owner for a fresh segment. It does so once our clock is
// off either of the owner's bounds by half of the leeway, or an old segment makes the lead seem that long.
// It asks sooner if the floor is so far back that the owner would soon doubt the time of a run.
func (c *Computer) wantsTime(nation int) bool {
	l := c.currentLane(nation)
	halfS := l.halfLeewayS()
	return c.watch.clockS > c.reached(l)+halfS || c.farAheadOfClock(l, c.latestIfFrozen(l)) && !c.insists(l) || c.lead(nation).seconds > halfS ||
		l.leewayS > 0 && c.watch.clockS >= c.floor(l)+l.leewayS || c.awaitedInDispute(nation)
}

// farAheadOfClock reports whether a time is over half of an owner's leeway later than the clock.
func (c *Computer) farAheadOfClock(l *lane, time int64) bool {
	return time > c.watch.clockS+l.halfLeewayS()
}

func (l *lane) halfLeewayS() int64 { return (msg.LeastLeewayS + l.leewayS) / 2 }

// notAfter is a time that has not passed, by the word of a majority of the owners. It is lastTime
// until so many have given theirs.
func (c *Computer) notAfter() int64 { return c.byMajority(c.latest) }

func (c *Computer) byMajority(bound func(*lane) int64) int64 {
	latest := make([]int64, len(c.owners))
	for nation := range c.owners {
		latest[nation] = bound(c.currentLane(nation))
	}
	slices.Sort(latest)
	return latest[c.config.Charter.Majority()-1]
}

// notBefore is a time that has passed, by the word of a majority of the owners. Their ceilings would
// not do for that, since a station can raise those by holding back a report.
func (c *Computer) notBefore() int64 { return c.reachedByMajority(c.reached) }

func (c *Computer) reachedByMajority(bound func(*lane) int64) int64 {
	return -c.byMajority(func(l *lane) int64 { return -bound(l) })
}

// mayGoBack reports whether the clock has been set back, and too few owners have been heard to bear that out.
func (c *Computer) mayGoBack() bool { return c.watch.clockS < c.now && c.notAfter() == lastTime }

// wantsCommands reports whether an owner's commands came while the time might go back, and can be judged now.
// The owner is then told once that it has not been heard, and so sends them again before the contact ends.
func (c *Computer) wantsCommands(nation int) bool { return c.owners[nation].putOff && !c.mayGoBack() }

// keepTime moves the time on board with the clock. It follows a clock that is set back only as far
// as most owners bear that out, since stations can set the clock and they sign nothing.
//
// Going back runs nothing twice. This boot has the outcome of all that it ran, or knows that it
// has dropped it, and each owner says how far earlier boots can have got.
func (c *Computer) keepTime() {
	if c.watch.clockS >= c.now {
		c.now = c.watch.clockS
		return
	}
	now := max(c.watch.clockS, c.notAfter())
	if now >= c.now {
		return
	}
	// Nothing that was dated by the wrong time may outlast it.
	c.now, c.bootedAt = now, min(c.bootedAt, now-c.watch.uptimeS)
	c.lastWritten, c.compactedHour = min(c.lastWritten, now), min(c.compactedHour, now/escrow.HourS)
	c.hardware.ChargedTo = min(c.hardware.ChargedTo, now)
	c.recorder.setBack(now)
	for i := range c.owners {
		for _, l := range c.owners[i].lanes {
			if c.reached(l) > now {
				l.vouch = vouch{now, c.watch.uptimeS}
			}
		}
	}
}
