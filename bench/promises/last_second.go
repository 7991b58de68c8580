package main

import "slices"

// The orders of the last second before a nation loses every disk: their scenario and its plants.

// lastSecond has nation 0 lose every disk just as a batch is answered. From then on partners keep ordering those very windows,
// and in the new life the desk sends half of the batch again.
func lastSecond(r *Play) {
	r.load(0, 50, spread(30))
	h := r.clock().Hour() + 4*hour
	var last *Call
	for t := 12.0; t < 14; t += 0.2 {
		r.until(t)
		var reqs []Request
		for s := range r.imagers() {
			reqs = append(reqs, Request{ID: r.id("o"), Satellite: &s, NotBefore: h, NotAfter: h + hour, Duration: 4, Energy: 800, Storage: 400, Acknowledge: "in_turn"})
		}
		last = r.send(batch(0, reqs), r.leader(0).Index)
	}
	r.loseDisks(0, "node", "found")
	for i, answer := range last.Results {
		r.at(14, func() {
			rival := last.Requests[i]
			rival.NotBefore, rival.NotAfter = answer.Order.Window.Start, answer.Order.Window.End
			for granted := false; !granted && r.now() < r.begun+44 && sleep(r.ctx, 0.5); {
				rival.ID = r.id("o")
				granted = r.send(order(1+i%(r.Nations-1), rival), i).ok()
			}
		})
	}
	r.beginNewLife(2, 3, 4)
	r.until(46)
	r.send(batch(0, last.Requests[:len(last.Requests)/2]), 0)
}

// lostAndTaken gives a lost grant whose id ran in the new life, and a partner's grant of its window. It gives nil if there is none.
func (f *Facts) lostAndTaken() (lost, taken *Grant) {
	for _, grants := range f.Grants {
		for _, g := range grants {
			if !f.lost(g) || len(g.Life.Grants) < 2 || g.Life.Runs == nil {
				continue
			}
			if i := slices.IndexFunc(grants, func(other *Grant) bool { return other.Nation != g.Nation && *other.Window == *g.Window }); i >= 0 {
				return g, grants[i]
			}
		}
	}
	return nil, nil
}

func (f *Facts) runWhatWasLost() {
	lost, _ := f.lostAndTaken()
	run, command := *lost.Life.Runs[0], *lost.Life.Runs[0].Command
	run.Mandate, run.Command, command.Order, command.Start = 1, &command, lost.Serial, int64(lost.Window.Start)
	f.Board = append(f.Board, &run)
}

func (f *Facts) loseBesideAShortStall() {
	l := first(f.Lives, func(l *Life) bool { return l.Nation == 0 && l.Grants != nil && l.Saved < f.loss(0)-3 })
	f.blame(Fault{Do: "stall", From: l.Saved, To: l.Saved + 0.5})
	for _, c := range f.tagged("orders", "final") {
		drop(&c.Orders, func(o *Order) bool { return o == l.Final })
	}
}

var lastSecondPlants = []Plant{
	{"no_overlap", "a partner gets a lost order's window before its satellite has heard", func(f *Facts) {
		lost, taken := f.lostAndTaken()
		taken.Life.answer().Call.Got = lost.Until - 0.1
	}},
	{"no_overlap", "a lost order runs, on seconds that a partner has got", (*Facts).runWhatWasLost},
	{"names_missing", "a refusal blames a new life's witnesses, which have an earmark on another satellite only", func(f *Facts) {
		l := first(f.Lives, func(l *Life) bool {
			return l.Nation != 0 && l.Runs != nil && l.Request.Satellite != nil && l.sent() > 30 && !f.uncleared(0, l.Request, l.sent()-10, l.Saved)
		})
		c := f.call("status", func(c *Call) bool { return c.Sent > l.sent()-1 })
		c.State.Earmarks = []Earmark{{Holder: 1, Satellite: *l.Request.Satellite + 1, Hour: l.Final.Window.Start.Hour()}}
		f.refuse(l, "witnesses_unreachable")
		rewrite(l, func(o *Order) { o.Retryable, o.Missing.Unwitnessed = true, []int{0} })
	}},
	{"new_life", "a lost order runs after its satellite has heard", (*Facts).runWhatWasLost},
	{"new_life", "an older order is lost, beside a short stall", (*Facts).loseBesideAShortStall},
	{"copy_whole", "an older order is lost, beside a short stall", (*Facts).loseBesideAShortStall},
}
