package launch

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/clock"
)

// What an Accord's folder holds. Faults touch only dataDir.
const (
	recordFile   = "accord.json"
	charterFile  = "charter.yaml"
	lockFile     = "accord.lock"
	keysDir      = "keys"
	dataDir      = "data"
	logsDir      = "logs"
	clocksDir    = "clocks"
	snapshotsDir = "snapshots"

	trueClockFile = "true.json" // in clocksDir
)

const recordVersion = 1

// A record is what the launcher remembers from one run to the next.
type record struct {
	Version int           `json:"version"`
	Founded bool          `json:"founded"` // every process has had its first start
	Hosts   [][]int       `json:"hosts"`   // the satellites of each process
	Clock   clock.Setting `json:"clock"`   // running only while the Accord is up, or if its launcher was killed
}

type folder struct {
	record
	dir     string
	lock    *os.File
	charter *charter.Charter
	tokens  []string
}

func (f *folder) path(parts ...string) string {
	return filepath.Join(f.dir, filepath.Join(parts...))
}

func (f *folder) nationKey(nation int) string {
	return f.path(keysDir, fmt.Sprintf("nation-%d.key", nation))
}

func (f *folder) replicaKey(nation, replica int) string {
	return f.path(keysDir, fmt.Sprintf("nation-%d-replica-%d.key", nation, replica))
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
		err = fmt.Errorf("%s holds an earlier Accord, and one that is spread over machines can't be resumed; choose an empty folder", f.dir)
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
		for _, name := range []string{recordFile, charterFile, keysDir, dataDir, logsDir, clocksDir, snapshotsDir} {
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
	text, err := os.ReadFile(f.path(recordFile))
	if errors.Is(err, fs.ErrNotExist) {
		// Founding saves the record before any process starts.
		if _, err := os.Stat(f.path(dataDir)); err == nil {
			return fmt.Errorf("%s has data but no %s; put it back, or delete the folder to start afresh", f.dir, recordFile)
		}
		return nil
	}
	if err == nil {
		err = json.Unmarshal(text, &f.record)
	}
	if err == nil && f.Version != recordVersion {
		err = fmt.Errorf("its version is %d, and this program understands only %d", f.Version, recordVersion)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.path(recordFile), err)
	}
	return nil
}

// save replaces the record durably, in one step.
func (f *folder) save() error {
	text, err := json.Marshal(f.record)
	if err != nil {
		return err
	}
	draft := f.path(recordFile + ".new")
	if err := writeSynced(draft, text); err != nil {
		return err
	}
	if err := os.Rename(draft, f.path(recordFile)); err != nil {
		return err
	}
	dir, err := os.Open(f.dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func writeSynced(path string, text []byte) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(append(text, '\n'))
	return errors.Join(err, file.Sync(), file.Close())
}

func (f *folder) close() error {
	return errors.Join(os.RemoveAll(f.path(snapshotsDir)), f.lock.Close())
}

func (f *folder) found(config Config) error {
	c, keys, tokens, err := draw(config)
	if err != nil {
		return err
	}
	f.tokens = tokens
	for _, dir := range []string{keysDir, dataDir, logsDir} {
		if err := os.RemoveAll(f.path(dir)); err != nil {
			return err
		}
	}
	if err := f.saveSecrets(keys); err != nil {
		return err
	}
	f.charter = c
	f.record = record{
		Version: recordVersion,
		Hosts:   groupSatellites(len(c.Satellites), max(1, config.SatellitesPerProcess), config.Alone),
		Clock:   clock.Setting{Mission: c.Start},
	}
	return f.save()
}

// draw makes a new Accord's signed charter, its keys and each nation's first token.
func draw(config Config) (c *charter.Charter, keys *charter.Keyring, tokens []string, err error) {
	if c, err = charter.Draft(config.Size); err != nil {
		return nil, nil, nil, err
	}
	secret := rand.Text()
	if s := config.Spread; s != nil {
		secret = s.Secret
		s.place(c, max(1, config.SatellitesPerProcess))
	}
	for nation := range c.Nations {
		tokens = append(tokens, token(secret, fmt.Sprint("nation ", nation)))
	}
	keys = charter.DeriveKeyring(c, secret)
	return c, keys, tokens, keys.SignAll(c)
}

func (f *folder) saveSecrets(keys *charter.Keyring) error {
	if err := os.MkdirAll(f.satelliteKeys(), 0o700); err != nil {
		return err
	}
	// Side by side, hundreds of syncs share a few of the disk's flushes.
	var saving errgroup.Group
	saving.SetLimit(32)
	save := func(path string, key ed25519.PrivateKey) {
		saving.Go(func() error { return charter.SaveKey(path, key) })
	}
	for nation, key := range keys.Nations {
		saving.Go(func() error {
			return errors.Join(writeSynced(f.token(nation), []byte(f.tokens[nation])), os.Mkdir(f.mandateKeys(nation), 0o700))
		})
		save(f.nationKey(nation), key)
		for replica, key := range keys.Replicas[nation] {
			save(f.replicaKey(nation, replica), key)
		}
	}
	for station, key := range keys.Stations {
		save(f.stationKey(station), key)
	}
	for satellite, key := range keys.Satellites {
		save(filepath.Join(f.satelliteKeys(), fmt.Sprintf("%d.key", satellite)), key)
	}
	return saving.Wait()
}

func groupSatellites(count, perProcess int, alone []int) [][]int {
	var hosts [][]int
	var rest []int
	for satellite := range count {
		if perProcess > 1 && slices.Contains(alone, satellite) {
			hosts = append(hosts, []int{satellite})
		} else {
			rest = append(rest, satellite)
		}
	}
	return slices.AppendSeq(hosts, slices.Chunk(rest, perProcess))
}

func (f *folder) resume(config Config) (err error) {
	if f.charter, err = charter.Load(f.path(charterFile)); err != nil {
		return err
	}
	if difference := differs(f.charter, config.Size); difference != "" {
		return fmt.Errorf("the Accord in %s was founded with %s; leave the size out to resume it, or choose another folder", f.dir, difference)
	}
	hosted := slices.Sorted(slices.Values(slices.Concat(f.Hosts...)))
	if !slices.Equal(hosted, slices.Concat(groupSatellites(len(f.charter.Satellites), 1, nil)...)) {
		return fmt.Errorf("%s doesn't list the charter's satellites once each", f.path(recordFile))
	}
	for nation := range f.charter.Nations {
		token, err := os.ReadFile(f.token(nation))
		if err != nil {
			return err
		}
		f.tokens = append(f.tokens, strings.TrimSpace(string(token)))
	}
	if f.Clock.Speed != 0 {
		f.Clock = clock.Setting{Mission: f.Clock.At(f.lastSignOfLife().Add(3 * aliveEvery))}
	}
	return f.save()
}

// differs says how a charter isn't of the size asked for, if it isn't.
func differs(c *charter.Charter, size charter.Size) string {
	for _, count := range []struct {
		noun      string
		has, want int
	}{
		{"nations", len(c.Nations), size.Nations},
		{"replicas a nation", len(c.Nations[0].Replicas), size.Replicas},
		{"stations", len(c.Stations), size.Stations},
		{"satellites", len(c.Satellites), size.Satellites},
		{"antennas a station", c.Stations[0].Antennas, size.Antennas},
	} {
		if count.want != 0 && count.want != count.has {
			return fmt.Sprintf("%d %s, not %d", count.has, count.noun, count.want)
		}
	}
	var shares []int64
	for _, nation := range c.Nations {
		shares = append(shares, nation.Share)
	}
	if len(size.Shares) != 0 && !slices.Equal(shares, size.Shares) {
		return fmt.Sprintf("shares %v, not %v", shares, size.Shares)
	}
	return ""
}

const aliveEvery = 100 * time.Millisecond

// keepAlive touches the lock file, so that a launcher which is killed leaves
// behind the time at which it and its processes died.
func (f *folder) keepAlive(until <-chan struct{}) {
	for tick := time.Tick(aliveEvery); ; {
		now := time.Now()
		_ = os.Chtimes(f.path(lockFile), now, now) // lastSignOfLife has the data's times to fall back on
		select {
		case <-until:
			return
		case <-tick:
		}
	}
}

// lastSignOfLife looks at what the processes wrote as well as at the lock file,
// since they carry on while their launcher is stalled or suspended.
func (f *folder) lastSignOfLife() time.Time {
	var last time.Time
	for _, name := range []string{lockFile, dataDir, logsDir} {
		_ = filepath.WalkDir(f.path(name), func(_ string, entry fs.DirEntry, err error) error {
			if err != nil {
				return nil
			}
			if info, err := entry.Info(); err == nil && info.ModTime().After(last) {
				last = info.ModTime()
			}
			return nil
		})
	}
	return last
}
