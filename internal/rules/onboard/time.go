package onboard

import "accord.example/boreal/internal/world/msg"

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

// driftDivisor allows for an oscillator that gains one part in so many.
const driftDivisor = 10_000

// atLeast is how much time has surely passed, when so much was measured.
func atLeast(measuredS int64) int64 { return measuredS - measuredS/driftDivisor }

// A stopwatch measures the time since the boot. It leaves out the jumps of a clock that has been set.
type stopwatch struct{ bootS, clockS, uptimeS int64 }

func (w *stopwatch) read(m Moment) { w.clockS, w.uptimeS = m.Now, max(w.uptimeS, m.Now-m.SetS-w.bootS) }

// A timeBound says that an owner's clock had reached some time by some uptime.
type timeBound struct{ reached, uptimeS int64 }

func (v timeBound) at(uptimeS int64) int64 { return v.reached + atLeast(uptimeS-v.uptimeS) }

// reached is a time that the lane's owner's clock has surely reached by now.
func (c *Computer) reached(l *lane) int64 {
	return max(l.vouched.at(c.stopwatch.uptimeS), c.launch.at(c.stopwatch.uptimeS))
}

// vouchForLaunch trusts the satellite's own clock, this once. Whoever launches a satellite
// promises that its clock is right, and that it has never flown.
func (c *Computer) vouchForLaunch() { c.launch.reached = c.stopwatch.bootS }

// takeTime notes the time and the leeway that a segment vouches for.
//
// The time counts only up to what our own clock shows. Otherwise an owner whose clock was once ahead would have
// vouched for the future. Both apply only to the segment's own mandate, because a later mandate can't know what a
// thief of this one's key has allowed.
func (c *Computer) takeTime(s *msg.Segment) {
	l := c.owners[s.Nation].lane(s.Mandate)
	if s.Era > l.era { // the owner has taken back the times that it gave before
		l.era, l.vouched = s.Era, timeBound{}
	}
	if written := min(s.Written, c.stopwatch.clockS); written > c.reached(l) {
		l.vouched = timeBound{written, c.stopwatch.uptimeS}
	}
	if s.Boot == c.boot {
		l.leewayS = max(l.leewayS, min(s.LeewayS, c.config.Charter.HorizonS))
	}
}

func (c *Computer) vouchedFor(o *order) bool {
	l := c.laneOf(o)
	return o.Start <= c.reached(l)+msg.MinLeewayS+l.leewayS
}

// wantsTime reports whether to ask an owner for a fresh segment. It is true once our clock is half of the leeway
// ahead of the time that the owner has vouched for.
func (c *Computer) wantsTime(nation int) bool {
	current, _ := c.mandates.Current(nation, c.config.Satellite)
	l := c.owners[nation].lane(current)
	return c.stopwatch.clockS > c.reached(l)+(msg.MinLeewayS+l.leewayS)/2
}
