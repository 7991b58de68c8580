package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/launch/launchtest"
)

func TestAListOfPartnersOrdersSaysWhatItMayLack(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/claims" {
			io.WriteString(w, `{"items":[],"unheard":[1],"partial":[{"nation":2,"whole_from":"2027-01-05T00:00:00Z"}]}`)
		} else {
			io.WriteString(w, `{"name":"A","partners":[{"nation":1,"name":"B"},{"nation":2,"name":"C"}]}`)
		}
	}))
	defer node.Close()
	cmd := exec.CommandContext(t.Context(), launchtest.Binary(t), "partners", "orders")
	cmd.Env = []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}
	output, err := cmd.CombinedOutput()
	if text := string(output); err != nil || !strings.Contains(text, "B is not heard") || !strings.Contains(text, "C may have more orders before 2027-01-05") {
		t.Errorf("it printed %q, %v", output, err)
	}
}
