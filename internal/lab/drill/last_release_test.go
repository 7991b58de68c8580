package drill

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/compat/fixture"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/rules/onboard"
)

func long(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	t.Parallel()
}

// accords has a place for each that may run at once. One takes nearly two cores with its drill, and is judged by the
// wall clock. It gets five, since a busy host may give a virtual machine only a third of its cores.
var accords = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/5))

func awaitCores(t *testing.T) {
	t.Parallel()
	accords <- struct{}{}
	t.Cleanup(func() { <-accords })
}

// eachFixture runs a test on a copy of each release's fixture. This release's own shows that it still opens
// what it stored when it was released.
func eachFixture(t *testing.T, binary string, test func(t *testing.T, binary, dir string, saved *Result)) {
	for _, f := range fixture.All() {
		t.Run(f.String(), func(t *testing.T) {
			awaitCores(t)
			dir := t.TempDir()
			must(t, f.Unpack(dir))
			saved, err := Load(filepath.Join(dir, fixture.RecordDir))
			must(t, err)
			test(t, binary, dir, saved)
		})
	}
}

// The last release played a drill's first part (see makeFixture), and this one plays the rest. The audit judges both as one.
func TestAnAccordOfTheLastReleaseGoesOn(t *testing.T) {
	if long(t); *newFixture {
		makeFixture(t, launchtest.Binary(t))
	}
	eachFixture(t, launchtest.Binary(t), finishDrill)
}

func finishDrill(t *testing.T, binary, dir string, saved *Result) {
	w, run := saved.Workload, saved.Record.Run
	addRan(saved.Record)
	told := slices.Clone(saved.Record.Exchanges)
	accord, err := launch.Start(t.Context(), launchConfig(w, dir, binary))
	must(t, err)
	defer accord.Stop()
	d, err := newLabDrill(without(w, func(e workload.Event) bool { return e.At <= stoppedAt && (e.Fault == nil || e.At != revokedAt) }),
		accord, Options{Name: run.Name, Progress: t.Output()})
	must(t, err)
	defer d.close()
	setting, err := accord.Run()
	must(t, err)

	// The record's wall time goes on from where its mission time stood.
	resumed := d.wall(setting.Mission.Sub(time.Unix(run.Began, 0)).Seconds())
	d.record = saved.Record
	d.begin(setting.Wall.Add(-resumed), run.Began)
	for _, k := range d.desks {
		k.working.Store(int64(resumed))
	}
	d.revoking[3].mandate, d.revoking[3].voted = 2, []int{0, 1, 2}
	r, err := d.playInLab(t.Context(), accord)
	must(t, err)
	joinParts(r, run, resumed)
	requireHeld(t, &Result{Workload: w, Record: r})

	checkNoDiskIsSetAside(t, accord)
	checkOldGrants(t, told, r, setting.Mission.Unix())
	if !slices.ContainsFunc(r.Certificates, func(c record.Certificate) bool { return c.Mandate == 3 && len(c.Signers) >= 3 }) ||
		!slices.ContainsFunc(r.Orders, func(o record.Order) bool { return o.Nation == 3 && o.Mandate == 3 && o.Granted() }) {
		t.Error("the nation that the last release revoked was not reinstated by a ruling, or granted nothing afterwards")
	}
}

// checkOldGrants wants each grant of the last release's to have kept its window, and to have run unless it was withdrawn.
// The satellites were restarted too, and run nothing until a contact, so the first orbit's windows may be lost.
func checkOldGrants(t *testing.T, told []record.Exchange, r *record.Record, resumedAt int64) {
	const orbitS = 100 * 60
	type serial struct {
		nation int
		number uint64
	}
	ends, ran, due := map[serial]record.Order{}, map[serial]bool{}, map[serial]bool{}
	for _, o := range r.Orders {
		ends[serial{o.Nation, o.Serial}] = o
	}
	for _, e := range r.SatelliteLog {
		if e.Event == onboard.Executed {
			ran[serial{e.Nation, e.Command.Order}] = true
		}
	}
	for _, x := range told {
		if x.Order == nil || !x.Order.Granted() {
			continue
		}
		key := serial{x.Nation, x.Order.Serial}
		end := ends[key]
		if end.ID != x.ID || end.Grant != x.Order.Grant {
			t.Errorf("the last release answered %+v, and this one has %+v", x.Order, end)
		}
		if end.Start > resumedAt+orbitS && end.End() < r.Run.Mission(r.Run.Ended) && end.State != record.Cancelled && end.Nation != 3 {
			if due[key] = true; !ran[key] {
				tooLate(t, stallsKeptFromRunning(r, end.Grant), "this was open at the upgrade, and did not run: %+v", end)
			}
		}
	}
	if t.Logf("%d open orders were due to run", len(due)); len(due) < 100 {
		t.Error("that is too few")
	}
}

// addRan gives ledger 40's answers the field `ran`, which they lack, as their states and reasons implied it.
func addRan(r *record.Record) {
	add := func(ran *string, state record.State, reason string) {
		if state == record.Executed {
			*ran = cmp.Or(*ran, "yes")
		} else if state.Ended() {
			*ran = cmp.Or(*ran, map[string]string{"cut_short": "partly", "no_record": "unknown"}[reason], "no")
		}
	}
	for _, x := range r.Exchanges {
		if o := x.Order; o != nil {
			add(&o.Ran, o.State, o.Reason)
		}
	}
	for _, s := range r.Sightings {
		if c := s.Shown; c != nil {
			add(&c.Ran, c.State, c.Reason)
		}
	}
}

// joinParts tells a record of the stop between its two parts, and dates the first part's logs as the second's are.
func joinParts(r *record.Record, first record.Run, resumed time.Duration) {
	r.Run.Stalls = append(first.Stalls, r.Run.Stalls...)
	r.Run.Upgraded = resumed
	for i, f := range r.Faults {
		if f.Do == record.Revoke && f.From >= resumed {
			r.Faults[i].From = first.Wall(first.Began + revokedAt)
		}
	}
	stop := func(f record.Fault) {
		f.Do, f.From, f.To = record.Kill, first.Wall(first.Began+stoppedAt), resumed
		r.Faults = append(r.Faults, f)
	}
	for nation := range r.Charter.Nations {
		stop(record.Fault{Nations: []int{nation}, Replicas: []int{0, 1, 2}})
	}
	for station := range r.Charter.Stations {
		stop(record.Fault{Stations: []int{station}})
	}
	for satellite := range r.Charter.Satellites {
		stop(record.Fault{Satellites: []int{satellite}})
	}
	redate := func(wallMs *int64) {
		if sinceMs := *wallMs - first.BeganUnixMs; -time.Minute.Milliseconds() < sinceMs && sinceMs <= first.Ended.Milliseconds() {
			*wallMs = r.Run.BeganUnixMs + sinceMs
		} else {
			*wallMs = max(*wallMs, r.Run.BeganUnixMs+resumed.Milliseconds()) // the clock stood while the processes started
		}
	}
	for i := range r.SatelliteLog {
		redate(&r.SatelliteLog[i].WallMs)
	}
	for i := range r.StationLog {
		redate(&r.StationLog[i].WallMs)
	}
}

func TestABackupOfTheLastReleaseIsRestored(t *testing.T) {
	long(t)
	eachFixture(t, launchtest.Binary(t), restoreBackup)
}

func restoreBackup(t *testing.T, binary, dir string, saved *Result) {
	data := filepath.Join(dir, fixture.AccordDir, "data")
	disks, _ := filepath.Glob(filepath.Join(data, "nation-1-*"))
	for _, disk := range disks {
		must(t, os.RemoveAll(disk))
	}
	out, err := exec.Command(binary, "restore", filepath.Join(dir, fixture.BackupFile), "--data", disks[0],
		"--keep-token-file", filepath.Join(dir, fixture.AccordDir, "keys", "nation-1.token")).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	desk := launchtest.Client(t, launchtest.Start(t, launchConfig(saved.Workload, dir, binary)), 1)
	restored, checked := map[string]record.Order{}, 0
	for order, err := range client.EvenIfIncomplete(desk.AllOrders(t.Context(), client.OrderFilter{})) {
		must(t, err)
		restored[order.ID] = recordedOrder(&order)
	}
	run := saved.Record.Run
	for _, x := range saved.Record.Exchanges {
		if x.Nation == 1 && x.Order != nil && x.Answered < run.Wall(run.Began+backupAt) {
			if checked++; restored[x.ID].Serial != x.Order.Serial || x.Order.Granted() && restored[x.ID].Grant != x.Order.Grant {
				t.Errorf("the last release answered %+v, and its backup has %+v", x.Order, restored[x.ID])
			}
		}
	}
	if policy, err := desk.Policy(t.Context()); err != nil || policy.ReservePercent != 5 || checked < 100 {
		t.Errorf("%d answers were checked, and the policy is %+v (%v); want 100 and a reserve of 5%%", checked, policy, err)
	}
}
