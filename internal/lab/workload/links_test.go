package workload

import (
	"strings"
	"testing"
)

const uneven = `{"accord": {"nations": 5, "satellites": 6, "stations": 5, "speed": 60, "rtt_ms": 80, "mbit_s": 100, ` +
	`"regions": [0, 0, 1, 1, 1], "region_rtt_ms": [[10, 90], [90, 30]], ` +
	`"slow_nations": [{"nation": 3, "rtt_ms": 600, "mbit_s": 50}, {"nation": 4, "rtt_ms": 20, "mbit_s": 10}]}}
{"at": 5, "fault": {"do": "slow", "nations": [1], "rtt_ms": 3000, "for": 60}}
`

func TestUnevenLinks(t *testing.T) {
	w, err := Read(strings.NewReader("\ufeff" + uneven))
	if err != nil {
		t.Fatal(err)
	}
	for ends, want := range map[[2]int]Link{{0, 1}: {10, 100}, {1, 2}: {90, 100}, {0, 3}: {600, 50}, {4, 0}: {20, 10}, {3, 4}: {600, 10}} {
		if got := w.Header.Link(ends[0], ends[1]); got != want {
			t.Errorf("between nations %v: got %+v, want %+v", ends, got, want)
		}
	}
	if f := w.Events[0].Fault; f.Do != Slow || f.RTTMs != 3000 {
		t.Errorf("the fault is %+v", f)
	}
}

func TestAWrongHeaderOrLinkIsRefusedWithItsCause(t *testing.T) {
	for _, c := range [][3]string{
		{`"rtt_ms": 80`, `"rtt": 80`, `"rtt"`},
		{`"speed"`, `"share": [1, 2], "speed"`, `"share"`},
		{`[0, 0, 1, 1, 1]`, `[0, 0, 1, 1]`, "4 numbers for 5 nations"},
		{`[0, 0, 1, 1, 1]`, `[0, 0, 1, 1, 2]`, "a region is 2"},
		{`"regions": [0, 0, 1, 1, 1], `, ``, "go together"},
		{`[90, 30]`, `[90]`, "a row and a column"},
		{`[90, 30]`, `[90, -1]`, "region_rtt_ms is -1"},
		{`"nation": 4`, `"nation": 3`, "twice"},
		{`"nation": 4`, `"nation": 5`, "slow nation is 5"},
		{`"rtt_ms": 3000, `, ``, "needs an rtt_ms"},
		{`"nations": [1], `, ``, "slow needs nations"},
		{`"slow", `, `"cut", `, "only for slow"},
	} {
		if _, err := Read(strings.NewReader(strings.Replace(uneven, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s for %s: got %v, want an error about %s", c[1], c[0], err, c[2])
		}
	}
}
