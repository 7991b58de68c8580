package main

import (
	"fmt"
	"slices"
)

// The scenarios that strike while loans are under way.

// midLoan has seven nations want exact windows, and strikes a borrower, a lender or a witness in the midst of some loans.
// Each of the two cuts outlasts some of those orders' windows.
func midLoan(r *Play) {
	r.listDeeds(2)
	r.load(1, 76, Mix{Rate: 15, Exact: 1, Queue: 0.15, Ahead: 4 * hour})
	n := r.random.Perm(r.Nations)
	head := func(do string, nation int) []Fault { return []Fault{hit(do, replica(nation, leader))} }
	whole := []Fault{hit("kill", replica(n[3], 0)), hit("kill", replica(n[3], 1)), hit("kill", replica(n[3], 2))}
	for _, round := range []struct {
		at, lasts        float64
		borrower, lender int
		faults           []Fault
	}{
		{4, 30, n[0], n[1], []Fault{cut(n[0])}},
		{12, 2, n[2], n[3], head("kill", n[2])},
		{20, 2, n[3], n[4], head("kill", n[4])},
		{27, 2, n[4], n[5], head("pause", n[6])},
		{40, 2, n[6], n[0], head("pause", n[6])},
		{47, 28, n[1], n[5], []Fault{cut(n[5])}},
		{56, 1, n[2], n[6], head("wipe", n[2])},
		{64, 4, n[3], n[0], whole},
	} {
		r.until(round.at)
		for _, witness := range n { // for a cut the lender's pleas are lost a moment sooner, so that some deed is surely left uncounted
			if round.faults[0].Do == "cut" && witness != round.borrower && witness != round.lender {
				r.fault(round.at+0.1, 1.5, Fault{Do: "one_way", Nations: []int{round.lender, witness}})
			}
		}
		rivals := r.beginLoans(round.borrower, round.lender)
		now := r.now() - r.begun
		for _, x := range round.faults {
			r.fault(now, round.lasts, x)
		}
		third := first(n[1:], func(i int) bool { return i != round.borrower && i != round.lender })
		r.at(now+2.5, func() { rivals(third) })
	}
}

// lostLender has nation 0 lose every replica's disk while it is both lending and borrowing, and begin a new life.
func lostLender(r *Play) {
	r.listDeeds(2)
	r.load(1, 56, Mix{Rate: 15, Exact: 1, Queue: 0.15, Ahead: 4 * hour})
	r.load(1, 56, only(spread(10), 0))
	r.at(12, func() {
		rivals := r.beginLoans(0, 2)
		r.at(16, func() { rivals(3) })
	})
	r.until(12)
	rivals := r.beginLoans(1, 0)
	heal := r.strike(cut(0)) // its replicas die one by one, and must finish no loan meanwhile
	r.loseDisks(0, "node", "found")
	heal()
	r.until(26)
	r.beginNewLife(3, 4, 5, 6)
	r.until(32)
	rivals(0)
}

// beginLoans has a borrower order eight of a lender's windows, each in a slot of its own, 20 ms apart. It returns as the third is answered,
// so a loan is then at every stage. Its result has another nation order those same windows, and the lender's seconds just after them.
func (r *Play) beginLoans(borrower, lender int) (rivals func(nation int)) {
	dice, begin := r.dice("loans", borrower, lender), r.now()+0.2
	var wanted []Request
	for i, s := range dice.Perm(r.imagers())[:8] {
		from := r.clock() + 5*hour/4 + Stamp(i%2*3*hour)
		path := fmt.Sprintf("/v1/satellites/%d/quota?hours=2&from=%v", s, from)
		hours := as[Quota](r.insist(get("quota", lender, path), i).Answer, nil).Hours
		start := first(slices.Concat(hours[0].Nations[lender].Runs, hours[1].Nations[lender].Runs), func(run Run) bool {
			return run.Start >= from && run.Length >= 15
		}).Start
		wanted = append(wanted, Request{Satellite: &s, NotBefore: start, NotAfter: start + 5, Duration: 5, Energy: 1000, Storage: 500, Acknowledge: "in_turn"})
	}
	send := func(nation int, req Request, later Stamp, answered func()) {
		req.ID, req.NotBefore, req.NotAfter = r.id("o"), req.NotBefore+later, req.NotAfter+later
		r.spawn(&r.desks, func() {
			r.send(order(nation, req), r.leader(nation).Index)
			answered()
			for i := 0; i < 25 && sleep(r.hurry, 2); i++ {
				r.once(get("get", nation, "/v1/orders/"+req.ID), i)
			}
		})
	}
	sleep(r.ctx, begin-r.now())
	answers := make(chan bool, len(wanted))
	r.spawn(&r.desks, func() {
		for _, req := range wanted {
			send(borrower, req, 0, func() { answers <- true })
			sleep(r.ctx, 0.02)
		}
	})
	for range 3 {
		<-answers
	}
	return func(nation int) {
		for _, req := range wanted {
			send(nation, req, 0, func() {})
			send(nation, req, 8, func() {})
		}
	}
}
