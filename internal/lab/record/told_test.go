package record

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/world/charter"
)

const during = `"from": "2027-01-04T15:00:10Z", "to": "2027-01-04T15:00:12.5Z"`

func aMinutesRun(t testing.TB) *Record {
	c, _, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	began := time.Date(2027, 1, 4, 15, 0, 0, 0, time.UTC)
	return &Record{Charter: c, Run: Run{BeganUnixMs: began.UnixMilli(), Speed: 1, Read: time.Minute}}
}

func TestToldFaultsReplaceThoseToldBefore(t *testing.T) {
	r := aMinutesRun(t)
	own := Fault{Do: Revoke, Nations: []int{1}, To: time.Second}
	r.Faults = []Fault{own}
	for _, text := range []string{
		`{"do": "cut", "nations": [1], ` + during + "}\n",
		`{"do": "isolate", "nations": [0], "replicas": [2], ` + during + "}",
	} {
		if err := r.readFaults(strings.NewReader(text)); err != nil {
			t.Fatal(err)
		}
	}
	want := []Fault{own, {Do: Isolate, Nations: []int{0}, Replicas: []int{2}, From: 10 * time.Second, To: 12500 * time.Millisecond, Told: true}}
	if !reflect.DeepEqual(r.Faults, want) {
		t.Errorf("got %+v, want %+v", r.Faults, want)
	}
}

func TestAnUnclearFaultIsRefused(t *testing.T) {
	for fields, want := range map[string]string{
		`"do": "melt", "stations": [0], ` + during:                                                  "no fault",
		`"do": "kill", "station": 0, ` + during:                                                     "unknown field",
		`"do": "kill", "nations": [0], ` + during:                                                   "names replicas",
		`"do": "kill", "nations": [0], "replicas": [3], ` + during:                                  "replica 3",
		`"do": "kill", "replicas": [0], ` + during:                                                  "one nation",
		`"do": "rollback", "satellites": [0], ` + during:                                            "disk_from",
		`"do": "kill", "stations": [0], "to": "2027-01-04T15:00:10Z"`:                               "touch the run",
		`"do": "cut", "nations": [0], "from": "2027-01-04T16:00:10Z", "to": "2027-01-04T16:00:20Z"`: "touch the run",
	} {
		err := aMinutesRun(t).readFaults(strings.NewReader("\n{" + fields + "}\n"))
		if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%s: got %v, want an error about %q on line 2", fields, err, want)
		}
	}
}

func FuzzToldFaults(f *testing.F) {
	f.Add(`{"do": "bad_disk", "nations": [0], "replicas": [2], ` + during + "}")
	r := aMinutesRun(f)
	f.Fuzz(func(t *testing.T, text string) {
		if r.readFaults(strings.NewReader(text)) == nil && r.Validate() != nil {
			t.Errorf("%q was taken, and then: %v", text, r.Validate())
		}
	})
}
