package drill

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/clock"
)

// Afar plays a workload against the Accord that Host runs on each machine of a
// spread, and then gathers the machines' logs into options.LogDir.
func Afar(ctx context.Context, w *workload.Workload, spread launch.Spread, options Options) (*Result, error) {
	if options.LogDir == "" {
		return nil, errors.New("the machines' logs need somewhere to go: give --out")
	}
	config, err := spreadConfig(w, spread, "", "")
	if err != nil {
		return nil, err
	}
	if err := checkOutlines(ctx, w, spread); err != nil {
		return nil, err
	}
	c, profile, err := launch.Preview(config)
	if err != nil {
		return nil, err
	}
	d, err := newDrill(w, c, profile, options)
	if err != nil {
		return nil, err
	}
	defer d.close()
	d.breaker = scheduledBreaker{}
	d.begin(spread.Start, c.Start.Unix())
	if err := d.awaitReady(ctx); err != nil {
		return nil, err
	}
	d.say("every replica is ready")
	// The machines start the clock whether or not the history is in.
	var r *record.Record
	both, playing := errgroup.WithContext(ctx)
	var trips []*time.Duration
	both.Go(func() error { trips = probeHosts(playing, spread); return nil })
	both.Go(func() error {
		_, err := d.load(playing, func(cut workload.Event, _ []int) error {
			d.sleepUntil(playing, historyWall(cut.At))
			return playing.Err()
		})
		if len(w.History()) > 0 && d.now() > 0 {
			d.mishap("the history was still being booked; choose a later --start")
		}
		return err
	})
	both.Go(func() (err error) {
		d.sleepUntil(playing, 0)
		r, err = d.play(playing)
		return err
	})
	if err := both.Wait(); err != nil {
		return nil, err
	}
	d.say("gathering the machines' logs")
	if err := d.gather(ctx, spread, trips, r, options.LogDir); err != nil {
		return nil, err
	}
	return &Result{Workload: w, Record: r}, r.ReadLogs(options.LogDir)
}

// awaitReady fails if some replica is still not ready when the clock starts.
func (d *drill) awaitReady(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, d.began)
	defer cancel()
	var asking errgroup.Group
	for _, k := range d.desks {
		for i, replica := range k.replicas {
			asking.Go(func() error {
				for {
					if status, err := replica.Status(ctx); err == nil && status.Ready {
						return nil
					} else if !clock.Pause(ctx, 100*time.Millisecond) {
						return errors.Join(fmt.Errorf("replica %d of nation %d was not ready at the start", i, k.nation), err)
					}
				}
			})
		}
	}
	return asking.Wait()
}

// scheduledBreaker leaves the faults to the machines, which know when they are due.
type scheduledBreaker struct{}

func (scheduledBreaker) prepare(context.Context, *workload.Fault) (strike, error) {
	return func(ctx context.Context) (int, func() error, error) {
		return 0, func() error { clock.Pause(ctx, clockSlack); return nil }, nil
	}, nil
}

// gather adds each machine's account to the record. One that can't be had is a
// mishap, so that the rest of a long run is not lost with it.
func (d *drill) gather(ctx context.Context, spread launch.Spread, trips []*time.Duration, r *record.Record, logDir string) error {
	if err := os.MkdirAll(logDir, 0o755); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readLimit)
	defer cancel()
	accounts, errs := make([]account, len(spread.Hosts)), make([]error, len(spread.Hosts))
	var asking sync.WaitGroup
	for i, host := range spread.Hosts {
		asking.Go(func() {
			base, token := hostURL(spread, host), spread.Token("hosts")
			errs[i] = errors.Join(
				get(ctx, base+"/account", token, func(body io.Reader) error { return json.NewDecoder(io.LimitReader(body, 16<<20)).Decode(&accounts[i]) }),
				get(ctx, base+"/logs", token, func(body io.Reader) error { return unpack(body, logDir) }),
			)
		})
	}
	asking.Wait()

	total := new(record.Cost)
	for i, a := range accounts {
		if errs[i] != nil {
			r.Mishaps = append(r.Mishaps, record.Mishap{At: d.now(), What: fmt.Sprintf("could not read %s: %v", spread.Hosts[i], errs[i])})
		}
		for _, crash := range a.Crashes {
			r.Mishaps = append(r.Mishaps, record.Mishap{At: crash.Wall.Sub(d.began), What: crash.Error()})
		}
		r.Run.PeakReplicaMiB = max(r.Run.PeakReplicaMiB, math.Round(a.PeakReplicaMiB))
		total.Add(a.Cost)
		a.Machine.Name, a.Machine.RoundTrip = spread.Hosts[i], trips[i]
		r.Machines = append(r.Machines, a.Machine)
	}
	r.Run.Cost, r.Run.Cores, r.Run.ClockSlack = total, total.Cores(r.Run.Ended), clockSlack
	d.noteInjected(r, accounts)
	return nil
}

func get(ctx context.Context, url, token string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := new(http.Transport).RoundTrip(request) // past any proxy in the environment
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return read(response.Body)
}
