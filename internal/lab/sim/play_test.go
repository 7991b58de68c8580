package sim

import (
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/drill"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
)

func builtin(t *testing.T, name string, seed uint64) *workload.Workload {
	t.Helper()
	load, err := workload.Generate(name, seed)
	if err != nil {
		t.Fatal(err)
	}
	return load
}

// playSoundly plays a workload, and wants every promise to hold.
func playSoundly(t *testing.T, load *workload.Workload) (*Played, *drill.Report) {
	t.Helper()
	played, err := Play(t.Name(), load, 1)
	if err != nil {
		t.Fatal(err)
	}
	report, err := played.Judge()
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range report.Checks {
		if f.Violations > 0 {
			t.Errorf("%s: %v", f.Check, f.Examples)
		}
	}
	if report.UndatedDeeds > 0 {
		t.Errorf("%d deeds have no date, so needless means little", report.UndatedDeeds)
	}
	return played, report
}

func TestAWorkloadGivesADrillsReport(t *testing.T) {
	played, r := playSoundly(t, builtin(t, "smoke", 1))
	if r.Unanswered > 0 || r.Fill.Overall < 0.9 || r.Ran < 0.99 || r.MissedCutoffs > 0 || r.WaitMs.Borrowed.N == 0 || r.Asks == 0 || r.WaitMs.Own.P50 > 2 {
		t.Errorf("the report is %+v, with a fill of %+v", r.Figures, r.Fill)
	}
	if len(played.Record.Faults) != 2 || len(played.Ignored) > 0 || r.CatchUpS == 0 {
		t.Errorf("its cut and its kill became %+v, and %v was left out", played.Record.Faults, played.Ignored)
	}
	if !slices.ContainsFunc(played.Record.Orders, func(o record.Order) bool { return o.State == record.Cancelled }) {
		t.Error("no order was cancelled")
	}
	if again, _ := playSoundly(t, builtin(t, "smoke", 1)); !reflect.DeepEqual(played.Record.Exchanges, again.Record.Exchanges) {
		t.Error("the same seed gave other answers")
	}
}

func TestAPhysicalWorkloadLosesOrdersOnlyToPhysics(t *testing.T) {
	_, r := playSoundly(t, builtin(t, "physical-smoke", 1))
	if r.Fill.Overall < 0.9 || r.NeedlessPart > 0.01 || r.AllExpiries["blackout"] == 0 || r.Spoiled == 0 || r.RanButForSpoiled < 0.99 || r.Refusals["no_light"] == 0 {
		t.Errorf("the report is %+v, with a fill of %+v", r.Figures, r.Fill)
	}
}

func TestAWorkloadsFaultsAreSufferedOrNamed(t *testing.T) {
	load := builtin(t, "smoke", 2)
	load.Header.Ends = 0 // so that every order must end
	for i, f := range []workload.Fault{
		{Do: workload.CutLink, Nations: []int{0, 1}, OneWay: true},
		{Do: workload.Kill, Nation: new(0), Replica: new(workload.All)},
		{Do: workload.Rollback, Station: new(1), Age: 300},
		{Do: workload.Wipe, Satellite: new(0)},
		{Do: workload.Revoke, Nation: new(2)},
		{Do: workload.Kill, Nation: new(0), Replica: new(workload.Replica(1))},
		{Do: workload.Skew, Station: new(0), By: 100},
	} {
		f.For = 450
		load.Events = append(load.Events, workload.Event{At: 3000 + 500*float64(i), Fault: &f})
	}
	slices.SortStableFunc(load.Events, func(a, b workload.Event) int { return int(1e6 * (a.At - b.At)) })
	played, r := playSoundly(t, load)
	if want := map[string]int{"kill of a numbered replica": 1, "skew": 1}; !maps.Equal(played.Ignored, want) {
		t.Errorf("it left out %v, want %v", played.Ignored, want)
	}
	if len(played.Record.Faults) != 7 || len(played.Record.Certificates) != 6 || r.WaitMs.Max < 1400 || r.Unanswered > 0 {
		t.Errorf("faults %+v, certificates %+v, waits %+v", played.Record.Faults, played.Record.Certificates, r.WaitMs)
	}
	if i := slices.IndexFunc(played.Record.Orders, func(o record.Order) bool { return !o.State.Ended() }); i >= 0 {
		t.Errorf("it stopped before %+v had ended", played.Record.Orders[i])
	}
}

func TestACutIsNoticedOnlyByItsSilence(t *testing.T) {
	w, err := newLifelike("", builtin(t, "smoke", 1), 1)
	if err != nil {
		t.Fatal(err)
	}
	w.runUntil(0)
	w.cutLink(0, 1, false, 3*time.Second)
	for _, step := range []struct {
		at    time.Duration
		hears bool
	}{{silentAfter - heartbeatEvery - 20*time.Millisecond, true}, {silentAfter, false}, {3 * time.Second, false}, {3400 * time.Millisecond, true}} {
		if w.runUntil(step.at); w.nations[0].hears(1) != step.hears || !w.nations[0].hears(2) {
			t.Errorf("at %v nation 0 hears nation 1: %v, and nation 2: %v", step.at, w.nations[0].hears(1), w.nations[0].hears(2))
		}
	}
}

// A loan that the ledger doesn't know to have been asked for is only a last resort, and is never given back.
func TestTheLedgerIsToldWhichLoansWereAskedFor(t *testing.T) {
	load := builtin(t, "smoke", 1)
	load.Events = slices.DeleteFunc(load.Events, func(e workload.Event) bool { return e.Fault != nil })
	w, err := newLifelike("", load, 1)
	if err != nil {
		t.Fatal(err)
	}
	w.playEvents(load, map[string]int{})
	w.runUntil(w.now + time.Second)
	loans := 0
	for _, n := range w.nations {
		for _, slot := range n.ledger.Book().Loans() {
			// A slot's first deed can't be one that gives a loan back.
			if d := n.ledger.Book().Deeds(slot.Satellite, slot.Hour)[0]; d.Loan && d.Receiver == n.index {
				if loans++; !n.ledger.Asked(slot, d.ID.Giver) {
					t.Errorf("nation %d takes deed %s for unasked", n.index, d.ID)
				}
			}
		}
	}
	if loans == 0 {
		t.Error("no loan was left to look at")
	}
}
