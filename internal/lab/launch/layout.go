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
)

// layOut works out every process's command line.
func (a *Accord) layOut() {
	c, f := a.Charter, a.folder
	a.hosts = map[wire.Identity]*process{}

	// Hundreds of runtimes that each believe they have the whole machine
	// spend it looking for work, so each gets only the threads that it can use.
	replicaThreads := min(runtime.GOMAXPROCS(0), 8)
	if a.crowded() {
		replicaThreads = 1
	} else if a.overlinked() {
		replicaThreads = min(replicaThreads, 2)
	}
	add := func(p *process) {
		if s := a.config.Spread; s != nil && !s.isHere(p.addresses[0]) {
			return
		}
		a.processes = append(a.processes, p)
		for _, id := range p.hosted {
			a.hosts[id] = p
		}
	}
	for n, nation := range c.Nations {
		for r, replica := range nation.Replicas {
			p := a.newProcess(replicaName(n, r), replicaThreads, []wire.Identity{Replica(n, r).Identity()},
				[]string{replica.Address}, a.nodeArgs(n, r)...)
			p.listed = []string{replica.Address, replica.API}
			add(p)
		}
	}
	for i, station := range c.Stations {
		add(a.newStation(i, station.Address))
	}
	for _, satellites := range f.Hosts {
		var hosted []wire.Identity
		var addresses, numbers []string
		for _, i := range satellites {
			hosted = append(hosted, Satellite(i).Identity())
			addresses = append(addresses, c.Satellites[i].Address)
			numbers = append(numbers, strconv.Itoa(i))
		}
		add(a.newProcess("satellite-"+numbers[0], min(len(satellites), 2), hosted, addresses,
			f.withTruth("satellite", "--satellite", strings.Join(numbers, ","), "--keys", f.satelliteKeys(), "--log-dir", a.LogDir())...))
	}
}

func (a *Accord) newProcess(name string, threads int, hosted []wire.Identity, addresses []string, args ...string) *process {
	f := a.folder
	p := &process{
		accord: a, hosted: hosted, addresses: addresses, listed: addresses, threads: threads, unfounded: !a.Resumed,
		dataDir: f.path(dataDir, name), clockPath: f.path(clocksDir, name+".json"), logPath: f.path(logsDir, name+".log"),
	}
	p.args = append(args, "--charter", a.CharterPath(), "--data", p.dataDir, "--clock", p.clockPath)
	return p
}

func (a *Accord) newStation(i int, address string) *process {
	args := []string{"station", "--station", strconv.Itoa(i), "--key", a.folder.stationKey(i), "--log-dir", a.LogDir()}
	return a.newProcess(fmt.Sprintf("station-%d", i), 1, []wire.Identity{Station(i).Identity()}, []string{address},
		append(args, a.config.Distances.diskArgs()...)...)
}

// large reports whether the Accord has so many processes that their wake-ups are worth saving.
func (a *Accord) large() bool { return len(a.Charter.Stations)+len(a.folder.Hosts) > 100 }

// crowded reports whether merely waking the processes takes much of the machine.
func (a *Accord) crowded() bool {
	const processesPerCore = 40
	return len(a.Charter.Stations)+len(a.folder.Hosts) > processesPerCore*a.cores()
}

// overlinked reports whether the heartbeats between nations take much of the machine. They grow with the square of their number.
func (a *Accord) overlinked() bool {
	const pairsPerCore = 100 // of a replica and a partner
	nations := len(a.Charter.Nations)
	return nations*len(a.Charter.Nations[0].Replicas)*(nations-1) > pairsPerCore*a.cores()
}

func (a *Accord) cores() int {
	if s := a.config.Spread; s != nil {
		return runtime.GOMAXPROCS(0) * len(s.Hosts)
	}
	return runtime.GOMAXPROCS(0)
}

// niceness is by how much the Accord's processes yield to the launcher. Among many nations, a few threads carry
// what hundreds send. If those waited for a core like the rest, every link would seem to be cut.
func (a *Accord) niceness() int {
	switch {
	case len(a.network.RelayPIDs()) > 0 || a.overlinked():
		return 15
	case a.crowded() || a.large():
		return 5
	}
	return 0
}

// LabVariable tells a node where the lab's controls are. That URL can kill
// processes, so it stays off the command line, which any user can read.
const LabVariable = "BOREAL_LAB_URL"

func (a *Accord) nodeArgs(nation, replica int) []string {
	f := a.folder
	args := []string{
		"node", "--nation", strconv.Itoa(nation), "--replica", strconv.Itoa(replica),
		"--key", f.replicaKey(nation, replica), "--nation-key", f.nationKey(nation), "--mandate-keys", f.mandateKeys(nation),
		"--admin-token-file", f.token(nation), "--proxy", a.network.Proxy(nation),
	}
	if !a.Resumed {
		args = append(args, "--check-out")
	}
	timeout := a.config.ElectionTimeout
	if timeout == 0 && (a.crowded() || a.overlinked()) {
		// A healthy leader can wait a second for its turn on a core, and an
		// election would only add to the crowd.
		timeout = 3 * time.Second
	}
	if timeout != 0 {
		args = append(args, "--election-timeout", timeout.String())
	}
	return slices.Concat(args, a.config.Distances.proxyArgs(), a.config.Distances.diskArgs())
}

// startAll starts a few processes at a time, which leaves the machine usable.
// Replicas come last, so that they find their stations listening and hold their
// first election in peace.
func (a *Accord) startAll(ctx context.Context) error {
	starting, ctx := errgroup.WithContext(ctx)
	starting.SetLimit(max(8, 2*runtime.GOMAXPROCS(0)))
	var done atomic.Int64
	for i := len(a.processes) - 1; i >= 0 && ctx.Err() == nil; i-- {
		starting.Go(func() error {
			if err := a.processes[i].startAndAwait(ctx); err != nil {
				return err
			}
			a.config.OnProgress(Progress{"processes listening", int(done.Add(1)), len(a.processes)})
			return nil
		})
	}
	if err := starting.Wait(); err != nil {
		return err
	}
	if int(done.Load()) < len(a.processes) {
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
