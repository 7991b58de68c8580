package charter

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestReferenceFleetFliesBetween650And800KmOverTheSameGroundWheneverItStarts(t *testing.T) {
	c := draft(t, Size{})
	later := draft(t, Size{Start: c.Start.Add(1234 * time.Hour)})
	sky, laterSky := c.NewSky(), later.NewSky()
	for i, satellite := range c.Satellites {
		if (satellite.Kind == Imaging) != (i < 200) {
			t.Errorf("satellite %d is for %v", i, satellite.Kind)
		}
		var meanKm float64
		for minute := range int64(100) {
			here, _ := sky.Position(i, c.Start.Unix()+60*minute)
			there, _ := laterSky.Position(i, later.Start.Unix()+60*minute)
			if lon := here.LonDeg - there.LonDeg; lon*lon > 1e-6 {
				t.Fatalf("satellite %d, minute %d: at %v or at %v", i, minute, here, there)
			}
			meanKm += here.AltitudeKm / 100
		}
		if meanKm < 650 || meanKm > 800 {
			t.Errorf("satellite %d flies at %.0f km", i, meanKm)
		}
	}
}

func TestImpossibleSizesAreRefused(t *testing.T) {
	for _, size := range []Size{
		{Nations: -1}, {Replicas: 2}, {Stations: -4}, {Satellites: 1 << 30}, {Antennas: -1},
		{Shares: []int64{1, 2}}, {Nations: 2, Shares: []int64{1, 0}}, {Start: time.Unix(1e9, 0)},
	} {
		if _, _, err := Reference(size); err == nil {
			t.Errorf("%+v was accepted", size)
		}
	}
}

func BenchmarkOpportunities(b *testing.B) {
	for _, satellites := range []int{240, 5000} {
		c := draft(b, Size{Satellites: satellites})
		sky, from := c.NewSky(), c.Start.Unix()
		search := func(limit int) {
			sky.Opportunities(360*rand.Float64()-180, 140*rand.Float64()-70, from, from+c.HorizonS, limit)
		}
		cold := time.Now()
		search(1 << 30)
		b.Logf("%d satellites: filling the cache took %v", satellites, time.Since(cold))
		for _, limit := range []int{16, 64, 1 << 30} {
			b.Run(fmt.Sprintf("satellites=%d/limit=%d", satellites, limit), func(b *testing.B) {
				for b.Loop() {
					search(limit)
				}
			})
		}
	}
}
