package durable

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"syscall"
	"testing"
)

// A keeper flushes its copy and its log at once, and answers for the last flush meanwhile.
func TestOtherGoroutinesRunDuringASyncOnOneThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	device, err := os.Open(os.DevNull) // whose fsync returns too soon for the runtime to notice it
	if err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	const syncs = 200
	shared := 0
	for range syncs {
		var ran atomic.Bool
		go ran.Store(true)
		if _ = Sync(device); ran.Load() {
			shared++
		}
	}
	if shared < syncs/2 { // now and then the scheduler takes the one that has synced first
		t.Errorf("another goroutine ran during %d syncs of %d", shared, syncs)
	}
}

func TestASyncFailsAsTheFilesOwnDoes(t *testing.T) {
	device, err1 := os.Open(os.DevNull)
	file, err2 := os.Create(filepath.Join(t.TempDir(), "file"))
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	defer device.Close()
	if err := Sync(device); !errors.Is(err, syscall.EINVAL) || err.Error() != device.Sync().Error() {
		t.Errorf("a device gave %v", err)
	}
	if err := errors.Join(Sync(file), file.Close()); err != nil {
		t.Errorf("a file gave %v", err)
	}
	if err := Sync(file); !errors.Is(err, os.ErrClosed) {
		t.Errorf("a closed file gave %v", err)
	}
}
