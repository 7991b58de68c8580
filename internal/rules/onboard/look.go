package onboard

import (
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// checkInstrument says if the satellite could not turn to a new order in time, or do its work for what it names.
func (c *Computer) checkInstrument(o *order) msg.Reason {
	switch slewS := c.model().SlewS; {
	case slewS > 0 && (c.overlaps(o, slewS) || o.Start-slewS < c.now):
		return msg.Reason_NO_TIME_TO_SLEW
	case !escrow.Covers(o.Budget, c.model().LeastCost(o.DurationS)):
		return msg.Reason_UNDER_COST
	}
	return msg.Reason_NO_REASON
}

// checkTarget notes the satellite's true position, and says if an order's image would be of no use.
func (c *Computer) checkTarget(o *order) msg.Reason {
	if o.target == nil || c.model().Sensor == charter.NoSensor {
		return msg.Reason_NO_REASON
	}
	flight := c.flight(o.Start)
	o.PositionKm = flight.FixedKm(o.Start + o.DurationS/2)
	return o.target.Fault(c.model().Sensor, flight, o.Start, o.Start+o.DurationS)
}

func (c *Computer) flight(t int64) *orbit.Propagator {
	if c.config.Flight == nil {
		return orbit.NewPropagator(c.model().Orbit)
	}
	return c.config.Flight(t)
}
