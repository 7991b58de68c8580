package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/launch/launchtest"
)

// The links of these nations take some 800 open files.
func TestADrillsLinksMayNeedMoreFilesThanOneProcessCanOpen(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("it is a whole drill; set BOREAL_LONG=1")
	}
	lines := []string{`{"accord": {"nations": 5, "satellites": 2, "stations": 5, "speed": 1, "rtt_ms": 20, "mbit_s": 100, "ends": 3}}`}
	for nation := range 5 { // so many seconds in a row are partly every partner's
		lines = append(lines, fmt.Sprintf(`{"at": 1, "order": {"id": "a", "nation": %d, "satellite": 0, "not_before": %d, "not_after": %d, `+
			`"duration_s": 300, "energy_j": 300, "storage_mb": 300}}`, nation, 30_000+3600*nation, 30_300+3600*nation))
	}
	path := filepath.Join(t.TempDir(), "workload.jsonl")
	if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	drill := exec.CommandContext(t.Context(), "sh", "-c", `ulimit -n 400 && exec "$0" drill "$1" --json --data "$2"`, launchtest.Binary(t), path, t.TempDir())
	if output, err := drill.CombinedOutput(); err != nil || !strings.Contains(string(output), `"granted":5,`) {
		t.Errorf("%v: %s", err, output)
	}
}

func TestOnlyATrialCanSlowItsFlushes(t *testing.T) {
	for _, args := range []string{"node --nation 0 --nation-key k", "station --station 0"} {
		output, ok := runBoreal(t, nil, strings.Fields(args+" --charter c --key k --data d --flush-delay 4ms")...)
		if ok || !strings.Contains(output, "only for trials") {
			t.Errorf("%s: %s", args, output)
		}
	}
}
