package workload

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"sort"
	"strings"
	"testing"
)

const growing = `{"accord": {"nations": 3, "satellites": 6, "stations": 6, "speed": 60, "rtt_ms": 80, "mbit_s": 100}}
{"at": 1, "change": {"do": "admit_nation"}}
{"at": 2, "change": {"do": "add_satellite", "nation": 3, "like": 0, "shares": [1, 1, 0, 2]}}
{"at": 3, "change": {"do": "add_station", "nation": 3, "like": 5}}
{"at": 4, "change": {"do": "upgrade", "station": 198}}
{"at": 5, "order": {"id": "a", "nation": 3, "satellite": 6, "not_before": 0, "not_after": 900, "duration_s": 4, "energy_j": 8, "storage_mb": 4}}
{"at": 6, "fault": {"do": "cut", "nations": [2], "for": 600}}
`

func TestLaterLinesMayNameWhatAChangeAdds(t *testing.T) {
	w, err := Read(strings.NewReader(growing))
	if err != nil {
		t.Fatal(err)
	}
	if s := w.Steps(); *s[0].Nation != 3 || *s[1].Satellite != 6 || *s[2].Station != 198 || *s[3].Nation != 3 {
		t.Errorf("the steps are %+v", s)
	}
	if rest := w.WithoutChanges().Events; len(rest) != 1 {
		t.Errorf("without changes there is %+v", rest)
	}
	for old, wrong := range map[string]string{
		`"admit_nation"`: `"secede"`, `{"do": "admit_nation"`: `{"nation": 3, "do": "admit_nation"`, `"like": 0`: `"like": 6`, `[1, 1, 0, 2]`: `[1, 1, 1]`,
		`, "like": 5`: ``, `198`: `199`, `"satellite": 6`: `"satellite": 7`, `[2]`: `[3]`, `"station": 198`: `"nation": 0, "replica": 3`,
	} {
		if _, err := Read(strings.NewReader(strings.Replace(growing, old, wrong, 1))); err == nil {
			t.Errorf("%q was taken in place of %q", wrong, old)
		}
	}
}

func TestSomeBuiltinsHaveEveryChange(t *testing.T) {
	for _, name := range []string{"chaos", "change", "change-smoke"} {
		missing := maps.Clone(changeForms)
		for _, s := range generate(t, name, 2).Steps() {
			delete(missing, s.Do)
		}
		if len(missing) > 0 {
			t.Errorf("%s has no %v", name, slices.Collect(maps.Keys(missing)))
		}
	}
}

func TestChangesTakeNothingFromChaos(t *testing.T) {
	changing, fixed := generate(t, "chaos", 3).WithoutChanges(), generate(t, "chaos-fixed", 3)
	changing.Events = slices.DeleteFunc(changing.Events, func(e Event) bool {
		return !slices.ContainsFunc(sameTime(fixed.Events, e.At), func(other Event) bool { return reflect.DeepEqual(e, other) })
	})
	if !bytes.Equal(text(t, changing), text(t, fixed)) {
		t.Error("some order or fault has gone or moved")
	}
}

func sameTime(events []Event, at float64) []Event {
	from := sort.Search(len(events), func(i int) bool { return events[i].At >= at })
	return events[from:sort.Search(len(events), func(i int) bool { return events[i].At > at })]
}
