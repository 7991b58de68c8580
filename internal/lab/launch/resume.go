package launch

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/compat"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
)

func (f *folder) resume(config Config) (err error) {
	if f.charter, err = charter.Load(f.path(charterFile)); err != nil {
		return err
	}
	if difference := differs(f.charter, config.Size); difference != "" {
		return fmt.Errorf("the Accord in %s was founded with %s; leave the size out to resume it, or choose another folder", f.dir, difference)
	}
	hosted := slices.Sorted(slices.Values(slices.Concat(f.Hosts...)))
	if !slices.Equal(hosted, slices.Concat(groupSatellites(len(f.charter.Satellites), 1, nil)...)) {
		return fmt.Errorf("%s doesn't list the charter's satellites once each", f.path(memoFile))
	}
	for nation := range f.charter.Nations {
		if _, err := os.ReadFile(f.token(nation)); err != nil {
			return err
		}
	}
	if err := f.checkLedgers(); err != nil {
		return err
	}
	if f.Clock.Speed != 0 {
		f.Clock = clock.Setting{Mission: f.Clock.At(f.lastSignOfLife().Add(3 * aliveEvery))}
	}
	return f.save()
}

// checkLedgers fails if any replica would refuse its disk. Each process migrates its own as it starts, so a refusal
// that came after any had started could leave a folder that no release opens.
func (f *folder) checkLedgers() error {
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for n, nation := range f.charter.Nations {
		for r := range nation.Replicas {
			checks.Go(func() error {
				dir := f.path(dataDir, replicaName(n, r))
				if err := replica.CheckDisk(dir, func(state store.Reader) error { return compat.Check(f.charter, n, state) }); err != nil {
					return fmt.Errorf("nothing was started, because of %s: %w", dir, err)
				}
				return nil
			})
		}
	}
	return checks.Wait()
}

// rejoin resumes one machine's part of an Accord. The other machines have kept its clock running.
func (f *folder) rejoin(config Config) error {
	c, _, _, err := draw(config)
	if err != nil {
		return err
	}
	if f.charter, err = charter.Load(f.path(charterFile)); err != nil {
		return err
	}
	if start := config.Spread.Start; !f.Start.Equal(start) || time.Now().Before(start) || f.charter.Fingerprint() != c.Fingerprint() {
		return fmt.Errorf("%s holds part of an Accord, but not of one that is running with this workload, secret and start; choose an empty folder", f.dir)
	}
	f.Clock = clock.Setting{Mission: c.Start, Wall: f.Start, Speed: config.Speed}
	return nil
}

// differs says how a charter isn't of the size asked for, if it isn't.
func differs(c *charter.Charter, size charter.Size) string {
	for _, count := range []struct {
		noun      string
		has, want int
	}{
		{"nations", len(c.Nations), size.Nations},
		{"replicas a nation", len(c.Nations[0].Replicas), size.Replicas},
		{"stations", c.CountStations(), size.Stations},
		{"keepers a nation", (len(c.Stations) - c.CountStations()) / len(c.Nations), size.Keepers},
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
