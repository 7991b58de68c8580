package drill

import (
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

// An account is what a machine tells the drill of its part, once the run has ended.
type account struct {
	Cost           record.Cost     `json:"cost"`
	PeakReplicaMiB float64         `json:"peak_replica_mib"`
	Crashes        []launch.Crash  `json:"crashes"`
	Struck         []injectedFault `json:"struck"`
	Machine        record.Machine  `json:"machine"`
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

// Host runs one machine's part of a workload's Accord until ctx ends. It takes
// no commands: it starts the clock at the spread's time, does its part of the workload's faults
// when they are due, and shows its logs and its account to Afar. After a power loss it can be called again.
func Host(ctx context.Context, w *workload.Workload, spread launch.Spread, options Options) (err error) {
	config, err := spreadConfig(w, spread, options.DataDir, options.Binary)
	if err != nil {
		return err
	}
	config.ElectionTimeout = options.ElectionTimeout
	listener, err := net.Listen("tcp", net.JoinHostPort(spread.Self, strconv.Itoa(spread.Port)))
	if err != nil {
		return err
	}
	routes, ended := http.NewServeMux(), make(chan struct{})
	defer serveHost(listener, w, spread, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-ended:
			routes.ServeHTTP(w, r)
		case <-r.Context().Done():
		}
	}))()
	flush := probeDisk(options.DataDir)
	accord, err := launch.Start(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, accord.Stop()) }()
	_, profile, err := launch.Preview(config)
	if err != nil {
		return err
	}
	d, err := newDrill(w, accord.Charter, profile, options)
	if err != nil {
		return err
	}
	defer d.close()
	d.began, d.machine.Flush = spread.Start, flush
	struck, cost, err := d.keepSchedule(ctx, accord)
	if err != nil || ctx.Err() != nil {
		return err
	}

	routes.HandleFunc("GET /account", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(account{cost, accord.PeakReplicaMiB(), accord.Crashes(), struck, d.machine})
	})
	routes.HandleFunc("GET /logs", func(w http.ResponseWriter, _ *http.Request) {
		if err := pack(w, accord.LogDir()); err != nil {
			d.say("the logs were not sent: %v", err)
			panic(http.ErrAbortHandler)
		}
	})
	close(ended)
	<-ctx.Done()
	return nil
}

// serveHost answers the drill until stop is called. Only the outline's digest is known from the start.
func serveHost(listener net.Listener, w *workload.Workload, spread launch.Spread, afterwards http.Handler) (stop func()) {
	routes, digest := http.NewServeMux(), outlineDigest(w, spread)
	routes.HandleFunc("GET /outline", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, digest) })
	routes.Handle("/", afterwards)
	password := []byte("Bearer " + spread.Token("hosts"))
	server := &http.Server{ReadHeaderTimeout: 10 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), password) != 1 {
			http.Error(w, "this machine was started with another secret", http.StatusUnauthorized)
			return
		}
		routes.ServeHTTP(w, r)
	})}
	go func() { _ = server.Serve(listener) }() // it ends with stop
	return func() { server.Close() }
}

// keepSchedule starts the clock, injects and undoes this machine's part of each fault, and returns when the workload ends.
func (d *drill) keepSchedule(ctx context.Context, accord *launch.Accord) (struck []injectedFault, cost record.Cost, _ error) {
	const notice = 2 * time.Second // for every process to hear of the start
	if d.now() > -notice && !accord.Resumed {
		return nil, cost, errors.New("this machine's processes were not up in time; choose a later --start")
	}
	d.say("%d processes are up", len(accord.Processes()))
	tasks, ctx := errgroup.WithContext(ctx)
	for number, e := range d.hostFaults() {
		for _, part := range partsHere(accord, e.Fault) {
			tasks.Go(func() error {
				noted, err := d.injectHere(ctx, accord, e, part)
				if noted != nil && strikesProcesses(part) {
					d.mu.Lock()
					defer d.mu.Unlock()
					struck = append(struck, injectedFault{number, *noted})
				}
				return err
			})
		}
	}
	tasks.Go(func() (err error) {
		d.reportUse(ctx, accord, -notice)
		if ctx.Err() != nil {
			return nil
		}
		if _, err = accord.RunAt(d.began); err == nil {
			used := accord.Meter()
			d.reportUse(ctx, accord, d.wall(d.workload.Header.Ends))
			cost = used()
		}
		return err
	})
	tasks.Go(func() error {
		playing, stop := context.WithTimeout(ctx, d.wall(d.workload.Header.Ends)-d.now())
		defer stop()
		if d.sleepUntil(playing, 0) {
			d.machine.Uses = d.watchMachine(playing, accord)
		}
		return nil
	})
	err := tasks.Wait()
	return struck, cost, err
}

// reportUse says now and then what this machine's processes use, until a time.
func (d *drill) reportUse(ctx context.Context, accord *launch.Accord, until time.Duration) {
	const sayEvery = 20 * time.Second
	for d.now()+sayEvery < until && ctx.Err() == nil {
		meter := accord.Meter()
		clock.Pause(ctx, sayEvery)
		c, s := meter(), sayEvery.Seconds()
		d.say("cores: replicas %.2f (busiest %.2f), stations %.2f, satellites %.2f, links %.2f; kB/s: partners %.0f, stations %.0f; largest replica %.0f MiB",
			c.ReplicasS/s, c.BusiestReplicaS/s, c.StationsS/s, c.SatellitesS/s, c.LinksS/s,
			float64(c.PartnerBytes)/1000/s, float64(c.StationBytes)/1000/s, accord.PeakReplicaMiB())
	}
	d.sleepUntil(ctx, until)
}
