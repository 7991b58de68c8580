package onboard

import "accord.example/boreal/internal/world/msg"

// A clock that is off by less than the leeway would start orders that much early or late. Stations set it right only once
// those of most nations have had contacts, but the owners' signed times can all come in one contact, and the uptime carries
// them on. So windows are kept by the clock plus a correction, which holds it between a majority's floor and ceiling.
//
// The correction is at most the least leeway, so it can start nothing that an owner doesn't allow for after a restart.
// It holds back no clock that has been set: stations follow a satellite that was frozen, and its ceilings don't.

// roundingS is how far whole seconds can put a true clock outside the owners' bounds.
const roundingS = 2

// steered is a moment by the clock as the owners have corrected it. Leap seconds, however many, are no setting of the clock.
func (c *Computer) steered(m Moment) Moment {
	stepS := m.SetS - c.ownSetS
	c.ownSetS = m.SetS
	if !m.Slipped && abs(stepS) > roundingS {
		c.clockWasSet, c.correctionS = true, 0
	} else if stepS > 0 && c.correctionS > 0 { // the clock is catching up by itself
		c.correctionS = max(c.correctionS-stepS, 0)
	}
	m.Now, m.SetS = m.Now+c.correctionS, m.SetS+c.correctionS
	return m
}

// steer corrects the clock. A larger error is left to the stations.
func (c *Computer) steer() {
	own := Moment{Now: c.watch.clockS - c.correctionS, SetS: c.watch.setS - c.correctionS}
	right := own.Now
	if !c.clockWasSet {
		right = min(right, c.byMajority(c.surelyLatest))
	}
	right = max(right, c.reachedByMajority(c.floor))
	if abs(right-own.Now) > msg.LeastLeewayS || abs(right-c.watch.clockS) <= roundingS {
		return
	}
	if at, ok := c.Next(); ok && at+c.correctionS <= right || c.running != nil && right > c.watch.clockS {
		return // that would step over a start, or bring one forward into the order that is running
	}
	c.correctionS = right - own.Now
	c.advance(own)
}

// surelyLatest leaves out a ceiling that a slow uplink may have made too low. It would hold back a clock that is right.
func (c *Computer) surelyLatest(l *lane) int64 {
	if l.lowCeiling {
		return lastTime
	}
	return c.latest(l)
}

func abs(s int64) int64 { return max(s, -s) }
