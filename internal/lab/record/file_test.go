package record

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"accord.example/boreal/internal/platform/logbook"
)

func TestReadLogs(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	write("a/satellite-0.jsonl", "{\"event\":\"booted\"}\n{\"event\":\"exec")
	write("b/satellite-1.jsonl", "{\"satellite\":1,\"event\":\"booted\"}\n")
	write("b/station-0.jsonl", "{\"event\":\"sealed\"}\n")
	write("b/satellite-1.log", "not JSON\n")

	var r Record
	if err := r.ReadLogs(dir); err != nil || len(r.SatelliteLog) != 2 || len(r.StationLog) != 1 {
		t.Fatalf("got %+v, %+v, %v; want two boots and a plan", r.SatelliteLog, r.StationLog, err)
	}
	write("b/station-0.jsonl", "{}\n{\n")
	if err := r.ReadLogs(dir); err == nil || !strings.Contains(err.Error(), "station-0.jsonl: line 2") {
		t.Errorf("got %v, want an error that names the file and the line", err)
	}
}

func TestAnEarlierLogIsReadFirst(t *testing.T) {
	dir := t.TempDir()
	later := filepath.Join(dir, "satellite-0.jsonl")
	for path, text := range map[string]string{logbook.EarlierPath(later): "{\"at\":1}\n", later: "{\"at\":2}\n"} {
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	var r Record
	if err := r.ReadLogs(dir); err != nil || len(r.SatelliteLog) != 2 || r.SatelliteLog[0].At != 1 {
		t.Errorf("got %+v, %v", r.SatelliteLog, err)
	}
}
