package replica

// A replica's folder holds:
//
//	raft.lock
//	raft/FORMAT        the version of all that follows, twice, so that damage doesn't pass for another version
//	raft/log/          the log, the vote, and the name of the state that goes with them
//	raft/state-NAME/   the machine's state; a snapshot arrives as another, and one write to the log switches to it
//	raft/CORRUPT       left by a replica that found damage while it ran
//	raft.corrupt-TIME/ a damaged disk that was set aside, for an operator to look at and remove
//	raft.old-TIME/     likewise, one that an earlier release gave up because it had missed an upgrade

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"accord.example/boreal/internal/platform/replica/replicapb"
	storedisk "accord.example/boreal/internal/platform/store/disk"
)

const (
	diskFolder  = "raft"
	asidePrefix = diskFolder + ".corrupt-"
	logFolder   = "log"
	statePrefix = "state-"
	corruptFile = "CORRUPT"

	openTries = 3 // while the disk fails with EIO
)

// founding is where a new group's log begins. It is after an empty disk's, so the two can be told apart.
var founding = position{term: 1, index: 1}

func newStateName() string { return fmt.Sprintf("%s%016x", statePrefix, rand.Uint64()) }

// A disk is a replica's open log and state, with the machine loaded.
type disk struct {
	stores
	config Config
	lock   io.Closer
	log    *raftLog
	loaded bool
	opened atomic.Bool

	receiving sync.Mutex // held while a snapshot is written

	mu    sync.Mutex // guards state, which the applier alone changes and may read without it
	state *state     // nil once closed
}

func lockDir(files vfs.FS, dir string) (io.Closer, error) {
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock, err := files.Lock(files.PathJoin(dir, diskFolder+".lock"))
	if err != nil {
		return nil, fmt.Errorf("is another process using it? %w", err)
	}
	return lock, nil
}

// openDisk locks the folder and loads the disk in it. A damaged disk is moved aside and replaced by an empty one.
func openDisk(config Config) (*disk, error) {
	lock, err := lockDir(config.FS, config.Dir)
	if err != nil {
		return nil, err
	}
	d, err := loadDisk(config)
	for tries := 1; errors.Is(err, syscall.EIO) && tries < openTries; tries++ {
		config.Log.Warn("the disk failed as it was opened; trying again", "error", err)
		d, err = loadDisk(config)
	}
	// The only replica's disk stays where it is, since nothing can replace it.
	if errors.Is(err, ErrCorrupt) && config.Members > 1 {
		damage, aside := err, ""
		aside, err = setAside(config.FS, config.Dir, asidePrefix)
		config.Log.Error("setting the disk aside, to catch up from the other replicas", "error", damage, "kept_in", aside)
		if err == nil {
			config.Suspect = false
			d, err = loadDisk(config)
		}
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	d.lock = lock
	d.opened.Store(true)
	return d, nil
}

func loadDisk(config Config) (*disk, error) {
	d := &disk{stores: newStores(config.FS, config.FS.PathJoin(config.Dir, diskFolder), config.Log), config: config}
	d.fuse.OnBlow = d.markCorrupt
	if config.OnSync != nil {
		d.logFS = storedisk.AroundSyncs(d.logFS, func(sync func() error) error {
			defer func(began time.Time) { config.OnSync(time.Since(began)) }(time.Now())
			return sync()
		})
	}
	if _, err := d.fs.Stat(d.dir); errors.Is(err, fs.ErrNotExist) {
		d.config.Suspect = false
		if err := createEmptyDisk(config); err != nil {
			return nil, err
		}
	}
	err := d.blame(d.openStores())
	if err == nil {
		err = d.checkMembers()
	}
	if err == nil {
		err = d.loadMachine()
	}
	if err == nil {
		err = d.log.beginUnder(config.Rules)
	}
	if blown := d.fuse.Err(); blown != nil {
		err = blown
	}
	if err != nil {
		d.closeStores()
		return nil, err
	}
	return d, nil
}

func createEmptyDisk(config Config) error {
	if config.Members == 1 {
		return ErrNotFounded
	}
	return createDisk(config.FS, config.Dir, config.Log, startAt(position{}))
}

// createDisk builds a disk around the state that fill writes. It appears whole or not at all.
func createDisk(files vfs.FS, dir string, logger *slog.Logger, fill func(*pebble.DB) (position, error)) error {
	s := newStores(files, files.PathJoin(dir, diskFolder+".new"), logger)
	if err := files.RemoveAll(s.dir); err != nil {
		return err
	}
	defer files.RemoveAll(s.dir) // after a failure it holds part of a ledger
	if err := files.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	if err := s.writeFormat(); err != nil {
		return err
	}
	name, at, err := s.createState(fill)
	if err != nil {
		return err
	}
	head := &replicapb.Head{Term: at.term, BaseTerm: at.term, BaseIndex: at.index, State: name}
	if at.index > 0 {
		head.Seed, head.History = true, newHistory()
	}
	err = s.create(logFolder, s.logOptions(), func(db *pebble.DB) error { return writeHead(db, head, pebble.NoSync) })
	if err != nil {
		return err
	}
	if err := files.Rename(s.dir, files.PathJoin(dir, diskFolder)); err != nil {
		return err
	}
	return errors.Join(syncDir(files, dir), syncDir(files, files.PathDir(dir)))
}

func (s stores) createState(fill func(*pebble.DB) (position, error)) (name string, at position, err error) {
	name, options := newStateName(), s.stateOptions()
	options.DisableWAL, options.CacheSize = true, 8<<20
	options.EventListener.WriteStallBegin = nil // a copy is meant to go as fast as the disk lets it
	err = s.create(name, options, func(db *pebble.DB) (err error) {
		at, err = fill(db)
		return err
	})
	return name, at, err
}

func writeFile(files vfs.FS, name, text string) error {
	file, err := files.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(text))
	return errors.Join(err, file.Sync(), file.Close())
}

// checkMarks refuses a disk that is of an unknown format, or is known to be damaged.
func (d *disk) checkMarks() error {
	if _, err := d.readFormat(); err != nil {
		return err
	}
	if _, err := d.fs.Stat(d.path(corruptFile)); err == nil {
		return errors.New("damage was found while the replica last ran")
	}
	if d.config.Suspect && d.config.Replaceable {
		return errors.New("a store crashed the replica when it last ran")
	}
	return nil
}

func (d *disk) openStores() error {
	if err := d.checkMarks(); err != nil {
		return err
	}
	db, err := d.open(logFolder, d.logOptions())
	if err != nil {
		return d.blameLog(err)
	}
	log, err := readLog(db, d.fuse)
	if err != nil {
		d.stores.close(db)
		return d.blameLog(err)
	}
	d.log = log
	if d.state, err = d.openState(log.head.State); err != nil {
		return err
	}
	if term, err := (storage{raftLog: log}).Term(d.state.opened.index); err != nil || term != d.state.opened.term {
		return d.blameLog(fmt.Errorf("the state has applied entry %d, which the log doesn't hold", d.state.opened.index))
	}
	if d.config.Suspect {
		if err := errors.Join(d.blameLog(storedisk.Scrub(db)), storedisk.Scrub(d.state.db)); err != nil {
			return err
		}
	}
	names, err := d.fs.List(d.dir)
	for _, name := range names {
		if strings.HasPrefix(name, statePrefix) && name != d.state.name && !d.readOnly {
			d.remove(name)
		}
	}
	return err
}

// blame decides whether a failure to open the stores means that they are damaged. It does, unless the failure is about
// their version or their surroundings (such as permissions or a limit on open files), which a fresh disk wouldn't cure.
// A read that fails may work later, so it costs the disk only if the others can replace that.
func (d *disk) blame(err error) error {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	if err == nil || errors.Is(err, ErrFormat) || isErrno && errno != syscall.ENOENT && (errno != syscall.EIO || !d.config.Replaceable) {
		return err
	}
	return fmt.Errorf("%w: %v", ErrCorrupt, err)
}

// checkMembers refuses a disk from a group of another size, whose majorities needn't meet this one's.
func (d *disk) checkMembers() error {
	head, members := d.log.head, uint32(d.config.Members)
	if head.Members == 0 {
		head.Members = members
		return writeHead(d.log.db, head, pebble.Sync)
	}
	if head.Members != members {
		return fmt.Errorf("the disk is from a group of %d replicas, not %d: to change the size, restore a backup", head.Members, members)
	}
	return nil
}

// loadMachine loads the machine from the state. If the machine panics after the fuse has blown, the disk is at fault
// and the fuse's error is returned. Any other panic is a bug, and goes on.
func (d *disk) loadMachine() (err error) {
	defer func() {
		if blown := d.fuse.Err(); blown != nil && recover() != nil {
			err = blown
		}
	}()
	err = d.config.Machine.Load(d.state.db)
	d.loaded = err == nil
	return err
}

func (d *disk) unloadMachine() {
	if d.loaded {
		d.config.Machine.Unload()
		d.loaded = false
	}
}

// borrowState returns the present state, to be released, or nil if the disk is closed.
func (d *disk) borrowState() *state {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.state != nil {
		d.state.users.Add(1)
	}
	return d.state
}

func (d *disk) swapState(next *state) (old *state) {
	d.mu.Lock()
	defer d.mu.Unlock()
	old, d.state = d.state, next
	return old
}

// replaceState moves the machine to a snapshot that the log already names.
func (d *disk) replaceState(name string) error {
	next, err := d.openState(name)
	if err != nil {
		return err
	}
	d.unloadMachine()
	old := d.swapState(next)
	old.replaced.Store(true)
	defer old.release()
	return d.loadMachine()
}

func (d *disk) closeStores() {
	d.unloadMachine()
	if old := d.swapState(nil); old != nil {
		old.release()
	}
	if d.log != nil {
		d.stores.close(d.log.db)
	}
}

func (d *disk) close() {
	d.receiving.Lock() // for good
	d.closeStores()
	if err := d.lock.Close(); err != nil {
		d.logger.Warn("the disk's lock wasn't released", "error", err)
	}
}

// markCorrupt leaves a file that makes the next start set this disk aside. It runs as the fuse blows, because the
// failed read then returns to a machine that may panic over it.
func (d *disk) markCorrupt(cause error) {
	if !errors.Is(cause, ErrCorrupt) || d.config.Members == 1 {
		return
	}
	err := errors.Join(writeFile(d.config.FS, d.path(corruptFile), cause.Error()+"\n"), syncDir(d.config.FS, d.dir))
	if err != nil {
		d.logger.Error("the disk couldn't be marked as corrupt; empty it by hand", "error", err)
	} else if d.opened.Load() && d.config.OnCorrupt != nil {
		d.logger.Error("the disk is damaged; starting over, to catch up from the other replicas", "error", cause)
		d.config.OnCorrupt()
	}
}
