package pilot

import (
	"fmt"
	"math"
	"time"

	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

const (
	dayS = 86_400
	// StaleS is the age from which elements want renewing.
	StaleS = 3 * dayS
	// MaxAheadS is how far ahead an epoch may lie, as that of a prediction does.
	MaxAheadS = dayS
)

// limits say how far new elements may be from the old: by the error of a fit, burns of some 25 m/s in all, and a
// month or two of drag. Each has a part that is always allowed, and one for each day since the old epoch.
var limits = []struct {
	what, unit     string
	of             func(orbit.Gap) float64
	always, perDay float64
}{
	{"height", "km", func(g orbit.Gap) float64 { return g.HeightKm }, 120, 1},
	{"plane", "degrees", func(g orbit.Gap) float64 { return g.PlaneDeg }, 1, 0.3},
	{"position", "km", func(g orbit.Gap) float64 { return g.DistanceKm }, 500, 10_000},
}

// Flyable says why elements can't be used from now until a horizon, if they can't.
func Flyable(fresh orbit.Elements, now, horizonS int64) error {
	if err := fresh.Validate(); err != nil {
		return err
	}
	if fresh.Epoch.Unix() > now+MaxAheadS {
		return fmt.Errorf("their epoch, %s, is more than a day ahead", formatEpoch(fresh))
	}
	if _, err := orbit.NewPropagator(fresh).Position(now + horizonS); err != nil {
		return fmt.Errorf("they can't be flown as far as orders reach: %w", err)
	}
	return nil
}

// Follows says why flyable elements should not replace those in use: no
// satellite could have moved so far. It looks at their epoch and at the horizon, where a false drag shows.
func Follows(old, fresh orbit.Elements, now, horizonS int64) error {
	for _, t := range []int64{fresh.Epoch.Unix(), max(fresh.Epoch.Unix(), now) + horizonS} {
		gap, err := orbit.Compare(old, fresh, t)
		if err != nil {
			continue // the old ones have decayed, and so say nothing
		}
		days := float64(t-old.Epoch.Unix()) / dayS
		for _, limit := range limits {
			if most := limit.always + limit.perDay*days; limit.of(gap) > most {
				return fmt.Errorf("they are implausibly far from the elements in use: the %s differs by %.1f %s, where at most %.1f is credible; force them if they are right",
					limit.what, limit.of(gap), limit.unit, math.Floor(10*most)/10)
			}
		}
	}
	return nil
}

func formatEpoch(e orbit.Elements) string { return e.Epoch.UTC().Format(time.RFC3339) }

// Pack returns elements in the form in which they are sent and saved. Epochs are cut to microseconds.
func Pack(e orbit.Elements) *msg.Elements {
	return &msg.Elements{
		EpochUs: e.Epoch.UnixMicro(), InclinationDeg: e.InclinationDeg, NodeDeg: e.NodeDeg, Eccentricity: e.Eccentricity,
		PerigeeDeg: e.PerigeeDeg, AnomalyDeg: e.AnomalyDeg, MotionRevDay: e.MotionRevDay, Drag: e.Drag,
	}
}

// Unpack undoes Pack.
func Unpack(e *msg.Elements) orbit.Elements {
	return orbit.Elements{
		Epoch: time.Unix(e.EpochUs/1e6, e.EpochUs%1e6*1e3).UTC(), InclinationDeg: e.InclinationDeg, NodeDeg: e.NodeDeg,
		Eccentricity: e.Eccentricity, PerigeeDeg: e.PerigeeDeg, AnomalyDeg: e.AnomalyDeg, MotionRevDay: e.MotionRevDay, Drag: e.Drag,
	}
}
