package control

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

func physical(t testing.TB, nations, satellites int) *member {
	return newAccord(t, charter.Size{Nations: nations, Stations: 2 * nations, Satellites: satellites, Physical: true}, nations).members[0]
}

func (m *member) sight(r *ledger.Request, tries int) *ledger.Submit {
	view := m.view()
	market := view.Market(view.Offered)
	return lending.Sight(m.charter, m.ledger.Sky(), r, m.mission, tries, func(read func(lending.View, *lending.Market)) { read(view, market) })
}

// aim sends an order for a place, and returns it with its answer.
func (m *member) aim(r *ledger.Request) *ledger.Order {
	m.t.Helper()
	result := m.submit(m.sight(r, 0))
	if result.Waits != "" {
		m.pass(oneTrip)
		result = m.told[r.Id]
	}
	if m.must(result.Err); result.Order == nil {
		m.t.Fatalf("order %s has no answer after a round trip", r.Id)
	}
	return result.Order
}

func TestAnOrderBorrowsItsSlewWithItsWorkInOneRoundTrip(t *testing.T) {
	for offsetS := int64(-8); offsetS <= 30; offsetS++ {
		m := physical(t, 3, 12)
		start := m.hour(4)*hourS + offsetS
		m.order(&ledger.Request{Id: "exact", NotBefore: start, NotAfter: start + 4, DurationS: 4})
		m.pass(oneTrip)
		m.expect("exact", msg.State_HELD)
		var claimed escrow.Runs
		for _, hour := range []int64{m.hour(3), m.hour(4)} {
			taken := m.ledger.Claimed(0, hour)
			claimed = claimed.Union(taken.Time.Intersect(m.ledger.Book().Held(0, hour, 0)))
			if (taken.Budget.EnergyJ == 600) != (hour == start/hourS) {
				t.Errorf("at %+d s, hour %d is charged %+v", offsetS, hour-m.hour(0), taken.Budget)
			}
		}
		if want := (escrow.Runs{{Start: start - 3, End: start + 4}}); !slices.Equal(claimed, want) {
			t.Errorf("at %+d s it holds and claims %v, want %v", offsetS, claimed, want)
		}
	}
}

func TestNobodyIsAskedForAWindowThatLeavesNoTimeToSlew(t *testing.T) {
	for gapS, want := range map[int64]msg.State{2: msg.State_REFUSED, 3: msg.State_HELD} {
		m := physical(t, 3, 12)
		partner := m.members[1]
		partner.order(&ledger.Request{Id: "first", NotBefore: m.hour(4)*hourS + 100, DurationS: 4})
		start := partner.expect("first", msg.State_HELD).Window().End + gapS
		m.order(&ledger.Request{Id: "next", NotBefore: start, NotAfter: start + 4, DurationS: 4})
		m.pass(oneTrip)
		if m.expect("next", want); (len(m.asks) > 0) != (want == msg.State_HELD) {
			t.Errorf("%d s after a partner's order, it sent %d asks", gapS, len(m.asks))
		}
	}
}

func TestTheBestAngleIsWithinHalfADegreeOfTheBestThatCanBeHad(t *testing.T) {
	for _, alone := range []bool{false, true} {
		m := physical(t, 3, 24)
		m.cut[1], m.cut[2] = alone, alone
		sky, gainDeg := m.ledger.Sky(), 0.0
		for i := range 8 {
			r := &ledger.Request{
				Id: fmt.Sprint(i), Target: &msg.Point{LonDeg: float64(40*i - 160), LatDeg: -70}, NotBefore: m.hour(3) * hourS, NotAfter: m.hour(8) * hourS,
				DurationS: 4, Image: &ledger.Image{BestAngle: true},
			}
			widest := func(satellite int, start int64) float64 {
				at := func(t int64) float64 { return sky.OffNadirDeg(satellite, r.Target.LonDeg, r.Target.LatDeg, t) }
				return max(at(start), at(start+r.DurationS))
			}
			bestDeg, firstDeg := math.Inf(1), 0.0
			for o := range r.Search(m.charter, sky).Sightings(r.NotBefore, r.NotAfter) {
				for start := o.Start; start+r.DurationS <= o.End; start++ {
					window := []*ledger.Sighting{{Satellite: int32(o.Satellite), Start: start, End: start + r.DurationS}}
					if m.view().CouldCover(m.ledger.Chances(r, window)) {
						if bestDeg = min(bestDeg, widest(o.Satellite, start)); firstDeg == 0 {
							firstDeg = bestDeg
						}
					}
				}
			}
			o := m.aim(r)
			gotDeg := widest(int(o.Satellite), o.Start)
			if gainDeg += firstDeg - gotDeg; o.Start == 0 || gotDeg > bestDeg+0.51 {
				t.Errorf("alone %v: %v looks %.2f degrees off, and could have had %.2f", alone, o, gotDeg, bestDeg)
			}
		}
		if gainDeg < 8*15 {
			t.Errorf("alone %v: the earliest windows were only %.1f degrees worse in all", alone, gainDeg)
		}
	}
}

func TestEachFurtherTryAtTheBestAngleOffersMoreAndTheLastIsFinal(t *testing.T) {
	m := physical(t, 3, 24)
	r := &ledger.Request{Target: &msg.Point{LatDeg: -70}, NotBefore: m.hour(3) * hourS, NotAfter: m.hour(8) * hourS, DurationS: 4, Image: &ledger.Image{BestAngle: true}}
	var offeredS []int64
	for tries, more := 0, true; more; tries++ {
		if tries > 7 {
			t.Fatalf("it would look further for ever, after %v seconds", offeredS)
		}
		s := m.sight(r, tries)
		offeredS, more = append(offeredS, 0), s.MoreSightings
		for _, one := range s.Sightings {
			offeredS[tries] += one.End - one.Start
		}
	}
	if !slices.IsSorted(offeredS) || offeredS[len(offeredS)-1] < 10*offeredS[0] {
		t.Errorf("the tries offer %v seconds", offeredS)
	}
}

func TestDarknessIsRefusedWithTheNextTimeThatWouldWork(t *testing.T) {
	m := physical(t, 3, 48)
	night := func(id string, latDeg float64, image *ledger.Image) *ledger.Request {
		return &ledger.Request{Id: id, Target: &msg.Point{LatDeg: latDeg}, NotBefore: m.hour(2) * hourS, NotAfter: m.hour(7) * hourS, DurationS: 4, Image: image}
	}
	optical := &ledger.Image{Sensor: int32(charter.Optical)}
	if o := m.aim(night("any", 45, nil)); o.Start == 0 || m.charter.Satellites[o.Satellite].Sensor != charter.Radar {
		t.Errorf("with any sensor, at night: %v", o)
	}

	o := m.aim(night("dark", 45, optical))
	next := o.Advice.GetNextLight()
	if o.Reason != msg.Reason_NO_LIGHT || next < m.hour(9)*hourS {
		t.Fatalf("with an optical one: %v", o)
	}
	sooner := night("sooner", 45, optical)
	if sooner.NotAfter = next + 3; m.aim(sooner).Start != 0 {
		t.Errorf("it fits before the time that it was given")
	}
	again := night("again", 45, optical)
	if again.NotAfter = next + 4; m.aim(again).Start != next {
		t.Errorf("it does not fit at the time that it was given")
	}

	next = m.aim(night("polar night", 78, optical)).Advice.GetNextLight()
	if sunDeg := orbit.SunElevationDeg(0, 78, next); next < m.hour(60*24)*hourS || next > m.hour(80*24)*hourS || math.Abs(sunDeg-10.1) > 0.1 {
		t.Errorf("Svalbard's sun is to be back in %d days, at %.1f degrees", (next-m.mission)/86400, sunDeg)
	}
	if o := m.aim(night("never", 78, &ledger.Image{Sensor: optical.Sensor, MinSunDeg: new(50.0)})); o.Reason != msg.Reason_NO_LIGHT || o.Advice.NextLight != 0 {
		t.Errorf("with a sun that never comes: %v", o)
	}
	brief := night("unseen", 45, &ledger.Image{Sensor: optical.Sensor, MaxOffNadirDeg: new(1.0)})
	if o := m.aim(brief); o.Reason != msg.Reason_NOT_VISIBLE {
		t.Errorf("what no imager would see by day either: %v", o)
	}
}

func BenchmarkSight(b *testing.B) {
	optical := int32(charter.Optical)
	for _, c := range []struct {
		name     string
		physical bool
		latDeg   float64
		hours    int64
		image    *ledger.Image
	}{
		{"reference", false, -60, 6, nil},
		{"earliest", true, -60, 6, nil},
		{"within 10 degrees", true, -60, 6, &ledger.Image{MaxOffNadirDeg: new(10.0)}},
		{"best of 6 hours", true, -60, 6, &ledger.Image{BestAngle: true}},
		{"best of 70 hours", true, -60, 70, &ledger.Image{BestAngle: true}},
		{"night", true, 45, 4, &ledger.Image{Sensor: optical}},
		{"polar night", true, 78, 70, &ledger.Image{Sensor: optical}},
	} {
		b.Run(c.name, func(b *testing.B) {
			m := newAccord(b, charter.Size{Nations: 3, Stations: 30, Physical: c.physical}, 3).members[0]
			r := &ledger.Request{Target: &msg.Point{LatDeg: c.latDeg}, NotBefore: m.hour(2) * hourS, NotAfter: m.hour(2+c.hours) * hourS, DurationS: 4, Image: c.image}
			m.sight(r, 0)
			for b.Loop() {
				m.sight(r, 0)
			}
		})
	}
}
