// Package breakdown says where a drill's time went: each order's wait beside the least that its links and flushes allow,
// the phases of the typical order and of the slowest, and what nations and machines did meanwhile.
//
// It works from the record alone, and judges nothing. An order's phases add up to its wait exactly,
// and a figure that was not measured is nil, never zero.
//
//   - limit.go counts each order's limit, and stretch.go parts the run into calm, peak and faults.
//   - phases.go follows one order from when it was due, and sums up the typical and the slowest.
//   - nations.go and machines.go rank those. markdown.go writes it all.
package breakdown

import (
	"cmp"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/audit"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/lab/workload"
)

// A Table is about every order that was due during the run, scored or not.
type Table struct {
	Orders int `json:"orders"`
	// The wall seconds at which the last order was due, at which all could have had their answers, and at which all had them.
	LastDueS   float64  `json:"last_due_s"`
	LimitS     *float64 `json:"limit_s"`
	AnsweredS  *float64 `json:"answered_s"` // nil if some never were
	Unanswered int      `json:"unanswered"`

	// The limits rest on these, which are medians over the Accord's machines.
	FlushMs     *float64 `json:"flush_ms"`
	RoundTripMs *float64 `json:"round_trip_ms"`

	Waits    []Waits    `json:"waits"`
	Bands    []Band     `json:"phases"`
	Nations  []Nation   `json:"nations"`
	Last     []Laggard  `json:"last_nations"`
	Machines []Machines `json:"machines"`

	header workload.Header
}

// The classes of answer. A grant is on held quota if its nation held all of it when the order was sent.
const (
	all        = "all"
	held       = "held quota"
	borrowed   = "borrowed"
	refused    = "refused"
	queued     = "queued"
	unanswered = "unanswered"
)

// An Order is what the auditor made of one.
type Order struct {
	Nation    int
	ID        string
	Due, Wait time.Duration // audit.Forever without an answer
	Class     audit.Class
	Held      bool
	Lenders   []int
}

// Orders takes what the table needs from the auditor's verdict.
func Orders(fates []audit.Fate) []Order {
	orders := make([]Order, len(fates))
	for i := range fates {
		f := &fates[i]
		orders[i] = Order{Nation: f.Nation, ID: f.ID, Due: f.Due, Wait: f.Wait, Class: f.Class, Held: f.Held(), Lenders: f.Lenders}
	}
	return orders
}

// An order is an Order, with what this package works out.
type order struct {
	Order
	stretch  string
	limit    time.Duration      // unless the table's hardware is missing
	attempts []*record.Exchange // by when they were sent
}

func (o *order) class() string {
	switch {
	case o.Wait == audit.Forever:
		return unanswered
	case o.Class == audit.Refused:
		return refused
	case o.Class == audit.Queued:
		return queued
	case o.Held:
		return held
	}
	return borrowed
}

// Waits sets one class of orders, in one stretch of the run, beside their limits.
type Waits struct {
	Stretch string       `json:"stretch"`
	Class   string       `json:"class"`
	N       int          `json:"n"`
	WaitMs  Percentiles  `json:"wait_ms"`
	LimitMs *Percentiles `json:"limit_ms"`
	// Times is of each order's wait over its own limit.
	Times *Percentiles `json:"times_limit"`
}

// Percentiles are by nearest rank.
type Percentiles struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Make works out the table of a record that has passed Validate.
func Make(h workload.Header, r *record.Record, given []Order) *Table {
	limits := newLimits(h, r)
	t := &Table{Orders: len(given), header: h}
	t.FlushMs, t.RoundTripMs = optionalMs(limits.flush), optionalMs(limits.roundTrip)
	stretches, orders := newStretches(r.Faults, given), gather(r, given)
	var soonest, answered time.Duration
	for _, o := range orders {
		o.stretch, o.limit = stretches.at(o.Due), limits.of(o)
		t.LastDueS, soonest, answered = max(t.LastDueS, round(o.Due.Seconds())), max(soonest, o.Due+o.limit), max(answered, o.Due+o.Wait)
		if o.Wait == audit.Forever {
			t.Unanswered++
		}
	}
	if t.Unanswered == 0 {
		t.AnsweredS = new(round(answered.Seconds()))
	}
	if limits.known() {
		t.LimitS = new(round(soonest.Seconds()))
	}
	for _, stretch := range stretchNames {
		within := those(orders, func(o *order) bool { return stretch == wholeRun || o.stretch == stretch })
		for _, class := range []string{all, held, borrowed, refused, queued, unanswered} {
			some := those(within, func(o *order) bool { return class == all || o.class() == class })
			if len(some) == 0 {
				continue
			}
			t.Waits = append(t.Waits, sumUpWaits(stretch, class, some, limits.known()))
			if stretch == wholeRun && class != queued && class != unanswered {
				t.Bands = append(t.Bands, sumUpBand(r, class, typical, middleTenth(some)), sumUpBand(r, class, slowest, slowestHundredth(some)))
			}
		}
	}
	t.Nations, t.Last = rankNations(r, orders, limits.known())
	t.Machines = rankMachines(r.Machines, stretches)
	return t
}

// gather finds each order's attempts, and sorts the orders by their waits.
func gather(r *record.Record, given []Order) []*order {
	type key struct {
		nation int
		id     string
	}
	orders, byKey := make([]*order, len(given)), make(map[key]*order, len(given))
	for i, o := range given {
		orders[i] = &order{Order: o}
		byKey[key{o.Nation, o.ID}] = orders[i]
	}
	for i := range r.Exchanges {
		if x := &r.Exchanges[i]; x.Verb == record.Submit && x.Due >= 0 {
			if o := byKey[key{x.Nation, x.ID}]; o != nil {
				o.attempts = append(o.attempts, x)
			}
		}
	}
	for _, o := range orders {
		slices.SortStableFunc(o.attempts, func(a, b *record.Exchange) int { return cmp.Compare(a.Sent, b.Sent) })
	}
	slices.SortFunc(orders, func(a, b *order) int {
		if a.Wait != b.Wait {
			return cmp.Compare(a.Wait, b.Wait)
		}
		return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.Nation, b.Nation), cmp.Compare(a.ID, b.ID))
	})
	return orders
}

func sumUpWaits(stretch, class string, orders []*order, limited bool) Waits {
	w := Waits{Stretch: stretch, Class: class, N: len(orders), WaitMs: percentiles(orders, func(o *order) float64 { return ms(o.Wait) })}
	if limited {
		w.LimitMs = new(percentiles(orders, func(o *order) float64 { return ms(o.limit) }))
		w.Times = new(percentiles(orders, func(o *order) float64 {
			if o.Wait == audit.Forever {
				return forever
			}
			return float64(o.Wait) / float64(max(1, o.limit))
		}))
	}
	return w
}

// forever stands for any figure of an order that was never answered, as in the rest of the report.
const forever = float64(audit.Forever / time.Millisecond)

func percentiles[T any](items []T, figure func(T) float64) Percentiles {
	values := make([]float64, len(items))
	for i, item := range items {
		values[i] = round(figure(item))
	}
	slices.Sort(values)
	return Percentiles{rank(values, 50), rank(values, 90), rank(values, 99), rank(values, 100)}
}

// rank takes a percentile of items that are sorted, and not none.
func rank[T any](sorted []T, percent int) T { return sorted[(len(sorted)*percent+99)/100-1] }

func those[T any](items []T, wanted func(T) bool) (kept []T) {
	for _, item := range items {
		if wanted(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

func round(x float64) float64 { return math.Round(x*1e3) / 1e3 }

func ms(d time.Duration) float64 { return round(float64(d) / float64(time.Millisecond)) }

func optionalMs(d *time.Duration) *float64 {
	if d == nil {
		return nil
	}
	return new(ms(*d))
}
