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
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// addedKeysDir is where, among the keys, a user puts those that rosters list.
const addedKeysDir = "added"

// A rosterFollower does what a nation's operators would, once they have saved rosters in the charter's file:
// it restarts each process that has a new key or address, starts the new stations and satellites, and stops the removed stations.
type rosterFollower struct {
	accord  *Accord
	edition atomic.Pointer[charter.Charter]

	mu    sync.Mutex // guards the rest
	saved time.Time  // the file that has been followed
	added map[wire.Identity]*process
}

// Edition returns the charter as the rosters in its file have changed it.
func (a *Accord) Edition() *charter.Charter { return cmp.Or(a.rosters.edition.Load(), a.Charter) }

func (a *Accord) followRosters() error {
	if a.config.Spread != nil {
		return nil
	}
	a.rosters.accord, a.rosters.added = a, map[wire.Identity]*process{}
	if err := a.saveHeardRosters(); err != nil {
		return err
	}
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
	f.edition.Store(now)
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
			if lacking := f.relist(p, station.Key, station.Address); lacking != nil && !errors.Is(lacking, ErrStopped) {
				slog.Error("a station can't run as its roster lists it", "error", lacking) // the rest go on, so that it can be removed
			}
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
		path := p.keyPath()
		found, err := f.findKey(key, *path)
		p.removed = err != nil && p.child == nil && p.id().Role == wire.Station
		if err == nil && (found != *path || !slices.Equal(addresses, p.listed)) {
			*path, p.listed, p.addresses = found, addresses, addresses[:1]
			p.end(stopGrace)
		}
		return err
	})
}

func (p *process) keyPath() *string { return &p.args[slices.Index(p.args, "--key")+1] }

// saveHeardRosters does the `boreal roster save` that was left out before the Accord was stopped, since that needs a running nation.
func (a *Accord) saveHeardRosters() error {
	inFile, err := roster.InFile(a.Charter)
	saved := new(msg.Rosters)
	if err = errors.Join(err, saved.UnmarshalVT(a.Charter.Rosters)); err != nil {
		return err
	}
	heard := inFile
	for _, p := range a.processes {
		if more, err := wire.WithSavedRosters(heard, p.dataDir); err == nil { // a disk may be gone, or have a rival
			heard = more
		}
	}
	was, now := inFile.Charter(), heard.Charter()
	if reflect.DeepEqual(was.Stations, now.Stations) && slices.EqualFunc(was.Nations, now.Nations, func(a, b charter.Nation) bool { return reflect.DeepEqual(a.Replicas, b.Replicas) }) {
		return nil
	}
	a.Charter.Rosters = msg.Encode(&msg.Rosters{Chains: heard.All(), Grants: saved.Grants})
	return a.Charter.Save(a.CharterPath())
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
	return "", fmt.Errorf("its key is not in %s: put it there, and save the rosters or start again", filepath.Join(keys, addedKeysDir))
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
