package drill

import (
	"context"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/compat/fixture"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/release"
)

var newFixture = flag.Bool("new-fixture", false, "make this release's fixture anew")

// The times of a fixture's drill, in mission seconds.
const (
	backupAt   = 90 * 60
	syncedAt   = 100 * 60 // nation 0's state is last saved
	revokedAt  = 115 * 60 // nation 3, for the second time, until after the stop
	stoppedAt  = 130 * 60
	restoredAt = 175 * 60
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// withFaults is the workload `turns` with some more events.
func withFaults(t *testing.T, faults ...workload.Event) *workload.Workload {
	w, err := workload.Generate("turns", 1)
	must(t, err)
	for _, fault := range faults {
		later := slices.IndexFunc(w.Events, func(e workload.Event) bool { return e.At > fault.At })
		w.Events = slices.Insert(w.Events, later, fault)
	}
	return w
}

func without(w *workload.Workload, drop func(workload.Event) bool) *workload.Workload {
	return &workload.Workload{Header: w.Header, Events: slices.DeleteFunc(slices.Clone(w.Events), drop)}
}

// makeFixture plays the first part of a drill with this release's program, and stops each nation in another way,
// while orders are coming in:
//
//   - Nation 0 loses power. Its last half hour of orders is in its logs, and in no replica's state.
//   - Nation 1 is killed.
//   - Nation 2 is stopped cleanly, but one of its replicas has been down for an hour.
//   - Nation 3 is stopped cleanly. It has been revoked, granted a new mandate, and revoked again.
func makeFixture(t *testing.T, binary string) {
	dir := t.TempDir()
	w := withFaults(t,
		workload.Event{At: 20 * 60, Fault: &workload.Fault{Do: workload.Revoke, Nation: new(3), For: 20 * 60}},
		workload.Event{At: 50 * 60, Fault: &workload.Fault{Do: workload.Cut, Nations: []int{2}, For: 15 * 60}},
		workload.Event{At: 55 * 60, Fault: &workload.Fault{Do: workload.Kill, Satellite: new(0), For: 5 * 60}},
		workload.Event{At: revokedAt, Fault: &workload.Fault{Do: workload.Revoke, Nation: new(3), For: restoredAt - revokedAt}})
	accord, err := launch.Start(t.Context(), launchConfig(w, dir, binary))
	must(t, err)
	defer accord.Stop()
	d, err := newLabDrill(without(w, func(e workload.Event) bool { return e.At > stoppedAt }), accord, Options{Name: "upgrade", Progress: t.Output()})
	must(t, err)
	defer d.close()
	setting, err := accord.Run()
	must(t, err)
	d.begin(setting.Wall, setting.Mission.Unix())
	ctx, stop := context.WithCancel(t.Context())
	played := make(chan struct{})
	go func() { defer close(played); _, _ = d.play(ctx) }()
	defer func() { stop(); <-played }()
	kill := func(target launch.Target) { _, err := accord.Kill(ctx, target); must(t, err) }

	administer(t, d.desks[1].client, setting.Mission)
	d.sleepUntil(ctx, d.wall(70*60))
	lagging := record.Fault{Do: record.Kill, Nations: []int{2}, Replicas: []int{1}, From: d.now()}
	kill(launch.Replica(2, 1))
	d.sleepUntil(ctx, d.wall(backupAt))
	must(t, writeFile(filepath.Join(dir, fixture.BackupFile), func(to io.Writer) error { _, err := d.desks[1].client.Backup(ctx, to); return err }))
	d.sleepUntil(ctx, d.wall(syncedAt))
	synced, err := accord.Snapshot(ctx, launch.AllReplicas(0))
	must(t, err)
	d.sleepUntil(ctx, d.wall(stoppedAt))
	kill(launch.AllReplicas(0))
	kill(launch.AllReplicas(1))
	must(t, loseUnsyncedState(accord.Dir()))
	must(t, errors.Join(synced.Discard(), accord.Stop()))
	for _, crash := range accord.Crashes() {
		t.Fatal(crash)
	}

	d.note(func(r *record.Record) {
		lagging.To = d.now()
		r.Faults, r.Run.Ended = append(r.Faults, lagging), d.now()
		err = (&Result{Workload: w, Record: r}).Save(filepath.Join(dir, fixture.RecordDir))
	})
	outputs, _ := filepath.Glob(filepath.Join(accord.LogDir(), "*.log"))
	for _, output := range outputs {
		err = errors.Join(err, os.Remove(output))
	}
	must(t, errors.Join(err, fixture.Fixture{Ledger: release.Ledger}.Save(dir)))
}

// administer gives a ledger what no workload does: tokens, a policy, a gift, and a vote that stays open.
func administer(t *testing.T, desk *client.Client, start time.Time) {
	ctx := t.Context()
	check := func(_ any, err error) { t.Helper(); must(t, err) }
	check(desk.CreateToken(ctx, "kept", client.Task))
	check(desk.CreateToken(ctx, "revoked", client.Read))
	check(desk.RevokeToken(ctx, "revoked"))
	check(desk.SetPolicy(ctx, client.Policy{ReservePercent: 5, BarredSatellites: []int{5}}))
	check(desk.Propose(ctx, client.Proposal{Kind: client.Revoke, Nation: 2, Satellites: []int{5}, Reason: "stays open"}))
	if !await(ctx, recovery, 100*time.Millisecond, func() bool { // until it hears its witnesses
		_, err := desk.Give(ctx, client.Gift{ID: "gift", Receiver: 2, Satellite: 4, Hour: start.Add(4 * time.Hour), Seconds: 30, EnergyJ: 1000})
		return err == nil
	}) {
		t.Fatal("the gift was not made")
	}
}

// loseUnsyncedState gives each replica of the Accord's one snapshot the state that it had then, and leaves its log.
func loseUnsyncedState(dir string) (err error) {
	states, _ := filepath.Glob(filepath.Join(dir, "snapshots", "*", "*", "raft", "state-*"))
	if len(states) == 0 {
		return errors.New("the snapshot has no replica's state")
	}
	for _, old := range states {
		state := filepath.Join(dir, "data", filepath.Base(filepath.Dir(filepath.Dir(old))), "raft", filepath.Base(old))
		err = errors.Join(err, os.RemoveAll(state), os.CopyFS(state, os.DirFS(old)))
	}
	return err
}
