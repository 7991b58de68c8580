package control_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestASightLeavesOutThePartsOfFullPasses(t *testing.T) {
	c, _ := charter.Draft(charter.Size{Physical: true})
	r := &ledger.Request{Target: &msg.Point{LatDeg: 70}, DurationS: 4, EnergyJ: 800, StorageMb: 400, Image: &ledger.Image{BestAngle: true, Sensor: int32(charter.Radar)}}
	sky, from := c.NewSky(), c.Start.Unix()
	sight := control.Sight{Request: r, Within: escrow.Run{Start: from, End: from + 24*escrow.HourS}, Limit: math.MaxInt}
	whole := sight.Find(c, sky).Sightings[512:]
	sight.DividesAll = true
	all, full := sight.Find(c, sky).Sightings, whole[:len(whole)-1]
	want := slices.DeleteFunc(slices.Clone(all), func(part *ledger.Sighting) bool {
		return slices.ContainsFunc(full, func(pass *ledger.Sighting) bool {
			return pass.Satellite == part.Satellite && pass.Start <= part.Start && part.End <= pass.End
		})
	})
	sight.Full = full
	same := func(a, b *ledger.Sighting) bool {
		return a.Satellite == b.Satellite && a.Start == b.Start && a.End == b.End
	}
	if got := sight.Find(c, sky).Sightings; !slices.EqualFunc(got, want, same) || len(want) > len(all)/2 {
		t.Errorf("of %d parts it gives %d, and not %d", len(all), len(got), len(want))
	}
}

// BenchmarkSight times the search that admits one order, for places all round the world at some latitude, in January.
func BenchmarkSight(b *testing.B) {
	optical := int32(charter.Optical)
	for _, one := range []struct {
		name   string
		latDeg float64
		hours  int64
		image  *ledger.Image // nil on the reference fleet
	}{
		{"reference", 55, 70, nil},
		{"earliest", 55, 70, &ledger.Image{}},
		{"within 10 degrees", 55, 70, &ledger.Image{MaxOffNadirDeg: new(10.0)}},
		{"best of 6 hours", 55, 6, &ledger.Image{BestAngle: true}},
		{"best of 70 hours", 55, 70, &ledger.Image{BestAngle: true}},
		{"optical", 40, 70, &ledger.Image{Sensor: optical}},
		{"polar night", 75, 70, &ledger.Image{Sensor: optical}},
	} {
		b.Run(one.name, func(b *testing.B) {
			c, _ := charter.Draft(charter.Size{Physical: one.image != nil})
			sky, from := c.NewSky(), c.Start.Unix()+escrow.HourS
			for b.Loop() {
				r := &ledger.Request{Target: &msg.Point{LonDeg: 360*rand.Float64() - 180, LatDeg: one.latDeg}, DurationS: 4, EnergyJ: 800, StorageMb: 400, Image: one.image}
				control.Sight{Request: r, Within: escrow.Run{Start: from, End: from + one.hours*escrow.HourS}, Limit: ledger.FewSightings}.Find(c, sky)
			}
		})
	}
}
