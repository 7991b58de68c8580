package charter

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"math"
	"time"

	"accord.example/boreal/internal/world/orbit"
)

// Size says how large a reference Accord is. A field left at zero gets its
// default.
type Size struct {
	Nations    int       // default 7
	Replicas   int       // a nation; default 3
	Stations   int       // default 60
	Satellites int       // default 240
	Antennas   int       // a station; default satellites over stations, rounded up
	Keepers    int       // a nation: stations with no antenna, after all the others; default none
	Shares     []int64   // default equal
	Start      time.Time // default the first hour of 2027
	// Physical asks for the physical fleet: the same orbits and budgets, but with
	// sensors, slew and least costs, and with stations on land.
	Physical bool
	// RoundTrip, if given, has each nation name its nearest partners as witnesses.
	RoundTrip func(a, b int) time.Duration
	// SmallShares defaults to Pieces, if any share is small.
	SmallShares SmallShares
}

// Reference is Draft with fresh keys. The caller fills in the addresses that it
// needs, and then calls the keyring's SignAll.
func Reference(size Size) (*Charter, *Keyring, error) {
	c, err := Draft(size)
	if err != nil {
		return nil, nil, err
	}
	keys := DeriveKeyring(c, rand.Text())
	if err := c.Validate(); err != nil {
		return nil, nil, err
	}
	return c, keys, nil
}

// Draft lays out the reference fleet, with no keys or addresses. The same size
// gives the same ground tracks and passes, counted from the start, whenever the
// start is.
func Draft(size Size) (*Charter, error) {
	nations, replicas := cmp.Or(size.Nations, 7), cmp.Or(size.Replicas, 3)
	stations, satellites := cmp.Or(size.Stations, 60), cmp.Or(size.Satellites, 240)
	var p problems
	p.within("the Accord", "the number of nations", int64(nations), 1, maxNations)
	p.within("the Accord", "the number of stations", int64(stations), 1, maxStations)
	p.within("the Accord", "the number of satellites", int64(satellites), 1, MaxSatellites)
	p.replicas("each nation", replicas)
	p.within("each nation", "the number of keepers", int64(size.Keepers), 0, 5)
	if len(size.Shares) != 0 && len(size.Shares) != nations {
		p.add("the Accord", "there are %d shares for %d nations; give one each", len(size.Shares), nations)
	}
	if err := p.err(); err != nil {
		return nil, err
	}

	c := &Charter{
		Version: Version, Name: "Boreal Accord", Start: size.Start.UTC(), SmallShares: size.SmallShares,
		UplinkBitS: 32_000, DownlinkBitS: 800_000_000, CutoffS: 90, HorizonS: 72 * 3600,
	}
	if size.Start.IsZero() {
		c.Start = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	for i := range nations {
		nation := Nation{Name: nationName(i), Share: 1, Replicas: make([]Replica, replicas)}
		if len(size.Shares) != 0 {
			nation.Share = size.Shares[i]
		}
		c.Nations = append(c.Nations, nation)
	}
	for i := range stations {
		station := referenceStation(i, nations, stations)
		station.Antennas = cmp.Or(size.Antennas, (satellites+stations-1)/stations)
		c.Stations = append(c.Stations, station)
	}
	for i := range satellites {
		kind := Imaging
		if i >= satellites*5/6 {
			kind = Relay
		}
		name := fmt.Sprintf("%s-%d", [...]string{Imaging: "imager", Relay: "relay"}[kind], i)
		c.Satellites = append(c.Satellites, NewSatellite(name, kind, referenceOrbit(i, kind, c.Start)))
	}
	if size.RoundTrip != nil {
		c.NameNearestWitnesses(size.RoundTrip)
	}
	if size.Physical {
		c.makePhysical()
	}
	for i := range size.Keepers * nations {
		c.Stations = append(c.Stations, Station{Name: fmt.Sprintf("%s-keeper-%d", nationName(i%nations), i/nations+1), Nation: i % nations})
	}
	c.DefaultToPieces()
	return c, nil
}

// NewSatellite is a satellite with the reference fleet's budgets and hardware,
// and no keys or address.
func NewSatellite(name string, kind Kind, elements orbit.Elements) Satellite {
	s := Satellite{Name: name, Kind: kind, Orbit: elements, RetentionS: 6 * 3600}
	if kind == Imaging {
		s.Budget, s.BatteryJ, s.ChargeW, s.RecorderMB = Budget{252_000, 128_000}, 1_000_000, 100, 1_200_000
	} else {
		s.Budget, s.BatteryJ, s.ChargeW, s.RecorderMB = Budget{144_000, 16_000}, 600_000, 60, 150_000
	}
	return s
}

func nationName(i int) string {
	names := [...]string{"Aldmark", "Brennia", "Corvany", "Drevland", "Eskara", "Fennwick", "Galdora"}
	if i < len(names) {
		return names[i]
	}
	return fmt.Sprintf("%s%d", names[i%len(names)], i/len(names)+1)
}

// referenceStation puts a nation's stations near the two poles in turn, evenly
// in longitude. Its first in each hemisphere is far enough from the equator to
// see every orbit, so that one station is enough to run a nation.
func referenceStation(i, nations, stations int) Station {
	nation, rank := i%nations, i/nations
	owned := (stations - nation + nations - 1) / nations
	latDeg := [...]float64{80, 75, 72, 77}[rank/2%4]
	if (rank+nation)%2 == 1 {
		latDeg = -latDeg
	}
	turn := (float64(rank) + (float64(nation)+0.5)/float64(nations)) / float64(owned)
	return Station{
		Name: fmt.Sprintf("%s-%d", nationName(nation), rank+1), Nation: nation,
		LonDeg: rounded(360*turn-180, 2), LatDeg: latDeg, MaskDeg: 5,
	}
}

// referenceOrbit scatters the fleet with irrational strides, which spread any
// number of satellites evenly. Imagers are about sun-synchronous.
func referenceOrbit(i int, kind Kind, start time.Time) orbit.Elements {
	stride := func(step float64) float64 { return math.Mod(float64(i)*step, 1) }
	altitudeKm := 645 + 135*stride(math.Sqrt2) // the flattened Earth is some 11 km further off, on average
	inclinationDeg := 86.4
	if kind == Imaging {
		inclinationDeg = 98 + (altitudeKm-650)/250
	}
	// The node is fixed against the ground, not the stars, whatever the start.
	nodeDeg := orbit.SiderealDeg(start.Unix()) + 360*stride(math.Phi)
	return orbit.Elements{
		Epoch:          start,
		InclinationDeg: rounded(inclinationDeg, 2),
		NodeDeg:        rounded(math.Mod(nodeDeg, 360), 4),
		Eccentricity:   0.001,
		PerigeeDeg:     90,
		AnomalyDeg:     rounded(360*stride(math.Sqrt(3)), 2),
		MotionRevDay:   rounded(orbit.MotionAt(altitudeKm), 5),
	}
}

func rounded(value float64, decimals int) float64 {
	scale := math.Pow10(decimals)
	return math.Round(value*scale) / scale
}
