package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// Urgent orders: their scenario, their check and its plants.

type Passed struct {
	By    string
	Times int
}

func (o *Order) timesPassed() int {
	if o.Passed == nil {
		return 0
	}
	return o.Passed.Times
}

func (l *Life) urgent() bool { return l.Request.Priority == "urgent" }

// hurry makes some orders urgent. Some others then close their lanes, so that there is something to pass.
func (req *Request) hurry(m Mix, dice *rand.Rand) {
	if dice.Float64() < m.Urgent {
		req.Priority = "urgent"
	} else if dice.IntN(3) == 0 {
		req.Acknowledge = "now"
	}
}

func urgentOrders(r *Play) {
	m := spread(40)
	m.Urgent, m.Batch = 0.4, 0.05
	r.load(0, 32, m)
	r.troubleDesks()
}

func (r *Play) troubleDesks() {
	r.fault(8, 10, cut(1))
	for n := range r.Nations {
		r.fault(4+r.some(10), 2, hit("kill", replica(n, leader)))
		r.fault(20+r.some(8), 2, hit("pause", replica(n, leader)))
		r.fault(6+r.some(20), 1, hit("kill", satellite(n)))
	}
}

// numbered gives two times between which an order's lane number came to be at least so high.
func (l *Life) numbered(lane int) (without, acknowledged float64) {
	without, acknowledged = l.sent(), forever
	for _, s := range l.Seen {
		if s.Lane >= lane {
			acknowledged = min(acknowledged, s.Got)
		} else {
			without = max(without, s.Sent)
		}
	}
	return without, acknowledged
}

// passer gives the granted order that is said to have passed one last, or nil.
func (f *Facts) passer(l *Life) *Life {
	if p := l.last().Passed; p != nil {
		if by := f.ByID[idKey{l.Nation, p.By}]; by != nil && len(by.Grants) > 0 {
			return by
		}
	}
	return nil
}

// lastAcknowledged gives two times between which an order got the acknowledgment that stands.
func (f *Facts) lastAcknowledged(l *Life) (without, acknowledged float64) {
	by := f.passer(l)
	if by == nil {
		return l.numbered(1)
	}
	without, acknowledged = l.numbered(l.last().Lane)
	return max(without, by.sent()), min(acknowledged, by.Grants[0].From)
}

// checkUrgent: an order is acknowledged again only as an urgent one is granted before it, and then always.
func checkUrgent(f *Facts, v *Finding) {
	passed, aboard := 0, 0
	for key, lives := range f.OnSat {
		granted := slices.DeleteFunc(slices.Clone(lives), func(l *Life) bool { return len(l.Grants) != 1 || l.Final == nil || f.oldLedger(key[0]) })
		for _, l := range granted {
			g := l.Grants[0]
			v.expect(l.Final.Reason != "out_of_order", "%v lost its window for its lane number", l)
			for _, later := range granted {
				if u := later.Grants[0]; later.urgent() && u.Window.Start < g.Window.Start && u.From < g.Until && u.Lane > 0 && l.Final.Lane > 0 {
					v.expect(l.Final.Lane > u.Lane, "%v was not acknowledged again behind %v", l, later)
				}
			}
			if l.Final.Passed == nil {
				continue
			}
			if passed++; slices.ContainsFunc(l.Seen, func(s Sight) bool { return s.State == "on_board" && s.Lane < l.Final.Lane }) {
				aboard++
			}
			by := f.passer(l)
			if v.expect(slices.Contains(granted, by) && by.urgent() && by.Final.Window.Start < g.Window.Start, "%v was passed by %s, which is no urgent order before it", l, l.Final.Passed.By) {
				without, acknowledged := f.lastAcknowledged(l)
				v.expect(without <= acknowledged, "%v was not acknowledged again at the moment when %v was granted", l, by)
			}
		}
	}
	if passed > 0 {
		v.Figure = fmt.Sprintf("%d orders were passed, at least %d of them while on board", passed, aboard)
	}
	if slices.ContainsFunc(f.Lives, (*Life).urgent) {
		v.expect(aboard > 0, "no order was seen to be passed while on board")
	}
}

// oneAfterAnother gives two plain orders of a lane, of which the second was sent after the first was answered.
func (f *Facts) oneAfterAnother() (a, b *Life) {
	follows := func(b *Life) bool { return plain(b) && b.Request.Acknowledge == "now" && b.sent() > a.Saved }
	lane := func() []*Life { return f.OnSat[[2]int{a.Nation, *a.Final.Satellite}] }
	first(f.Lives, func(l *Life) bool { a = l; return plain(a) && slices.ContainsFunc(lane(), follows) })
	return a, first(lane(), follows)
}

var urgentPlants = []Plant{
	{"urgent", "a routine order passes another", func(f *Facts) {
		a, b := f.oneAfterAnother()
		b.Final.Passed = &Passed{a.ID, 1}
	}},
	{"urgent", "an order is passed by an urgent one that came before it", func(f *Facts) {
		a, b := f.oneAfterAnother()
		a.asSent().Priority = "urgent"
		b.Final.Passed = &Passed{a.ID, 1}
	}},
	{"urgent", "an order keeps its acknowledgment ahead of an urgent one", func(f *Facts) {
		a, _ := f.oneAfterAnother()
		a.asSent().Priority = "urgent"
		rewrite(a, func(o *Order) { o.Lane += 1e6 })
	}},
	{"urgent", "a satellite refuses an order for its number", func(f *Facts) { end(f.unrun(f.plain()), "expired", "out_of_order") }},
	{"ack_order", "an urgent order runs ahead of an acknowledgment that stands", func(f *Facts) {
		a, b := f.oneAfterAnother()
		a.asSent().Priority = "urgent"
		a.Tries[0].Call.Sent = b.Saved + 1
	}},
	{"saved", "a lane number rises, and nothing has passed", func(f *Facts) { f.plain().Final.Lane += 1e6 }},
}

// asSent gives an order's request in the record, for a plant to change.
func (l *Life) asSent() *Request {
	requests := l.Tries[0].Call.Requests
	return &requests[slices.IndexFunc(requests, func(r Request) bool { return r.ID == l.ID })]
}
