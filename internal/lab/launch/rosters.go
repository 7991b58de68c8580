package launch

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

// addedKeysDir is where, among the keys, a user puts those that rosters list.
const addedKeysDir = "added"

// A rosterFollower does what a nation's operators would, once they have saved rosters in the charter's file:
// it restarts each process that has a new key or address, starts the new stations and satellites, and stops the removed stations.
type rosterFollower struct {
	accord *Accord
	inFile atomic.Pointer[roster.Set]

	mu    sync.Mutex // guards the rest
	saved time.Time  // the file that has been followed
	added map[wire.Identity]*process
}

// Edition returns the charter as the rosters in its file have changed it.
func (a *Accord) Edition() *charter.Charter {
	if rosters := a.rosters.inFile.Load(); rosters != nil {
		return rosters.Charter()
	}
	return a.Charter
}

func (a *Accord) followRosters() error {
	if a.config.Spread != nil {
		return nil
	}
	a.rosters.accord, a.rosters.added = a, map[wire.Identity]*process{}
	go a.rosters.watch()
	return a.rosters.follow()
}

// watch follows the file until the Accord stops.
func (f *rosterFollower) watch() {
	for {
		select {
		case <-f.accord.stopping:
			return
		case <-time.After(250 * time.Millisecond):
			if err := f.follow(); err != nil && !errors.Is(err, ErrStopped) {
				slog.Error("the rosters in the charter's file are not followed", "error", err)
			}
		}
	}
}

func (f *rosterFollower) follow() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	a := f.accord
	file, err := os.Stat(a.CharterPath())
	if err != nil || file.ModTime().Equal(f.saved) || f.added == nil {
		return nil
	}
	f.saved = file.ModTime()
	c, err := charter.LoadDraft(a.CharterPath())
	if err != nil || len(c.Rosters) == 0 {
		return err
	}
	rosters, err := roster.InFile(c)
	if err != nil {
		return err
	}
	now := rosters.Charter()
	f.inFile.Store(rosters)
	a.network.Reach(now)
	for n, nation := range now.Nations {
		for r, replica := range nation.Replicas {
			err = errors.Join(err, f.relist(a.hosts[Replica(n, r).Identity()], replica.Key, replica.Address, replica.API))
		}
	}
	for i, station := range now.Stations {
		p := a.hosts[Station(i).Identity()]
		if i >= len(c.Stations) {
			if f.added[Station(i).Identity()] == nil && !station.OutOfService {
				f.added[Station(i).Identity()] = a.newStation(i, station.Address)
			}
			p = f.added[Station(i).Identity()]
		}
		if !station.OutOfService {
			err = errors.Join(err, f.relist(p, station.Key, station.Address))
		} else if p != nil {
			err = errors.Join(err, p.change(func() error { p.removed = true; return nil }))
		}
	}
	for i := now.Founders(); i < len(now.Satellites); i++ {
		id, satellite := Satellite(i).Identity(), now.Satellites[i]
		if f.added[id] == nil {
			f.added[id] = a.newProcess(fmt.Sprintf("satellite-%d", i), 1, []wire.Identity{id}, []string{satellite.Address},
				a.folder.withTruth("satellite", "--satellite", strconv.Itoa(i), "--key", "", "--log-dir", a.LogDir())...)
		}
		err = errors.Join(err, f.relist(f.added[id], satellite.Key, satellite.Address))
	}
	return err
}

// relist has a process run with a key and some addresses.
func (f *rosterFollower) relist(p *process, key ed25519.PublicKey, addresses ...string) error {
	return p.change(func() error {
		p.removed = false
		path := p.keyPath()
		found, err := f.findKey(key, *path)
		if err == nil && (found != *path || !slices.Equal(addresses, p.listed)) {
			*path, p.listed, p.addresses = found, addresses, addresses[:1]
			p.end(stopGrace)
		}
		return err
	})
}

func (p *process) keyPath() *string { return &p.args[slices.Index(p.args, "--key")+1] }

// shutOut reports whether a station's own disk has a roster, not yet saved in the charter's file, with which it would refuse to start.
// The rest must start without it, since it takes a running nation to save the roster.
func (p *process) shutOut() bool {
	if p.id().Role != wire.Station {
		return false
	}
	heard, err := wire.WithSavedRosters(cmp.Or(p.accord.rosters.inFile.Load(), roster.Founding(p.accord.Charter)), p.dataDir)
	key, unread := charter.LoadKey(*p.keyPath())
	if err != nil || unread != nil { // the station itself says what is wrong, if anything is
		return false
	}
	station := heard.Charter().Station(p.id().Index)
	replaced := !station.OutOfService && !station.Key.Equal(key.Public())
	if replaced {
		slog.Warn("a station stays down, since the roster has replaced its key: put the new one in keys/added, and run `boreal roster save`", "station", p.id().Index)
	}
	return station.OutOfService || replaced
}

func (f *rosterFollower) findKey(public ed25519.PublicKey, present string) (string, error) {
	keys := filepath.Dir(f.accord.NationKeyPath(0))
	founding, _ := fs.Glob(os.DirFS(keys), "*.key") // neither pattern can be malformed
	added, _ := fs.Glob(os.DirFS(keys), addedKeysDir+"/*.key")
	paths := []string{present}
	for _, name := range slices.Concat(added, founding) {
		paths = append(paths, filepath.Join(keys, name))
	}
	for _, path := range paths {
		if key, err := charter.LoadKey(path); err == nil && public.Equal(key.Public()) {
			return path, nil
		}
	}
	return "", fmt.Errorf("its key is not in %s: put it there, and save the rosters again", filepath.Join(keys, addedKeysDir))
}

// processes returns those of the stations and satellites that have been added. With forGood, it adds no more.
func (f *rosterFollower) processes(forGood bool) []*process {
	f.mu.Lock()
	defer f.mu.Unlock()
	added := slices.Collect(maps.Values(f.added))
	if forGood {
		f.added = nil
	}
	return added
}
