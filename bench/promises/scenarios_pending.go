package main

import (
	"fmt"
	"math/rand/v2"
)

// The scenarios of countersigned deeds, and of clean stops.

// listDeeds has every nation list its deeds again and again, at any replica.
func (r *Play) listDeeds(every float64) {
	r.every(r.hurry, every, "deeds", func(n int, dice *rand.Rand) {
		r.once(get("deeds", n, "/v1/deeds?limit=20000").tagged("meanwhile"), dice.IntN(replicas))
	})
}

// splits parts seven hungry nations five from two, and then four from three. Leaders die or lose their disks as each cut falls or ends.
func splits(r *Play) {
	r.administer()
	r.listDeeds(2)
	r.load(0, 64, everyday(50))
	for i, t := range []float64{6, 42} { // far enough apart for no_stall to judge the first return alone
		nations := r.random.Perm(r.Nations)
		r.fault(t, 20, cut(nations[:2+i]...))
		for j, n := range r.random.Perm(r.Nations)[:4] {
			r.fault(t+float64(j%2*20)-0.5+r.some(1), 0.5+r.some(2), hit([]string{"kill", "wipe", "pause", "kill"}[j], replica(n, leader)))
		}
	}
}

// silences has every nation want exact windows on a nearly empty fleet, so that six in seven need a loan that could be had.
// One nation is cut off, and then three. Then single links are lost, which a third nation can bridge, and stations stop.
func silences(r *Play) {
	r.listDeeds(2)
	r.load(1, 70, Mix{Rate: 20, Exact: 1, Queue: 0.15, Ahead: 8 * hour})
	nations := r.random.Perm(r.Nations)
	r.fault(6, 8, cut(nations[0]))
	r.fault(26, 8, cut(nations[1:4]...))
	r.fault(48, 20, Fault{Do: "cut_link", Nations: nations[3:5]})
	r.fault(48, 20, Fault{Do: "one_way", Nations: nations[5:7]})
	for i, s := range r.random.Perm(r.Stations)[:6] {
		r.fault(36+r.some(24), 6, hit([]string{"kill", "pause"}[i%2], station(s)))
	}
}

// loneVote has one nation of three vote to revoke another, which revokes nobody. The target goes on lending and giving,
// for hours near and far. Nothing else goes wrong, and the run lasts until that vote is over a day old.
func loneVote(r *Play) {
	end := 27 * hour / r.Speed
	r.listDeeds(6)
	r.load(0, 20, only(everyday(25), 1))
	r.load(0, end, spread(4))
	r.load(end-10, end, only(everyday(25), 1))
	r.until(2)
	r.rule("revoke", 2, 1, 0)
	r.until(4)
	for s, ahead := range []Stamp{0, 1, 2, 12, 40, 60} {
		r.insist(post("gift", 2, "/v1/deeds", Gift{r.id("gift"), 1, s + 2, r.clock() + ahead*hour, Amounts{Energy: 1001 + int64(s)}}), s)
	}
}

// staleStop keeps a replica's disk as a clean stop left it, and puts it back later, when the only other replica that runs
// has missed some orders. Those two must not serve until the third is back. The nations differ in who led, and in how the others end.
func staleStop(r *Play) {
	r.load(0, 36, spread(60))
	for n := range r.Nations {
		r.at(4, func() {
			stale := sibling(r.leader(n), n)
			behind, current := sibling(stale, 1), sibling(stale, 2)
			how := []string{"stop", "kill", "stop"}[n%3]
			restart := r.strike(hit("stop", stale))
			r.copyDisk(stale)
			restart()
			r.until(11)
			revive := r.strike(hit(how, behind))
			r.until(18)
			wake := r.strike(hit(how, current))
			r.strike(hit("rollback", stale))()
			revive()
			r.until(27)
			wake()
		})
	}
}

// spentToken is staleStop with a disk that has a token. A replica saves one only if just one sibling offers it,
// and that holder forgets it if it restarts. So the other is dead at the stop, and the holder is only paused.
func spentToken(r *Play) {
	r.load(0, 36, spread(60))
	for n := range r.Nations {
		r.at(3, func() {
			stale := sibling(r.leader(n), n)
			holder, current := sibling(stale, 1), sibling(stale, 2)
			revive := r.strike(hit("kill", current))
			restart := r.strike(hit("stop", stale))
			r.copyDisk(stale)
			restart()
			r.until(8)
			revive()
			r.until(13)
			resume := r.strike(hit("pause", holder))
			r.until(20)
			wake := r.strike(hit("kill", current))
			r.strike(hit("rollback", stale))()
			resume()
			r.until(28)
			wake()
		})
	}
}

func chaosAmongThree(r *Play) {
	r.listDeeds(2)
	chaos(r)
}

// crossedLoans has nation 1 borrow some of a block of nation 2's, which lends it whole. A moment later nation 2 wants the start of that
// block, with the end of nation 1's before it. Nobody else wants those seconds. Every fourth time it waits until the loan has long arrived.
func crossedLoans(r *Play) {
	r.load(0, 8, only(spread(20), 0))
	s, first := r.imagers(), r.clock().Hour()+16*hour
	for i := range 48 {
		path := fmt.Sprintf("/v1/satellites/%d/quota?hours=1&from=%v", s, first+Stamp(i)*hour)
		block := as[Quota](r.insist(get("quota", 2, path), i).Answer, nil).Hours[0].Nations[2].Runs[5].Start
		exact := func(n int, from Stamp) Ask {
			return order(n, Request{ID: r.id("o"), Satellite: &s, NotBefore: from, NotAfter: from + 30, Duration: 30, Energy: 1500, Storage: 150, Acknowledge: "in_turn"})
		}
		r.spawn(&r.desks, func() { r.send(exact(1, block+20), i) })
		wait := 0.05 + r.some(0.1)
		if i%4 == 3 {
			wait = 1
		}
		sleep(r.ctx, wait)
		r.send(exact(2, block-20).tagged(fmt.Sprintf("after %.2f s", wait)), i)
	}
}
