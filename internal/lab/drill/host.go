package drill

import (
	"cmp"
	"context"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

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
	Cost           record.Cost    `json:"cost"`
	PeakReplicaMiB float64        `json:"peak_replica_mib"`
	Crashes        []launch.Crash `json:"crashes"`
}

// spreadConfig is the same on every machine, and where the drill runs.
func spreadConfig(w *workload.Workload, spread launch.Spread, dir, binary string) (launch.Config, error) {
	if w.Header.Ends == 0 {
		return launch.Config{}, errors.New("a workload for several machines must say when it ends")
	}
	for _, e := range w.Events {
		if f := e.Fault; f != nil && f.Do != workload.Cut && f.Do != workload.CutLink && f.Do != workload.Slow && f.Do != workload.Revoke && !f.OfFlight() {
			return launch.Config{}, fmt.Errorf("the workload has a %s, and the faults of an Accord on several machines are cut, cut_link, slow, revoke, blackout, outage and burn", f.Do)
		}
	}
	config := launchConfig(w, dir, binary)
	config.Spread = &spread
	return config, nil
}

// Host runs one machine's part of a workload's Accord until ctx ends. It takes
// no commands: it starts the clock at the given time, makes the workload's cuts
// when they are due, and shows its logs and its account to Afar.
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
	d := &drill{workload: w, began: start, run: record.Run{Speed: w.Header.Speed}, progress: cmp.Or(options.Progress, io.Discard)}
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
	meter := accord.Meter()
	if err := d.keepSchedule(ctx, accord); err != nil || ctx.Err() != nil {
		return err
	}
	cost := meter()

	routes := http.NewServeMux()
	routes.HandleFunc("GET /account", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(account{cost, accord.PeakReplicaMiB(), accord.Crashes()})
	})
	routes.HandleFunc("GET /logs", func(w http.ResponseWriter, _ *http.Request) {
		if err := pack(w, accord.LogDir()); err != nil {
			d.say("the logs were not sent: %v", err)
			panic(http.ErrAbortHandler)
		}
	})
	password := []byte("Bearer " + spread.Token("hosts"))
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

// keepSchedule makes and heals the cuts, and returns when the workload ends.
func (d *drill) keepSchedule(ctx context.Context, accord *launch.Accord) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	ends := d.workload.Header.Ends
	var cuts sync.WaitGroup
	errs := make([]error, len(d.workload.Events))
	for i, e := range d.workload.Events {
		if e.Fault == nil || e.Fault.Do == workload.Revoke || e.Fault.OfFlight() || !d.played(e) {
			continue
		}
		cuts.Go(func() {
			if !d.sleepUntil(ctx, d.wall(e.At)+clockSlack) {
				return
			}
			fault, err := labBreaker{accord}.inject(ctx, e.Fault, launch.Target{}, nil)
			if err == nil {
				d.sleepUntil(ctx, d.wall(min(e.At+e.Fault.For, ends)))
				err = fault.Undo()
			}
			if errs[i] = err; err != nil {
				fail(err)
			}
		})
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
	cuts.Wait()
	return errors.Join(errs...)
}
