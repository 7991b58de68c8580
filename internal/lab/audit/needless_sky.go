package audit

import (
	"sort"

	"accord.example/boreal/internal/world/charter"
)

// The ground knows an orbit only as well as its elements, so no refusal is blamed for a window that
// would fail if its satellite were marginS early or late, or its limits marginDeg tighter.
const (
	marginS   = 2
	marginDeg = 0.1
)

// searchSky looks at each imager that truly sees the place, as the fleet flew when the order was sent.
func (q *windowSearch) searchSky(allowed run) *chance {
	var lastBurn int64
	for _, burn := range q.Run.Truth.Burns {
		if burn.At <= q.Run.Mission(q.sent) {
			lastBurn = max(lastBurn, burn.At)
		}
	}
	for s := range q.sky(lastBurn).Sightings(q.Target[0], q.Target[1], allowed.start, allowed.end) {
		if q.Satellite != nil && *q.Satellite != s.Satellite {
			continue
		}
		// Narrowing a sighting costs more than finding that none of it could be had.
		whole := run{s.Start, s.End}
		c := q.searchOn(s.Satellite, whole)
		if c != nil && q.Charter.Satellites[s.Satellite].Sensor != charter.NoSensor {
			c = q.searchOn(s.Satellite, q.useful(s.Satellite, lastBurn, whole))
		}
		if c != nil {
			return c
		}
	}
	return nil
}

// useful cuts a sighting down to the order's angle and light, less the margins.
func (q *windowSearch) useful(satellite int, since int64, whole run) run {
	flight := q.flights[satellite].At(since)
	angle := func(t int64) float64 {
		return max(offNadirDeg(flight, t-marginS, *q.Target), offNadirDeg(flight, t+marginS, *q.Target))
	}
	first := func(from, to int64, holds func(int64) bool) int64 {
		return from + int64(sort.Search(int(to-from), func(i int) bool { return holds(from + int64(i)) }))
	}
	nearest := first(whole.start, whole.end, func(t int64) bool { return angle(t+1) >= angle(t) })
	inView := func(t int64) bool { return angle(t) <= maxOffNadirDeg(q.Request)-marginDeg }
	if !inView(nearest) {
		return run{}
	}
	r := run{first(whole.start, nearest, inView), first(nearest, whole.end+1, func(t int64) bool { return !inView(t) }) - 1}
	dark := func(t int64) bool {
		return q.optical(satellite) && sunDeg(t, *q.Target) < minSunDeg(q.Request)+marginDeg+sunRoundingDeg
	}
	for r.start < r.end && dark(r.start) {
		r.start++
	}
	for r.start < r.end && dark(r.end) {
		r.end--
	}
	return r
}
