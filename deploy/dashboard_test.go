package deploy

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// startPrometheus has a real Prometheus scrape the replicas under the job "aldmark", and returns its address.
func startPrometheus(t *testing.T, replicas []string) string {
	dir := t.TempDir()
	config := fmt.Sprintf("global: {scrape_interval: 500ms}\nscrape_configs: [{job_name: aldmark, static_configs: [{targets: ['%s']}]}]",
		strings.ReplaceAll(strings.Join(replicas, "', '"), "http://", ""))
	if err := os.WriteFile(filepath.Join(dir, "config.yaml"), []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	cmd := exec.CommandContext(t.Context(), "prometheus", "--config.file=config.yaml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0")
	cmd.Dir, cmd.Stderr = dir, log
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test has killed it

	var address [][]byte
	launchtest.Await(t, time.Minute, func(context.Context) error {
		said := read(t, log.Name())
		if address = regexp.MustCompile(`"Listening on".* address=(127.0.0.1:\d+)\s`).FindSubmatch(said); address == nil {
			return fmt.Errorf("no word of an address in:\n%s", said)
		}
		return nil
	})
	return string(address[1])
}

// givesANumber fails unless Prometheus takes the query, and some series of its answer has a number.
func givesANumber(address, query string) error {
	response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	var answer struct {
		Error string
		Data  struct{ Result []struct{ Value [2]any } }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	for _, series := range answer.Data.Result {
		if series.Value[1] != "NaN" {
			return nil
		}
	}
	return fmt.Errorf("%s gives no number. %s", query, answer.Error)
}

func TestEveryQueryOfTheDashboardGivesANumber(t *testing.T) {
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip("skipped without Debian's package prometheus")
	}
	var dashboard struct {
		Panels []struct {
			Type, Title string
			Targets     []struct{ Expr string }
		}
	}
	if err := json.Unmarshal(read(t, "dashboard.json"), &dashboard); err != nil || len(dashboard.Panels) == 0 {
		t.Fatalf("%d panels: %v", len(dashboard.Panels), err)
	}
	var queries []string
	variables := strings.NewReplacer("$job", "aldmark", "$__rate_interval", "1m")
	for _, panel := range dashboard.Panels {
		if panel.Type != "row" && len(panel.Targets) == 0 {
			t.Errorf("the panel %q has no query", panel.Title)
		}
		for _, target := range panel.Targets {
			queries = append(queries, variables.Replace(target.Expr))
		}
	}

	accord := launchtest.Start(t, launch.Config{Speed: 600, Size: charter.Size{Nations: 2, Replicas: 1, Satellites: 2}})
	desk, address := launchtest.Client(t, accord, 0), startPrometheus(t, accord.APIs(0))
	sent := 0
	launchtest.Await(t, 2*time.Minute, func(ctx context.Context) error {
		// A rate needs something to happen between two scrapes: here a grant and a refusal.
		for _, energyJ := range []int64{1, accord.Charter.Satellites[0].Budget.EnergyJ + 1} {
			sent++
			if _, err := desk.Submit(ctx, client.Request{ID: fmt.Sprint("order-", sent), Satellite: new(0), DurationS: 1, EnergyJ: energyJ}); err != nil {
				return err
			}
		}
		var failures []error
		for _, query := range queries {
			failures = append(failures, givesANumber(address, query))
		}
		return errors.Join(failures...)
	})
}
