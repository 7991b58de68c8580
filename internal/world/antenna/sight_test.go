package antenna

import (
	"testing"

	"accord.example/boreal/internal/world/charter"
)

func TestNoPlannedContactIsOutOfSight(t *testing.T) {
	c := reference(t, charter.Size{Nations: 7, Stations: 60, Satellites: 240})
	for nation := range c.Nations {
		if OutOfSight(c, Timetable(0, schedule(c, nation, 6))) {
			t.Errorf("nation %d planned a contact that is out of sight", nation)
		}
	}
}
