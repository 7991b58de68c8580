package main

import (
	"encoding/json"
	"testing"
)

// The window is from 100 to 110, and the satellite stops the order at 105, which is 5 s into the run.
func TestOnlyABlackoutThatStoppedAnOrderExplainsThatItWasCutShort(t *testing.T) {
	line := &BoardEvent{At: 5}
	if err := json.Unmarshal([]byte(`{"at":105,"command":{"start":100,"duration_s":10}}`), line); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		stop      *BoardEvent
		begins    Stamp
		sent      float64
		explained bool
	}{
		"it began at the stop":            {line, 105, 4, true},
		"it began after the stop":         {line, 106, 4, false},
		"it was announced after the stop": {line, 105, 6, false},
		"the satellite logged no stop":    {nil, 105, 4, false},
	} {
		f := &Facts{Record: new(Record)}
		f.Speed, f.Announced = 1, []Announcement{{Kind: "blackout", Start: c.begins, End: 200, Sent: c.sent}}
		l := &Life{Runs: []*BoardEvent{line}, Stop: c.stop, Final: &Order{Window: &Window{Start: 100, End: 110}}}
		if f.cutShort(l) != c.explained {
			t.Errorf("when %s, explained is %v", name, !c.explained)
		}
	}
}
