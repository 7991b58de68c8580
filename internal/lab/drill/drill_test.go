package drill

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
)

// requireHeld judges a result, and keeps the record of one that fails.
func requireHeld(t *testing.T, result *Result) *Report {
	t.Helper()
	report, err := result.Judge()
	if err != nil {
		t.Fatal(err)
	}
	if err := report.WriteText(t.Output()); err != nil {
		t.Fatal(err)
	}
	if report.Violations > 0 {
		dir, err := os.MkdirTemp("", "boreal-drill-")
		if err == nil {
			err = result.Save(dir)
		}
		t.Fatalf("%d violations; see `boreal drill --audit %s` (saving it: %v)", report.Violations, dir, err)
	}
	if report.Stalled() > 0 {
		hosttest.NoVerdict(t, "%d deadlines were missed", report.Stalled())
	}
	return report
}

func playBuiltin(t *testing.T, name string) (*Result, *Report) {
	t.Helper()
	w, err := workload.Generate(name, 1)
	if err != nil {
		t.Fatal(err)
	}
	result, err := Fresh(t.Context(), w, Options{Name: name, Binary: launchtest.Binary(t), DataDir: t.TempDir(), Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	return result, requireHeld(t, result)
}

func TestSmoke(t *testing.T) {
	result, report := playBuiltin(t, "smoke")
	if report.WaitMs.Borrowed.N == 0 || report.CatchUpS == 0 || len(result.Record.Faults) != 2 {
		t.Errorf("the drill should have borrowed, cut and killed; it had %d borrowed grants, a catch-up of %v s and faults %+v",
			report.WaitMs.Borrowed.N, report.CatchUpS, result.Record.Faults)
	}
	requireMeasured(t, report, 1)
	beyondSmoke := []string{"revocations_hold", "lost_ledger_halts", "targets_are_lit", "darkness_is_true", "time_to_slew", "blackouts_hold", "outages_hold"}
	for _, check := range report.Checks {
		if check.Judged == 0 && !slices.Contains(beyondSmoke, check.Check) {
			t.Errorf("%s had nothing to judge", check.Check)
		}
	}
	// The audit dates deeds and news by these, and would pass anything if they stayed at zero.
	if !slices.ContainsFunc(result.Record.Pulses, func(p record.Pulse) bool { return p.LastDeed > 0 && slices.Min(p.Claims) > 0 }) {
		t.Error("no pulse tells of a deed and of every nation's claims")
	}

	for _, o := range result.Record.Orders {
		if (o.GrantTurn.Grants > 0) != o.Granted() || (o.EndTurn.Grants > 0) != (o.Granted() && o.State.Ended()) {
			t.Fatalf("the audit can't tell when this was granted or ended: %+v", o)
		}
	}
	if !slices.ContainsFunc(result.Record.Orders, func(o record.Order) bool { return o.GrantTurn.Deeds > 0 }) {
		t.Error("no grant counts its nation's deeds")
	}

	dir := t.TempDir()
	if err := result.Save(dir); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	again, err := loaded.Judge()
	if err != nil {
		t.Fatal(err)
	}
	first, _ := json.Marshal(report)
	if second, _ := json.Marshal(again); string(first) != string(second) {
		t.Errorf("the saved record is judged differently:\n%s\n%s", first, second)
	}

	requireReadWithoutMachines(t, dir)

	path := filepath.Join(dir, "report.html")
	if err := report.SavePage(path); err != nil {
		t.Fatal(err)
	}
	page, _ := os.ReadFile(path)
	if text := string(page); strings.Count(text, "<svg") != 4 || !strings.Contains(text, "cut nation 2") || strings.Contains(text, "NaN") {
		t.Errorf("the page lacks its plots or its faults:\n%s", page)
	}
}

func TestAtTheAccordsSize(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("these take half an hour; set BOREAL_LONG=1")
	}
	for _, name := range []string{"calm", "crisis", "cutoff", "return", "chaos"} {
		t.Run(name, func(t *testing.T) { playBuiltin(t, name) })
	}
}

func readWorkload(t *testing.T, text string) *workload.Workload {
	t.Helper()
	w, err := workload.Read(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestARunningAccordWithItsLogsSuppliedAfterwards(t *testing.T) {
	accord := launchtest.Start(t, launch.Config{Speed: 60, Size: charter.Size{Nations: 2, Replicas: 1, Stations: 2, Satellites: 6}})
	var profile client.Profile
	for nation := range 2 {
		profile.Nations = append(profile.Nations, client.Access{Nation: nation, Endpoints: accord.APIs(nation), Token: accord.Token(nation)})
	}
	w := readWorkload(t, `{"accord": {"nations": 2, "satellites": 6, "stations": 2, "speed": 1, "rtt_ms": 0, "mbit_s": 100, "ends": 60}}
{"at": 1, "order": {"id": "any text / will do", "nation": 0, "satellite": 1, "not_before": 20000, "not_after": 30000, "duration_s": 4, "energy_j": 800, "storage_mb": 400}}
{"at": 2, "order": {"id": "b", "nation": 1, "satellite": 1, "not_before": 20000, "not_after": 30000, "duration_s": 4, "energy_j": 800, "storage_mb": 400}}
{"at": 2, "cancel": {"id": "b", "nation": 1}}
{"at": 10, "fault": {"do": "pause", "station": 1, "for": 5}}
`)
	steps := filepath.Join(t.TempDir(), "steps")
	result, err := Running(t.Context(), w, accord.Charter, profile, Options{FaultCommand: "echo >>" + steps})
	if err != nil {
		t.Fatal(err)
	}
	const fault = ` {"do":"pause","station":1,"for":5}` + "\n"
	if got, _ := os.ReadFile(steps); string(got) != "do"+fault+"undo"+fault {
		t.Errorf("the fault command was given %q", got)
	}
	if report, err := result.Judge(); err != nil || report.Violations != 1 {
		t.Errorf("without logs: %+v, %v; want just their lack as a violation", report, err)
	}
	if err := result.Record.ReadLogs(accord.LogDir()); err != nil {
		t.Fatal(err)
	}
	if report := requireHeld(t, result); report.Granted != 2 || report.Fill.Overall != 1 {
		t.Errorf("%d granted with a fill of %v; want 2 and 1", report.Granted, report.Fill.Overall)
	}
}

func TestAnUrgentOrderOfAWorkloadPassesThoseOfItsHistory(t *testing.T) {
	const wants = `"nation": 0, "satellite": 1, "duration_s": 4, "energy_j": 800, "storage_mb": 400`
	w := readWorkload(t, `{"accord": {"nations": 2, "replicas": 1, "satellites": 6, "stations": 2, "speed": 60, "rtt_ms": 0, "mbit_s": 100, "ends": 60}}
{"at": -60, "order": {"id": "booked", "not_before": 40000, "not_after": 50000, `+wants+`}}
{"at": 1, "order": {"id": "routine", "not_before": 20000, "not_after": 30000, `+wants+`}}
{"at": 2, "order": {"id": "urgent", "not_before": 20000, "not_after": 30000, "priority": "urgent", `+wants+`}}
`)
	result, err := Fresh(t.Context(), w, Options{Binary: launchtest.Binary(t), DataDir: t.TempDir(), Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	report := requireHeld(t, result)
	passed := slices.ContainsFunc(result.Record.Orders, func(o record.Order) bool { return o.ID == "booked" && o.PassedBy == "urgent" })
	if !passed || report.Booked != 1 || report.Granted != 1 || report.Fill.Overall != 1 || report.NeedlessOrders != 0 {
		t.Errorf("the orders came to %+v", result.Record.Orders)
	}
}
