package onboard

import "accord.example/boreal/internal/world/msg"

// A boot may start with a clock that is ahead by less than the leeway, and would then start orders that much early. Stations
// set it right only once those of most nations have had contacts. But the owners' ceilings can come in one contact. So the
// clock is held back to what a majority of those allow.
//
// It is never put forward: a clock that is too late runs nothing twice, and one that is too early may. And the holding back
// ends for good once the clock is set. Stations follow a satellite that was frozen, and its ceilings don't.

// roundingS is how far whole seconds can put a true clock above the ceilings.
const roundingS = 2

// steered is a moment by the clock as the owners have corrected it. Leap seconds, however many, are no setting of the clock.
func (c *Computer) steered(m Moment) Moment {
	stepS := m.SetS - c.ownSetS
	c.ownSetS = m.SetS
	if c.clockWasSet = c.clockWasSet || !m.Slipped && max(stepS, -stepS) > roundingS; c.clockWasSet {
		c.heldBackS = 0
	}
	m.Now, m.SetS = m.Now-c.heldBackS, m.SetS-c.heldBackS
	return m
}

// steer corrects the clock. A launch's is trusted, and a larger error is left to the stations.
func (c *Computer) steer() {
	own := Moment{Now: c.watch.clockS + c.heldBackS, SetS: c.watch.setS + c.heldBackS}
	aheadS := max(own.Now-c.byMajority(c.surelyLatest), 0)
	if c.boot == Launch || c.clockWasSet || aheadS > msg.LeastLeewayS || max(aheadS-c.heldBackS, c.heldBackS-aheadS) <= roundingS {
		return
	}
	if at, ok := c.Next(); ok && at-c.heldBackS <= own.Now-aheadS || c.running != nil && aheadS < c.heldBackS {
		return // letting the clock go on now would step over a start, or bring one forward into the order that is running
	}
	c.heldBackS = aheadS
	c.advance(own)
}

// surelyLatest leaves out a ceiling that a slow uplink may have made too low. It would hold back a clock that is right.
func (c *Computer) surelyLatest(l *lane) int64 {
	if l.lowCeiling {
		return lastTime
	}
	return c.latest(l)
}
