package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/release"
)

// What an Accord's folder holds. Faults touch only dataDir.
const (
	memoFile     = "accord.json"
	charterFile  = "charter.yaml"
	truthFile    = "truth.json" // only if satellites can leave the charter's orbits
	lockFile     = "accord.lock"
	keysDir      = "keys"
	dataDir      = "data"
	logsDir      = "logs"
	clocksDir    = "clocks"
	snapshotsDir = "snapshots"

	trueClockFile = "true.json" // in clocksDir
)

const memoVersion = release.LabFolder

// A memo is what the launcher remembers from one run to the next.
type memo struct {
	Version int           `json:"version"`
	Founded bool          `json:"founded"`        // every process has had its first start
	Hosts   [][]int       `json:"hosts"`          // the satellites of each process
	Clock   clock.Setting `json:"clock"`          // running only while the Accord is up, or if its launcher was killed
	Start   time.Time     `json:"start,omitzero"` // the Spread's, if there is one
}

type folder struct {
	memo
	dir     string
	lock    *os.File
	charter *charter.Charter
}

func (f *folder) path(parts ...string) string {
	return filepath.Join(f.dir, filepath.Join(parts...))
}

func (f *folder) nationKey(nation int) string {
	return f.path(keysDir, fmt.Sprintf("nation-%d.key", nation))
}

func replicaName(nation, replica int) string {
	return fmt.Sprintf("nation-%d-replica-%d", nation, replica)
}

func (f *folder) replicaKey(nation, replica int) string {
	return f.path(keysDir, replicaName(nation, replica)+".key")
}

func (f *folder) mandateKeys(nation int) string {
	return f.path(keysDir, fmt.Sprintf("nation-%d-mandates", nation))
}

func (f *folder) token(nation int) string {
	return f.path(keysDir, fmt.Sprintf("nation-%d.token", nation))
}

func (f *folder) stationKey(station int) string {
	return f.path(keysDir, fmt.Sprintf("station-%d.key", station))
}

func (f *folder) satelliteKeys() string { return f.path(keysDir, "satellites") }

// openFolder locks the folder, and founds or resumes the Accord in it.
func openFolder(ctx context.Context, config Config) (*folder, error) {
	f := &folder{dir: config.Dir}
	if err := f.claim(ctx); err != nil {
		return nil, err
	}
	err := f.load()
	switch {
	case err != nil:
	case f.Founded && config.Spread != nil:
		err = f.rejoin(config)
	case f.Founded:
		err = f.resume(config)
	default:
		// A founding that was cut short never reported ready, and so has
		// nothing to keep.
		err = f.found(config)
	}
	if err == nil {
		err = errors.Join(
			os.RemoveAll(f.path(snapshotsDir)), os.RemoveAll(f.path(clocksDir)),
			os.MkdirAll(f.path(logsDir), 0o700), os.Mkdir(f.path(clocksDir), 0o700),
			f.Clock.Save(f.path(clocksDir, trueClockFile)),
		)
	}
	if err != nil {
		return nil, errors.Join(err, f.lock.Close())
	}
	return f, nil
}

// claim takes the folder's lock. Every process inherits it, so it is free only
// when the last process of an earlier run is gone.
func (f *folder) claim(ctx context.Context) (err error) {
	if err := os.MkdirAll(f.dir, 0o700); err != nil {
		return err
	}
	if _, err := os.Stat(f.path(lockFile)); errors.Is(err, fs.ErrNotExist) {
		// Founding clears these, so they must not be somebody else's.
		for _, name := range []string{memoFile, charterFile, truthFile, keysDir, dataDir, logsDir, clocksDir, snapshotsDir} {
			if _, err := os.Lstat(f.path(name)); err == nil {
				return fmt.Errorf("%s is not an Accord's folder but has %q in it; choose an empty one", f.dir, name)
			}
		}
	}
	if f.lock, err = os.OpenFile(f.path(lockFile), os.O_CREATE|os.O_RDWR, 0o600); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	var locked error
	_ = poll(ctx, func() bool {
		locked = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		return !errors.Is(locked, syscall.EWOULDBLOCK)
	})
	if errors.Is(locked, syscall.EWOULDBLOCK) {
		locked = fmt.Errorf("the Accord in %s is already running; stop it, or choose another folder", f.dir)
	}
	if locked != nil {
		return errors.Join(locked, f.lock.Close())
	}
	return nil
}

func (f *folder) load() error {
	text, err := os.ReadFile(f.path(memoFile))
	if errors.Is(err, fs.ErrNotExist) {
		// Founding saves the memo before any process starts.
		if _, err := os.Stat(f.path(dataDir)); err == nil {
			return fmt.Errorf("%s has data but no %s; put it back, or delete the folder to start afresh", f.dir, memoFile)
		}
		return nil
	}
	if err == nil {
		err = json.Unmarshal(text, &f.memo)
	}
	if err == nil && f.Version != memoVersion {
		err = fmt.Errorf("its version is %d, and this program understands only %d", f.Version, memoVersion)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.path(memoFile), err)
	}
	return nil
}

func (f *folder) save() error {
	text, err := json.Marshal(f.memo)
	if err != nil {
		return err
	}
	return durable.Replace(f.path(memoFile), append(text, '\n'), 0o600)
}

func (f *folder) close() error {
	return errors.Join(os.RemoveAll(f.path(snapshotsDir)), os.RemoveAll(f.path(programsDir)), f.lock.Close())
}
