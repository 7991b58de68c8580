package drill

import (
	"os"
	"slices"
	"strings"
	"testing"

	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/rules/onboard"
)

// nextBinary is a second build in a long run. Otherwise an upgrade starts the same program again.
func nextBinary(t *testing.T, w *workload.Workload) string {
	if os.Getenv("BOREAL_LONG") == "" || len(w.Steps()) == 0 {
		return ""
	}
	return launchtest.Patched(t, launchtest.NextRelease(launchtest.MoreNotice)...)
}

// requireGrown wants orders to have run on the satellite that a workload adds, and for the nation that it admits.
func requireGrown(t *testing.T, result *Result) {
	t.Helper()
	h, log := result.Workload.Header, result.Record.SatelliteLog
	if !slices.ContainsFunc(log, func(e onboard.Entry) bool { return e.Event == onboard.Executed && e.Satellite == h.Satellites }) ||
		!slices.ContainsFunc(log, func(e onboard.Entry) bool { return e.Event == onboard.Executed && e.Nation == h.Nations }) {
		t.Error("nothing ran on the new satellite, or for the new nation")
	}
}

// changeChecks have something to judge only in a drill that changes the Accord.
var changeChecks = []string{"changes_take_effect", "one_charter", "fleet_as_chartered", "shares_are_given", "new_lives_hold"}

func TestEveryChangeInASmallAccord(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("it needs two cores to itself for most of a minute; set BOREAL_LONG=1")
	}
	result, report := playBuiltin(t, "change-smoke")
	requireGrown(t, result)
	for _, check := range report.Checks {
		if check.Judged == 0 && slices.Contains(changeChecks, check.Check) {
			t.Errorf("%s had nothing to judge", check.Check)
		}
	}

	dir := t.TempDir()
	if err := result.Save(dir); err != nil {
		t.Fatal(err)
	}
	loaded, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	if again := requireHeld(t, loaded); again.Granted != report.Granted || again.Fill != report.Fill {
		t.Errorf("the saved record has %d grants and the fill %v", again.Granted, again.Fill)
	}
	loaded.Record.Changes = slices.DeleteFunc(loaded.Record.Changes, func(c record.Change) bool { return c.Do == record.RollBack })
	if report, err = loaded.Judge(); err != nil || report.Violations == 0 {
		t.Errorf("a change is missing from the record, and the audit says %+v, %v", report, err)
	}
}

func TestAChangeThatNeverCarriesFailsTheDrill(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("it waits for the change; set BOREAL_LONG=1")
	}
	w := readWorkload(t, `{"accord": {"nations": 2, "replicas": 1, "satellites": 2, "stations": 2, "speed": 60, "rtt_ms": 0, "mbit_s": 100, "ends": 120}}
{"at": 1, "change": {"do": "retire_satellite", "satellite": 1}}
{"at": 2, "change": {"do": "retire_satellite", "satellite": 1}}
{"at": 3, "change": {"do": "admit_nation"}}
{"at": 4, "order": {"id": "a", "nation": 2, "satellite": 0, "not_before": 0, "not_after": 30000, "duration_s": 4, "energy_j": 800, "storage_mb": 400}}
`)
	result, err := Fresh(t.Context(), w, Options{Binary: launchtest.Binary(t), DataDir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	report, err := result.Judge()
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil || !strings.Contains(text.String(), "never took effect") || !strings.Contains(text.String(), "was never begun") {
		t.Errorf("%s\n%v", &text, err)
	}
}

func TestEveryChangeAcrossMachines(t *testing.T) {
	w, err := workload.Generate("change-smoke", 1)
	if err != nil {
		t.Fatal(err)
	}
	result, _ := playAcross(t, w)
	requireHeld(t, result)
	requireGrown(t, result)
}

func TestOnlyANationThatIsBeingDestroyedIsSparedProposing(t *testing.T) {
	w := &workload.Workload{Header: workload.Header{Speed: 60}, Events: []workload.Event{
		{At: 9805, Change: &workload.Change{Do: workload.ReplaceKey, Nation: new(4)}},
		{At: 9805, Change: &workload.Change{Do: workload.Recover, Nation: new(5)}},
	}}
	if !destroyedAbout(w, 5, 9804) || !destroyedAbout(w, 5, 9900) || destroyedAbout(w, 4, 9805) || destroyedAbout(w, 5, 12000) {
		t.Error("nation 5 should be spared around its loss, and no other nation or time")
	}
}
