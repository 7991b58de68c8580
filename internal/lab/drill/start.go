package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/usage"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/world/charter"
)

// Options may all be left out.
type Options struct {
	Name     string    // for the report
	Progress io.Writer // gets a line every few seconds; must be safe for concurrent use

	// For Fresh.
	Binary  string // the boreal program; by default, the one that is running
	DataDir string // where the Accord's disks go, in a new folder that is removed afterwards
	LogDir  string // gets a copy of every process's output
	// PinCores, if set, gives each replica of the nation that sends the most orders
	// this many cores to itself, and touches the machine's memory first.
	//
	// It gains figures that other nations' processes don't disturb. Touching the memory took a burst's
	// p99 on a new machine from 15 s to 48 ms; the cores' own gain was not measured apart. It is off
	// because it needs Linux and cores to spare, 16 in all for 4, and half a minute more.
	// Turn it on to measure a burst. See journal/a-backlog-waits-in-the-client.md.
	PinCores int

	// For Host. ElectionTimeout, if set, replaces the replicas' own. It keeps them from one election after another
	// on machines that the Accord's start fills. It is off because a frozen leader is then replaced later than
	// in service. Set it if "the leader changed" fills their logs. See journal/the-worldwide-accord.md.
	ElectionTimeout time.Duration

	// For Running.
	FaultCommand string // a shell command that injects and undoes faults
}

// Fresh founds an Accord on this machine, plays a workload against it, and stops it.
func Fresh(ctx context.Context, w *workload.Workload, options Options) (_ *Result, err error) {
	dir, err := os.MkdirTemp(options.DataDir, "boreal-accord-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	h := w.Header
	fmt.Fprintf(cmp.Or(options.Progress, io.Discard), "starting %d nations of %d replicas, %d stations and %d satellites\n", h.Nations, h.Replicas, h.Stations, h.Satellites)
	config := launchConfig(w, dir, options.Binary)
	if options.PinCores != 0 {
		config.Pin = &launch.Pin{Nation: busiestNation(w), CoresEach: options.PinCores}
	}
	machine := record.Machine{Flush: usage.Flush(dir), RoundTrip: usage.Loopback()}
	accord, err := launch.Start(ctx, config)
	if err != nil {
		return nil, err
	}
	defer func() {
		err = errors.Join(err, accord.Stop())
		if options.LogDir != "" {
			err = errors.Join(err, copyLogs(accord.LogDir(), options.LogDir))
		}
	}()

	d, err := newLabDrill(w, accord, options)
	if err != nil {
		return nil, err
	}
	defer d.close()
	d.machine = machine
	releaseCuts, err := d.loadInLab(ctx, accord)
	if err != nil {
		return nil, err
	}
	setting, err := accord.Run()
	if err != nil {
		return nil, err
	}
	d.begin(setting.Wall, setting.Mission.Unix())
	defer time.AfterFunc(time.Second, releaseCuts).Stop()
	r, err := d.playInLab(ctx, accord)
	if err != nil {
		return nil, err
	}
	return &Result{Workload: w, Record: r}, nil
}

func newLabDrill(w *workload.Workload, accord *launch.Accord, options Options) (*drill, error) {
	var profile client.Profile
	for nation := range accord.Charter.Nations {
		profile.Nations = append(profile.Nations, client.Access{Nation: nation, Endpoints: accord.APIs(nation), Token: accord.Token(nation)})
	}
	d, err := newDrill(w, accord.Charter, profile, options)
	if err == nil {
		d.breaker, d.meter, d.local = labBreaker{accord}, accord.Meter, accord
	}
	return d, err
}

// playInLab is play for an Accord on this machine. It stops that, and adds its crashes and logs to the record.
func (d *drill) playInLab(ctx context.Context, accord *launch.Accord) (*record.Record, error) {
	r, err := d.play(ctx)
	if err != nil {
		return nil, err
	}
	r.Run.PeakReplicaMiB = math.Round(accord.PeakReplicaMiB())
	for _, crash := range accord.Crashes() {
		r.Mishaps = append(r.Mishaps, record.Mishap{At: crash.Wall.Sub(d.began), What: crash.Error()})
	}
	return r, errors.Join(accord.Stop(), r.ReadLogs(accord.LogDir()))
}

// copyLogs writes over the logs of an earlier drill, and touches nothing else.
func copyLogs(from, to string) error {
	logs, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	for _, log := range logs {
		if err := os.Remove(filepath.Join(to, log.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return os.CopyFS(to, os.DirFS(from))
}

func launchConfig(w *workload.Workload, dir, binary string) launch.Config {
	const mostProcesses = 300 // for satellites
	h := w.Header
	config := launch.Config{
		Dir: filepath.Join(dir, "accord"), Binary: binary, Speed: h.Speed,
		Size:                 h.Size(),
		CentreAlone:          h.CentreAlone,
		Burns:                w.Truth(0).Burns,
		UnevenLinks:          func(way links.Way) links.Conditions { return conditions(h.Link(way.From, way.To)) },
		Distances:            launch.Distances{ReplicaRTT: h.ReplicaRoundTrip(), Flush: h.FlushDelay()},
		SatellitesPerProcess: (h.Satellites + mostProcesses - 1) / mostProcesses,
	}
	if slices.ContainsFunc(h.StationRTTMs, func(ms float64) bool { return ms > 0 }) {
		config.Distances.StationRTT = h.StationRoundTrip
	}
	for _, event := range w.Events {
		if f := event.Fault; f != nil && f.Satellite != nil && !f.OfFlight() && !slices.Contains(config.Alone, *f.Satellite) {
			config.Alone = append(config.Alone, *f.Satellite)
		}
	}
	return config
}

func busiestNation(w *workload.Workload) int {
	orders := make([]int, w.Header.Nations)
	for _, event := range w.Events {
		if event.Order != nil {
			orders[event.Order.Nation]++
		}
	}
	return slices.Index(orders, slices.Max(orders))
}

func conditions(l workload.Link) links.Conditions {
	return links.Conditions{RTT: time.Duration(l.RTTMs * float64(time.Millisecond)), MbitS: l.MbitS}
}

func roundTrip(h workload.Header) time.Duration { return conditions(workload.Link{RTTMs: h.RTTMs}).RTT }

// Running plays a workload against an Accord that is already running, from the
// present on and at that Accord's own speed. The profile must hold an
// administer token for every nation. The record lacks the satellites' and
// stations' logs until the caller adds them.
func Running(ctx context.Context, w *workload.Workload, c *charter.Charter, profile client.Profile, options Options) (*Result, error) {
	if h := w.Header; h.Nations != len(c.Nations) || h.Satellites != len(c.Satellites) || h.Stations != c.CountStations() {
		return nil, fmt.Errorf("the workload is for %d nations, %d satellites and %d stations, but the charter has %d, %d and %d",
			h.Nations, h.Satellites, h.Stations, len(c.Nations), len(c.Satellites), c.CountStations())
	}
	if len(w.History()) > 0 {
		return nil, errors.New("the workload has events before 0, and the drill can load those only into an Accord whose clock it starts")
	}
	if h := w.Header; h.ReplicaRTTMs != 0 || len(h.StationRTTMs) > 0 || h.FsyncMs != 0 {
		return nil, errors.New("the workload has distances inside a nation, and the drill can't add those to an Accord that it did not start")
	}
	if w.Truth(0).Burns != nil {
		return nil, errors.New("the workload has a burn, and the drill can't move satellites that it did not start")
	}
	if options.FaultCommand == "" && slices.ContainsFunc(w.Events, func(e workload.Event) bool {
		return e.Fault != nil && e.Fault.Do != workload.Revoke && !e.Fault.OfFlight()
	}) {
		return nil, errors.New("the workload has faults, and the drill can't break an Accord that it did not start: give --fault-command")
	}
	d, err := newDrill(w, c, profile, options)
	if err != nil {
		return nil, err
	}
	defer d.close()
	asking, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	var status client.Status
	var asked time.Time
	for range 2 { // the first call also connects, which would blur the reading of the clock
		asked = time.Now()
		if status, err = d.desks[0].client.Status(asking); err != nil {
			return nil, fmt.Errorf("asking nation 0 for the time: %w", err)
		}
	}
	if status.Speed == 0 {
		return nil, errors.New("the Accord's mission clock is standing still")
	}
	w.Header.Speed, d.run.Speed = status.Speed, status.Speed
	d.run.Shared, d.run.IDPrefix = true, "d"+strconv.FormatInt(asked.Unix(), 36)+"-"
	d.breaker = commandBreaker{d, options.FaultCommand}
	start := status.MissionTime.Truncate(time.Second).Add(time.Duration(math.Ceil(status.Speed)) * time.Second)
	d.begin(asked.Add(time.Since(asked)/2+d.wall(start.Sub(status.MissionTime).Seconds())), start.Unix())
	r, err := d.play(ctx)
	if err != nil {
		return nil, err
	}
	return &Result{Workload: w, Record: r}, nil
}

func newDrill(w *workload.Workload, c *charter.Charter, profile client.Profile, options Options) (*drill, error) {
	d := &drill{
		workload: w, charter: c, progress: cmp.Or(options.Progress, io.Discard), revoking: make([]revocation, len(c.Nations)),
		run:      record.Run{Name: options.Name, Speed: w.Header.Speed, RoundTrip: roundTrip(w.Header), SlowNations: slowNations(w.Header)},
		patience: 4 * recovery,
		// With room for retries and reads, so that growing it stalls no order.
		record: &record.Record{Charter: c, Exchanges: make([]record.Exchange, 0, (3*len(w.Events)-len(w.History()))/2)},
	}
	for nation := range c.Nations {
		i := slices.IndexFunc(profile.Nations, func(a client.Access) bool { return a.Nation == nation })
		if i < 0 || len(profile.Nations[i].Endpoints) != len(c.Nations[nation].Replicas) {
			return nil, fmt.Errorf("the profile must list every replica of nation %d, in the charter's order", nation)
		}
		desk, err := d.newDesk(profile.Nations[i])
		if err != nil {
			return nil, err
		}
		d.desks = append(d.desks, desk)
	}
	return d, nil
}

// begin fixes the workload's time 0 on both clocks.
func (d *drill) begin(wall time.Time, mission int64) {
	for _, k := range d.desks {
		k.limiter.free = d.inFlightFor(k.nation)
	}
	now := time.Now()
	d.began = now.Add(wall.Sub(now)) // with a monotonic reading
	d.run.BeganUnixMs, d.run.Began, d.run.Truth = wall.UnixMilli(), mission, d.workload.Truth(mission)
	d.record.Run = d.run
}

func (d *drill) close() {
	for _, desk := range d.desks {
		desk.client.Close()
		for _, replica := range desk.replicas {
			replica.Close()
		}
	}
}
