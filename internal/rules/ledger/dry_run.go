package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// A Forecast stands in for the leader in a dry run. It is given an order's placement on what the nation would hold, in
// a view that is good for searches. It returns the placement that loans would probably bring, and any lenders that are missing.
type Forecast func(view *Ledger, a *Admit, p Placement) (_ Placement, borrows bool, silent *Missing)

// DryRun answers a batch as the ledger would now, and changes nothing. Orders that would be new have no serial.
func (l *Ledger) DryRun(saved Archive, t *Together, allOrNothing bool, forecast Forecast) ([]Result, error) {
	if err := l.Ready(); err != nil {
		return nil, err
	}
	notes := &dryNotes{Reader: saved.Reader, records: map[string][]byte{}}
	run, results := dryRun{l.rehearse(notes), forecast, notes}, make([]Result, len(t.Orders))
	decide := run.alone
	if allOrNothing {
		orders, err := run.together(t)
		if err != nil {
			return nil, err
		}
		decide = func(a *Admit) (*Order, error) { return orders[slices.Index(t.Orders, a)], nil }
	}
	for i, a := range t.Orders {
		if results[i].Order, results[i].Err = decide(a); results[i].Order.GetSerial() >= firstSupposedSerial {
			results[i].Order.Serial = 0
		}
	}
	return results, nil
}

// dryNotes lays the orders that a dry run has decided or cancelled over the saved ones, for looking up by id.
type dryNotes struct {
	store.Reader
	records map[string][]byte
}

func (n *dryNotes) Get(k []byte) ([]byte, bool) {
	if value, noted := n.records[string(k)]; noted {
		return value, true
	}
	return n.Reader.Get(k)
}

func (n *dryNotes) add(o *Order) {
	number := firstSupposedSerial + uint64(len(n.records))
	n.records[string(byID(o.Request.Id))], n.records[string(key(livePrefix, number))] = binary.AppendUvarint(nil, number), msg.Encode(o)
}

type dryRun struct {
	view     rehearsal
	forecast Forecast
	notes    *dryNotes
}

func (run dryRun) alone(a *Admit) (*Order, error) {
	l, r := run.view, a.Request
	if err := r.Check(l.charter); err != nil {
		return nil, err
	}
	if l.waitlist.HasID(r.Id) {
		return nil, fmt.Errorf("%w yet", ErrUndecided)
	}
	if earlier, err := l.answered(r); earlier != nil || err != nil {
		return earlier, err
	}
	id, err := l.unreplaceable(r)
	if err := cmp.Or(r.CheckTimely(l.Now(), l.charter.HorizonS), l.checkSightings(a), err); err != nil {
		return nil, err
	}
	o := refusedFor(r, msg.Reason_NOT_REPLACEABLE, id)
	if id == "" {
		o = run.decide(a)
	}
	run.finish(o)
	for _, id := range r.Replaces {
		if replaced := l.archive().Find(id); o.Start != 0 {
			replaced.Cancelling = true
			run.notes.add(replaced)
		}
	}
	return o, nil
}

func (run dryRun) together(t *Together) ([]*Order, error) {
	orders, waits, err := run.view.screenTogether(t)
	if orders != nil || err != nil {
		return orders, err
	} else if waits != nil {
		return nil, fmt.Errorf("%w yet", ErrUndecided)
	}
	freed, refusal, err := run.view.freedByAll(t)
	if err != nil {
		return nil, err
	}
	run.view.free(freed)
	for i := 0; i < len(t.Orders) && refusal == nil; i++ {
		if orders = append(orders, run.decide(t.Orders[i])); orders[i].Start == 0 {
			refusal = orders[i]
		}
	}
	if refusal != nil {
		orders = t.refusals(refusal)
	}
	for _, o := range orders {
		run.finish(o)
	}
	return orders, nil
}

func (run dryRun) decide(a *Admit) *Order {
	l, r := run.view, run.view.Policy().complete(a.Request)
	p, borrows, silent := run.forecast(l.Ledger, a, l.Place(r, a.Sightings).withDarkness(a.Darkness))
	if p.Reason != msg.Reason_NO_REASON {
		o := l.refusalOf(r, a.Sightings, p, silent)
		if r.Queue && (p.queueable() || o.Missing != nil) && o.Satellite >= 0 {
			o.State = msg.State_QUEUED
		}
		return o
	}
	delayed := l.laneDelay(r, a.Sightings, p.Start)
	o := l.take(r, p)
	if o == nil { // the forecast has offered one window twice
		return &Order{Request: r, Satellite: int32(p.Satellite), Reason: msg.Reason_SEARCH_INCOMPLETE, Missing: &Missing{Search: true}}
	}
	o.Delayed, o.Borrowed = delayed, borrows || p.OnDeeds
	o.Mandate, _ = l.mandates.Current(l.self, p.Satellite)
	return o
}

func (run dryRun) finish(o *Order) {
	o.State = cmp.Or(o.State, msg.State_REFUSED)
	o.History = []*Event{{State: o.State, At: run.view.Now()}}
	run.notes.add(o)
}
