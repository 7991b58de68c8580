package compat

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/compat/fixture"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A replica applies entries to a store in memory.
type replica struct {
	*Applier
	store  *store.Memory
	ledger *ledger.Ledger
}

func load(t *testing.T, c *charter.Charter, nation int, s *store.Memory) *replica {
	t.Helper()
	a, l, err := Load(c, nation, s)
	must(t, err)
	return &replica{a, s, l}
}

func (r *replica) apply(data []byte) (taken bool, err error) {
	e, err := Decode(data)
	var outcome *ledger.Outcome
	if err == nil {
		r.ledger, outcome, err = r.Apply(r.store, r.ledger, e)
	}
	return outcome != nil, err
}

func open(t *testing.T, pattern string, merger *pebble.Merger) store.Reader {
	found, _ := filepath.Glob(pattern)
	db, err := disk.Open(found[0], &pebble.Options{Merger: merger, ErrorIfNotExists: true, FS: vfs.Default, Logger: disk.LibraryLog{To: slog.New(slog.DiscardHandler)}})
	must(t, err)
	t.Cleanup(func() { db.Close() })
	return disk.Reader(db)
}

// records leaves out Raft's own keys.
func records(r store.Reader) (all [][]byte) {
	for k, value := range r.Scan([]byte{1}, nil) {
		all = append(all, slices.Concat(k, []byte(" = "), value))
	}
	return all
}

// A fixture's logs reach back to the founding, and its states were written by its release's own program.
func TestTheFrozenRulesWriteWhatTheLastReleaseWrote(t *testing.T) {
	for _, f := range fixture.All() {
		if f.Ledger == release.Ledger {
			continue
		}
		t.Run(f.String(), func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			must(t, f.Unpack(dir))
			c, err := charter.Load(filepath.Join(dir, fixture.AccordDir, "charter.yaml"))
			must(t, err)
			for nation := range c.Nations {
				folder := filepath.Join(dir, fixture.AccordDir, "data", fmt.Sprintf("nation-%d-replica-1", nation), "raft")
				// Nation 0 lost power.
				if inLogOnly := replayLog(t, c, nation, folder); nation == 0 && !f.Drained && inLogOnly < 10 {
					t.Errorf("only %d of nation %d's orders had to be placed again", inLogOnly, nation)
				}
			}
		})
	}
}

// Their own releases panic at every start. The folder "mends" has what the frozen rules do instead.
func TestALedgerThatItsOwnReleaseCannotOpenIsUpgraded(t *testing.T) {
	for _, f := range []fixture.Fixture{{Ledger: 41, Bug: 650}, {Ledger: 42, Bug: 650}, {Ledger: 42, Bug: 651}} {
		t.Run(f.String(), func(t *testing.T) {
			dir := t.TempDir()
			must(t, f.Unpack(dir))
			c, err := charter.Load(filepath.Join(dir, "charter.yaml"))
			must(t, err)
			replayLog(t, c, 0, filepath.Join(dir, "replica", "raft"))
		})
	}
}

// replayLog checks that a replica's log gives its state, and upgrades it. It counts the orders that the state lacked.
func replayLog(t *testing.T, c *charter.Charter, nation int, folder string) (inLogOnly uint64) {
	state, r := open(t, filepath.Join(folder, "state-*"), disk.Adder), load(t, c, nation, store.NewMemory())
	const termBytes, idBytes = 8, 16
	applied, _ := state.Get([]byte("\x00applied"))
	var restarted *replica // from the saved state
	for key, entry := range open(t, filepath.Join(folder, "log"), nil).Scan([]byte("e"), []byte("f")) {
		for _, r := range []*replica{r, restarted} {
			if r != nil && len(entry) > termBytes {
				_, err := r.apply(entry[termBytes+idBytes:])
				must(t, err)
			}
		}
		if bytes.Equal(key[1:], applied[termBytes:]) {
			if !slices.EqualFunc(records(r.store), records(state), bytes.Equal) {
				t.Fatalf("nation %d's log gives another state than the one that was saved", nation)
			}
			restarted = load(t, c, nation, r.store.Clone())
		}
	}
	for _, r := range []*replica{r, r, restarted, restarted} { // a Drain, and an Upgrade
		if !r.Stage().Open() {
			_, err := r.apply(msg.Encode(NextStep(r.Stage())))
			must(t, err)
		}
	}
	if !slices.EqualFunc(records(r.store), records(restarted.store), bytes.Equal) {
		t.Errorf("nation %d's replicas differ after the upgrade", nation)
	}
	saved, _, _ := r.ledger.Counts()
	return saved - ledger.ReadTotals(state).Orders
}

// A replica that lags, or whose state was lost in a power cut, has such a log to apply.
func TestALogMayPassThroughEveryRelease(t *testing.T) {
	r := load(t, smallCharter(t), 0, store.NewMemory())
	step := func(entry []byte, want *ledger.Stage) {
		t.Helper()
		if _, err := r.apply(entry); err != nil || !proto.Equal(r.Stage(), want) {
			t.Fatalf("the stage is %v (%v), want %v", r.Stage(), err, want)
		}
	}
	step(batchOf(0), &ledger.Stage{Version: firstVersion})
	for version, drains := uint32(firstVersion+1), uint64(0); version <= release.Ledger; version++ {
		for range 2 { // an upgrade with nothing installed opens the same version again
			opened := &ledger.Stage{Version: version, Drains: drains}
			step(upgradeTo(version, drains), opened)
			step(batchOf(version), opened)
			step(upgradeTo(release.Ledger, drains), opened) // a replica of the old release would ignore it, and answer on
			drains++
			step(msg.Encode(NextStep(opened)), &ledger.Stage{Version: version, Drained: true, Drains: drains})
		}
	}
}

func upgradeTo(version uint32, drains uint64) []byte {
	return msg.Encode(&ledger.Batch{Version: version, Upgrade: &ledger.Upgrade{Drains: drains}})
}

func drain(drains uint64) []byte {
	return msg.Encode(&ledger.Batch{Version: release.Ledger, Drain: &ledger.Drain{Drains: drains}})
}

func batchOf(version uint32) []byte { return msg.Encode(&ledger.Batch{Version: version}) }

func smallCharter(t *testing.T) *charter.Charter {
	c, _, err := charter.Reference(charter.Size{Nations: 2, Replicas: 1, Stations: 2, Satellites: 1})
	must(t, err)
	return c
}

func TestAnEntryActsOnlyInItsOwnStretchOfTheLog(t *testing.T) {
	const now = release.Ledger
	c := smallCharter(t)
	for _, restarts := range []bool{false, true} {
		r := load(t, c, 0, store.NewMemory())
		for _, step := range []struct {
			what              string
			entry             []byte
			acts, taken, open bool
		}{
			{"an Upgrade of nothing", upgradeTo(now, 0), false, false, true},
			{"an old batch", batchOf(0), true, false, false},
			{"a batch before its Upgrade", batchOf(now), false, false, false},
			{"a Drain before it", drain(0), false, false, false},
			{"the Upgrade", upgradeTo(now, 0), true, false, true},
			{"its repeat", upgradeTo(now, 0), false, false, true},
			{"an old batch after it", batchOf(0), false, false, true},
			{"a batch", batchOf(now), true, true, true},
			{"an Upgrade with no Drain", upgradeTo(now+1, 0), false, false, true},
			{"the Drain", drain(0), true, false, false},
			{"a batch after it", batchOf(now), false, false, false},
			{"a late repeat of the Upgrade", upgradeTo(now, 0), false, false, false},
			{"an Upgrade to an earlier version", upgradeTo(now-1, 1), false, false, false},
			{"an Upgrade to the same version", upgradeTo(now, 1), true, false, true},
			{"a late repeat of the Drain", drain(0), false, false, true},
			{"a last batch", batchOf(now), true, true, true},
		} {
			if restarts {
				r = load(t, c, 0, r.store)
			}
			butDigest := func() [][]byte { // which counts every entry
				return slices.DeleteFunc(records(r.store), func(record []byte) bool { return bytes.HasPrefix(record, ledger.DigestKey) })
			}
			before := butDigest()
			taken, err := r.apply(step.entry)
			acted := !slices.EqualFunc(before, butDigest(), bytes.Equal)
			if err != nil || acted != step.acts || taken != step.taken || r.Stage().Open() != step.open || (r.ledger != nil) != step.open {
				t.Fatalf("%s: it acted: %t, was taken: %t, and left the stage %v (%v)", step.what, acted, taken, r.Stage(), err)
			}
		}
	}
}

func TestWhatALaterReleaseWroteIsRefused(t *testing.T) {
	c := smallCharter(t)
	_, founded := load(t, c, 0, store.NewMemory()).apply(batchOf(release.Ledger + 1))
	r := load(t, c, 0, store.NewMemory())
	_, err := r.apply(drain(0))
	must(t, err)
	_, upgraded := r.apply(upgradeTo(release.Ledger+1, 1))
	totals := ledger.ReadTotals(r.store)
	totals.Version++
	r.store.Set([]byte{'T'}, msg.Encode(totals))
	_, _, loaded := Load(c, 0, r.store)
	for _, err := range []error{founded, upgraded, loaded, ledger.MarkRestored(r.store)} {
		if err == nil || !strings.Contains(err.Error(), "install the later release") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnOldLedgerOfAnotherNationIsRefused(t *testing.T) {
	c := smallCharter(t)
	r := load(t, c, 0, store.NewMemory())
	_, err := r.apply(batchOf(0))
	must(t, err)
	if _, _, err := Load(c, 1, r.store); err == nil || !strings.Contains(err.Error(), "another nation") {
		t.Errorf("got %v", err)
	}
}

// The fixture's logs reach only two thirds of the frozen code.
func TestTheFrozenRulesAreNotEdited(t *testing.T) {
	files, _ := filepath.Glob("v40/*/*")
	sum := sha256.New()
	for _, file := range slices.DeleteFunc(files, func(file string) bool { return strings.HasSuffix(file, ".pb.go") }) {
		text, err := os.ReadFile(file)
		must(t, err)
		sum.Write(text)
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "4dedde57546fc374" {
		t.Errorf("their digest is %s; undo the edit", got)
	}
}
