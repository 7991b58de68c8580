// Package deploy holds what an operator installs, and the tests that keep it true.
package deploy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

func read(t *testing.T, name string) []byte {
	text, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func promtool(t *testing.T, input []byte, args ...string) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("skipped without promtool, from Debian's package prometheus")
	}
	cmd := exec.Command("promtool", args...)
	cmd.Stdin = bytes.NewReader(input)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", args, err, output)
	}
}

func TestAlertsAreWellFormedAndFire(t *testing.T) {
	promtool(t, nil, "check", "rules", "alerts.yaml")
	promtool(t, nil, "test", "rules", "testdata/alerts_test.yaml")
}

func TestEveryAlertIsSeenToFire(t *testing.T) {
	cases := read(t, "testdata/alerts_test.yaml")
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllSubmatch(read(t, "alerts.yaml"), -1) {
		if !bytes.Contains(cases, fmt.Appendf(nil, "alertname=%q", alert[1])) {
			t.Errorf("no case makes %s fire", alert[1])
		}
	}
}

func TestAlertsPointIntoTheRunbook(t *testing.T) {
	runbook := bytes.ToLower(read(t, "../docs/runbook.md"))
	for _, link := range regexp.MustCompile(`runbook.md#(\S+)`).FindAllSubmatch(read(t, "alerts.yaml"), -1) {
		if heading := "\n## " + strings.ReplaceAll(string(link[1]), "-", " ") + "\n"; !bytes.Contains(runbook, []byte(heading)) {
			t.Errorf("the runbook has no section %s", link[1])
		}
	}
}

func TestANodeServesEveryMetricThatIsNamed(t *testing.T) {
	accord := launchtest.Start(t, launch.Config{Speed: 600, Size: charter.Size{Replicas: 1, Satellites: 2}})
	desk := launchtest.Client(t, accord, 0)
	requests := []client.Request{{ID: "greedy", Satellite: new(1), DurationS: 3, EnergyJ: accord.Charter.Satellites[1].Budget.EnergyJ + 1}}
	// One order in each hour, since the gauges show whichever is next.
	for ahead := range 12 {
		hour := time.Unix(accord.Clock().Now(), 0).Truncate(time.Hour).Add(time.Duration(2+ahead) * time.Hour)
		requests = append(requests, client.Request{
			ID: fmt.Sprint("hour-", ahead), Satellite: new(0), NotBefore: hour, NotAfter: hour.Add(time.Hour), DurationS: 3, EnergyJ: 777,
		})
	}
	for _, request := range requests {
		if _, err := desk.Submit(t.Context(), request.Exact()); err != nil {
			t.Fatal(err)
		}
	}

	wanted := []string{
		`boreal_quota_joules\{state="claimed"\} 777`,
		`boreal_orders_ended_total\{ran="no",reason="no_energy",state="refused"\} 1`,
		`boreal_plans_total\{segment="in"\} [1-9].*`,
		`boreal_cutoff_slack_seconds_sum [1-9].*`,
	}
	named := regexp.MustCompile(`boreal_\w+`)
	for _, file := range []string{"alerts.yaml", "testdata/metrics.txt", "../docs/runbook.md"} {
		for _, name := range named.FindAll(read(t, file), -1) {
			wanted = append(wanted, string(name)+`(_count)?[ {].*`)
		}
	}
	var metrics []byte
	launchtest.Await(t, time.Minute, func(context.Context) error {
		response, err := http.Get(accord.APIs(0)[0] + "/metrics")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		metrics, err = io.ReadAll(response.Body)
		for _, line := range wanted {
			if err == nil && !regexp.MustCompile("(?m)^"+line+"$").Match(metrics) {
				err = fmt.Errorf("no metric matches %s", line)
			}
		}
		return err
	})
	t.Run("by the conventions", func(t *testing.T) { promtool(t, metrics, "check", "metrics") })
}
