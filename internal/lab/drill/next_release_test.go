package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/release"
)

// buildNextRelease makes up a release from this one's source. It freezes these rules, raises the numbers, keeps live orders under other keys,
// and gives every grant a minute more notice. So a missed migration would lose orders, and an entry
// that is applied under the wrong rules could get another window.
func buildNextRelease(t *testing.T) (binary string) {
	dir, overlay := t.TempDir(), freezeTheseRules(t)
	edit := func(file, added string, oldAndNew ...string) {
		original, err := filepath.Abs(filepath.Join("..", "..", file))
		must(t, err)
		source, err := os.ReadFile(original)
		must(t, err)
		text := string(source)
		for pair := range slices.Chunk(oldAndNew, 2) {
			if !strings.Contains(text, pair[0]) {
				t.Fatalf("%s no longer has %q", file, pair[0])
			}
			text = strings.Replace(text, pair[0], pair[1], 1)
		}
		overlay[original] = filepath.Join(dir, filepath.Base(file))
		must(t, os.WriteFile(overlay[original], []byte(text+added), 0o600))
	}
	edit("world/release/release.go", "", "\tLedger = ", "\tLedger = 1 + ", "\tWire = ", "\tWire = 1 + ", release.SatelliteDisk, "satellite next")
	edit("rules/onboard/migrations.go", fmt.Sprintf("func init() { DiskMigrations[%q] = func(map[string][]byte) error { return nil } }", release.SatelliteDisk))
	edit("rules/ledger/ledger.go", "", "batch.DelayS", "(batch.DelayS + 60)")
	edit("rules/ledger/keys.go", `func init() {
		migrations[`+fmt.Sprint(release.Ledger+1)+`] = []func(*Ledger){func(l *Ledger) {
			moved := store.NewMemory()
			for k, value := range scan(l.store, 'o') { moved.Set(append([]byte{livePrefix}, k[1:]...), value) }
			for k, value := range moved.Scan(nil, nil) { l.store.Set(k, value) }
			l.store.DeleteRange(key('o'), key('o'+1))
		}}
	}`, "= 'o'", "= 0x80") // real prefixes are all ASCII
	list, err := json.Marshal(map[string]any{"Replace": overlay})
	must(t, errors.Join(err, os.WriteFile(filepath.Join(dir, "overlay.json"), list, 0o600)))
	binary = filepath.Join(dir, "boreal")
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary, "accord.example/boreal/cmd/boreal").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

// freezeTheseRules returns where each file is that the next release would add to package compat.
func freezeTheseRules(t *testing.T) (overlay map[string]string) {
	dir, overlay := t.TempDir(), map[string]string{}
	if out, err := exec.Command("go", "run", "accord.example/boreal/internal/compat/freeze", "../../..", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	compat, err := filepath.Abs("../../compat")
	must(t, err)
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			overlay[filepath.Join(compat, name)] = filepath.Join(dir, name)
		}
		return err
	}))
	return overlay
}

// An upgrader is a breaker that upgrades whatever the workload kills.
type upgrader struct {
	labBreaker
	drill *drill
	next  string
}

func (u upgrader) prepare(ctx context.Context, f *workload.Fault) (strike, error) {
	kill, err := u.labBreaker.prepare(ctx, f)
	if err = errors.Join(err, u.accord.Install(ctx, targetOf(f), u.next)); f.Nation == nil {
		return kill, err
	}
	return func(ctx context.Context) (int, func() error, error) {
		versions, err := u.drill.desks[*f.Nation].client.Upgrade(ctx)
		if err == nil && versions.Ledger != release.Ledger+1 {
			err = fmt.Errorf("it goes by %+v", versions)
		}
		return 0, func() error { return nil }, err
	}, err
}

func TestTheNextRelease(t *testing.T) {
	if os.Getenv("BOREAL_LONG") == "" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	next := buildNextRelease(t) // before any test that goes by the wall clock has begun
	t.Parallel()
	t.Run("nations upgrade in turn", func(t *testing.T) { awaitCores(t); upgradeInTurn(t, next) })
	t.Run("a careless operator", func(t *testing.T) { awaitCores(t); upgradeCarelessly(t, next) })
	t.Run("older Accords go on", func(t *testing.T) { t.Parallel(); eachFixture(t, next, finishDrill) })
	t.Run("older backups are restored", func(t *testing.T) { t.Parallel(); eachFixture(t, next, restoreBackup) })
}

// Each nation upgrades in the middle of its hungry hour. Half of the stations and satellites go before the nations, and half after.
func upgradeInTurn(t *testing.T, next string) {
	var upgrades []workload.Event
	for i := range 8 {
		at := float64(10*60 + i%2*210*60 + i*60)
		upgrades = append(upgrades, workload.Event{At: at, Fault: &workload.Fault{Do: workload.Kill, Station: new(i)}})
		if i < 6 {
			upgrades = append(upgrades, workload.Event{At: at, Fault: &workload.Fault{Do: workload.Kill, Satellite: new(i)}})
		}
		if i < 4 {
			upgrades = append(upgrades, workload.Event{At: float64(i*3600 + 1500), Fault: &workload.Fault{Do: workload.Kill, Nation: new(i), Replica: new(workload.All)}})
		}
	}
	w := withFaults(t, upgrades...)
	config := launchConfig(w, t.TempDir(), launchtest.Binary(t))
	config.Upgradable = true
	accord, err := launch.Start(t.Context(), config)
	must(t, err)
	defer accord.Stop()
	d, err := newLabDrill(w, accord, Options{Name: "upgrades", Progress: t.Output()})
	must(t, err)
	defer d.close()
	d.breaker = upgrader{labBreaker{accord}, d, next}
	setting, err := accord.Run()
	must(t, err)
	d.begin(setting.Wall, setting.Mission.Unix())
	r, err := d.playInLab(t.Context(), accord)
	must(t, err)
	report := requireHeld(t, &Result{Workload: w, Record: r})

	var slowest time.Duration
	for _, fate := range report.fates {
		if slowest = max(slowest, fate.Wait); fate.Wait > 5*time.Second {
			tooLate(t, stallsLeft(r.Run, fate.Due, fate.Due+fate.Wait, 5*time.Second), "an order waited %v; want at most 5 s", fate.Wait)
		}
	}
	if t.Logf("the longest wait was %v", slowest); len(r.Faults) != len(upgrades) {
		t.Errorf("there were %d upgrades; want %d", len(r.Faults), len(upgrades))
	}
	// Nation 0 is alone on the new release until nation 1 follows, and nation 3 is the last on the old one.
	nations := slices.DeleteFunc(slices.Clone(r.Faults), func(f record.Fault) bool { return f.Nations == nil })
	for nation, between := range map[int][]record.Fault{0: nations[:2], 3: nations[2:]} {
		var deeds []uint64
		for _, p := range r.Pulses {
			if p.Nation == nation && p.Ready && between[0].To < p.Sent && p.Answered < between[1].From {
				deeds = append(deeds, p.LastDeed)
			}
		}
		// The two upgrades count too, since stalls can draw them out until no time is left between them.
		from, to := min(between[0].From, between[1].From), max(between[0].To, between[1].To)
		mostlyStalled := stallsLeft(r.Run, from, to, (to-from)/2)
		if len(deeds) == 0 {
			tooLate(t, mostlyStalled, "nation %d was never seen ready while it was alone on its release", nation)
		} else if t.Logf("nation %d gave deeds %d to %d across releases", nation, slices.Min(deeds), slices.Max(deeds)); slices.Min(deeds) == slices.Max(deeds) {
			tooLate(t, mostlyStalled, "nation %d lent nothing while it was alone on its release", nation)
		}
	}
	checkNoDiskIsSetAside(t, accord)
}

// A process sets its disk aside if it can't read it, and a replica also if its checksums differed from its siblings'.
func checkNoDiskIsSetAside(t *testing.T, accord *launch.Accord) {
	for _, name := range []string{"*.corrupt*", "*.old-*"} {
		if aside, _ := filepath.Glob(filepath.Join(accord.Dir(), "data", "*", name)); len(aside) > 0 {
			t.Errorf("these disks were given up: %v", aside)
		}
	}
}

func upgradeCarelessly(t *testing.T, next string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	accord, err := launch.Start(ctx, launch.Config{Dir: t.TempDir(), Binary: launchtest.Binary(t), Upgradable: true, Size: charter.Size{Nations: 1, Stations: 1, Satellites: 1}})
	must(t, err)
	defer accord.Stop()
	_, err = accord.Run()
	must(t, err)
	desk := launchtest.Client(t, accord, 0)
	var told []client.Order
	order := func() {
		o, err := desk.Submit(ctx, client.Request{ID: fmt.Sprint(len(told)), Satellite: new(0), NotBefore: accord.Charter.Start.Add(30 * time.Hour), DurationS: 5, EnergyJ: 1, StorageMB: 1})
		if err != nil || o.Window == nil {
			t.Fatalf("order %d: %+v, %v", len(told), o, err)
		}
		told = append(told, o)
	}
	awaitAll := func() {
		t.Helper()
		for _, api := range accord.APIs(0) {
			replica, err := client.New(client.Config{Endpoints: []string{api}, Token: accord.Token(0)})
			must(t, err)
			defer replica.Close()
			for _, want := range told {
				if got, err := replica.Order(ctx, want.ID); err != nil || got.Window == nil || *got.Window != *want.Window {
					t.Fatalf("%s has %+v (%v), want %+v", api, got, err, want)
				}
			}
		}
	}
	upgrade := func(want int) {
		t.Helper()
		if versions, err := desk.Upgrade(ctx); err != nil || versions.Ledger != want {
			t.Fatalf("after the upgrade the nation has %+v (%v), want ledger %d", versions, err, want)
		}
		order()
	}
	awaitExit := func(replica int, saying string) {
		t.Helper()
		if !await(ctx, time.Minute, 20*time.Millisecond, func() bool {
			return slices.ContainsFunc(accord.Crashes(), func(c launch.Crash) bool { return c.Process.Index == replica && strings.Contains(c.Tail, saying) })
		}) {
			t.Fatalf("replica %d did not stop and say %q: %v", replica, saying, accord.Crashes())
		}
	}

	order()
	down, err := accord.Kill(ctx, launch.Replica(0, 2))
	must(t, err)
	if _, err := desk.Upgrade(ctx); client.CodeOf(err) != client.CodeConflict {
		t.Fatalf("with a replica down, the upgrade got %v", err)
	}
	must(t, down.Undo())
	awaitAll()

	upgrade(release.Ledger) // with nothing installed
	awaitAll()

	// Replica 0 crashes between its installation and the command, and replica 2 is forgotten.
	must(t, errors.Join(accord.Install(ctx, launch.Replica(0, 0), next), accord.Install(ctx, launch.Replica(0, 1), next)))
	down, err = accord.Kill(ctx, launch.Replica(0, 0))
	must(t, err)
	must(t, down.Undo())
	awaitExit(0, "was not drained")
	order()
	upgrade(release.Ledger + 1)
	awaitExit(2, "install the later release")
	must(t, accord.Install(ctx, launch.Replica(0, 2), next))
	awaitAll()
	if versions, err := desk.Versions(ctx); err != nil || versions.Wires[0] != release.Wire+1 {
		t.Errorf("the nation has not published the wire version that it now reads: %+v, %v", versions, err)
	}
	checkNoDiskIsSetAside(t, accord)
}
