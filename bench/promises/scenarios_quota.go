package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"sync"
)

// The scenarios of quota, mandates, old disks and floods.

// drain has nation 0 order all the energy of every imager, hour by hour, through the public API alone.
// Nation 1 is then cut off, and tries one typical order on each imager in each hour. Last it orders its whole share of two hours.
func drain(r *Play) {
	const hours = 14
	r.load(0, 6, spread(10))
	first := r.clock().Hour() + 4*hour
	each := func(do func(s int, h Stamp)) {
		var group sync.WaitGroup
		for s := range r.imagers() {
			r.spawn(&group, func() {
				for h := first; h < first+hours*hour; h += hour {
					do(s, h)
				}
			})
		}
		group.Wait()
	}
	inHour := func(s int, h Stamp, energy, storage int64) Request {
		return Request{ID: r.id("o"), Satellite: &s, NotBefore: h, NotAfter: h + hour, Duration: 5, Energy: energy, Storage: storage, Acknowledge: "in_turn"}
	}
	for i, energy := range []int64{126000, 63000, 31500, 15750, 7750, 4000, 2000, 1000, 1000} {
		r.until(1 + 1.5*float64(i))
		each(func(s int, h Stamp) {
			req := inHour(s, h, energy, 10)
			req.IfShort = "queue"
			r.send(order(0, req), s)
		})
	}
	r.until(30)
	heal := r.strike(cut(1))
	sleep(r.ctx, 5)
	each(func(s int, h Stamp) { r.send(order(1, inHour(s, h, 1000, 500)), s) })
	for _, h := range []Stamp{first + hour, first + 10*hour} {
		reqs := make([]Request, 90*r.imagers())
		for i := range reqs {
			reqs[i] = inHour(i%r.imagers(), h, 1000, 500)
		}
		r.send(batch(1, reqs).tagged("floor"), 0)
	}
	sleep(r.ctx, 1)
	heal()
}

// revokeWithDeeds cuts off nations 3 and 4 together. Nation 4 makes gifts to 3, which has barred it, and the rest then revoke 4.
func revokeWithDeeds(r *Play) {
	r.insist(Ask{Op: "set_policy", Nation: 3, Method: "PUT", Path: "/v1/policy", Body: Policy{Partners: []int{4}}}, 0)
	r.load(0, 44, spread(40))
	r.load(0, 12, only(everyday(25), 0, 3))
	gift := func(to, s int, h Stamp, seconds int64, tag string) {
		r.insist(post("gift", 4, "/v1/deeds", Gift{r.id("gift"), to, s, h, Amounts{seconds, 1000 + r.ids.Load(), 500}}).tagged(tag), s)
	}
	r.at(9, func() { // these are on their way as the cut falls
		for s := 0; r.now() < r.begun+10.5 && sleep(r.ctx, 0.02); s++ {
			gift(s%3, s%r.imagers(), r.clock()+Stamp(2+s/10%2)*hour, 11, "")
		}
	})
	r.until(10)
	heal := r.strike(cut(3, 4))
	r.until(15)
	h := r.clock().Hour() + 3*hour
	for s := 2; s < r.imagers(); s++ {
		gift(3, s, h, 500, "unwitnessed")
	}
	sleep(r.ctx, 1)
	var reqs []Request // these would fit the charter share of nation 3
	for i := range 80 {
		reqs = append(reqs, Request{ID: r.id("o"), Satellite: new(2 + i%8), NotBefore: h + Stamp(r.random.IntN(3000)), NotAfter: h + hour,
			Duration: 5, Energy: 500, Storage: 250, Acknowledge: "in_turn"})
	}
	r.send(batch(3, reqs), 0)
	reinstate := r.revoke(4, 0, 1, 2)
	sleep(r.ctx, 6)
	heal()
	sleep(r.ctx, 16)
	r.eachNation(func(n int) { r.insist(get("deeds", n, "/v1/deeds?limit=20000").tagged("while revoked"), n) })
	reinstate()
}

func away(r *Play) {
	const back = 64 // six hours after the cut
	r.load(0, back+14, only(everyday(50), 0, 0, 1, 2, 3, 4))
	for _, n := range []int{5, 6} {
		r.load(0, 4, only(spread(10), n))
		r.load(4, back, Mix{Rate: 100, Nations: []int{n}, InTurn: 0.5, Ahead: 2 * hour, Small: true, Plain: true})
		r.load(back, back+14, only(spread(15), n))
		r.fault(4, back-4, cut(n))
	}
	r.until(back - 10)
	reinstate := r.revoke(6, 0, 1, 2, 3)
	r.until(back + 12)
	reinstate()
}

func secondRestart(r *Play) {
	r.load(0, 54, spread(50))
	first := replica(0, r.random.IntN(replicas))
	second, third := sibling(first, 1), sibling(first, 2)
	restart := r.strike(hit("kill", second))
	r.copyDisk(second)
	restart()
	r.until(5)
	revive := r.strike(hit("kill", first))
	r.until(25) // the documents give the other two 20 s to pair up
	r.strike(hit("kill", second))()
	r.until(33)
	restart = r.strike(hit("kill", second))
	r.strike(hit("kill", third))()
	restart()
	r.until(42)
	r.strike(hit("rollback", second))()
	r.until(51)
	revive()
}

// earlyRestart crashes a second replica before the survivors have paired up. It can't tell its disk from an old one,
// so it must wait, and say why. The runbook then has the first replica started with an empty disk.
func earlyRestart(r *Play) {
	r.load(0, 44, spread(50))
	r.until(5)
	dead := replica(0, r.random.IntN(replicas))
	replace := r.strike(hit("wipe", dead))
	r.until(8)
	r.strike(hit("kill", sibling(dead, 1)))()
	waited := r.strike(hit("unpaired", sibling(dead, 1)))
	r.until(26)
	replace()
	waited()
}

func cleanRestart(r *Play) {
	r.load(0, 36, spread(50))
	r.until(5)
	first := replica(0, r.random.IntN(replicas))
	revive := r.strike(hit("kill", first))
	for i := 1; i < replicas; i++ {
		r.until(float64(8 * i))
		r.strike(hit("stop", sibling(first, i)))()
	}
	r.until(33)
	revive()
}

// oldBackup restores nation 0 from a backup as docs/deploy.md says, and later puts its newer disks back as the runbook says.
// The disks of nation 1 all roll back while it is cut off, after it has given quota to nation 2.
func oldBackup(r *Play) {
	m := spread(70)
	m.Ahead, r.halts = 2*hour, true
	r.load(0, 42, m)
	swap := func(n int, since float64, change func(p Proc)) {
		r.note(Fault{Do: "old_ledger", Nations: []int{n}, Since: since, From: r.now(), To: r.now()})
		var undo []func(...string)
		for i := range replicas {
			undo = append(undo, r.strike(hit("kill", replica(n, i))))
		}
		for i := range replicas {
			change(replica(n, i))
		}
		for _, u := range undo {
			u()
		}
	}
	r.at(6, func() {
		c := r.insist(get("backup", 0, "/v1/backup"), 0)
		check(os.WriteFile(r.path("backup"), c.Answer, 0o600))
		r.until(14)
		swap(0, c.Sent, func(p Proc) {
			if check(os.Rename(r.disk(p), r.disk(p)+".newer")); p.Index == 0 {
				r.boreal("restore", r.path("backup"), "--data", r.disk(p), "--keep-token-file", r.path("token-0"))
				r.note(Fault{Do: "restored", Nations: []int{0}, From: r.now(), To: r.now()})
			}
		})
		r.insist(get("orders", 0, "/v1/orders?limit=20000").tagged("restored"), 0)
		r.until(30)
		swap(0, c.Sent, func(p Proc) { check(os.RemoveAll(r.disk(p))); check(os.Rename(r.disk(p)+".newer", r.disk(p))) })
		r.note(Fault{Do: "newer_disks", Nations: []int{0}, From: r.now(), To: r.now()})
	})
	r.until(6)
	since := r.now()
	for i := range replicas {
		r.copyDisk(replica(1, i))
	}
	h := r.clock().Hour() + 3*hour
	fill := func(n int) {
		var reqs []Request
		for range 60 {
			reqs = append(reqs, Request{ID: r.id("o"), Satellite: new(3), NotBefore: h + 3000, NotAfter: h + hour,
				Duration: 5, Energy: 100, Storage: 10, Acknowledge: "in_turn"})
		}
		r.send(batch(n, reqs), 0)
	}
	r.insist(post("gift", 1, "/v1/deeds", Gift{r.id("gift"), 2, 3, h, Amounts{Seconds: 500}}), 0)
	r.until(9)
	fill(2)
	r.fault(13, 12, cut(1))
	r.until(14)
	swap(1, since, func(p Proc) { check(os.RemoveAll(r.disk(p))); check(os.Rename(r.disk(p)+".old", r.disk(p))) })
	fill(1)
}

func killAll(r *Play) {
	r.administer()
	r.load(0, 42, everyday(50))
	r.load(0, 42, spread(60))
	for _, t := range []float64{7, 21, 36} {
		r.until(t + r.some(3))
		from, all := r.now(), r.all()
		r.down(all...)
		sleep(r.ctx, r.some(1.5))
		for _, p := range all {
			r.up(p)
			r.note(Fault{Do: "kill", Proc: p, From: from, To: r.now()})
		}
	}
}

var wouldFit = regexp.MustCompile(`would fit with not_after at (\S+) or later`)

// exactWindows asks for seconds that hardly anybody else wants, and follows the advice of each refusal.
func exactWindows(r *Play) {
	r.until(1)
	m := Mix{Exact: 1, Ahead: 10 * hour}
	for t := 1.0; t < 30; t += r.random.ExpFloat64() / 20 {
		r.until(t)
		n, req := r.random.IntN(r.Nations), r.request(m, r.random)
		r.spawn(&r.desks, func() {
			c := r.send(order(n, req), n)
			if advice := wouldFit.FindSubmatch(c.Answer); advice != nil {
				req.ID, req.NotAfter = req.ID+"-advised", as[Stamp](fmt.Appendf(nil, "%q", advice[1]), nil)
				r.send(order(n, req).tagged("advised"), n)
			}
		})
	}
}

// flood sends a nation more than it takes, in waves, and strikes the leader in each. Two waves go to one follower, and two
// fill every replica with bulky batches. Each order is sent once, so that whatever got a 429 must not exist afterwards.
func flood(r *Play) {
	r.load(0, 30, only(spread(20), 1, 2))
	r.until(2)
	undo := r.strike(Fault{Do: "flood"})
	for wave, do := range []string{"pause", "kill", "pause", "kill"} {
		var senders sync.WaitGroup
		singles, batches, note := 11000, 36, ""
		if wave >= 2 {
			singles, batches, note = 3000, 96, strings.Repeat("n", 512)
		}
		next := func(dice *rand.Rand) Request {
			req := r.request(Mix{InTurn: 1, Ahead: 60 * hour, Small: true}, dice)
			req.Note = note
			return req
		}
		t, follower := r.now()-r.begun, sibling(r.leader(0), 1).Index
		for i := range batches + singles {
			r.spawn(&senders, func() {
				dice, at := r.dice(wave, i), follower+i*(wave/2)
				if i < batches {
					reqs := make([]Request, 1000)
					for j := range reqs {
						reqs[j] = next(dice)
					}
					r.once(batch(0, reqs).within(20), at)
				}
				for tries := 0; tries < 6 && r.now() < r.begun+t+4; tries++ {
					if !r.once(order(0, next(dice)).within(20), at).firm() {
						sleep(r.ctx, 0.3*dice.Float64())
					}
				}
			})
		}
		r.fault(t+0.8+r.some(1), 1+r.some(1.5), hit(do, replica(0, leader)))
		senders.Wait()
		r.until(max(t+7, r.now()-r.begun+2))
	}
	undo()
}

// overload is a crisis with ten times the brief's orders. Most of those are refused, so batches of small ones make the backlog.
func overload(r *Play) {
	undo := r.strike(Fault{Do: "flood"})
	r.load(0, 46, Mix{Rate: 3000, Hot: 12, InTurn: 0.4, Queue: 0.02, Ahead: hour, Plain: true})
	r.load(0, 46, Mix{Rate: 400, Batch: 1, InTurn: 1, Ahead: 6 * hour, Small: true, Plain: true})
	r.fault(2, 30, cut(6))
	r.until(46)
	undo()
}
