package charter

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"accord.example/boreal/internal/world/orbit"
)

// The limits keep every product of a budget, a share and a count of hours far
// inside an int64.
const (
	maxNations  = 128
	maxStations = 10_000
	maxAntennas = 1_000
	maxShare    = 10_000
	maxAmount   = 1_000_000_000_000
	maxSlewS    = 120
	maxSpanS    = 30 * 24 * 3600
)

// Validate reports what would stop an Accord from running on this charter. It
// doesn't look at signatures, and lets addresses be empty.
func (c *Charter) Validate() error { return c.validate(&problems{}) }

// ValidateDraft is Validate for a charter that may still lack keys.
func (c *Charter) ValidateDraft() error { return c.validate(&problems{draft: true}) }

func (c *Charter) validate(p *problems) error {
	const where = "the charter"
	if c.Version != Version {
		return versionError(c.Version)
	}
	p.name(where, "charter", c.Name)
	if year := c.Start.UTC().Year(); year < 1971 || year > 2200 || c.Start.Unix()%3600 != 0 || c.Start.Nanosecond() != 0 {
		p.add(where, "start is %s; it must be on the hour, in a year from 1971 to 2200", c.Start.UTC())
	}
	p.within(where, "uplink_bit_s", c.UplinkBitS, 1, maxAmount)
	p.within(where, "downlink_bit_s", c.DownlinkBitS, 1, maxAmount)
	p.within(where, "cutoff_s", c.CutoffS, 0, 3600)
	p.within(where, "horizon_s", c.HorizonS, 3600, maxSpanS)
	if err := c.SmallShares.Check(); err != nil {
		p.add(where, "%w", err)
	}
	p.within(where, "the number of nations", int64(len(c.Nations)), 1, maxNations)
	p.within(where, "the number of stations", int64(len(c.Stations)), 1, maxStations)
	p.within(where, "the number of satellites", int64(len(c.Satellites)), 1, MaxSatellites)
	for i, nation := range c.Nations {
		p.nation(fmt.Sprintf("nation %d (%s)", i, nation.Name), nation)
	}
	p.witnesses(c)
	for i, station := range c.Stations {
		p.station(fmt.Sprintf("station %d (%s)", i, station.Name), station, len(c.Nations))
	}
	for i, satellite := range c.Satellites {
		where := fmt.Sprintf("satellite %d (%s)", i, satellite.Name)
		p.satellite(where, satellite, c.Start.Unix())
		if satellite.Pilot != nil {
			p.within(where, "pilot", int64(*satellite.Pilot), 0, int64(len(c.Nations))-1)
		}
	}
	return p.err()
}

func versionError(version int) error {
	return fmt.Errorf("the charter's version is %d, and this program understands only version %d", version, Version)
}

// problems gathers what is wrong, so that one run shows much of it.
type problems struct {
	draft bool
	first []error
	more  int
	taken map[[2]string]string // who has each name and key
}

func (p *problems) add(where, format string, args ...any) {
	if len(p.first) == 10 {
		p.more++
		return
	}
	p.first = append(p.first, fmt.Errorf("%s: %w", where, fmt.Errorf(format, args...)))
}

func (p *problems) err() error {
	if p.more > 0 {
		return errors.Join(append(p.first, fmt.Errorf("and %d more problems", p.more))...)
	}
	return errors.Join(p.first...)
}

func (p *problems) nation(where string, n Nation) {
	p.name(where, "nation", n.Name)
	p.within(where, "share", n.Share, 1, maxShare)
	p.key(where, n.Key)
	p.replicas(where, len(n.Replicas))
	for i, replica := range n.Replicas {
		where := fmt.Sprintf("%s, replica %d", where, i)
		p.address(where, replica.Address)
		p.address(where, replica.API)
		p.key(where, replica.Key)
	}
}

func (p *problems) replicas(where string, count int) {
	if count != 1 && count != 3 && count != 5 {
		p.add(where, "there are %d replicas; there must be 1, 3 or 5", count)
	}
}

func (p *problems) station(where string, s Station, nations int) {
	p.name(where, "station", s.Name)
	p.within(where, "nation", int64(s.Nation), 0, int64(nations)-1)
	p.angle(where, "lon", s.LonDeg, -180, 180)
	p.angle(where, "lat", s.LatDeg, -90, 90)
	p.angle(where, "mask", s.MaskDeg, 0, 60)
	if s.Antennas != 0 || s.LonDeg != 0 || s.LatDeg != 0 || s.MaskDeg != 0 { // a keeper has none of them
		p.within(where, "antennas", int64(s.Antennas), 1, maxAntennas)
	}
	p.address(where, s.Address)
	p.key(where, s.Key)
}

func (p *problems) satellite(where string, s Satellite, startS int64) {
	p.name(where, "satellite", s.Name)
	if s.Kind != Imaging && s.Kind != Relay {
		p.add(where, "%v is neither imaging nor relay", s.Kind)
	}
	if err := s.Orbit.Validate(); err != nil {
		p.add(where, "orbit: %w", err)
	} else if _, err := orbit.NewPropagator(s.Orbit).Position(startS); err != nil {
		p.add(where, "orbit: by the charter's start %w; use newer elements", err)
	}
	p.address(where, s.Address)
	p.key(where, s.Key)
	if len(s.Key) != 0 && len(s.SealKey) != 32 {
		p.add(where, "seal_key must be 32 bytes; `boreal keys show` prints it")
	}
	p.within(where, "energy_j", s.Budget.EnergyJ, 0, maxAmount)
	p.within(where, "storage_mb", s.Budget.StorageMB, 0, maxAmount)
	p.within(where, "battery_j", s.BatteryJ, 0, maxAmount)
	p.within(where, "charge_w", s.ChargeW, 0, maxAmount)
	p.within(where, "recorder_mb", s.RecorderMB, 0, maxAmount)
	p.within(where, "retention_s", s.RetentionS, 1, maxSpanS)
	if s.Sensor != NoSensor && (s.Kind != Imaging || s.Sensor != Optical && s.Sensor != Radar) {
		p.add(where, "the sensor is %v; only an imager has one, which is optical or radar", s.Sensor)
	}
	p.within(where, "slew_s", s.SlewS, 0, maxSlewS)
	p.within(where, "least_j_s", s.LeastRate.EnergyJ, 0, max(0, s.Budget.EnergyJ))
	p.within(where, "least_mb_s", s.LeastRate.StorageMB, 0, max(0, s.Budget.StorageMB))

	// Escrow keeps owners within the budgets. These keep the budgets within the hardware.
	if need := 2 * s.Budget.EnergyJ; s.BatteryJ < need {
		p.add(where, "two hours' energy can be spent seconds apart and would drain the battery; battery_j must be at least %d", need)
	}
	if need := ceilDiv(s.Budget.EnergyJ, 3600); s.ChargeW < need {
		p.add(where, "an hour's energy is more than an hour's charge and would drain the battery; charge_w must be at least %d", need)
	}
	// A span of retention touches one hour more than its length, and one order
	// charged to an earlier hour still may end within it.
	hours := ceilDiv(s.RetentionS, 3600) + 2
	if need := hours * s.Budget.StorageMB; s.RecorderMB < need {
		p.add(where, "with no downlink, %d hours' storage would overfill the recorder; recorder_mb must be at least %d", hours, need)
	}
}

func (p *problems) within(where, field string, value, low, high int64) {
	if value < low || value > high {
		p.add(where, "%s is %d; it must be from %d to %d", field, value, low, high)
	}
}

func (p *problems) angle(where, field string, value, low, high float64) {
	if !(value >= low && value <= high) { // so written to catch NaN
		p.add(where, "%s is %v; it must be from %v to %v degrees", field, value, low, high)
	}
}

func (p *problems) name(where, noun, name string) {
	unprintable := func(r rune) bool { return !unicode.IsPrint(r) }
	if name == "" || len(name) > 64 || !utf8.ValidString(name) || strings.ContainsFunc(name, unprintable) {
		p.add(where, "the name must be 1 to 64 bytes of printable text, with only plain spaces")
	} else if _, err := strconv.Atoi(name); err == nil {
		p.add(where, "the name would be taken for a number; put a letter in it")
	} else {
		p.unique(where, noun+" name", strings.ToLower(name))
	}
}

// key refuses a shared key, with which one process could pose as another.
func (p *problems) key(where string, key ed25519.PublicKey) {
	switch len(key) {
	case 0:
		if !p.draft {
			p.add(where, "there is no key; its owner adds one with `boreal keys new --charter`")
		}
	case ed25519.PublicKeySize:
		p.unique(where, "key", string(key))
	default:
		p.add(where, "the key is %d bytes; an Ed25519 public key is %d", len(key), ed25519.PublicKeySize)
	}
}

func (p *problems) address(where, address string) {
	if address == "" {
		return
	}
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		p.add(where, "the address %q must be host:port", address)
	}
}

func (p *problems) unique(where, what, value string) {
	if p.taken == nil {
		p.taken = map[[2]string]string{}
	}
	if other, ok := p.taken[[2]string{what, value}]; ok {
		p.add(where, "%s has the same %s; each needs its own", other, what)
		return
	}
	p.taken[[2]string{what, value}] = where
}
