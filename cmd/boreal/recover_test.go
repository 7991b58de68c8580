package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/launch/launchtest"
)

// runAgainst runs the program against a server that stands in for a node.
func runAgainst(t *testing.T, serve http.HandlerFunc, args ...string) (string, error) {
	node := httptest.NewServer(serve)
	defer node.Close()
	cmd := exec.CommandContext(t.Context(), launchtest.Binary(t), args...)
	cmd.Env = []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}
	output, err := cmd.CombinedOutput()
	return string(output), err
}

func TestARecoverThatCannotSaveItsKeyAsksForNoLife(t *testing.T) {
	output, err := runAgainst(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Errorf("it sent %s %s", r.Method, r.URL)
		}
		io.WriteString(w, "{}")
	}, "recover", filepath.Join(t.TempDir(), "absent", "life.key"))
	if err == nil || !strings.Contains(output, "no such file") {
		t.Errorf("it printed %q, %v", output, err)
	}
}

func TestAListOfOrdersSaysWhyItMayBeIncomplete(t *testing.T) {
	output, err := runAgainst(t, func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, `{"items":[],"incomplete":"it has halted"}`)
	}, "order", "list")
	if err != nil || !strings.Contains(output, "may be incomplete: it has halted") {
		t.Errorf("it printed %q, %v", output, err)
	}
}
