package disk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A write over pavement doesn't move the file's end, so any of its pages may be
// saved without the others. That must look like the log's end, and not like damage.
func TestATornWriteOverPavementLosesNothingThatWasSynced(t *testing.T) {
	paved := func(files vfs.FS) *pebble.Options {
		options := optionsOn(Paved(files))
		options.FormatMajorVersion, options.MemTableSize = pebble.FormatTableFormatV6, 1<<20
		return options
	}
	type cut struct {
		files  *vfs.MemFS
		synced int64
	}
	var mu sync.Mutex
	var cuts []cut
	var synced atomic.Int64
	files, tearing, sizes := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, 2))
	db, err := Open("/db", paved(errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for i := 0; i < 4 && (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileSync); i++ {
			cuts = append(cuts, cut{synced: synced.Load(), files: files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: tearing})})
		}
		return nil
	}))))
	must(err)
	for i := range 70 {
		must(db.Set(fmt.Append(nil, i), bytes.Repeat([]byte{1}, sizes.IntN(4000)), pebble.Sync))
		synced.Add(1)
	}
	must(db.Close())

	for _, c := range cuts {
		for start := range 2 { // at the second, the torn log may no longer be the last
			db, err := Open("/db", paved(c.files))
			if err != nil {
				t.Errorf("at start %d after %d commits: %v", start+1, c.synced, err)
				break
			}
			for i := range c.synced {
				_, closer, err := db.Get(fmt.Append(nil, i))
				must(err)
				closer.Close()
			}
			c.files = c.files.CrashClone(vfs.CrashCloneCfg{})
			must(db.Close())
		}
	}
}
