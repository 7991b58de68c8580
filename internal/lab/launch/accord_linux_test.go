package launch

import (
	"crypto/ed25519"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/charter"

	"accord.example/boreal/internal/lab/rostertest"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

func gone(pid int) bool { return errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) }

func TestStopAndResume(t *testing.T) {
	t.Parallel()
	config := Config{Dir: t.TempDir(), Size: small, Speed: 3600}
	first := startTrial(t, config)
	start := first.Charter.Start.Unix()
	if s := first.look(Satellite(0), "a"); s.Found || s.Now != start || first.Resumed {
		t.Errorf("before Run, a new satellite shows %+v", s)
	}
	if _, err := first.Accord.Run(); err != nil {
		t.Fatal(err)
	}
	var seen int64
	first.await("the clock to run", func() bool { seen = first.look(Satellite(0), "").Now; return seen > start+60 })
	pause := first.must(first.Pause(t.Context(), Station(0)))
	processes := first.Processes()
	first.must(nil, first.Stop())
	for _, p := range processes {
		if !gone(p.PID) {
			t.Errorf("%v was left behind", p.Process)
		}
	}
	if err := pause.Undo(); !errors.Is(err, ErrStopped) {
		t.Errorf("an undo after Stop gave %v", err)
	}
	if first.PeakReplicaMiB() < 1 {
		t.Error("the replicas' memory was forgotten")
	}

	second := startTrial(t, Config{Dir: config.Dir})
	s := second.look(Satellite(0), "")
	if s.Found || s.Disk != "a" || s.Now < seen || s.Now != first.Clock().Now() || second.Token(0) != first.Token(0) {
		t.Errorf("it stopped at %d and resumed with %+v", first.Clock().Now(), s)
	}
}

func TestAnAccordResumesWithARosterThatWasNotSaved(t *testing.T) {
	t.Parallel()
	config := Config{Dir: t.TempDir(), Size: charter.Size{Nations: 1, Stations: 3, Satellites: 1}}
	first := startTrial(t, config)
	first.must(nil, first.Stop())
	load := func(path string) ed25519.PrivateKey {
		key, err := charter.LoadKey(path)
		first.must(nil, err)
		return key
	}
	keys := &charter.Keyring{Nations: []ed25519.PrivateKey{load(first.NationKeyPath(0))}, Replicas: make([][]ed25519.PrivateKey, 1)}
	for r := range first.Charter.Nations[0].Replicas {
		keys.Replicas[0] = append(keys.Replicas[0], load(*first.hosts[Replica(0, r).Identity()].keyPath()))
	}
	n := rostertest.New(t, first.Charter, keys, 0)
	newKey, private := charter.NewKey()
	n.Make(rostertest.Removal(0))
	n.Make(&msg.RosterChange{Does: &msg.RosterChange_Station{Station: &msg.Listing{Number: 1, Key: newKey}}})
	for i := range 3 {
		e, err := wire.OpenEndpoint(first.Charter, Station(i).Identity(), load(first.folder.stationKey(i)), "", first.status(Station(i)).DataDir)
		first.must(nil, err)
		first.must(nil, e.Learn(n.Set.All()...))
		first.await("the roster to be saved", func() bool {
			saved, err := wire.WithSavedRosters(roster.Founding(first.Charter), first.status(Station(i)).DataDir)
			return err == nil && saved.Digest() == n.Set.Digest()
		})
	}
	keyless := startTrial(t, Config{Dir: config.Dir})
	if keyless.status(Station(1)).PID != 0 {
		t.Error("a station runs without its new key")
	}
	first.must(nil, keyless.Stop())
	added := filepath.Join(filepath.Dir(first.NationKeyPath(0)), addedKeysDir)
	first.must(nil, errors.Join(os.MkdirAll(added, 0o700), charter.SaveKey(filepath.Join(added, "new.key"), private)))
	second := startTrial(t, Config{Dir: config.Dir})
	for i, want := range []bool{false, true, true} {
		if runs := second.status(Station(i)).PID != 0; runs != want {
			t.Errorf("that station %d runs is %v", i, runs)
		}
	}
}

func TestClockResumesFromTheLastSignOfLife(t *testing.T) {
	t.Parallel()
	config := Config{Dir: t.TempDir(), Size: small}
	killed := startTrial(t, config)
	killed.look(Station(0), "a")
	killed.must(nil, killed.Stop())

	// A day ago the clock was set going. The launcher stalled after a minute, a
	// station wrote after two, and then both were killed.
	began := time.Now().Add(-24 * time.Hour)
	killed.folder.Clock = clock.Setting{Mission: killed.Charter.Start, Wall: began, Speed: 60}
	killed.must(nil, killed.folder.save())
	killed.must(nil, filepath.Walk(config.Dir, func(path string, _ os.FileInfo, _ error) error {
		at := began.Add(time.Minute)
		if filepath.Base(path) == "disk" {
			at = began.Add(2 * time.Minute)
		}
		return os.Chtimes(path, at, at)
	}))
	if got := startTrial(t, config).look(Satellite(0), "").Now - killed.Charter.Start.Unix(); got < 7200 || got > 7260 {
		t.Errorf("the clock resumed %d s after the start, want just over 7200", got)
	}
}

func TestFaultsNest(t *testing.T) {
	t.Parallel()
	tr, ctx := startTrial(t, Config{Dir: t.TempDir(), Size: small}), t.Context()
	leader := Replica(0, 1)
	pid := tr.status(leader).PID
	pause := tr.must(tr.Pause(ctx, Leader(0)))
	if !hasStopped(pid) || hasStopped(tr.status(Replica(0, 0)).PID) || len(pause.Processes) != 1 || pause.Processes[0] != leader.Identity() {
		t.Fatalf("pausing the leader struck %v", pause.Processes)
	}
	killOne, killAll := tr.must(tr.Kill(ctx, leader)), tr.must(tr.Kill(ctx, AllReplicas(0)))
	if _, err := tr.Kill(ctx, Leader(0)); !gone(pid) || !errors.Is(err, ErrNoLeader) {
		t.Errorf("with every replica killed, picking the leader gave %v", err)
	}
	tr.undo(killAll)
	tr.undo(killAll)
	if tr.look(Replica(0, 0), "").Found || tr.status(leader).PID != 0 {
		t.Error("undoing one kill undid another, or founded the nation again")
	}
	tr.undo(killOne)
	if pid := tr.status(leader).PID; pid == 0 || !hasStopped(pid) {
		t.Error("a paused process did not come back paused")
	}

	// The process is still in its first instructions, where SIGHUP would kill it.
	start := tr.Charter.Start.Unix()
	fast, slow := tr.must(tr.Skew(ctx, leader, 100)), tr.must(tr.Skew(ctx, leader, -30))
	tr.undo(pause)
	tr.await("both skews", func() bool { return tr.look(leader, "").Now == start+70 })
	tr.undo(fast)
	tr.undo(tr.must(tr.Kill(ctx, leader)))
	if now := tr.look(leader, "").Now; now != start-30 || tr.look(Replica(0, 0), "").Now != start {
		t.Errorf("after a restart the clock is off by %d s, want -30 and the others true", now-start)
	}
	tr.undo(slow)
	tr.await("the true time", func() bool { return tr.look(leader, "").Now == start })
	if crashes := tr.Crashes(); len(crashes) != 0 {
		t.Error(crashes)
	}
}

func TestOldAndEmptyDisks(t *testing.T) {
	t.Parallel()
	tr, ctx := startTrial(t, Config{Dir: t.TempDir(), Size: small}), t.Context()
	leader := Replica(0, 1)
	tr.look(leader, "a")
	snapshot, err := tr.Snapshot(ctx, Leader(0))
	tr.must(nil, err)
	for range 2 {
		tr.look(leader, "b")
		tr.undo(tr.must(tr.Rollback(ctx, Leader(0), snapshot)))
		if s := tr.look(leader, ""); s.Disk != "a" || s.Found {
			t.Errorf("after a rollback: %+v", s)
		}
	}
	tr.undo(tr.must(tr.Wipe(ctx, leader)))
	if s := tr.look(leader, ""); s.Disk != "" || s.Found {
		t.Errorf("after a wipe: %+v", s)
	}
	tr.look(Station(0), "c")
	if _, err := tr.Rollback(ctx, Station(0), snapshot); err == nil || tr.look(Station(0), "").Disk != "c" {
		t.Errorf("a rollback to another's snapshot gave %v", err)
	}
}

func TestSatellitesShareProcessesUnlessAlone(t *testing.T) {
	t.Parallel()
	size := charter.Size{Nations: 1, Replicas: 1, Stations: 1, Satellites: 7}
	tr := startTrial(t, Config{Dir: t.TempDir(), Size: size, SatellitesPerProcess: 3, Alone: []int{4}})
	if got := len(tr.Processes()); got != 5 {
		t.Errorf("there are %d processes, want 5", got)
	}
	tr.must(tr.Wipe(t.Context(), Satellite(4)))
	for _, target := range []Target{Satellite(5), Satellite(7), Station(-1), Replica(0, 1), Leader(1)} {
		if _, err := tr.Wipe(t.Context(), target); err == nil {
			t.Errorf("%v could be wiped", target.Identity())
		}
	}
}

func TestCrashIsReportedAndRestarted(t *testing.T) {
	t.Parallel()
	crashes := make(chan Crash, 1)
	tr := startTrial(t, Config{Dir: t.TempDir(), Size: small, OnCrash: func(c Crash) { crashes <- c }})
	tr.must(nil, syscall.Kill(tr.status(Satellite(0)).PID, syscall.SIGKILL))
	if crash := <-crashes; crash.Process != Satellite(0).Identity() || !slices.Contains(tr.Crashes(), crash) {
		t.Errorf("reported: %v", crash)
	}
	if tr.look(Satellite(0), "").Found {
		t.Error("it was launched a second time")
	}
}

func TestFailedFoundingSaysWhyAndCanBeRepeated(t *testing.T) {
	config := Config{Dir: t.TempDir(), Size: small}
	t.Setenv(brokenStations, "the antenna is bent")
	if _, err := Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), "the antenna is bent") {
		t.Fatalf("got %v", err)
	}
	t.Setenv(brokenStations, "")
	if !startTrial(t, config).look(Replica(0, 0), "").Found {
		t.Error("the second try was not a founding")
	}
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	running, stopped := startTrial(t, Config{Dir: t.TempDir(), Size: small}), startTrial(t, Config{Dir: t.TempDir(), Size: small})
	stopped.must(nil, stopped.Stop())
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	running.must(nil, err)
	defer taken.Close()
	foreign := t.TempDir()
	running.must(nil, os.Mkdir(filepath.Join(foreign, "data"), 0o700))

	for want, config := range map[string]Config{
		"is already running":      {Dir: running.Dir()},
		"1 nations, not 2":        {Dir: stopped.Dir(), Size: charter.Size{Nations: 2}},
		"is taken":                {Dir: stopped.Dir(), BasePort: taken.Addr().(*net.TCPAddr).Port},
		"are not all ports":       {Dir: stopped.Dir(), BasePort: 65535},
		"not an Accord's folder":  {Dir: foreign},
		"the speed is -1":         {Dir: stopped.Dir(), Speed: -1},
		"there must be 1, 3 or 5": {Dir: t.TempDir(), Size: charter.Size{Replicas: 2}},
	} {
		a, err := Start(t.Context(), config)
		if err == nil {
			a.Stop()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
