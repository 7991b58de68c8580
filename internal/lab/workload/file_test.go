package workload

import (
	"bytes"
	"compress/gzip"
	"errors"
	"reflect"
	"strings"
	"testing"
)

const header = `{"accord": {"nations": 7, "satellites": 241, "stations": 60, "speed": 60, "rtt_ms": 80, "mbit_s": 100}}` + "\n"

const everyKind = header + `{"at": 0.4, "order": {"id": "a", "nation": 3, "satellite": 0, "not_before": 99.5, "not_after": 900.5, "duration_s": 4, "energy_j": 800.0, "storage_mb": 0}}
{"at": 1, "order": {"id": "b", "nation": 0, "target": [20, 69.5], "not_before": 0, "not_after": 9000, "duration_s": 2, "energy_j": 1, "storage_mb": 1, "acknowledge": "in_turn", "if_short": "queue"}}

{"at": 50, "cancel": {"id": "a", "nation": 3}}
{"at": 50, "fault": {"do": "cut", "nations": [3, 4], "for": 600}}
{"at": 51, "fault": {"do": "cut_link", "nations": [0, 1], "one_way": true, "for": 60}}
{"at": 52, "fault": {"do": "kill", "nation": 0, "replica": "leader", "for": 0}}
{"at": 53, "fault": {"do": "pause", "nation": 1, "replica": "all", "for": 60}}
{"at": 54, "fault": {"do": "wipe", "station": 0, "for": 60}}
{"at": 55, "fault": {"do": "rollback", "satellite": 240, "age": 300, "for": 60}}
{"at": 56, "fault": {"do": "skew", "nation": 2, "replica": 0, "by": -30, "for": 60}}
{"at": 57, "fault": {"do": "revoke", "nation": 0, "for": 60}}`

func TestReadFillsInDefaults(t *testing.T) {
	w, err := Read(strings.NewReader(everyKind))
	if err != nil {
		t.Fatal(err)
	}
	if h := w.Header; h.Replicas != 3 || h.Antennas != 5 || len(h.Shares) != 7 || h.Imagers() != 200 || !h.Scored(1e6) {
		t.Errorf("header is %+v", h)
	}
	want := &Order{ID: "a", Nation: 3, Satellite: new(0), NotBefore: 100, NotAfter: 900, DurationS: 4, EnergyJ: 800, Acknowledge: Now, IfShort: Refuse}
	if got := w.Events[0].Order; !reflect.DeepEqual(got, want) {
		t.Errorf("order is %+v, want %+v", got, want)
	}
	if got := *w.Events[5].Fault.Replica; got != Leader {
		t.Errorf("replica is %d, want the leader", got)
	}
	if rollback, skew := w.Events[8].Fault, w.Events[9].Fault; rollback.Age != 300 || skew.By != -30 || skew.For != 60 {
		t.Errorf("faults are %+v and %+v", rollback, skew)
	}
}

func zipped(text string) []byte {
	var file bytes.Buffer
	zip := gzip.NewWriter(&file)
	zip.Write([]byte(text))
	zip.Close()
	return file.Bytes()
}

func TestReadUnzips(t *testing.T) {
	file := zipped(everyKind)
	if w, err := Read(bytes.NewReader(file)); err != nil || len(w.Events) != 11 {
		t.Fatalf("got %v, %v", w, err)
	}
	if _, err := Read(bytes.NewReader(file[:len(file)-4])); err == nil {
		t.Error("a truncated file was accepted")
	}
}

func TestReadRefusesWithTheLineNumber(t *testing.T) {
	edit := func(old, new string) string { return strings.Replace(everyKind, old, new, 1) }
	for _, test := range []struct {
		file string
		line int
		why  string
	}{
		{"", 1, "header"},
		{everyKind[len(header):], 1, "header"},
		{edit(`"speed": 60`, `"speed": 0`), 1, "speed"},
		{edit(`"stations": 60`, `"stations": 0`), 1, "stations"},
		{edit(`"speed"`, `"shares": [1, 2], "speed"`), 1, "shares"},
		{edit(`"speed"`, `"score": [5], "speed"`), 1, "score"},
		{edit(`"nation": 3`, `"nation": 7`), 2, "nation is 7"},
		{edit(`"nation": 3, `, ``), 2, "nation is missing"},
		{edit(`"satellite": 0`, `"satellite": 241`), 2, "satellite is 241"},
		{edit(`"satellite": 0`, `"satellite": 0, "target": [1, 1]`), 2, "exactly one"},
		{edit(`900.5`, `9`), 2, "before"},
		{edit(`800.0`, `800.5`), 2, "whole"},
		{edit(`69.5`, `91`), 3, "latitude"},
		{edit(`"in_turn"`, `"later"`), 3, "acknowledge"},
		{edit(`"if_short"`, `"priority"`), 3, "priority"},
		{edit(`"if_short"`, `"if_shrot"`), 3, "unknown field"},
		{edit(`{"at": 50,`, `{"at": 0.5,`), 5, "sorted"},
		{edit(`{"at": 50,`, `{`), 5, "at is missing"},
		{edit(`"nation": 3}}`, `"nation": 3}} {}`), 5, "more on the line"},
		{edit(`"nation": 3}}`, `"nation": 3}`), 5, "EOF"},
		{edit(`"cut"`, `"flood"`), 6, "flood"},
		{edit(`, "for": 600`, ``), 6, "for is missing"},
		{edit(`[0, 1]`, `[1, 1]`), 7, "two different"},
		{edit(`"leader"`, `3`), 8, "replica is 3"},
		{edit(`"leader"`, `-1`), 8, "replica is -1"},
		{edit(`, "replica": "all"`, ``), 9, "one process"},
		{edit(`"age": 300, `, ``), 11, "age is missing"},
		{everyKind + "\n" + strings.Repeat("x", maxLineBytes), 14, "too long"},
	} {
		_, err := Read(strings.NewReader(test.file))
		refusal, ok := errors.AsType[*LineError](err)
		if !ok || refusal.Line != test.line || !strings.Contains(err.Error(), test.why) {
			t.Errorf("got %v, want line %d and %q", err, test.line, test.why)
		}
	}
}

// FuzzRead checks that a file is either refused with a line number, or means the
// same after it has been written out again.
func FuzzRead(f *testing.F) {
	f.Add([]byte(everyKind))
	f.Add(zipped(everyKind))
	f.Fuzz(func(t *testing.T, file []byte) {
		w, err := Read(bytes.NewReader(file))
		if err != nil {
			if _, ok := errors.AsType[*LineError](err); !ok {
				t.Fatalf("no line number in %v", err)
			}
			return
		}
		written := text(t, w)
		again, err := Read(bytes.NewReader(written))
		if err != nil {
			t.Fatalf("%v in\n%s", err, written)
		}
		if rewritten := text(t, again); !bytes.Equal(written, rewritten) {
			t.Fatalf("wrote\n%s\nthen\n%s", written, rewritten)
		}
	})
}

func text(t *testing.T, w *Workload) []byte {
	t.Helper()
	var file bytes.Buffer
	if err := w.Write(&file); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}
