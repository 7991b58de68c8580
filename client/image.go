package client

import "strconv"

// An Image says what would make a picture of a target useful. Its zero value takes any imager,
// and daylight if that is an optical one.
type Image struct {
	Sensor         Sensor   `json:"sensor,omitempty" enum:"optical,radar" doc:"With a target: the kind of imager. Left out: any"`
	MinSunDeg      *float64 `json:"min_sun_deg,omitempty" doc:"With a target: the sun's least elevation for an optical image, from 0 to 90. Left out: 10"`
	MaxOffNadirDeg *float64 `json:"max_off_nadir_deg,omitempty" doc:"With a target: the widest angle from straight down, from 1 to 45. Left out: 45"`
	Prefer         Prefer   `json:"prefer,omitempty" enum:"earliest,best_angle,steepest" doc:"With a target: which window to take. Left out: earliest"`
}

// A Sensor is what an imager takes its pictures with.
type Sensor string

const (
	Optical Sensor = "optical" // needs the sun
	Radar   Sensor = "radar"
)

// Prefer chooses among the windows that would do.
type Prefer string

const (
	Earliest  Prefer = "earliest"
	BestAngle Prefer = "best_angle" // the nearest to straight down, or within 5 degrees of that if it then needs no loan
	Steepest  Prefer = "steepest"   // the nearest to straight down, even on a loan
)

// A View is how a satellite and the sun stand over a target.
type View struct {
	SunElevationDeg float64 `json:"sun_elevation_deg" doc:"Above the target's horizon, without refraction; negative at night"`
	OffNadirDeg     float64 `json:"off_nadir_deg" doc:"The angle, at the satellite, between straight down and the target"`
}

func (q query) degrees(name string, deg *float64) query {
	if deg == nil {
		return q
	}
	return q.text(name, strconv.FormatFloat(*deg, 'f', -1, 64))
}
