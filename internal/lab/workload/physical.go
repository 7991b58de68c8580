package workload

import (
	"cmp"
	"errors"

	"accord.example/boreal/internal/world/charter"
)

// An Image narrows what will do for an order with a target, on the physical fleet.
type Image struct {
	Sensor         string   `json:"sensor,omitempty"` // "optical" or "radar"
	MinSunDeg      *float64 `json:"min_sun_deg,omitempty"`
	MaxOffNadirDeg *float64 `json:"max_off_nadir_deg,omitempty"`
	Prefer         string   `json:"prefer,omitempty"` // "earliest" or "best_angle"
}

// Limits returns the least sun for an optical image and the widest angle, as given or by default.
func (i Image) Limits() (minSunDeg, maxOffNadirDeg float64) {
	return *cmp.Or(i.MinSunDeg, new(10.0)), *cmp.Or(i.MaxOffNadirDeg, new(45.0))
}

func (o *orderLine) checkImage(h Header) error {
	if o.Image == (Image{}) {
		return nil
	}
	if o.Target == nil || h.Fleet != Physical {
		return errors.New("sensor, min_sun_deg, max_off_nadir_deg and prefer go with a target on the physical fleet")
	}
	minSunDeg, maxOffNadirDeg := o.Limits()
	return cmp.Or(
		oneOf("sensor", cmp.Or(o.Sensor, "optical"), "optical", "radar"),
		oneOf("prefer", cmp.Or(o.Prefer, "earliest"), "earliest", "best_angle"),
		within("min_sun_deg", minSunDeg, 0, 90),
		within("max_off_nadir_deg", maxOffNadirDeg, 1, 45),
	)
}

// physical is region on the physical fleet. A run begins in January, so the seed may move all places to the
// south, where optical imagers are of more use.
func physical(seed uint64) *script {
	s := region(seed)
	if s.chance(0.5) {
		for _, o := range s.orders() {
			if o.Target != nil {
				o.Target[1] = -o.Target[1]
			}
		}
	}
	return s.madePhysical(0)
}

// orders lists each order once, however often it is sent.
func (s *script) orders() (orders []*Order) {
	seen := map[*Order]bool{nil: true}
	for _, event := range s.Events {
		if !seen[event.Order] {
			seen[event.Order], orders = true, append(orders, event.Order)
		}
	}
	return orders
}

// madePhysical moves a script to the physical fleet. A part of the orders for an imager come to name a
// place near its track instead, and some of all those that name a place limit their image.
func (s *script) madePhysical(aimedPart float64) *script {
	s.Header.Fleet = Physical
	c, err := charter.Draft(s.Header.Size())
	if err != nil {
		panic(err) // every built-in size is a valid one
	}
	sky := c.NewSky()
	for _, o := range s.orders() {
		if o.Satellite != nil && c.Satellites[*o.Satellite].Kind == charter.Imaging && s.chance(aimedPart) {
			below, _ := sky.Position(*o.Satellite, c.Start.Unix()+int64(s.draw(span{float64(o.NotBefore), float64(o.NotAfter)})))
			near := func(deg, most float64) span { return span{max(deg-3, -most), min(deg+3, most)} }
			o.Satellite, o.Target = nil, s.point(area{near(below.LonDeg, 180), near(below.LatDeg, 90)})
		}
		if o.Target != nil {
			o.Image = s.limits()
		}
	}
	return s
}

func (s *script) limits() (i Image) {
	among := func(values ...float64) *float64 { return &values[s.random.IntN(len(values))] }
	i.Sensor = []string{"", "", "optical", "radar"}[s.random.IntN(4)]
	if i.Sensor != "radar" && s.chance(0.2) {
		i.MinSunDeg = among(5, 20, 30)
	}
	if s.chance(0.25) {
		i.MaxOffNadirDeg = among(15, 25, 35)
	}
	if s.chance(0.05) {
		i.Prefer = "best_angle"
	}
	return i
}
