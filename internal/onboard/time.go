package onboard

import "accord.example/boreal/internal/msg"

// A satellite's clock says when to start a command, but is not trusted to. If it
// were ahead, a command would run early, and after a lost disk its owner would
// take the window for one still to come, and send it again.
//
// So each owner vouches for the time. A segment was written before it came, so the
// owner's clock has reached at least what it says, and what has elapsed on board
// since. Delay and replay only make that less. A command starts only within the
// owner's leeway of that, and the owner keeps a later boot off all that an earlier
// one could so have reached.

// driftDivisor allows for an oscillator that gains one part in so many.
const driftDivisor = 10_000

// atLeast is how much time has surely passed, when so much was measured.
func atLeast(measuredS int64) int64 { return measuredS - measuredS/driftDivisor }

// A watch tells the time since the boot from the clock, which may be set.
type watch struct{ bootS, clockS, uptimeS int64 }

func (w *watch) read(m Moment) { w.clockS, w.uptimeS = m.Now, max(w.uptimeS, m.Now-m.SetS-w.bootS) }

// A vouch is a time that an owner's clock had reached at some uptime.
type vouch struct{ reached, uptimeS int64 }

func (v vouch) at(uptimeS int64) int64 { return v.reached + atLeast(uptimeS-v.uptimeS) }

func (c *Computer) reached(l *lane) int64 {
	return max(l.vouch.at(c.watch.uptimeS), c.launch.at(c.watch.uptimeS))
}

// vouchForLaunch takes the word of whoever launches a satellite that its clock is
// right just then, as it does that the satellite has never flown.
func (c *Computer) vouchForLaunch() { c.launch.reached = c.watch.bootS }

// takeTime counts a segment for no more than our own clock shows, so that an owner
// whose clock was once ahead has not vouched for the future. It counts under the
// segment's mandate alone: a later one can't know what a thief of this key allowed.
func (c *Computer) takeTime(s *msg.Segment) {
	l := c.owners[s.Nation].lane(s.Mandate)
	if written := min(s.Written, c.watch.clockS); written > c.reached(l) {
		l.vouch = vouch{written, c.watch.uptimeS}
	}
	if s.Boot == c.boot {
		l.leewayS = max(l.leewayS, min(s.LeewayS, c.config.Charter.HorizonS))
	}
}

func (c *Computer) vouchedFor(o *order) bool {
	l := c.laneOf(o)
	return o.Start <= c.reached(l)+msg.LeastLeewayS+l.leewayS
}

// wantsTime asks for a fresh segment while half of the leeway is still left.
func (c *Computer) wantsTime(nation int) bool {
	current, _ := c.mandates.Current(nation, c.config.Satellite)
	l := c.owners[nation].lane(current)
	return c.watch.clockS > c.reached(l)+(msg.LeastLeewayS+l.leewayS)/2
}
