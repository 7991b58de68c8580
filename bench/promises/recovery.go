package main

import (
	"fmt"
	"os"
	"slices"
)

// newLife has nation 0 lose every replica's disk, with no backup, and follows the runbook. Meanwhile nation 1 loses
// a replica and then crashes a second, and nation 4 changes its key.
func newLife(r *Play) {
	r.load(0, 60, spread(70))
	r.fault(2, 50, hit("kill", replica(1, 0)))
	r.fault(30, 0, hit("kill", replica(1, 1)))
	r.until(14)
	r.loseDisks(0, "node", "found")
	r.beginNewLife(2, 3, 4)
	r.until(40)
	r.carry(map[string]any{"kind": "grant", "nation": 4, "mandate": 2, "key": r.makeKey("fourth.key")}, 4, 0, 2)
}

// restoredLife has nation 0 lend and borrow in a crisis, lose every replica's disk during a cut, and come back from an early backup.
func restoredLife(r *Play) {
	r.load(0, 60, everyday(50))
	r.load(0, 60, only(spread(30), 0))
	r.until(3)
	backup := r.insist(get("backup", 0, "/v1/backup"), 0)
	check(os.WriteFile(r.path("backup"), backup.Answer, 0o600))
	r.fault(15, 8, cut(0))
	r.until(18)
	r.loseDisks(backup.Sent, "restore", r.path("backup"), "--keep-token-file", r.path("token-0"))
	r.note(Fault{Do: "restored", Nations: []int{0}, From: r.now(), To: r.now()})
	r.insist(get("orders", 0, "/v1/orders?limit=20000").tagged("restored"), 0)
	r.until(26)
	r.beginNewLife(2, 3, 4)
}

// disaster is newLife among seven nations in a crisis, where nation 0 is the hungry one. Two stolen replica keys are
// replaced as well: a partner's as the disks are lost, and one of nation 0's own in its new life.
func disaster(r *Play) {
	r.load(0, 60, everyday(50))
	r.load(6, 44, only(everyday(40), 0))
	r.fault(2, 50, hit("kill", replica(1, 0)))
	r.fault(30, 0, hit("kill", replica(1, 1)))
	r.at(12, func() { r.replace(2, r.leader(2), "wipe") })
	r.until(14)
	r.loseDisks(0, "node", "found")
	r.beginNewLife(3, 4, 5, 6)
	r.until(32)
	r.replace(0, replica(0, 1), "wipe")
	r.until(40)
	r.carry(map[string]any{"kind": "grant", "nation": 4, "mandate": 2, "key": r.makeKey("fourth.key")}, 4, 0, 2, 5)
}

// loseDisks deletes the disks of all replicas of nation 0, and makes one anew with a command. That has what was saved by since.
func (r *Play) loseDisks(since float64, command ...string) {
	r.note(Fault{Do: "old_ledger", Nations: []int{0}, Since: since, From: r.now(), To: r.now()})
	var restarts []func(...string)
	for i := range replicas {
		restarts = append(restarts, r.strike(hit("kill", replica(0, i))))
	}
	for i := range replicas {
		check(os.RemoveAll(r.disk(replica(0, i))))
	}
	r.boreal(append(command, "--data", r.disk(replica(0, 0)))...)
	for _, restart := range restarts {
		restart()
	}
}

func (r *Play) beginNewLife(voters ...int) { r.grantNewLife(r.makeKey("life.key"), voters...) }

func (r *Play) grantNewLife(key []byte, voters ...int) {
	asked := as[Status](r.insist(post("recover", 0, "/v1/recover", nil), 0).Answer, nil).Life.Asked
	r.note(Fault{Do: "new_life", Nations: []int{0}, From: r.now(), To: r.now()})
	r.carry(map[string]any{"kind": "grant", "nation": 0, "mandate": 2, "key": key, "new_life": asked}, voters...)
}

// heardOfNewLife gives the time at which a satellite logged a nation's new life, or forever.
func (f *Facts) heardOfNewLife(satellite, nation int) float64 {
	if f.fault(0, forever, about(nation, "new_life")) != nil {
		for _, e := range f.Board {
			if e.Event == "mandate_granted" && e.Satellite == satellite && e.Nation == nation && e.Mandate == 2 {
				return e.At
			}
		}
	}
	return forever
}

// firstHeardByNewLife is for an order of a former life, whose nation was down when its satellite heard of the new one. It gives
// the time at which that life first reached the satellite, and could not know that it had not just started. Otherwise it gives 0.
func (f *Facts) firstHeardByNewLife(l *Life) float64 {
	o := l.Final
	if heard := f.heardOfNewLife(*o.Satellite, l.Nation); o.Mandate == 1 && f.down(l.Nation, heard, heard) {
		for _, e := range f.Board {
			if e.Event == "owner_resumed" && e.Satellite == *o.Satellite && e.Nation == l.Nation && e.Mandate == 2 {
				return e.At
			}
		}
	}
	return 0
}

// foundedAfterRecovery says whether an order was shown between the loss of a recovered nation's disks and its new life.
func (f *Facts) foundedAfterRecovery(s Sight) bool {
	lost := f.fault(0, s.Got, about(s.Nation, "old_ledger"))
	return lost != nil && f.fault(0, lost.From, about(s.Nation, "remedy")) != nil && f.fault(0, s.Call.Sent-grace, about(s.Nation, "new_life")) == nil
}

// loss gives the time at which a nation's disks were lost.
func (f *Facts) loss(nation int) float64 {
	return f.fault(0, forever, about(nation, "old_ledger")).From
}

// uncleared says whether a nation's new life may have barred it from some hour of a request, in the span. That lasts until
// the satellite has heard, and covers the rest of that hour and the next.
func (f *Facts) uncleared(nation int, req Request, from, to float64) bool {
	if f.fault(0, to, about(nation, "new_life")) == nil {
		return false
	}
	for s := range f.Satellites {
		heard := f.heardOfNewLife(s, nation)
		if (req.Satellite == nil || *req.Satellite == s) && (heard > from || max(req.NotBefore, f.mission(from)) < f.mission(heard+grace).Hour()+2*hour) {
			return true
		}
	}
	return false
}

// checkNewLife: a nation that has come back has every order, denies none that it had, and tasks again.
// A satellite that has heard of the new life runs nothing of the former.
func checkNewLife(f *Facts, v *Finding) {
	x := f.fault(0, forever, does("new_life"))
	if x == nil {
		return
	}
	n, lost, saved, granted := x.Nations[0], 0, 0, float64(forever)
	loss := f.loss(n)
	for _, l := range f.Lives {
		switch {
		case l.Nation != n || len(l.Seen) == 0:
		case l.Replaced && l.Saved > x.From: // by a higher attempt, in the new life
		case l.Seen[0].Mandate > 1 && len(l.Runs) > 0:
			granted = min(granted, l.Saved)
		case l.Final == nil || l.Final.Serial != l.Seen[0].Serial:
			if next := f.ByID[idKey{n, l.Seen[0].ID}]; l.Replaced && next.Saved < loss {
				continue // the next attempt had taken its place, and is judged instead
			}
			lost++
			v.expect(false, "%v was saved %.2f s before the loss, and is gone", l, loss-l.Saved)
		case l.Saved < loss:
			saved++
			v.expect(l.Final.ended(), "%v is from before the loss, and still open", l)
		}
	}
	for _, c := range f.ByOp["get"] {
		if l := f.ByID[idKey{c.Nation, c.pathPart(3)}]; c.Nation == n && l != nil && l.Saved < c.Sent {
			v.expect(c.Status != 404, "%v was denied in %v", l, c)
		}
	}
	for _, e := range f.Board {
		if e.Event == "executed" && e.Nation == n && e.Mandate == 1 {
			v.expect(e.At <= f.heardOfNewLife(e.Satellite, n), "satellite %d ran serial %d of nation %d's former life, having heard of the new", e.Satellite, e.Command.Order, n)
		}
	}
	v.expect(granted < forever, "no order of nation %d has run in its new life", n)
	if f.Scenario == "last-second" {
		former, _ := f.formerAndTaken()
		v.expect(former != nil, "no partner got the window of an order from the last second")
	}
	v.Figure = fmt.Sprintf("%d orders came back, and %d were lost; the first grant that ran came %.1f s after the loss", saved, lost, granted-loss)
}

// checkCopyWhole: a nation whose replicas' disks all went back, but none of its stations', grants nothing more on that ledger,
// and reads back every order.
func checkCopyWhole(f *Facts, v *Finding) {
	for n := range f.Nations {
		x := f.fault(0, forever, about(n, "old_ledger"))
		if x == nil || f.fault(0, forever, func(y *Fault) bool { return y.Proc.Kind == "station" && y.Proc.Index%f.Nations == n }) != nil {
			continue
		}
		for _, l := range f.Lives {
			if l.Nation == n && len(l.Seen) > 0 && l.Saved < x.From {
				v.expect(l.Final != nil && l.Final.Serial == l.Seen[0].Serial || l.Replaced, "%v was saved %.2f s before the disks went back, and is gone", l, x.From-l.Saved)
			}
			if l.Nation == n && l.sent() > x.From+0.5 && f.fault(0, l.Saved, about(n, "newer_disks")) == nil {
				v.expect(l.Grants == nil || l.Grants[0].Mandate > 1, "%v was granted on an old ledger, whose stations knew better", l)
			}
		}
	}
}

var recoveryPlants = []Plant{
	{"copy_whole", "stations don't halt an old ledger", func(f *Facts) { f.blame(Fault{Do: "old_ledger", Nations: []int{0}, From: 10, To: 10}) }},
	{"copy_whole", "an order is not read back", func(f *Facts) {
		c := f.final("orders")
		f.blame(Fault{Do: "old_ledger", Nations: []int{c.Nation}, From: f.Ended, To: f.Ended})
		c.Orders = c.Orders[1:]
	}},
	{"available", "a replica with no pair trusts its disk", func(f *Facts) { f.blame(Fault{Do: "unpaired", Proc: replica(0, 0), From: 10, To: 20}) }},
	{"no_overlap", "a new life grants the seconds of a lost order that its satellite may still run", func(f *Facts) {
		sharesLane := func(with *Life) func(*Life) bool {
			return func(l *Life) bool {
				return plain(l) && l != with && l.Nation == with.Nation && *l.Final.Satellite == *with.Final.Satellite
			}
		}
		lost := f.unrun(first(f.Lives, func(l *Life) bool { return plain(l) && slices.ContainsFunc(f.Lives, sharesLane(l)) }))
		next := first(f.Lives, sharesLane(lost))
		rewrite(next, func(o *Order) { o.Window = lost.Final.Window })
		rewrite(lost, func(o *Order) { o.State = "accepted" })
		for _, c := range f.tagged("orders", "final") {
			drop(&c.Orders, func(o *Order) bool { return o == lost.Final })
		}
		f.blame(Fault{Do: "new_life", Nations: []int{lost.Nation}})
		f.Board = append(f.Board, &BoardEvent{Event: "mandate_granted", Satellite: *lost.Final.Satellite, Nation: lost.Nation, Mandate: 2, At: next.Saved + 20})
	}},
	{"new_life", "a nation never tasks again", func(f *Facts) {
		f.blame(Fault{Do: "old_ledger", Nations: []int{0}, From: 10, To: 10})
		f.blame(Fault{Do: "new_life", Nations: []int{0}, From: 11, To: 11})
	}},
}
