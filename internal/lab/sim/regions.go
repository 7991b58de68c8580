package sim

import "time"

const worldwideNations = 9

// roundTrip is that of a sound link between two nations, on average.
func (w *world) roundTrip(a, b int) time.Duration {
	if !w.worldwide() {
		return roundTrip
	}
	regions := [worldwideNations]int{0, 1, 0, 2, 0, 1, 0, 2, 0}
	return [3][3]time.Duration{{25, 100, 290}, {100, 40, 160}, {290, 160, 100}}[regions[a]][regions[b]] * time.Millisecond
}
