package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/bubble"
	storedisk "accord.example/boreal/internal/platform/store/disk"
)

// A replica that was wiped has ten seconds in which to show its partners' orders, on however slow a disk.
func TestANewDiskWaitsForFewSyncsAndSurvivesAPowerCut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		memory, quiet := vfs.NewCrashableMem(), slog.New(slog.DiscardHandler)
		slow := storedisk.AroundSyncs(memory, func(sync func() error) error { <-time.After(time.Second); return sync() })
		began := time.Now()
		if err := createDisk(slow, "/data", quiet, startAt(founding)); err != nil {
			t.Fatal(err)
		}
		if waits := time.Since(began).Seconds(); waits > 8 {
			t.Errorf("it waited for %v syncs, one after another", waits)
		}
		d := &disk{stores: newStores(memory.CrashClone(vfs.CrashCloneCfg{}), "/data/"+diskFolder, quiet)}
		defer d.closeStores()
		if err := d.openStores(); err != nil || d.state.opened != founding {
			t.Errorf("after a power cut it does not open as it was made: %v", err)
		}
	})
}
