package drill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/record"
)

func (d *drill) watchHost(ctx context.Context) {
	host.WatchStalls(ctx, func(from, to time.Time) {
		d.note(func(r *record.Record) { r.Run.AddStall(from.Sub(d.began), to.Sub(d.began)) })
	})
}

// stalledSince reports whether stalls have come to a second. With less, the audit counts no pause.
func (d *drill) stalledSince(from time.Duration) (stalled bool) {
	d.note(func(r *record.Record) { stalled = r.Run.Stalled(from, d.now()) >= time.Second })
	return stalled
}

func (d *drill) stalled() bool { return d.stalledSince(-time.Hour) }

// cameLate records that only patience brought something, so that the drill can't pass.
func (d *drill) cameLate(format string, args ...any) {
	d.noteMishap(record.Mishap{At: d.now(), What: fmt.Sprintf(format, args...), Late: true})
}

// awaitMoreAnswers tells a backlog that a stall has left from calls that will never be answered. One more answer shows the first.
func (d *drill) awaitMoreAnswers(ctx context.Context) {
	waiting := d.tally.waiting.Load()
	if waiting > 0 && d.stalled() && await(ctx, d.patience, time.Second/10, func() bool { return d.tally.waiting.Load() < waiting }) {
		d.note(func(r *record.Record) { r.Run.StillAnswering = true })
		d.cameLate("%d calls were still waiting for their answers", waiting)
	}
}

// awaitLaggards gives the replicas longer to catch up after a stall. A halted nation may have lost what its partners have.
func (d *drill) awaitLaggards(ctx context.Context, since time.Duration, published []uint64) {
	caughtUp := func() bool {
		for nation, k := range d.desks {
			if k.halted.Load() {
				published[nation] = 0
			}
		}
		return !slices.ContainsFunc(d.desks, func(k *desk) bool { return !k.halted.Load() && !k.caughtUp(since, published) })
	}
	if d.stalled() && !caughtUp() && await(ctx, d.patience, time.Second/10, caughtUp) {
		d.cameLate("the last replica caught up")
	}
}

// onlyStalled reports whether a nation whose pulses stopped during a stall does take orders.
func (d *drill) onlyStalled(ctx context.Context, k *desk) bool {
	if !d.stalledSince(time.Duration(k.working.Load())) {
		return false
	}
	ctx, cancel := host.WithTimeout(ctx, d.patience)
	defer cancel()
	var status client.Status
	back := poll(ctx, time.Second, func() bool {
		status, _ = k.client.Status(ctx) // without an answer it is not ready
		return status.Ready
	}) && status.Halted == ""
	if back {
		d.cameLate("nation %d answered again, after a silence", k.nation)
	}
	return back
}

// awaitOutlived looks again, after a stall, at the orders in a nation's final list that its ledger should have ended by itself.
func (d *drill) awaitOutlived(ctx context.Context, k *desk, orders []record.Order) {
	if !d.stalled() || k.halted.Load() {
		return
	}
	notAfter := map[string]int64{}
	d.note(func(r *record.Record) {
		for _, x := range r.Exchanges {
			if x.Nation == k.nation && x.Request != nil {
				notAfter[x.ID] = x.Request.NotAfter
			}
		}
	})
	unsealed := func(s record.State) bool { return s == record.Queued || s == record.Held || s == record.Accepted }
	overdueBy := d.run.Mission(d.now() - arrival)
	ctx, cancel := host.WithTimeout(ctx, d.patience)
	defer cancel()
	for i, o := range orders {
		end, known := notAfter[o.ID]
		if o.Granted() {
			end, known = o.End(), true
		}
		if unsealed(o.State) && known && end <= overdueBy {
			orders[i].MovedOn = poll(ctx, time.Second/2, func() bool {
				now, err := k.client.Order(ctx, o.ID)
				return err == nil && !unsealed(record.State(now.State))
			})
		}
	}
}

// mayFill reports whether a mirror lacks, after a stall, a grant or an ending that its owner has told a desk of.
func (d *drill) mayFill(m record.Mirror) (lacks bool) {
	if !d.stalled() || d.desks[m.Owner].halted.Load() || d.desks[m.Observer].halted.Load() {
		return false
	}
	shown := make(map[uint64]record.State, len(m.Claims))
	for _, claim := range m.Claims {
		shown[claim.Serial] = claim.State
	}
	d.note(func(r *record.Record) {
		lacks = slices.ContainsFunc(r.Exchanges, func(x record.Exchange) bool {
			if x.Nation != m.Owner || x.Order == nil || !x.Order.Granted() {
				return false
			}
			state, has := shown[x.Order.Serial]
			return !has || x.Order.State.Ended() && !state.Ended()
		})
	})
	return lacks
}
