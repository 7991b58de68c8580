package station

import (
	"path/filepath"
	"testing"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/logbook"
	"accord.example/boreal/internal/world/charter"
)

// An old booking with a higher version would displace the new Accord's.
func TestAStationKeepsNoBookingOfAnotherAccord(t *testing.T) {
	dir := t.TempDir()
	for _, stations := range []int{3, 4} {
		c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: stations, Satellites: 6})
		expect(t, err, nil)
		s, err := Open(Config{Charter: c, Key: keys.Stations[0], Clock: clock.Fixed(clock.Setting{Mission: c.Start}), DataDir: dir})
		expect(t, err, nil)
		if kept := s.planner.waiting[0].count; kept > 0 {
			t.Errorf("it starts with %d bookings", kept)
		}
		b := booking(900, 10)
		b.ContactStart = s.clock.Now() + 600
		expect(t, s.planner.Book(s.clock.Now(), 0, b), nil)
		expect(t, s.disk.Commit(s.planner.Unsaved(), nil), nil)
		expect(t, s.disk.Close(), nil)
	}
}

func TestAStationOpensTheDiskOfFormat3AndKeepsThatReleaseOut(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 6})
	expect(t, err, nil)
	config := Config{Charter: c, Key: keys.Stations[0], Clock: clock.Fixed(clock.Setting{Mission: c.Start}), DataDir: t.TempDir()}
	earlier := logbook.Config{StatePath: filepath.Join(config.DataDir, "station-0.db"), Format: "station 3", Accord: c.Fingerprint()}
	disk, _, err := logbook.Open(earlier)
	expect(t, err, nil)
	expect(t, disk.Close(), nil)
	s, err := Open(config)
	expect(t, err, nil)
	expect(t, s.disk.Close(), nil)
	if _, _, err := logbook.Open(earlier); err == nil {
		t.Error("the earlier release opens it still")
	}
}
