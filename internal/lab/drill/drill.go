// Package drill plays a workload against an Accord of real processes, through
// the public API alone, and keeps a record of all that it sees.
//
// It promises to send each order when it is due, whatever became of earlier
// ones, and to count its wait from then, so that a slow Accord can't slow its
// own test. It judges nothing itself: package audit does, from the record.
package drill

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/charter"
)

// recovery is how long the drill waits for a nation that no fault holds down:
// enough for a restart, and then for the 10 s that partners are promised.
const recovery = 15 * time.Second

// A drill is one playing of a workload.
type drill struct {
	workload *workload.Workload
	charter  *charter.Charter
	run      record.Run // as it was at the start
	began    time.Time
	desks    []*desk // by nation
	breaker  breaker
	progress io.Writer
	// meter starts to count what the Accord uses. It is nil if the Accord runs elsewhere.
	meter func() func() record.Cost
	// local is the Accord, if it runs on this machine. machine then has what was measured before it started.
	local   *launch.Accord
	machine record.Machine
	// patience is how much longer the drill's end waits after a stall, in time that the machine is given.
	// What comes in it was late. What doesn't is lost, and the audit lets no stall explain that.
	patience time.Duration

	revoking []revocation // by nation
	tally    tally
	reading  atomic.Bool // the final reading has begun

	mu     sync.Mutex
	record *record.Record // nil once it is handed over
}

// note adds to the record.
func (d *drill) note(add func(*record.Record)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.record != nil {
		add(d.record)
	}
}

func (d *drill) mishap(format string, args ...any) {
	d.noteMishap(record.Mishap{At: d.now(), What: fmt.Sprintf(format, args...)})
}

func (d *drill) noteMishap(m record.Mishap) {
	d.note(func(r *record.Record) { r.Mishaps = append(r.Mishaps, m) })
	d.say("%s", m.What)
}

func (d *drill) say(format string, args ...any) {
	fmt.Fprintf(d.progress, "%6.1fs  %s\n", d.now().Seconds(), fmt.Sprintf(format, args...))
}

func (d *drill) now() time.Duration { return time.Since(d.began) }

// wall is when a time of the workload's comes.
func (d *drill) wall(at float64) time.Duration {
	const farS = 1e9 // well inside the range of a Duration
	return time.Duration(min(farS, at/d.run.Speed) * float64(time.Second))
}

func (d *drill) sleepUntil(ctx context.Context, t time.Duration) bool {
	return clock.Pause(ctx, t-d.now())
}

// await polls until done says so, or until the machine has been given so much time.
func await(ctx context.Context, limit, every time.Duration, done func() bool) bool {
	watch := host.Start()
	finished := false
	poll(ctx, every, func() bool { finished = done(); return finished || watch.Elapsed() > limit })
	return finished
}

// poll is await with no limit.
func poll(ctx context.Context, every time.Duration, done func() bool) bool {
	for !done() {
		if !clock.Pause(ctx, every) {
			return false
		}
	}
	return true
}

// play returns the record without the satellites' and stations' logs.
func (d *drill) play(ctx context.Context) (*record.Record, error) {
	var watchers, faults, calls sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	defer watchers.Wait()
	defer stopWatching()
	d.watch(watching, &watchers)
	if !d.run.Shared {
		watchers.Go(func() { d.watchHost(watching) })
	}
	scoring, stopScoring := context.WithCancel(ctx)
	defer stopScoring()
	watchers.Go(func() { d.measureMachine(scoring) })
	if d.meter != nil {
		watchers.Go(func() { d.measureCores(scoring) })
		watchers.Go(func() { d.measureCost(scoring) })
	}

	breaking, heal := context.WithCancel(ctx)
	defer heal()
	for _, event := range d.workload.Events {
		switch {
		case event.Fault == nil || !d.played(event):
		case event.Fault.OfFlight():
			faults.Go(func() { d.announce(breaking, event.At, event.Fault) })
		default:
			faults.Go(func() { d.suffer(ctx, breaking, event.At, event.Fault) })
		}
	}
	watchers.Go(func() { d.trackDaily(scoring) })
	calling, hangUp := context.WithCancel(ctx)
	defer hangUp()
	d.send(calling, &calls)

	ended := d.wall(d.workload.Header.Ends)
	if ended > 0 {
		d.sleepUntil(ctx, ended)
		heal()
		faults.Wait()
	} else {
		faults.Wait()
		d.awaitEndings(ctx)
		ended = d.now()
	}
	stopScoring()
	settling := d.now()
	published := d.settle(ctx)
	d.awaitMoreAnswers(ctx)
	hangUp()
	calls.Wait()
	d.awaitLaggards(ctx, settling, published)

	d.reading.Store(true)
	read := d.now()
	d.say("reading the final state")
	d.read(ctx)
	stopWatching()
	watchers.Wait()
	d.verifyKeepers(ctx)
	// A satellite on a busy host may start the last orders this late, and its log must have them.
	const lateStart = 2 * time.Second
	d.sleepUntil(ctx, ended+lateStart)
	d.readLateOrders(ctx)

	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.record
	d.record = nil
	r.Run.Ended, r.Run.Read, r.Run.ScoreTo = ended, read, ended
	if score := d.workload.Header.Score; score != nil {
		r.Run.ScoreFrom, r.Run.ScoreTo = d.wall(score[0]), min(ended, d.wall(score[1]))
	}
	return r, ctx.Err()
}

// measureCores records the Accord's mean use of processors over the scored span, which ctx may cut short.
func (d *drill) measureCores(ctx context.Context) {
	from, to := 0.0, math.Inf(1)
	if score := d.workload.Header.Score; score != nil {
		from, to = score[0], score[1]
	}
	if !d.sleepUntil(ctx, d.wall(from)) {
		return
	}
	began, used := d.now(), d.meter()
	d.sleepUntil(ctx, d.wall(to))
	cores := used().Cores(d.now() - began)
	d.note(func(r *record.Record) { r.Run.Cores = cores })
}

// measureCost records all that the Accord uses until ctx ends.
func (d *drill) measureCost(ctx context.Context) {
	used := d.meter()
	<-ctx.Done()
	cost := used()
	d.note(func(r *record.Record) { r.Run.Cost = &cost })
}

// live returns the events from time 0 on.
func (d *drill) live() []workload.Event { return d.workload.Events[len(d.workload.History()):] }

func (d *drill) played(event workload.Event) bool {
	return d.workload.Header.Ends == 0 || event.At <= d.workload.Header.Ends
}

// settle waits for the last answers and for the partners to catch up, but only
// a little longer than they are promised to take. It doesn't wait for receipts:
// they need later contacts, and the satellites' logs tell what ran.
// It returns how far each nation's claims reached.
func (d *drill) settle(ctx context.Context) []uint64 {
	const every = 20 * time.Millisecond
	began, watch := d.now(), host.Start()
	await(ctx, recovery, every, func() bool { return d.tally.waiting.Load() == 0 })
	published := make([]uint64, len(d.desks))
	for nation, desk := range d.desks {
		for i := range desk.pulses {
			if p := desk.pulses[i].Load(); p != nil {
				published[nation] = max(published[nation], p.Claims[nation])
			}
		}
	}
	await(ctx, recovery-watch.Elapsed(), every, func() bool {
		for _, desk := range d.desks {
			if !desk.caughtUp(began, published) {
				return false
			}
		}
		return true
	})
	return published
}
