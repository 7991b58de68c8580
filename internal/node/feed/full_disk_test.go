package feed

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
)

// failing fails those writes to files named like part for which fails is true.
func failing(part string, fails func() bool) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(filepath.Base(op.Path), part) && fails() {
			return syscall.ENOSPC
		}
		return nil
	}))
}

func (r *rig) restart(n, i int, meanwhile func(*replica)) {
	rep := r.nations[n].replicas[i]
	rep.stop()
	meanwhile(rep)
	var err error
	rep.listener, err = r.under.Listen(r.charter.Nations[n].Replicas[i].Address)
	check(r.t, err)
	r.start(n, i)
}

func TestAFailedWriteCostsOnlyTheMirror(t *testing.T) {
	t.Parallel()
	for _, part := range []string{".log", ".sst", "MANIFEST", "marker"} {
		t.Run(part, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{})
				var full atomic.Bool
				r.leader(0).files = failing(part, func() bool { return full.Swap(false) })
				r.startAll().announce(1, "before")
				r.sees(0, 1, 1)
				first := r.leader(0).keeper.db
				full.Store(true)
				r.announce(1, "after")
				r.until("the mirror is replaced", func() (replaced bool) {
					_ = r.leader(0).WithMirror(func(*mirror.Mirror) {
						if replaced = r.leader(0).keeper.db != first; !replaced {
							_, _ = first.AsyncFlush()
						}
					})
					return replaced
				})
				r.sees(0, 1, 2)
			})
		})
	}
}

func TestAMirrorComesBackWholeAfterAStartOnAFullDisk(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{}).startAll()
		r.announce(1, "before")
		r.sees(0, 1, 1)
		const failures = 2
		var tries atomic.Int32
		r.restart(0, 0, func(rep *replica) { rep.files = failing("MANIFEST", func() bool { return tries.Add(1) <= failures }) })
		r.fills(r.leader(0), 1, 1)
		if tries.Load() <= failures {
			t.Errorf("the disk was tried only %d times", tries.Load())
		}
	})
}

func TestAMirrorComesBackSoonAfterItsDiskFailedForAMoment(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{}).startAll()
		r.announce(1, "before")
		r.sees(0, 1, 1)
		mended := sync.OnceValue(func() time.Time { return time.Now().Add(time.Second) })
		r.restart(0, 0, func(rep *replica) { rep.files = failing("", func() bool { return time.Now().Before(mended()) }) })
		r.fills(r.leader(0), 1, 1)
	})
}

func TestAReplicaWhoseMirrorCannotBeWrittenNeitherWaitsNorSpins(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 1}, links.Conditions{}).startAll()
		r.announce(1, "before")
		r.sees(0, 1, 1)
		var tries atomic.Int32
		r.restart(0, 0, func(rep *replica) { rep.files = failing("", func() bool { tries.Add(1); return true }) })
		r.announce(1, "after")
		r.until("authority is heard", func() bool { return len(r.notices(0, 1)) == 2 })
		r.until("the mirror has given up its room", func() bool {
			_, err := os.Stat(filepath.Join(r.leader(0).dir, claimsFolder))
			return err != nil && errors.Is(r.leader(0).WithMirror(func(*mirror.Mirror) {}), ErrMirrorDamaged)
		})
		r.announce(0, "its own")
		r.sees(1, 0, 1)
		if most := int32(2 + renewalsAtOnce); tries.Load() > most {
			t.Errorf("the disk was tried %d times, want at most %d", tries.Load(), most)
		}
	})
}
