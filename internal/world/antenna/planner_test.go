package antenna

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/orbit"
)

func reference(t testing.TB, size charter.Size) *charter.Charter {
	t.Helper()
	c, err := charter.Draft(size)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func schedule(c *charter.Charter, nation int, hours int64) []Contact {
	planner := NewPlanner(c, nation)
	var contacts []Contact
	for hour := range hours {
		contacts = append(contacts, planner.Hour(c.Start.Unix()/3600+hour, contacts)...)
	}
	return contacts
}

// gaps lists, in order of length, the seconds for which satellites were out of
// contact, from the start to the end of the hours.
func gaps(c *charter.Charter, contacts []Contact, hours int64) []int64 {
	slices.SortFunc(contacts, func(a, b Contact) int { return cmp.Compare(a.Start, b.Start) })
	seen := slices.Repeat([]int64{c.Start.Unix()}, len(c.Satellites))
	var gaps []int64
	for _, contact := range contacts {
		if gap := contact.Start - seen[contact.Satellite]; gap > 0 {
			gaps = append(gaps, gap)
		}
		seen[contact.Satellite] = max(seen[contact.Satellite], contact.End)
	}
	for _, last := range seen {
		gaps = append(gaps, max(0, c.Start.Unix()+hours*3600-last))
	}
	slices.Sort(gaps)
	return gaps
}

func minutes(sorted []int64) string {
	n := len(sorted)
	return fmt.Sprintf("p10 %.1f, median %.1f, p99 %.1f, most %.1f min",
		float64(sorted[n/10])/60, float64(sorted[n/2])/60, float64(sorted[n*99/100])/60, float64(sorted[n-1])/60)
}

func TestContactsAreSoundAndGapsAreShort(t *testing.T) {
	for name, accord := range map[string]struct {
		size               charter.Size
		hours, longestGapS int64
		longShare          float64 // of contacts, that last 8 minutes or more
	}{
		"reference": {charter.Size{}, 24, 2 * 3600, 2.0 / 3},
		"tiny":      {charter.Size{Nations: 3, Stations: 3, Satellites: 6}, 72, 4 * 3600, 2.0 / 3},
		"scarce":    {charter.Size{Nations: 1, Stations: 4, Satellites: 300, Antennas: 2}, 36, 9 * 3600, 0.6},
	} {
		t.Run(name, func(t *testing.T) {
			c := reference(t, accord.size)
			var all []Contact
			var own, lengths []int64
			for nation := range c.Nations {
				contacts := schedule(c, nation, accord.hours)
				checkSound(t, c, nation, contacts)
				all, own = append(all, contacts...), append(own, gaps(c, contacts, accord.hours)...)
			}
			for _, contact := range all {
				lengths = append(lengths, contact.End-contact.Start)
			}
			slices.Sort(own)
			slices.Sort(lengths)
			t.Logf("contacts: %s\nown gaps: %s\nanyone's gaps: %s", minutes(lengths), minutes(own), minutes(gaps(c, all, accord.hours)))
			if slices.Max(own) > accord.longestGapS {
				t.Error("a nation goes too long without seeing a satellite")
			}
			if short, _ := slices.BinarySearch(lengths, 8*60); float64(len(lengths)-short) < accord.longShare*float64(len(lengths)) {
				t.Errorf("%d of %d contacts are under 8 minutes", short, len(lengths))
			}
		})
	}
}

func checkSound(t *testing.T, c *charter.Charter, nation int, contacts []Contact) {
	t.Helper()
	antennaFree, satelliteFree := map[[2]int]int64{}, map[int]int64{}
	for i, contact := range contacts {
		station, antenna := c.Stations[contact.Station], [2]int{contact.Station, contact.Antenna}
		switch {
		case station.Nation != nation || contact.Antenna >= station.Antennas:
			t.Fatalf("%+v: not an antenna of nation %d", contact, nation)
		case i > 0 && contact.Start < contacts[i-1].Start:
			t.Fatalf("%+v is out of order", contact)
		case contact.Start < antennaFree[antenna] || contact.Start < satelliteFree[contact.Satellite]:
			t.Fatalf("%+v overlaps an earlier contact", contact)
		}
		antennaFree[antenna], satelliteFree[contact.Satellite] = contact.End, contact.End
		site := orbit.Site{LonDeg: station.LonDeg, LatDeg: station.LatDeg, MaskDeg: station.MaskDeg}
		passes := orbit.NewPropagator(c.Satellites[contact.Satellite].Orbit).Passes([]orbit.Site{site}, contact.Start-900, contact.Start+1)
		if len(passes) != 1 || passes[0].End < contact.End {
			t.Fatalf("%+v is not inside a pass: %v", contact, passes)
		}
	}
}

func TestANewLeaderCarriesOnTheSame(t *testing.T) {
	c := reference(t, charter.Size{})
	contacts := schedule(c, 2, 9)
	hour := c.Start.Unix()/3600 + 8
	planner := NewPlanner(c, 2)
	var earlier, want []Contact
	for _, contact := range contacts {
		if contact.Start/3600 == hour {
			want = append(want, contact)
		} else if contact.Start/3600 >= hour-planner.MemoryHours() {
			earlier = append(earlier, contact)
		}
	}
	slices.Reverse(earlier)
	if got := planner.Hour(hour, earlier); len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestANationWithNoStationHasNoContacts(t *testing.T) {
	if contacts := schedule(reference(t, charter.Size{Nations: 3, Stations: 2, Satellites: 6}), 2, 2); len(contacts) > 0 {
		t.Errorf("got %v", contacts)
	}
}

func BenchmarkTwoDays(b *testing.B) {
	for name, size := range map[string]charter.Size{"reference": {}, "large": {Nations: 32, Stations: 500, Satellites: 5000}} {
		c := reference(b, size)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				schedule(c, 0, 48)
			}
		})
	}
}

func TestNationsThatLackAntennasDoNotAllChooseTheSameSatellites(t *testing.T) {
	c := reference(t, charter.Size{Nations: 8, Stations: 32, Satellites: 400, Antennas: 4})
	seen, contacts := map[int]bool{}, 0
	for nation := range c.Nations {
		for _, contact := range schedule(c, nation, 1) {
			seen[contact.Satellite] = true
			contacts++
		}
	}
	if len(seen) < 300 {
		t.Errorf("the first hour's %d contacts reach only %d of 400 satellites", contacts, len(seen))
	}
	t.Log(len(seen), "satellites in", contacts, "contacts")
}
