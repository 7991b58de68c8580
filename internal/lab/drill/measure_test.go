package drill

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
)

// requireMeasured demands that a drill of real processes knows where its time went. It sets no bound on any wait.
func requireMeasured(t *testing.T, report *Report, machines int) {
	t.Helper()
	table := report.Time
	if table.Orders != report.AllOrders || table.LimitS == nil || table.Waits[0].LimitMs.P50 <= 0 {
		t.Errorf("the table has %d of %d orders, and these limits: %+v", table.Orders, report.AllOrders, table.Waits[0].LimitMs)
	}
	if typical := table.Bands[0]; typical.Timed == 0 || typical.PhasesMs["commit"] <= 0 {
		t.Errorf("the typical order has no commit: %+v", typical)
	}
	if runtime.GOOS != "linux" {
		return
	}
	if got := table.Machines[0]; len(got.Ranked) != machines || got.Ranked[0].Computing <= 0 {
		t.Errorf("want %d machines at work, got %+v", machines, got)
	}
	for _, n := range table.Nations {
		if n.Computing == nil || *n.Computing <= 0 {
			t.Errorf("nation %d's replicas were not seen to compute", n.Nation)
		}
	}
}

// requireReadWithoutMachines takes from a saved record the file that earlier releases did not write.
func requireReadWithoutMachines(t *testing.T, dir string) {
	t.Helper()
	if err := os.Remove(filepath.Join(dir, "machines.jsonl")); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(dir); err != nil || loaded.Record.Machines != nil {
		t.Errorf("a record without machines: %v", err)
	}
}

func TestOnlyASampleOfABusySecondAsksWhereItsWaitWent(t *testing.T) {
	d := &drill{run: record.Run{Speed: 10}}
	timed := d.chooseTimed(slices.Concat(slices.Repeat([]workload.Event{{At: 9}}, mostTimed), slices.Repeat([]workload.Event{{At: 10}}, 4*mostTimed)))
	want := slices.Concat(slices.Repeat([]bool{true}, mostTimed), slices.Repeat([]bool{true, false, false, false}, mostTimed))
	if !slices.Equal(timed, want) {
		t.Error("want every order of the first second, and every fourth of the next")
	}
}
