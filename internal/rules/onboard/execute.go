package onboard

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func (c *Computer) advance(m Moment) {
	c.now = max(c.now, m.Now)
	c.stopwatch.read(m)
	for start, o, ok := c.waiting.Min(); ok && start <= c.now; start, o, ok = c.waiting.Min() {
		if reason := c.checkExecution(o, m.GraceS); reason != msg.Reason_NO_REASON {
			c.expire(o, reason)
			continue
		}
		c.waiting.Delete(start)
		c.spend(o)
		c.hardware.BatteryJ -= o.Budget.EnergyJ
		c.saveJSON(hardwareKey, &c.hardware)
		c.end(o, Executed, msg.State_EXECUTED, msg.Reason_NO_REASON)
		c.record(o)
	}
	c.compact()
}

// checkExecution repeats the checks whose answers can have changed since the
// command came. Overlap and lane order can't: it has held its place since.
func (c *Computer) checkExecution(o *order, graceS int64) msg.Reason {
	if c.safeMode || c.now-o.Start > graceS || !c.vouchedFor(o) {
		return msg.Reason_MISSED
	}
	if reason := c.checkAuthority(o); reason != msg.Reason_NO_REASON {
		return reason
	}
	if c.closed(o) {
		return msg.Reason_BLACKOUT
	}
	if !c.affords(o, c.used(o.Nation, o.hour()).spent) {
		return msg.Reason_OVER_BUDGET
	}
	if reason := c.checkTarget(o); reason != msg.Reason_NO_REASON {
		return reason
	}
	return c.checkHardware(o)
}

// checkTarget notes the angle to an order's target from the satellite's true position, and says if the image would be
// of no use.
func (c *Computer) checkTarget(o *order) msg.Reason {
	if o.target == nil || c.model().Sensor == charter.NoSensor {
		return msg.Reason_NO_REASON
	}
	flight := c.config.Flight(o.Start)
	o.OffNadirDeg = new(float32(flight.OffNadirDeg(o.target.LonDeg, o.target.LatDeg, o.Start+o.DurationS/2)))
	return o.target.Fault(c.model().Sensor, flight, o.Start, o.Start+o.DurationS)
}

func (c *Computer) spend(o *order) {
	u := c.usage[nationHour{o.Nation, o.hour()}]
	u.spent = escrow.Plus(u.spent, o.Budget)
}

// hardware is the state of the battery. An order takes all its energy and storage as its window opens, which is the
// worst case. A valid charter's budgets fit the battery and the recorder, so these limits are reached only if
// something else has gone wrong.
type hardware struct {
	BatteryJ  int64
	ChargedTo int64
}

// checkHardware brings the battery and the recorder up to an order's start, and says if it can't run.
func (c *Computer) checkHardware(o *order) msg.Reason {
	h, model := &c.hardware, c.model()
	if elapsedS := o.Start - h.ChargedTo; elapsedS > 0 && model.ChargeW > 0 {
		untilFullS := (model.BatteryJ-h.BatteryJ)/model.ChargeW + 1
		h.BatteryJ = min(model.BatteryJ, h.BatteryJ+model.ChargeW*min(elapsedS, untilFullS))
		h.ChargedTo = o.Start
	}
	c.eraseOldData(o.Start)
	switch {
	case o.Budget.EnergyJ > h.BatteryJ:
		return msg.Reason_BATTERY_LOW
	case o.Budget.StorageMB > model.RecorderMB-c.recorder.usedMB:
		return msg.Reason_RECORDER_FULL
	}
	return msg.Reason_NO_REASON
}
