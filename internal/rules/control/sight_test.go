package control_test

import (
	"math/rand/v2"
	"testing"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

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
