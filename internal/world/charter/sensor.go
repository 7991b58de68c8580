package charter

import (
	"fmt"
	"slices"
	"strconv"
)

// A Sensor is what an imager takes its pictures with.
type Sensor int

// The sensors.
const (
	NoSensor Sensor = iota // a relay, or the reference fleet's ideal imager, which needs no light
	Optical                // needs the sun
	Radar
)

var sensorNames = []string{NoSensor: "none", Optical: "optical", Radar: "radar"}

func (s Sensor) String() string {
	if s < 0 || int(s) >= len(sensorNames) {
		return "sensor " + strconv.Itoa(int(s))
	}
	return sensorNames[s]
}

// Word is the sensor's name in files and in the API, where NoSensor is left out.
func (s Sensor) Word() string {
	if s == NoSensor {
		return ""
	}
	return s.String()
}

// ParseSensor undoes Sensor.String. The empty name is NoSensor.
func ParseSensor(name string) (Sensor, error) {
	if i := slices.Index(sensorNames, name); i >= 0 || name == "" {
		return Sensor(max(i, 0)), nil
	}
	return 0, fmt.Errorf("the sensor is %q; it must be optical, radar or none", name)
}

// Equip makes an imager one of the physical fleet's, which have a sensor, a slew and a least cost.
func (s *Satellite) Equip(sensor Sensor) {
	s.Sensor, s.SlewS, s.LeastRate = sensor, 3, Budget{EnergyJ: 150, StorageMB: 60}
}

// LeastCost is the least that so many seconds of work can take. Slewing is free.
func (s *Satellite) LeastCost(durationS int64) Budget {
	return Budget{s.LeastRate.EnergyJ * durationS, s.LeastRate.StorageMB * durationS}
}
