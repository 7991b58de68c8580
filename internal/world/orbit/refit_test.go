package orbit

import (
	"math"
	"slices"
	"testing"
	"time"
)

func ring(imagers int) (fleet []Elements, all []int) {
	for i := range imagers {
		fleet, all = append(fleet, Elements{
			Epoch: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), InclinationDeg: 98, NodeDeg: float64(i * 37 % 360), Eccentricity: 0.001,
			AnomalyDeg: float64(i * 101 % 360), MotionRevDay: MotionAt(700),
		}), append(all, i)
	}
	return fleet, all
}

func TestASkyWithFreshElementsAnswersAsANewOneWould(t *testing.T) {
	fleet, imagers := ring(20)
	day := func(s *Sky) []Opportunity {
		return s.Opportunities(10, 70, fleet[0].Epoch.Unix(), fleet[0].Epoch.Unix()+86400, math.MaxInt)
	}
	first := NewSky(fleet, imagers)
	sky, before := first, day(first)
	for _, satellite := range []int{3, 11, 3} {
		fleet[satellite].AnomalyDeg += 20
		sky = sky.With(map[int]Elements{satellite: fleet[satellite]})
		if satellite == 11 {
			continue // the next inherits what this one never looked at
		}
		if got := day(sky); !slices.Equal(got, day(NewSky(fleet, imagers))) || slices.Equal(got, before) {
			t.Errorf("after moving satellite %d it sees %v", satellite, got)
		}
	}
	if !slices.Equal(day(first), before) {
		t.Error("the first Sky has changed")
	}
}

func BenchmarkASearchAfterFreshElements(b *testing.B) {
	fleet, imagers := ring(200)
	for name, next := range map[string]func(*Sky) *Sky{
		"inherited": func(s *Sky) *Sky { return s.With(map[int]Elements{7: fleet[7]}) },
		"afresh":    func(*Sky) *Sky { return NewSky(fleet, imagers) },
	} {
		b.Run(name, func(b *testing.B) {
			for sky := NewSky(fleet, imagers); b.Loop(); sky = next(sky) {
				sky.Opportunities(10, 50, fleet[0].Epoch.Unix(), fleet[0].Epoch.Unix()+72*3600, 1024)
			}
		})
	}
}
