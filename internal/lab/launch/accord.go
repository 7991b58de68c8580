// Package launch runs a whole Accord on one machine: every replica, station and
// satellite a real process with its own sockets and data folder, and the links
// between nations slowed to order. It breaks them on request, too. Given a
// Spread, it runs one machine's part of an Accord that is too large for one.
//
// It promises that no process outlives the launcher, however the launcher ends;
// that mission time stands still while the Accord is down and never goes back;
// and that faults nest, so that a process or link recovers only when the last
// fault on it is undone.
package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/ports"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/satellite"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/truth"
)

// Config says what to run and where. Only Dir is required.
type Config struct {
	Dir    string // an Accord that is already there is resumed
	Binary string // the boreal program; by default, the one that is running
	// Upgradable starts each process through a link of its own, which Install can change.
	Upgradable bool

	// These are fixed when the Accord is founded. To resume, leave them zero or
	// give them again.
	Size  charter.Size
	Burns []truth.Burn // that are known beforehand, in seconds since the charter's start; Burn makes others
	// SatellitesPerProcess above 1 saves processes and their memory; how much was not measured. It is
	// off because satellites that share a process fail together. Raise it if a fleet of thousands
	// must fit on one machine. See journal/a-whole-accord-on-one-machine.md.
	SatellitesPerProcess int   // default 1
	Alone                []int // satellites that get a process of their own anyway, as faults need

	// CentreAlone has each nation choose, at the founding, that its centre may go on without its keepers. A spread Accord can't.
	CentreAlone bool

	Speed float64          // of the mission clock; default 60
	Links links.Conditions // between any two nations
	// UnevenLinks, if set, gives each way between two nations conditions of its own, where those are worse than Links.
	UnevenLinks func(links.Way) links.Conditions
	Distances   Distances
	BasePort    int // the first of a run of ports; 0 finds free ones

	Spread *Spread // nil runs the whole Accord here

	ElectionTimeout time.Duration // by default it suits how crowded the machine is
	LabURL          string        // where the nodes find the lab's controls, for their consoles
	// Pin, if set, gives one nation's replicas cores that nothing else in the Accord
	// uses, nor the launcher from then on.
	Pin *Pin

	// Both may be nil. They are called from several goroutines.
	OnProgress func(Progress)
	OnCrash    func(Crash)
}

// Progress counts what Start has done of one stage.
type Progress struct {
	Stage       string // "processes listening", then "replicas ready"
	Done, Total int
}

// A Crash is a process that ended though nobody told it to. It is started again.
type Crash struct {
	Process wire.Identity `json:"process"`
	Wall    time.Time     `json:"wall"`
	Status  string        `json:"status"`
	Log     string        `json:"log"`  // the path of its log
	Tail    string        `json:"tail"` // the last of what it wrote there
}

func (c Crash) Error() string {
	return fmt.Sprintf("%v ended by itself (%s). From %s:\n%s", c.Process, c.Status, c.Log, c.Tail)
}

// An Accord is a set of running processes. Its methods are safe for concurrent
// use.
type Accord struct {
	Charter *charter.Charter
	Resumed bool // false if this start founded it

	config    Config
	folder    *folder
	network   *links.Network
	clock     *clock.Clock
	processes []*process
	hosts     map[wire.Identity]*process
	rosters   rosterFollower
	ports     *ports.Claim
	stopping  chan struct{}
	stop      func() error

	peakReplicaKiB atomic.Int64

	mu         sync.Mutex              // guards all below, and the folder's memo
	crashes    []Crash                 // the last maxCrashes
	abortStart context.CancelCauseFunc // nil once Start has succeeded
}

const maxCrashes = 100

// Start founds or resumes an Accord, and returns when every replica is ready
// for orders. Its clock stands still until Run. The caller must call Stop; ctx
// bounds only the start.
func Start(ctx context.Context, config Config) (*Accord, error) {
	if err := config.complete(); err != nil {
		return nil, err
	}
	folder, err := openFolder(ctx, config)
	if err != nil {
		return nil, err
	}
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	a := &Accord{
		Charter: folder.charter, Resumed: folder.Founded,
		config: config, folder: folder, clock: clock.Fixed(folder.Clock),
		stopping: make(chan struct{}), abortStart: abort,
	}
	a.stop = sync.OnceValue(a.shutDown)
	if err := a.bringUp(ctx); err != nil {
		return nil, errors.Join(err, a.Stop())
	}
	return a, nil
}

func (c *Config) complete() (err error) {
	c.Speed = cmp.Or(c.Speed, 60)
	switch {
	case c.Dir == "":
		return errors.New("an Accord needs a folder")
	case !(c.Speed > 0 && c.Speed <= clock.MaxSpeed):
		return fmt.Errorf("the speed is %v; it must be above 0 and at most %d", c.Speed, clock.MaxSpeed)
	case c.SatellitesPerProcess < 0:
		return errors.New("the number of satellites in a process can't be negative")
	}
	if c.OnProgress == nil {
		c.OnProgress = func(Progress) {}
	}
	if c.Binary == "" {
		if c.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	c.Dir, err = filepath.Abs(c.Dir)
	return err
}

func (a *Accord) bringUp(ctx context.Context) (err error) {
	if a.config.Spread != nil {
		a.ports = new(ports.Claim)
	} else if a.ports, err = assignPorts(a.Charter, a.config.BasePort); err != nil {
		return err
	}
	if err := a.Charter.Save(a.CharterPath()); err != nil {
		return err
	}
	if err = a.startLinks(); err != nil {
		return err
	}
	a.layOut()
	if err := errors.Join(a.startRelays(), a.installAll()); err != nil {
		return err
	}
	if err := a.pin(); err != nil {
		return err
	}
	if err := a.followRosters(); err != nil {
		return err
	}
	if err := a.startAll(ctx); err != nil {
		return err
	}
	// A part can't be ready until the other machines have started theirs.
	if a.config.Spread == nil {
		if err := a.awaitReady(ctx); err != nil {
			return err
		} else if err := chooseCentres(ctx, a); err != nil {
			return err
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.folder.Founded, a.abortStart = true, nil
	return a.folder.save()
}

// Run sets the mission clock going in every process. It returns at the wall
// time of the setting, which is when the clock leaves where it stood.
func (a *Accord) Run() (clock.Setting, error) { return a.RunAt(time.Time{}) }

// RunAt is Run at a given time, or as soon as can be if that is zero.
func (a *Accord) RunAt(wall time.Time) (clock.Setting, error) {
	a.mu.Lock()
	setting := a.folder.Clock
	if setting.Speed != 0 {
		a.mu.Unlock()
		return a.clock.Setting(), nil
	}
	setting.Wall, setting.Speed = time.Now(), a.config.Speed
	a.folder.Clock = setting
	// The memo comes first: no process may see a time that a resumed Accord
	// would not know of.
	err := a.folder.save()
	a.mu.Unlock()
	// A busy disk may have taken seconds over that, so the true start is chosen
	// only now, and far enough ahead for every process to hear of it in time.
	setting.Wall = cmp.Or(wall, time.Now().Add(100*time.Millisecond+time.Duration(len(a.processes))*time.Millisecond)).Round(0)
	if err == nil {
		err = setting.Save(a.folder.path(clocksDir, trueClockFile))
	}
	if err != nil {
		return clock.Setting{}, err
	}
	go a.folder.keepAlive(a.stopping)
	a.clock.Set(setting)
	for _, p := range slices.Concat(a.processes, a.rosters.processes(false)) {
		err = errors.Join(err, p.change(p.retime))
	}
	time.Sleep(time.Until(setting.Wall))
	return setting, err
}

// Advance lets time pass at once for every process, and leaves the clock standing. They would take
// a step of a running clock for a fault.
func (a *Accord) Advance(by time.Duration) error {
	a.mu.Lock()
	a.folder.Clock = clock.Setting{Mission: a.clock.Setting().At(time.Now()).Add(by)}
	setting, err := a.folder.Clock, a.folder.save()
	a.mu.Unlock()
	if err = errors.Join(err, setting.Save(a.folder.path(clocksDir, trueClockFile))); err != nil {
		return err
	}
	a.clock.Set(setting)
	for _, p := range slices.Concat(a.processes, a.rosters.processes(false)) {
		err = errors.Join(err, p.change(p.retime))
	}
	return err
}

// Stop ends every process and stops the clock. The folder stays, to be resumed.
// It may be called more than once.
func (a *Accord) Stop() error { return a.stop() }

func (a *Accord) shutDown() error {
	close(a.stopping)
	var ending sync.WaitGroup
	for _, p := range slices.Concat(a.processes, a.rosters.processes(true)) {
		ending.Go(p.retire)
	}
	ending.Wait()
	// Read only now, the clock is no earlier than anything that a process saw.
	stopped := clock.Setting{Mission: a.clock.Setting().At(time.Now())}
	a.clock.Set(stopped)
	var lostLinks error
	if a.network != nil {
		lostLinks = a.network.Err()
		a.network.Close()
	}
	a.ports.Release()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.folder.Clock = stopped
	return errors.Join(lostLinks, a.folder.save(), a.folder.close())
}

// Speed returns how fast the mission clock goes once it runs.
func (a *Accord) Speed() float64 { return a.config.Speed }

// Clock returns the true mission clock, which no fault skews.
func (a *Accord) Clock() *clock.Clock { return a.clock }

// APIs returns the base URL of each of a nation's replicas.
func (a *Accord) APIs(nation int) []string {
	var urls []string
	for _, replica := range a.Edition().Nations[nation].Replicas {
		urls = append(urls, "http://"+replica.API)
	}
	return urls
}

// Token returns a nation's bootstrap token, which has the administer role. It reads the file each time, since
// an operator replaces that after a restore. Without the file it is empty, and the nation refuses it.
func (a *Accord) Token(nation int) string {
	token, _ := os.ReadFile(a.folder.token(nation))
	return strings.TrimSpace(string(token))
}

// Dir returns the Accord's folder.
func (a *Accord) Dir() string { return a.config.Dir }

// CharterPath returns where the signed charter is.
func (a *Accord) CharterPath() string { return a.folder.path(charterFile) }

// NationKeyPath returns where a nation's private key is.
func (a *Accord) NationKeyPath(nation int) string { return a.folder.nationKey(nation) }

// MandateKeysDir returns where a nation's replicas look for the keys of later
// mandates.
func (a *Accord) MandateKeysDir(nation int) string { return a.folder.mandateKeys(nation) }

// LogDir returns the folder of every process's output, and of the satellites'
// and stations' own records. No fault touches it.
func (a *Accord) LogDir() string { return a.folder.path(logsDir) }

// SatelliteLog returns the path of a satellite's own record, in JSON Lines.
func (a *Accord) SatelliteLog(number int) string {
	return satellite.LogPath(a.LogDir(), number)
}

// Crashes returns the latest processes to have ended by themselves.
func (a *Accord) Crashes() []Crash {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.crashes)
}

func (a *Accord) noteCrash(crash Crash) {
	a.mu.Lock()
	a.crashes = append(a.crashes[max(0, len(a.crashes)+1-maxCrashes):], crash)
	abortStart := a.abortStart
	a.mu.Unlock()
	if abortStart != nil {
		abortStart(crash)
	} else if a.config.OnCrash != nil {
		a.config.OnCrash(crash)
	}
}

// ProcessStatus is how one process stands.
type ProcessStatus struct {
	Process wire.Identity // the first, if it hosts several satellites
	PID     int           // 0 while it is down
	Paused  bool
	SkewS   float64
	DataDir string
	Log     string
}

// Processes lists the replicas, then the stations, then the satellites' hosts.
func (a *Accord) Processes() []ProcessStatus {
	statuses := make([]ProcessStatus, len(a.processes))
	for i, p := range a.processes {
		statuses[i] = p.status()
	}
	return statuses
}
