package onboard

import (
	"cmp"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// maxWaitS is how long after its window opens an order may wait for the one before it. That one lasts its
// whole duration by the uptime, so it ends late by a clock that gains meanwhile. A step of a second or less can
// count as two whole ones.
const maxWaitS = 2

func (c *Computer) advance(m Moment) {
	m = c.steered(m)
	if forwardS := m.SetS - c.watch.setS; forwardS > roundingS {
		c.redateRuns(forwardS)
		c.suspectFreeze(ceiling{m.Now, c.watch.uptimeAt(m.Now, m)})
	}
	stopAt, stops := c.stopsAt() // since the last moment, so that a late one overlooks no blackout
	c.watch.read(m)
	c.keepTime()
	if c.running != nil && m.Paused || stops && stopAt <= c.watch.clockS {
		c.finish(msg.Reason_CUT_SHORT)
	}
	c.finishIfDue()
	for _, o, ok := c.waiting.Min(); ok && c.due(o) <= c.watch.clockS; _, o, ok = c.waiting.Min() {
		if reason := c.checkExecution(o, m); reason != msg.Reason_NO_REASON {
			c.expire(o, reason)
			continue
		}
		c.start(o, m)
		c.finishIfDue()
	}
	c.compact()
}

// due is when, by the clock, an order is to be started or expired. Orders that leave no gap follow each
// other by the uptime, whatever the clock gains, unless their owner's time too shows that they are late.
func (c *Computer) due(o *order) int64 {
	free := c.watch.clockAt(c.busyToS)
	if free <= o.Start || free > o.Start+msg.LeastLeewayS {
		return o.Start
	}
	if byOwner := c.floor(c.timeLane(o)) + c.busyToS - c.watch.uptimeS; min(free, byOwner) > o.Start+maxWaitS {
		return o.Start
	}
	return free
}

// start runs an order. It is saved as cut short, which is what a later boot will report unless
// this one lives to finish it. Until then its owner is told nothing.
func (c *Computer) start(o *order, m Moment) {
	c.waiting.Delete(o.Start)
	c.running, c.busyToS = o, c.watch.uptimeAt(c.due(o)+o.DurationS, m)
	o.Run = c.measure(o)
	c.spend(o)
	c.hardware.BatteryJ -= o.Budget.EnergyJ
	c.record(o)
	c.saveJSON(hardwareKey, &c.hardware)
	c.logOrder(Executed, o)
	o.State, o.Reason, o.At, o.Boot, o.Confirmed = msg.State_EXECUTED, msg.Reason_CUT_SHORT, c.now, c.boot, false
	c.saveJSON(o.key(), o)
}

func (c *Computer) finishIfDue() {
	if c.running != nil && c.watch.uptimeS >= c.busyToS {
		c.finish(msg.Reason_NO_REASON)
	}
}

func (c *Computer) finish(reason msg.Reason) {
	c.end(c.running, Finished, msg.State_EXECUTED, reason)
	c.running = nil
}

// checkExecution repeats the checks whose answers can have changed since the
// command came. Its window has held its place in the timeline and the lane since,
// but the order before it may still be running.
func (c *Computer) checkExecution(o *order, m Moment) msg.Reason {
	if !c.outOfSafeMode(o) || c.watch.clockS > max(c.due(o), o.Start+m.GraceS) || !c.vouchedFor(o) ||
		c.running != nil || c.watch.uptimeAt(c.due(o), m) < c.busyToS {
		return msg.Reason_MISSED
	}
	if reason := c.checkAuthority(o); reason != msg.Reason_NO_REASON {
		return reason
	}
	if c.blackedOut(o) {
		return msg.Reason_BLACKOUT
	}
	if !c.affords(o, c.used(o.Nation, o.hour()).spent) {
		return msg.Reason_OVER_BUDGET
	}
	return cmp.Or(c.hardware.check(c.model(), o), c.checkRecorder(o), c.checkTarget(o))
}

// spend notes that an order has run.
func (c *Computer) spend(o *order) {
	u := c.usage[account{o.Nation, o.hour()}]
	u.spent = escrow.Plus(u.spent, o.Budget)
	c.laneOf(o).ran(o)
}

// ran closes the lane to the orders that come before one that has run.
func (l *lane) ran(o *order) {
	if o.Stranded {
		l.strandedSerial = max(l.strandedSerial, o.Serial)
	} else {
		l.ranTo = max(l.ranTo, o.Start)
	}
}

// strand takes out of a lane the runs that lie beyond its owner's horizon, now that the owner's time
// has been set. Its ledger has done the same, and grants earlier windows again.
func (c *Computer) strand(l *lane, horizon int64) {
	l.ranTo = 0
	for _, o := range l.orders {
		if o.State != msg.State_EXECUTED {
			continue
		}
		if o.Start > horizon && !o.Stranded {
			o.Stranded = true
			l.numbered.Delete(o.Start)
			c.saveJSON(o.key(), o)
		}
		l.ran(o)
	}
}

// hardware is the battery. An order takes all that it needs as its window opens, which is the worst case. A valid
// charter's budgets fit the battery and the recorder, so their limits bite only if something else has gone wrong.
type hardware struct {
	BatteryJ  int64
	ChargedTo int64
}

// check charges the battery up to an order's start, and says if that can't run.
func (h *hardware) check(model *charter.Satellite, o *order) msg.Reason {
	if elapsedS := o.Start - h.ChargedTo; elapsedS > 0 && model.ChargeW > 0 {
		untilFullS := (model.BatteryJ-h.BatteryJ)/model.ChargeW + 1
		h.BatteryJ = min(model.BatteryJ, h.BatteryJ+model.ChargeW*min(elapsedS, untilFullS))
		h.ChargedTo = o.Start
	}
	if o.Budget.EnergyJ > h.BatteryJ {
		return msg.Reason_BATTERY_LOW
	}
	return msg.Reason_NO_REASON
}
