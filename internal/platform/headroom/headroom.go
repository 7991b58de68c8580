// Package headroom keeps files that can be made again off the last of a disk, which is for those that answers wait for.
package headroom

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// leftBytes is what such files leave free as they grow.
	leftBytes = 1 << 30
	// neededBytes is where they must go, since other files have grown. A station's copy stops at 448 MiB.
	neededBytes = 640 << 20
)

// ErrFull means that a file would take some of the headroom.
var ErrFull = errors.New("it would leave under 1 GiB of the disk free: give it more space")

// A Gauge says how many bytes of a disk are free.
type Gauge func() (uint64, error)

// Of measures the disk that a folder is on, or would be made on.
func Of(dir string) Gauge {
	return func() (uint64, error) {
		usage, err := vfs.Default.GetDiskUsage(dir)
		if parent := filepath.Dir(dir); errors.Is(err, fs.ErrNotExist) && parent != dir {
			return Of(parent)()
		}
		return usage.AvailBytes, err
	}
}

// Admit fails unless there is room for so many more bytes. A disk that can't be measured has room.
func (g Gauge) Admit(bytes uint64) error {
	if free, err := g(); err == nil && free < leftBytes+min(bytes, free) {
		return fmt.Errorf("%d MiB are free, and %w", free>>20, ErrFull)
	}
	return nil
}

// Short reports whether other files need the room.
func (g Gauge) Short() bool {
	free, err := g()
	return err == nil && free < neededBytes
}

// Guard returns a writer that fails with ErrFull before it takes any headroom.
func (g Gauge) Guard(w io.Writer) io.Writer { return guarded{w, g} }

type guarded struct {
	to    io.Writer
	gauge Gauge
}

func (g guarded) Write(data []byte) (int, error) {
	if err := g.gauge.Admit(uint64(len(data))); err != nil {
		return 0, err
	}
	return g.to.Write(data)
}
