package drill

import (
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/platform/clock"
)

// readLimit bounds the final reading of an Accord that has stopped answering.
const readLimit = 5 * time.Minute

// read takes the final state from every nation that is there to give it.
func (d *drill) read(ctx context.Context) {
	ctx, cancel := host.WithTimeout(ctx, readLimit)
	defer cancel()
	var up []*desk
	for _, k := range d.desks {
		if d.silence(k) > recovery/2 && !d.onlyStalled(ctx, k) {
			d.note(func(r *record.Record) { r.Run.UnreadNations = append(r.Run.UnreadNations, k.nation) })
		} else {
			up = append(up, k)
		}
	}
	if len(up) == 0 {
		return
	}
	deedsBefore := (&deedReading{drill: d, up: up}).lastDeeds(ctx)
	d.each(up, "orders", func(k *desk) error {
		orders, err := collect(client.EvenIfIncomplete(k.client.AllOrders(ctx, client.OrderFilter{History: true})), func(o client.Order) record.Order { return recordedOrder(&o) })
		d.awaitOutlived(ctx, k, orders)
		d.note(func(r *record.Record) { r.Orders = append(r.Orders, orders...) })
		return err
	})
	d.readQuota(ctx, up)
	d.each(up, "orders", func(k *desk) error { return d.rereadFreed(ctx, k, deedsBefore[k.nation]) })
	d.each(up, "view of a partner", func(k *desk) error { return d.readMirrors(ctx, k) })
	d.each(up[:1], "contacts", func(k *desk) error { return d.readContacts(ctx, k) })
}

// rereadFreed makes a nation's orders agree with later pages of their list, and with its deeds, which were read later. An order that was
// open in the list may since have ended, and its quota have gone to another order or nation. So each open order is read again if its hour
// has a newer deed, or if a request would cancel or replace it. The record takes the later reading only if the order has been
// cancelled or has expired, and one that still claims its quota stays for the auditor.
func (d *drill) rereadFreed(ctx context.Context, k *desk, deedsBefore uint64) error {
	type slot struct {
		satellite int
		hour      int64
	}
	stale := map[int]string{} // ids, by their place in the record
	d.note(func(r *record.Record) {
		given := map[slot]bool{}
		for _, deed := range r.Deeds {
			if deed.Giver == k.nation && deed.Number > deedsBefore {
				given[slot{deed.Satellite, deed.Hour}] = true
			}
		}
		withdrawn := map[string]bool{}
		for _, x := range r.Exchanges {
			if x.Nation == k.nation && x.Verb == record.Cancel {
				withdrawn[x.ID] = true
			} else if x.Nation == k.nation && x.Request != nil {
				for _, id := range x.Request.Replaces {
					withdrawn[id] = true
				}
			}
		}
		for i, o := range r.Orders {
			if o.Nation != k.nation || !o.Granted() || o.State.Ended() {
				continue
			}
			const slewS = 120 // the most that a charter allows
			if withdrawn[o.ID] || given[slot{o.Satellite, (o.Start - slewS) / 3600}] || given[slot{o.Satellite, o.Start / 3600}] || given[slot{o.Satellite, o.End() / 3600}] {
				stale[i] = o.ID
			}
		}
	})
	const atOnce = 64 // there may be thousands, and each answer waits for the keepers
	var readers errgroup.Group
	readers.SetLimit(atOnce)
	for i, id := range stale {
		readers.Go(func() error {
			now, err := k.client.Order(ctx, id)
			if err == nil && (now.State == client.Cancelled || now.State == client.Expired) {
				d.note(func(r *record.Record) { r.Orders[i] = recordedOrder(&now) })
			}
			return err
		})
	}
	return readers.Wait()
}

// readLateOrders lists the orders that nations took in after their lists were read, for requests that the drill had given up on.
func (d *drill) readLateOrders(ctx context.Context) {
	ctx, cancel := host.WithTimeout(ctx, readLimit)
	defer cancel()
	var behind []*desk
	lastListed := map[int]uint64{}
	d.note(func(r *record.Record) {
		unanswered := map[int]map[string]bool{}
		for _, x := range r.Exchanges {
			if x.Verb == record.Submit && x.Order == nil && !x.Rejected() {
				if unanswered[x.Nation] == nil {
					unanswered[x.Nation] = map[string]bool{}
				}
				unanswered[x.Nation][x.ID] = true
			}
		}
		for _, o := range r.Orders {
			lastListed[o.Nation] = max(lastListed[o.Nation], o.Serial)
			if !o.Retryable {
				delete(unanswered[o.Nation], o.ID)
			}
		}
		behind = slices.DeleteFunc(slices.Clone(d.desks), func(k *desk) bool {
			return len(unanswered[k.nation]) == 0 || slices.Contains(r.Run.UnreadNations, k.nation)
		})
	})
	d.each(behind, "late orders", func(k *desk) error {
		for o, err := range client.EvenIfIncomplete(k.client.AllOrders(ctx, client.OrderFilter{Newest: true})) {
			if err != nil || o.Serial <= lastListed[k.nation] {
				return err
			}
			d.note(func(r *record.Record) { r.LateOrders = append(r.LateOrders, recordedOrder(&o)) })
		}
		return nil
	})
}

// each reads from several nations at once.
func (d *drill) each(desks []*desk, what string, read func(*desk) error) {
	var readers sync.WaitGroup
	for _, k := range desks {
		readers.Go(func() {
			if err := read(k); err != nil {
				d.mishap("could not read nation %d's %s: %v", k.nation, what, err)
			}
		})
	}
	readers.Wait()
}

func collect[From, To any](items iter.Seq2[From, error], convert func(From) To) (all []To, _ error) {
	for item, err := range items {
		if err != nil {
			return all, err
		}
		all = append(all, convert(item))
	}
	return all, nil
}

func recordedSeconds(runs []client.Run) (seconds []record.Seconds) {
	for _, run := range runs {
		seconds = append(seconds, record.Seconds{Start: run.Start.Unix(), LengthS: run.LengthS, Epoch: run.Epoch})
	}
	return seconds
}

func (d *drill) readHoldings(ctx context.Context, k *desk, satellites []int) error {
	const hours = 4
	if status, err := k.client.Status(ctx); err == nil && status.Halted != "" {
		return nil // it doesn't say what it holds
	}
	for _, satellite := range satellites {
		quota, err := k.client.Quota(ctx, satellite, time.Time{}, hours)
		if err != nil {
			return err
		}
		for _, hour := range quota.Hours {
			for _, h := range hour.Nations {
				if h.Nation == k.nation {
					holding := record.Holding{
						Nation: k.nation, Satellite: satellite, Hour: hour.Hour.Unix() / 3600,
						Time: recordedSeconds(h.Runs), EnergyJ: h.Held.EnergyJ, StorageMB: h.Held.StorageMB,
					}
					d.note(func(r *record.Record) { r.Holdings = append(r.Holdings, holding) })
				}
			}
		}
	}
	return nil
}

// readMirrors lists a nation's view of the next nation, so that every order is
// looked for somewhere. In an Accord of ordinary size it also lists its view of
// each nation that it was cut off from.
func (d *drill) readMirrors(ctx context.Context, k *desk) error {
	owners := map[int]bool{(k.nation + 1) % len(d.desks): true}
	for _, e := range d.workload.Events {
		if f := e.Fault; f != nil && len(d.desks) <= 8 {
			for owner := range d.desks {
				owners[owner] = owners[owner] || slices.Contains(f.Nations, owner) != slices.Contains(f.Nations, k.nation)
			}
		}
	}
	for owner, wanted := range owners {
		if !wanted || owner == k.nation {
			continue
		}
		if err := d.readMirror(ctx, record.Mirror{Observer: k.nation, Replica: rand.IntN(len(k.replicas)), Owner: owner}); err != nil {
			return err
		}
	}
	return nil
}

// readMirror lists one replica's view of one partner. If a stall may have left a gap in that, it
// does so until the gap has closed or patience is over, and records the first list and the last.
func (d *drill) readMirror(ctx context.Context, m record.Mirror) (err error) {
	replica, watch := d.desks[m.Observer].replicas[m.Replica], host.Start()
	for first := true; ; first = false {
		patient := watch.Elapsed() < d.patience
		m.Sent = d.now()
		if m.Claims, err = collect(client.EvenIfIncomplete(replica.AllClaims(ctx, client.ClaimFilter{Nation: &m.Owner})), recordedClaim); err != nil {
			return err
		}
		m.ReadAgain = patient && d.mayFill(m) && clock.Pause(ctx, time.Second)
		if first || !m.ReadAgain {
			d.note(func(r *record.Record) { r.Mirrors = append(r.Mirrors, m) })
		}
		if !m.ReadAgain {
			return nil
		}
	}
}

func (d *drill) readContacts(ctx context.Context, k *desk) error {
	filter := client.PassFilter{From: time.Unix(d.run.Began, 0), To: time.Unix(d.run.Mission(d.now())+2*3600, 0)}
	passes := client.EvenIfIncomplete(client.All(client.Paging{}, func(paging client.Paging) (client.Page[client.Pass], error) {
		filter.Paging = paging
		return k.client.Passes(ctx, filter)
	}))
	contacts, err := collect(passes, func(p client.Pass) record.Contact {
		return record.Contact{Station: p.Station, Satellite: p.Satellite, Start: p.Start.Unix(), End: p.End.Unix()}
	})
	d.note(func(r *record.Record) { r.Contacts = contacts })
	return err
}

// awaitEndings waits until no nation has an order left that hasn't ended. It
// gives up when the last has had many contacts to end in; the audit will say so.
func (d *drill) awaitEndings(ctx context.Context) {
	const graceS = 8 * 3600
	var last float64
	for _, e := range d.workload.Events {
		if last = max(last, e.At); e.Order != nil {
			last = max(last, min(float64(e.Order.NotAfter), e.At+float64(d.charter.HorizonS)))
		}
	}
	live := client.OrderFilter{
		States: []client.State{client.Queued, client.Held, client.Accepted, client.Sealed, client.OnBoard},
		Newest: true, Paging: client.Paging{Limit: 100},
	}
	busy := func(k *desk) bool {
		if d.silence(k) > recovery {
			return false // every fault is undone, so it is not coming back
		}
		ctx, cancel := context.WithTimeout(ctx, recovery)
		defer cancel()
		for order, err := range client.EvenIfIncomplete(k.client.AllOrders(ctx, live)) {
			if err != nil || strings.HasPrefix(order.ID, d.run.IDPrefix) {
				return true
			}
		}
		return false
	}
	// A nation that was restarted just now has yet to show its pulse.
	d.settle(ctx)
	await(ctx, max(d.wall(last+graceS)-d.now(), 0)+recovery, time.Second/2, func() bool { return !slices.ContainsFunc(d.desks, busy) })
}
