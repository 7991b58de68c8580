package main

import "slices"

// The orders of the last second before a nation loses every disk: their scenario and its plants.

// lastSecond has nation 0 lose every disk just as a batch is answered. From then on partners keep ordering those very windows,
// and in the new life the desk sends half of the batch again. None of the batch may be lost, since it was answered.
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

// formerAndTaken gives a grant of nation 0 from the last second, and a partner's grant of its window. It gives nil if there is none.
func (f *Facts) formerAndTaken() (former, taken *Grant) {
	for _, grants := range f.Grants {
		for _, g := range grants {
			if g.Nation != 0 || g.Mandate != 1 || g.From < f.loss(0)-1 {
				continue
			}
			if i := slices.IndexFunc(grants, func(other *Grant) bool { return other.Nation != g.Nation && *other.Window == *g.Window }); i >= 0 {
				return g, grants[i]
			}
		}
	}
	return nil, nil
}

func (f *Facts) runFormerOrder() {
	former, _ := f.formerAndTaken()
	run := *first(f.Board, func(e *BoardEvent) bool { return e.Event == "executed" })
	command := *run.Command
	command.Order, command.Start, command.Duration = former.Serial, int64(former.Window.Start), former.Duration
	run.Satellite, run.Nation, run.Mandate, run.At, run.Command = *former.Satellite, 0, 1, f.wall(former.Window.Start), &command
	f.Board = append(f.Board, &run)
}

func (f *Facts) loseLastOrderInAStall() {
	former, _ := f.formerAndTaken()
	f.blame(Fault{Do: "stall", From: former.From, To: f.loss(0)})
	for _, c := range f.tagged("orders", "final") {
		drop(&c.Orders, func(o *Order) bool { return o == former.Life.Final })
	}
}

var lastSecondPlants = []Plant{
	{"no_overlap", "a partner gets a window of the former life while that order stands", func(f *Facts) {
		former, taken := f.formerAndTaken()
		taken.Life.answer().Call.Got = former.From + 0.01
	}},
	{"no_overlap", "an order of the former life runs, on seconds that a partner has got", (*Facts).runFormerOrder},
	{"new_life", "an order of the former life runs after its satellite has heard", (*Facts).runFormerOrder},
	{"new_life", "an order of the last second is lost, in a stall", (*Facts).loseLastOrderInAStall},
	{"copy_whole", "an order of the last second is lost, in a stall", (*Facts).loseLastOrderInAStall},
}
