package charter

import (
	"fmt"
	"math"
	"slices"
)

// contactsAfterRetirementS is how long stations go on calling a retired satellite, for its last receipts and data.
// It is as long as a ledger waits for a receipt.
const contactsAfterRetirementS = 7 * 24 * 3600

// Founders is how many satellites the nations signed for. Rulings have added the rest.
func (c *Charter) Founders() int { return len(c.Satellites) - c.launched }

// WithFleet returns an Edition with more satellites, in which some retire at a time, unless they do so sooner already.
func (c *Charter) WithFleet(added []Satellite, retired []int32, at int64) *Charter {
	e := c.Edition()
	e.Satellites, e.launched = slices.Concat(c.Satellites, added), c.launched+len(added)
	for _, i := range retired {
		e.Satellites[i].RetiredAt = min(at, e.Satellites[i].ServesUntil())
	}
	return e
}

// ServesUntil is the time by which every window must have ended.
func (s *Satellite) ServesUntil() int64 {
	if s.RetiredAt == 0 {
		return math.MaxInt64
	}
	return s.RetiredAt
}

// Gone reports whether a satellite gets no more contacts at some time.
func (s *Satellite) Gone(at int64) bool { return at-contactsAfterRetirementS >= s.ServesUntil() }

// An Amount is one of the numbers of a satellite's model, under its name in the charter's file.
type Amount struct {
	Name  string
	Value *int64
}

// Amounts returns them all. Signed rulings have them in this order, so a new one goes last.
func (s *Satellite) Amounts() []Amount {
	return []Amount{
		{"energy_j", &s.Budget.EnergyJ}, {"storage_mb", &s.Budget.StorageMB}, {"battery_j", &s.BatteryJ}, {"charge_w", &s.ChargeW},
		{"recorder_mb", &s.RecorderMB}, {"retention_s", &s.RetentionS},
		{"slew_s", &s.SlewS}, {"least_j_s", &s.LeastRate.EnergyJ}, {"least_mb_s", &s.LeastRate.StorageMB},
	}
}

// CheckAdded reports what is wrong with some satellites that are to join the fleet. It flies their orbits, so a ledger must not call it.
func (c *Charter) CheckAdded(added []Satellite, now int64) error {
	p := new(problems)
	p.within("the fleet", "the number of satellites", int64(len(c.Satellites)+len(added)), 1, MaxSatellites)
	for i, s := range added {
		where := fmt.Sprintf("new satellite %d (%.64s)", len(c.Satellites)+i, s.Name)
		if p.satellite(where, s, now); s.Address == "" {
			p.add(where, "it needs an address")
		}
	}
	for i, s := range c.Satellites {
		p.name(fmt.Sprintf("satellite %d (%s)", i, s.Name), "satellite", s.Name)
	}
	return p.err()
}

// MaxSatellites bounds a fleet, with all that have been added or retired.
const MaxSatellites = 50_000
