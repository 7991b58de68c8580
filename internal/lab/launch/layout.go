package launch

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

// layOut works out the command line of every process of an edition whose key is here. A process that no change has
// touched is given only the founding charter, and so must hear of all changes from the others.
func (a *Accord) layOut(c *charter.Charter) *processTable {
	founding, f, added, all := a.Charter, a.folder, a.addedKeys(), &processTable{edition: c}

	// Hundreds of runtimes that each believe they have the whole machine
	// spend it looking for work, so each gets only the threads that it can use.
	replicaThreads := min(runtime.GOMAXPROCS(0), 8)
	if a.crowded() {
		replicaThreads = 1
	}
	add := func(name string, p *process, asFounded bool, args ...string) {
		if s := a.config.Spread; slices.Contains(args, "") || s != nil && !s.isHere(p.addresses[0]) {
			return
		}
		p.accord, p.dataDir, p.clockPath, p.logPath = a, f.path(dataDir, name), f.path(clocksDir, name+".json"), f.path(logsDir, name+".log")
		p.args = append(args, "--charter", a.EditionPath(), "--data", p.dataDir, "--clock", p.clockPath)
		if asFounded {
			p.args[len(args)+1] = a.CharterPath()
		}
		a.mu.Lock()
		defer a.mu.Unlock()
		p.unfounded = !f.Founded || p.latecomer && !slices.Contains(f.Joined, p.id())
		all.processes = append(all.processes, p)
	}
	only := func(t Target) []wire.Identity { return []wire.Identity{t.Identity()} }
	for n, nation := range c.Nations {
		for r, replica := range nation.Replicas {
			p := &process{hosted: only(Replica(n, r)), addresses: []string{replica.Address}, api: replica.API, threads: replicaThreads, latecomer: n >= len(founding.Nations)}
			key, nationKey, asFounded := added[string(replica.Key)], added[string(nation.FirstKey())], false
			if !p.latecomer {
				first := founding.Nations[n].Replicas[r]
				if nationKey = f.nationKey(n); first.Key.Equal(replica.Key) {
					key, asFounded = f.replicaKey(n, r), first.Address == replica.Address && first.API == replica.API
				}
			}
			add(fmt.Sprintf("nation-%d-replica-%d", n, r), p, asFounded, append(a.nodeArgs(n, r), "--key", key, "--nation-key", nationKey)...)
		}
	}
	for i, station := range c.Stations {
		key, asFounded := added[string(station.Key)], false
		if i < len(founding.Stations) && founding.Stations[i].Key.Equal(station.Key) {
			key, asFounded = f.stationKey(i), founding.Stations[i].Address == station.Address
		}
		if station.InService() {
			add(fmt.Sprintf("station-%d", i), &process{hosted: only(Station(i)), addresses: []string{station.Address}, threads: 1}, asFounded,
				"station", "--station", strconv.Itoa(i), "--key", key, "--log-dir", a.LogDir())
		}
	}
	addSatellites := func(satellites []int, keyFlag, key string) {
		p := &process{threads: min(len(satellites), 2), latecomer: satellites[0] >= len(founding.Satellites)}
		var numbers []string
		for _, i := range satellites {
			p.hosted = append(p.hosted, Satellite(i).Identity())
			p.addresses = append(p.addresses, c.Satellites[i].Address)
			numbers = append(numbers, strconv.Itoa(i))
		}
		add("satellite-"+numbers[0], p, !p.latecomer,
			"satellite", "--satellite", strings.Join(numbers, ","), keyFlag, key, "--log-dir", a.LogDir(), "--truth", f.path(truthFile))
	}
	for _, satellites := range f.Hosts {
		addSatellites(satellites, "--keys", f.satelliteKeys())
	}
	for i := len(founding.Satellites); i < len(c.Satellites); i++ {
		addSatellites([]int{i}, "--key", added[string(c.Satellites[i].Key)])
	}
	all.index()
	return all
}

func (c *processTable) index() {
	c.hosts = map[wire.Identity]*process{}
	for _, p := range c.processes {
		for _, id := range p.hosted {
			c.hosts[id] = p
		}
	}
}

// crowded reports whether merely waking the processes takes much of the machine.
func (a *Accord) crowded() bool {
	const processesPerCore = 40
	cores := runtime.GOMAXPROCS(0)
	if s := a.config.Spread; s != nil {
		cores *= len(s.Hosts)
	}
	return len(a.Charter.Stations)+len(a.folder.Hosts) > processesPerCore*cores
}

// LabVariable tells a node where the lab's controls are. That URL can kill
// processes, so it stays off the command line, which any user can read.
const LabVariable = "BOREAL_LAB_URL"

func (a *Accord) nodeArgs(nation, replica int) []string {
	f := a.folder
	args := []string{
		"node", "--nation", strconv.Itoa(nation), "--replica", strconv.Itoa(replica),
		"--mandate-keys", f.mandateKeys(nation),
		"--admin-token-file", f.token(nation), "--proxy", a.network.Proxy(nation),
	}
	timeout := a.config.ElectionTimeout
	if timeout == 0 && a.crowded() {
		// A healthy leader can wait a second for its turn on a core, and an
		// election would only add to the crowd.
		timeout = 3 * time.Second
	}
	if timeout != 0 {
		args = append(args, "--election-timeout", timeout.String())
	}
	return args
}

// startAll starts a few processes at a time, which leaves the machine usable.
// Replicas come last, so that they find their stations listening and hold their
// first election in peace.
func (a *Accord) startAll(ctx context.Context) error {
	starting, ctx := errgroup.WithContext(ctx)
	starting.SetLimit(max(8, 2*runtime.GOMAXPROCS(0)))
	var done atomic.Int64
	for i := len(a.processes()) - 1; i >= 0 && ctx.Err() == nil; i-- {
		starting.Go(func() error {
			if err := a.processes()[i].startAndAwait(ctx); err != nil {
				return err
			}
			a.config.OnProgress(Progress{"processes listening", int(done.Add(1)), len(a.processes())})
			return nil
		})
	}
	if err := starting.Wait(); err != nil {
		return err
	}
	if int(done.Load()) < len(a.processes()) {
		return context.Cause(ctx)
	}
	return nil
}

// poll returns once done reports true, or with the reason why ctx ended.
func poll(ctx context.Context, done func() bool) error {
	for wait := time.Millisecond; !done(); wait = min(2*wait, 50*time.Millisecond) {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(wait):
		}
	}
	return nil
}
