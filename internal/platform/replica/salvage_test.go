package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	storedisk "accord.example/boreal/internal/platform/store/disk"
)

func replayCounters(db *pebble.DB, _ func(string) bool) (func([]byte) error, error) {
	return func(proposal []byte) error {
		batch := db.NewIndexedBatch()
		defer batch.Close()
		_, err := new(counters).Apply(batch, [][]byte{proposal})
		return err
	}, nil
}

// salvageFrom makes the group anew from one replica's disk, which then goes to the heir.
func (g *group) salvageFrom(survivor, heir int) {
	for _, member := range g.all() {
		if g.crash(member); member != survivor {
			g.wipe(member)
		}
	}
	files := g.disks[survivor]
	if err := files.Rename("/data", "/old"); err != nil {
		g.Fatal(err)
	}
	if err := salvage(g.Context(), files, "/data", Source{Dir: "/old"}, replayCounters); err != nil {
		g.Fatal(err)
	}
	g.disks[survivor], g.disks[heir] = g.disks[heir], files
	for _, member := range g.all() {
		g.start(member)
	}
}

func TestASalvageKeepsWhatIsOnlyInTheLog(t *testing.T) {
	withGroup(t, 3, func(g *group) {
		g.add(2, "orders", 5)
		g.salvageFrom(2, 2) // after a power cut
		g.expect("orders", 5, 0, 1, 2)
	})
}

func TestADamagedLogLeavesTheStateToBeSalvaged(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		g.add(0, "orders", 5)
		g.stop(0)
		g.start(0) // which puts the log in tables
		g.expect("orders", 5, 0)
		g.stop(0)
		g.damage(0, logFolder)
		files := g.disks[0]
		if err := files.Rename("/data", "/old"); err != nil {
			g.Fatal(err)
		}
		if err := salvage(g.Context(), files, "/data", Source{Dir: "/old"}, replayCounters); !errors.Is(err, ErrLog) {
			g.Fatalf("with the log, it gave %v", err)
		}
		if err := salvage(g.Context(), files, "/data", Source{Dir: "/old", WithoutLog: true}, replayCounters); err != nil {
			g.Fatal(err)
		}
		g.start(0)
		g.expect("orders", 5, 0)
	})
}

// A table of the state has been written over a later one, so a key has an old value again, and every checksum is right.
func TestASuspectDiskIsScrubbedBeforeItIsSalvaged(t *testing.T) {
	withGroup(t, 1, func(g *group) {
		g.add(0, "orders", 5)
		g.stop(0)
		files := g.disks[0]
		d := readOnlyDisk(files, "/data")
		if err := d.openOnlyState(); err != nil {
			g.Fatal(err)
		}
		dir := d.path(d.state.name)
		d.closeStores()
		options := d.stateOptions()
		options.ReadOnly, options.FS, options.DisableAutomaticCompactions = false, files, true
		db, err := storedisk.Open(dir, options)
		if err != nil {
			g.Fatal(err)
		}
		for _, value := range []string{"old", "mid", "new"} {
			err = errors.Join(err, db.Set([]byte("setting"), []byte(value), pebble.NoSync), db.Set([]byte("another"), nil, pebble.NoSync), db.Flush())
		}
		err = errors.Join(err, db.Close())
		names, _ := files.List(dir)
		tables := slices.DeleteFunc(slices.Sorted(slices.Values(names)), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
		if err := errors.Join(err, vfs.Copy(files, dir+"/"+tables[len(tables)-3], dir+"/"+tables[len(tables)-1])); err != nil {
			g.Fatal(err)
		}
		if err := salvage(g.Context(), files, "/new", Source{Dir: "/data", Suspect: true}, replayCounters); err == nil {
			g.Error("it was restored")
		}
	})
}
