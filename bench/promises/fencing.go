package main

import (
	"fmt"
	"slices"
)

// staleEpoch makes a satellite refuse commands whose seconds have changed hands. No sound nation sends one, so nation 0
// must forget a gift: during a cut, its replicas and the stations that keep its copy all go back to earlier disks.
// It then orders some seconds of each block that it believes its own, half of which it has given away.
func staleEpoch(r *Play) {
	r.halts = true
	s, h := r.spare(), r.clock().Hour()+6*hour
	r.load(0, r.wall(h+hour)-r.begun, only(spread(30), 1, 2))
	own := Policy{} // the gift is to be all that it forgets, so it lends nothing else
	for other := range s {
		own.Satellites = append(own.Satellites, other)
	}
	r.insist(Ask{Op: "set_policy", Nation: 0, Method: "PUT", Path: "/v1/policy", Body: own}, 0)
	r.until(3)

	var site []Proc // stations first, so that their copies are no newer than the ledger
	for i := 0; i < r.Stations; i += r.Nations {
		site = append(site, station(i))
	}
	site = append(site, replica(0, 0), replica(0, 1), replica(0, 2))
	since := r.now()
	for _, p := range site {
		r.copyDisk(p)
	}
	path := fmt.Sprintf("/v1/satellites/%d/quota?hours=1&from=%v", s, h)
	blocks := as[Quota](r.insist(get("quota", 0, path), 0).Answer, nil).Hours[0].Nations[0].Runs
	deed := as[Deed](r.insist(post("gift", 0, "/v1/deeds", Gift{r.id("gift"), 1, s, h, Amounts{Seconds: 600}}), 0).Answer, nil)
	exactly := func(nation int, from Stamp) Ask {
		return order(nation, Request{ID: r.id("o"), Satellite: &s, NotBefore: from, NotAfter: from + 5, Duration: 5, Energy: 250, Storage: 25, Acknowledge: "now"})
	}

	// The receiver's order takes the deed on board.
	sleep(r.ctx, 2)
	long := func(run Run) bool { return run.Length >= 15 }
	carrier := as[Order](r.send(exactly(1, first(deed.Runs, long).Start).tagged("held"), 0).Answer, nil)
	for r.clock() < h-2*hour && carrier.State != "on_board" && sleep(r.ctx, 0.5) {
		carrier = as[Order](r.insist(get("get", 1, "/v1/orders/"+carrier.ID), 0).Answer, nil)
	}

	heal := r.strike(cut(0))
	r.note(Fault{Do: "old_ledger", Nations: []int{0}, Since: since, From: r.now(), To: r.now()})
	var restarts []func(...string)
	for _, p := range site {
		restarts = append(restarts, r.strike(hit("rollback", p)))
	}
	for _, restart := range restarts {
		restart()
	}
	sleep(r.ctx, grace)
	for _, block := range blocks {
		from, tag := block.Start+10, "held"
		if slices.ContainsFunc(deed.Runs, func(given Run) bool { return given.Start < from+5 && from < given.Start+given.Length }) {
			tag = "given away"
		}
		if long(block) {
			r.insist(exactly(0, from).tagged(tag), 0)
		}
	}
	r.until(r.wall(h+hour) - r.begun)
	heal()
}

// checkFencing: each command on seconds that were given away is refused on board, and reported so, while those between them run.
// The scenario stale-epoch fails if no satellite refused one.
func checkFencing(f *Facts, v *Finding) {
	refused := map[*Life]bool{}
	for _, e := range f.Board {
		if e.Reason == "stale_epoch" {
			refused[f.BySerial[[2]int{e.Nation, e.Command.Order}]] = true
			v.expect(f.oldLedger(e.Nation), "satellite %d took serial %d of nation %d for stale, though that nation forgot nothing", e.Satellite, e.Command.Order, e.Nation)
		}
	}
	life := func(c *Call) *Life { return f.ByID[idKey{c.Nation, c.Requests[0].ID}] }
	for _, c := range f.tagged("order", "given away") {
		l := life(c)
		v.expect(refused[l] && l.Runs == nil, "%v is on seconds that had changed hands, and was not refused on board", l)
		v.expect(l.last().Reason == "stale_epoch" && l.last().Ran == "no", "%v is on seconds that had changed hands, and its ending doesn't say so", l)
	}
	for _, c := range f.tagged("order", "held") {
		v.expect(life(c).Runs != nil, "%v is on seconds that its nation did hold, and never ran", life(c))
	}
	if f.Scenario == "stale-epoch" {
		v.expect(len(refused) > 0, "no command was refused on board for a stale epoch")
	}
}

var fencingPlants = []Plant{
	{"fencing", "no stale command ever reaches a satellite", func(f *Facts) { f.Scenario = "stale-epoch" }},
	{"fencing", "a command runs on seconds that were given away", func(f *Facts) {
		first(f.Lives, func(l *Life) bool { return plain(l) && l.Tries[0].Call.Op == "order" }).Tries[0].Call.Tag = "given away"
	}},
	{"fencing", "a sound command is taken for stale", func(f *Facts) { e := f.plain().Runs[0]; e.Event, e.Reason = "refused", "stale_epoch" }},
}
