package main

import (
	"math/rand/v2"
	"slices"
)

// Replacements, all-or-nothing batches and dry runs: their scenario, their check and its plants.

const together = "all or nothing"

func changedOrders(r *Play) {
	m := spread(20)
	m.Urgent = 0.4
	r.load(0, 32, m)
	r.troubleDesks()
	r.changeOrders(m)
}

// changeOrders makes eight changes a second, for half a minute.
func (r *Play) changeOrders(m Mix) {
	m.Queue, m.Ahead = 0, 6*hour // so that some are not sealed yet
	for i := range 240 {
		r.at(float64(i)/8, func() { r.change(i%r.Nations, m, r.dice("change", i)) })
	}
}

// change orders a pair. After a dry run, it has another pair and a single order race to replace that.
func (r *Play) change(n int, m Mix, dice *rand.Rand) {
	replacing := func(olds ...Request) (reqs []Request) {
		for _, old := range olds {
			req := r.request(m, dice)
			if id := req.ID; dice.IntN(2) == 0 { // the very same again, which may need just what it frees
				req = old
				req.ID = id
			}
			req.Replaces, req.Inherit = []string{old.ID}, new(false) // the checks go by what was sent
			reqs = append(reqs, req)
		}
		return reqs
	}
	send := func(op, path string, reqs []Request) {
		r.send(post(op, n, path, map[string]any{"orders": reqs, "all_or_nothing": true}).within(15).tagged(together), dice.IntN(replicas))
	}
	pair := []Request{r.request(m, dice), r.request(m, dice)}
	send("batch", "/v1/batches", pair)
	send("dry_run", "/v1/dry-runs", replacing(pair...))
	sleep(r.hurry, 2*dice.Float64()*dice.Float64())
	if rival, at := replacing(pair[1])[0], dice.IntN(replicas); dice.IntN(2) == 0 {
		r.spawn(&r.desks, func() { r.send(order(n, rival), at) })
	}
	send("batch", "/v1/batches", replacing(pair...))
	for _, old := range pair {
		r.once(get("get", n, "/v1/orders/"+old.ID), dice.IntN(replicas))
	}
}

func (l *Life) everGranted() bool { return l.last() != nil && l.last().Window != nil }

// dueToOthers says that a refusal may be due to another order. In an all-or-nothing batch only the first is placed as if it were alone,
// and a retryable reason may be any one's.
func (t *Try) dueToOthers() bool {
	o := t.Order
	return o.Reason == "not_replaceable" || t.Call.Tag == together && (o.ID != t.Call.Requests[0].ID || o.Reason == "batch_refused" || o.Retryable)
}

// gatherReplacements has a granted order count as the cancellation of those that it names.
func (f *Facts) gatherReplacements() {
	for _, l := range f.Lives {
		for _, id := range l.Request.Replaces {
			if old := f.ByID[idKey{l.Nation, id}]; old != nil && l.everGranted() {
				old.Cancel = min(old.Cancel, l.sent())
			}
		}
	}
}

func checkChanges(f *Facts, v *Finding) {
	for _, l := range f.whole() {
		if l.Final != nil && l.Final.ReplacedBy != "" {
			by := f.ByID[idKey{l.Nation, l.Final.ReplacedBy}]
			v.expect(by != nil && by.everGranted() && slices.Contains(by.Request.Replaces, l.ID), "%v was cancelled for %s, which was not granted in its place", l, l.Final.ReplacedBy)
		}
		if t := l.answer(); t != nil && t.Order.Reason == "batch_refused" {
			hasReason := func(r Result) bool { return r.Status == 409 && r.Order.Reason != "batch_refused" }
			v.expect(t.Call.Tag == together && slices.ContainsFunc(t.Call.Results, hasReason), "%v was refused for its batch, in which no order has a reason", l)
		} else if t != nil && t.Order.Reason == "not_replaceable" {
			v.expect(slices.ContainsFunc(l.Request.Replaces, func(id string) bool {
				old := f.ByID[idKey{l.Nation, id}]
				return old == nil || old.Saved > l.sent() || !slices.ContainsFunc(old.Seen, func(s Sight) bool {
					return s.Sent > t.Call.Got && (s.State == "held" || s.State == "accepted")
				})
			}), "%v was refused, though all that it replaces was open", l)
		}
		if !l.everGranted() {
			continue
		}
		// asGranted says whether something became true of another order, for good, while this one was being granted.
		asGranted := func(id string, is func(Sight) bool) bool {
			other := f.ByID[idKey{l.Nation, id}]
			return other != nil && other.Final != nil && !slices.ContainsFunc(other.Seen, func(s Sight) bool {
				return is(s) && s.Got < l.sent() || !is(s) && s.Sent > l.Grants[0].From
			})
		}
		for _, id := range l.Request.Replaces {
			v.expect(asGranted(id, func(s Sight) bool { return s.ReplacedBy == l.ID && (s.Cancelling || s.ended()) }), "%v was granted, and %s was not cancelled at that moment", l, id)
		}
		if len(l.Tries) > 0 && l.Tries[0].Call.Tag == together {
			for _, req := range l.Tries[0].Call.Requests {
				v.expect(asGranted(req.ID, func(s Sight) bool { return s.Window != nil }), "%v was granted without %s, of its all-or-nothing batch", l, req.ID)
			}
		}
	}
}

var changePlants = []Plant{
	{"changes", "an order is granted, and the one that it replaces stays", func(f *Facts) {
		a, b := f.oneAfterAnother()
		b.asSent().Replaces = []string{a.ID}
	}},
	{"changes", "an order is cancelled for a dry run", func(f *Facts) { f.plain().Final.ReplacedBy = "dry" }},
	{"changes", "half of a batch is granted", func(f *Facts) {
		has := func(c *Call, status int) bool {
			return slices.ContainsFunc(c.Results, func(r Result) bool { return r.Status == status })
		}
		f.call("batch", func(c *Call) bool { return has(c, 201) && has(c, 409) }).Tag = together
	}},
}
