package feed

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"accord.example/boreal/internal/charter"
)

func TestAMirrorOnAFullDiskWaitsRatherThanSpins(t *testing.T) {
	t.Parallel()
	c, _, err := charter.Reference(charter.Size{Nations: 2, Stations: 2, Satellites: 2})
	if err != nil {
		t.Fatal(err)
	}
	dir, quiet, key := t.TempDir(), slog.New(slog.DiscardHandler), []byte("claim")
	db, err := openMirror(vfs.Default, dir, c, quiet, func(err error) { t.Error(err) })
	if err != nil || db.Set(key, nil, pebble.Sync) != nil || db.Close() != nil {
		t.Fatal("the mirror could not be filled:", err)
	}

	// Opening it again flushes its log into a table.
	const failures = 2
	var tries atomic.Int32
	full := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") && tries.Add(1) <= failures {
			return syscall.ENOSPC
		}
		return nil
	}))
	began := time.Now()
	if db, err = openMirror(full, dir, c, quiet, func(err error) { t.Error(err) }); err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if took := time.Since(began); took < failures*retryDiskAfter {
		t.Errorf("it tried %d times in %v", tries.Load(), took)
	}
	_, closer, err := db.Get(key)
	if err != nil {
		t.Fatal("what it held is gone:", err)
	}
	closer.Close()
}
