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

func (c *Computer) reached(o *owner) int64 {
	return o.vouch.reached + atLeast(c.watch.uptimeS-o.vouch.uptimeS)
}

// vouchForLaunch takes the word of whoever launches a satellite that its clock is
// right just then, as it does that the satellite has never flown.
func (c *Computer) vouchForLaunch() {
	for i := range c.owners {
		c.owners[i].vouch.reached = c.watch.bootS
	}
}

// takeTime counts a segment for no more than our own clock shows, so that an owner
// whose clock was once ahead has not vouched for the future.
func (c *Computer) takeTime(o *owner, s *msg.Segment) {
	if written := min(s.Written, c.watch.clockS); written > c.reached(o) {
		o.vouch = vouch{written, c.watch.uptimeS}
	}
	if s.Boot == c.boot {
		o.leewayS = max(o.leewayS, min(s.LeewayS, c.config.Charter.HorizonS))
	}
}

func (c *Computer) vouchedFor(o *order) bool {
	owner := &c.owners[o.Nation]
	return o.Start <= c.reached(owner)+msg.LeastLeewayS+owner.leewayS
}

// wantsTime asks for a fresh segment while half of the leeway is still left.
func (c *Computer) wantsTime(nation int) bool {
	owner := &c.owners[nation]
	return c.watch.clockS > c.reached(owner)+(msg.LeastLeewayS+owner.leewayS)/2
}
