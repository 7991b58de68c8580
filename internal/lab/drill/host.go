package drill

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/clock"
)

// clockSlack is how far apart the machines' wall clocks may be. The record makes
// each cut that much longer at both ends than the machines do.
const clockSlack = 100 * time.Millisecond

// A hostSummary is what a machine tells the drill of its part, once the run has ended.
type hostSummary struct {
	Cost           record.Cost     `json:"cost"`
	Cores          float64         `json:"cores"`
	PeakReplicaMiB float64         `json:"peak_replica_mib"`
	Crashes        []launch.Crash  `json:"crashes"`
	Struck         []injectedFault `json:"struck"`
	Restarts       []record.Change `json:"restarts"`
}

// spreadConfig is the same on every machine, and where the drill runs.
func spreadConfig(w *workload.Workload, spread launch.Spread, dir, binary string) (launch.Config, error) {
	if w.Header.Ends == 0 {
		return launch.Config{}, errors.New("a workload for several machines must say when it ends")
	}
	config := launchConfig(w, dir, binary)
	config.Spread = &spread
	return config, nil
}

// Host runs one machine's part of a workload's Accord until ctx ends. It takes no commands: it starts the clock at
// the given time, does its part of the workload's faults and changes when they are due, and serves its clock, its
// logs and its summary to Distributed.
func Host(ctx context.Context, w *workload.Workload, spread launch.Spread, start time.Time, options Options) (err error) {
	config, err := spreadConfig(w, spread, options.DataDir, options.Binary)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(spread.Self, strconv.Itoa(spread.Port)))
	if err != nil {
		return err
	}
	defer listener.Close()
	accord, err := launch.Start(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, accord.Stop()) }()
	d := &drill{workload: w, steps: stepsOf(w, accord.Spares()), charter: accord.Charter, began: start, run: record.Run{Speed: w.Header.Speed}, progress: cmp.Or(options.Progress, io.Discard)}
	var used hostSummary
	ended, served := make(chan struct{}), make(chan error, 1)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	tell := func() hostSummary {
		select {
		case <-ended:
			return hostSummary{used.Cost, used.Cores, accord.PeakReplicaMiB(), accord.Crashes(), used.Struck, used.Restarts}
		case <-ctx.Done():
			panic(http.ErrAbortHandler)
		}
	}
	go func() { served <- d.serveHost(ctx, listener, spread.Token("hosts"), tell, accord.LogDir()) }()
	const notice = 2 * time.Second // for every process to hear of the start
	if d.now() > -notice {
		return errors.New("this machine's processes were not up in time; choose a later --start")
	}
	d.say("%d processes are up", len(accord.Processes()))
	if !d.sleepUntil(ctx, -notice) {
		return nil
	}
	if _, err := accord.RunAt(start); err != nil {
		return err
	}
	d.processorS = accord.ProcessorSeconds
	meter, cores := accord.Meter(), d.meterCores(ctx)
	operating, stopOperating := context.WithCancel(ctx)
	restarts := make(chan []record.Change, 1)
	go func() { restarts <- d.operate(operating, ctx, accord, options.NextBinary) }()
	used.Struck, err = d.keepSchedule(ctx, accord)
	stopOperating()
	if used.Restarts = <-restarts; err != nil || ctx.Err() != nil {
		return err
	}
	used.Cost, used.Cores = meter(), cores()
	close(ended)
	return <-served
}

// serveHost serves a machine's clock, summary and logs to whoever has the token, until ctx ends.
func (d *drill) serveHost(ctx context.Context, listener net.Listener, token string, tell func() hostSummary, logDir string) error {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /clock", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(time.Now()) })
	routes.HandleFunc("GET /account", func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(tell()) })
	routes.HandleFunc("GET /logs", func(w http.ResponseWriter, _ *http.Request) {
		if err := pack(w, logDir); err != nil {
			d.say("the logs were not sent: %v", err)
			panic(http.ErrAbortHandler)
		}
	})
	password := []byte("Bearer " + token)
	server := &http.Server{ReadTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), password) != 1 {
			http.Error(w, "this machine was started with another secret", http.StatusUnauthorized)
			return
		}
		routes.ServeHTTP(w, r)
	})}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// keepSchedule injects and undoes this machine's part of each fault, and returns when the workload ends.
func (d *drill) keepSchedule(ctx context.Context, accord *launch.Accord) ([]injectedFault, error) {
	ends := d.workload.Header.Ends
	faults, ctx := errgroup.WithContext(ctx)
	var all []injectedFault
	for number, e := range d.faults() {
		for _, part := range partsHere(accord, e.Fault) {
			faults.Go(func() error {
				noted, err := d.injectHere(ctx, accord, e, part)
				if noted != nil && strikesProcesses(part) {
					d.mu.Lock()
					defer d.mu.Unlock()
					all = append(all, injectedFault{number, *noted})
				}
				return err
			})
		}
	}
	const sayEvery = 20 * time.Second
	for d.now()+sayEvery < d.wall(ends) && ctx.Err() == nil {
		meter := accord.Meter()
		clock.Pause(ctx, sayEvery)
		c, s := meter(), sayEvery.Seconds()
		d.say("cores: replicas %.2f (busiest %.2f), stations %.2f, satellites %.2f, links %.2f; kB/s: partners %.0f, stations %.0f; largest replica %.0f MiB",
			c.ReplicasS/s, c.BusiestReplicaS/s, c.StationsS/s, c.SatellitesS/s, c.LinksS/s,
			float64(c.PartnerBytes)/1000/s, float64(c.StationBytes)/1000/s, accord.PeakReplicaMiB())
	}
	d.sleepUntil(ctx, d.wall(ends))
	err := faults.Wait()
	return all, err
}
