package charter

import (
	"encoding/json"
	"math"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/paulmach/orb"
	"github.com/paulmach/orb/planar"

	"accord.example/boreal/internal/world/orbit"
)

func TestEverySiteIsOnLandAndFarFromTheEquator(t *testing.T) {
	const coastDeg = 0.2                           // the outlines are no finer
	text, err := os.ReadFile("testdata/land.json") // Natural Earth's, in steps of a tenth of a degree
	var outlines [][]float64
	if err != nil || json.Unmarshal(text, &outlines) != nil {
		t.Fatal("no outlines:", err)
	}
	var land []orb.Ring
	for _, steps := range outlines {
		var ring orb.Ring
		var at orb.Point
		for step := range slices.Chunk(steps, 2) {
			at = orb.Point{at[0] + step[0]/10, at[1] + step[1]/10}
			ring = append(ring, at)
		}
		land = append(land, ring)
	}
	onLand := func(s site) bool {
		for _, lon := range []float64{s.lonDeg - 360, s.lonDeg, s.lonDeg + 360} {
			at := orb.Point{lon, s.latDeg}
			if slices.ContainsFunc(land, func(r orb.Ring) bool { return planar.RingContains(r, at) || planar.DistanceFrom(r, at) < coastDeg }) {
				return true
			}
		}
		return false
	}
	for _, s := range slices.Concat(polarSites, otherSites) {
		if !onLand(s) || math.Abs(s.latDeg) < 35 {
			t.Errorf("%v is at sea, or within 35 degrees of the equator", s)
		}
	}
	if onLand(site{0, 88}) || onLand(site{-30, 50}) {
		t.Error("the sea passes for land")
	}
}

func TestEachNationOfThePhysicalFleetSeesEveryOrbit(t *testing.T) {
	const longestOrbitS = 104 * 60
	c := draft(t, Size{Physical: true, Nations: len(polarSites)})
	from := c.Start.Unix()
	for _, station := range c.Stations[:len(c.Nations)] {
		sites := []orbit.Site{{LonDeg: station.LonDeg, LatDeg: station.LatDeg, MaskDeg: station.MaskDeg}}
		for i, satellite := range c.Satellites {
			last := from
			for _, pass := range append(orbit.NewPropagator(satellite.Orbit).Passes(sites, from, from+86400), orbit.Pass{Start: from + 86400}) {
				if pass.Start-last > longestOrbitS+5*60 {
					t.Fatalf("%s misses an orbit of satellite %d", station.Name, i)
				}
				last = pass.Start
			}
		}
	}
}

func TestAPhysicalCharterIsReadBackAndAnIdealOneGainsNoField(t *testing.T) {
	for _, physical := range []bool{false, true} {
		c := draft(t, Size{Nations: 3, Stations: 3, Satellites: 6, Physical: physical})
		if physical {
			c.Satellites[0].Pilot = new(2)
		}
		text, _ := c.Marshal()
		back, err := decode(text)
		if err != nil || back.Fingerprint() != c.Fingerprint() || back.Pilot(0) != c.Pilot(0) || back.Pilot(4) != 1 {
			t.Errorf("it did not come back (%v):\n%s", err, text)
		}
		if regexp.MustCompile("sensor|slew_s|least_|pilot").Match(text) != physical {
			t.Errorf("physical: %v, but the file is\n%s", physical, text)
		}
	}
}
