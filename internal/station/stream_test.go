package station

import (
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Partners refuse orders for good on that word.
func TestAStationNamesItsLastContactOnlyOnceItsNationHasHadTimeToCall(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: 2, Replicas: 1, Stations: 2, Satellites: 1})
	if err != nil {
		t.Fatal(err)
	}
	endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Station}, keys.Stations[0], "")
	if err != nil {
		t.Fatal(err)
	}
	now := c.Start.Unix()
	s := &Station{endpoint: endpoint, clock: clock.Steer(clock.Fixed(clock.Setting{Mission: c.Start})), planner: NewPlanner(c, 0, now, nil), lines: map[int]*ownerStream{}}
	s.planner.schedule(now, &msg.Contact{Start: now + 600, End: now + 900})
	if s.opened = time.Now().Add(time.Hour); s.heartbeat().LastStart != 0 { // however slowly this test runs
		t.Error("it names one as soon as it has started")
	}
	if s.opened = time.Now().Add(-time.Hour); s.heartbeat().LastStart != now+600 {
		t.Error("it names none, though its nation stays away")
	}
	if s.lines[0] = new(ownerStream); s.heartbeat().LastStart != 0 {
		t.Error("it names one, though its nation is there")
	}
}
