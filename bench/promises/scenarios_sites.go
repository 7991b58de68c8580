package main

// The scenarios of sites that must not go on, of keepers that fail, and of losses that only a new life mends.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// attempt runs a command of nation 0's operator, who has all its keys, and keeps what it prints. It may be refused.
func (r *Play) attempt(args ...string) {
	output, err := exec.Command(r.binary, slices.Concat(args, r.as(0), []string{"--keys", r.work, "--timeout", "1500ms"})...).CombinedOutput()
	log := must(os.OpenFile(filepath.Join(r.logs, "operator.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer log.Close()
	fmt.Fprintf(log, "%.2f s: %v: %v\n%s\n", r.now(), args, err, output)
}

// spareStation gives a station of nation 0 that is no keeper.
func (r *Play) spareStation(keepers []Proc) Proc {
	i := 0
	for slices.Contains(keepers, station(i)) {
		i += r.Nations
	}
	return station(i)
}

// shakeOff gives every command by which a centre might be rid of its keepers, and sees that it confirms nothing all the same.
func (r *Play) shakeOff(keepers []Proc) {
	defer r.during("fenced")()
	r.attempt("keepers", "alone", "centre")
	r.attempt("keepers", "choose", fmt.Sprint(r.spareStation(keepers).Index))
	for _, p := range keepers {
		r.attempt("roster", "remove-station", fmt.Sprint(p.Index))
	}
	sleep(r.ctx, 2)
}

// stubbornSite recovers a nation during a cut, while its replicas still serve. Their operator tries to go on, and does so
// again on disks that never heard of the recovery, while the keepers that could tell them are down.
func stubbornSite(r *Play) {
	r.hungry(64)
	r.fault(8, 50, cut(0))
	r.until(9)
	keepers := r.keepersWithLog()
	back := r.away()
	r.copyDisks()
	r.mustRebuild()
	r.shakeOff(keepers)
	r.swapDisks(".former", ".new", func() {})
	back()
	sleep(r.ctx, 6)
	defer r.away()()
	var starts []func(...string)
	r.swapDisks(".new", ".old", func() {
		for _, p := range keepers {
			starts = append(starts, r.strike(hit("kill", p)))
		}
	})
	sleep(r.ctx, 3)
	r.shakeOff(keepers)
	r.swapDisks(".old", ".new", func() {
		for _, start := range starts {
			start()
		}
	})
}

func (r *Play) copyDisks() {
	for i := range replicas {
		r.copyDisk(replica(0, i))
	}
}

// oldDisks puts all replicas back on earlier disks during a cut, and tells them nothing. The nation is then recovered.
func oldDisks(r *Play) {
	r.hungry(48)
	r.until(6)
	r.keepersWithLog()
	r.copyDisks()
	r.fault(10, 32, cut(0))
	r.until(14 + r.some(3))
	defer r.away()()
	var caughtUp func()
	r.swapDisks(".lost", ".old", func() { caughtUp = r.during("fenced") })
	sleep(r.ctx, 8)
	r.swapDisks(".lost", ".new", func() { caughtUp(); r.mustRebuild() })
}

// keeperFaults strikes two of nation 0's five keepers at a time, in each way, while a desk sends easy orders and reads them.
func keeperFaults(r *Play) {
	r.load(0, 56, spread(40))
	r.until(4)
	r.spawn(&r.desks, func() {
		for dice := r.dice(steady); sleep(r.calm, 0.1*dice.Float64()); {
			own := rand.New(rand.NewPCG(dice.Uint64(), 0))
			r.spawn(&r.desks, func() { r.steadyDesk(own) })
		}
	})
	for i, do := range []string{"kill", "slow", "wipe", "pause", "rollback"} {
		keepers := r.keepersWithLog()
		r.random.Shuffle(len(keepers), func(a, b int) { keepers[a], keepers[b] = keepers[b], keepers[a] })
		for _, p := range keepers[:2] {
			if do == "rollback" {
				r.copyDisk(p)
			}
			if t := r.now() - r.begun + 2; do == "slow" {
				r.slow(t, 6, p)
			} else {
				r.fault(t, 0.5+r.some(6), hit(do, p))
			}
		}
		r.until(max(16+10*float64(i), r.now()-r.begun+10))
	}
}

// steadyDesk orders two seconds of a day that nobody else wants, once, and reads the order at another replica.
func (r *Play) steadyDesk(dice *rand.Rand) {
	from, at := r.clock()+Stamp(12+dice.IntN(12))*hour, dice.IntN(replicas)
	req := Request{ID: r.id("o"), Satellite: new(dice.IntN(r.imagers())), NotBefore: from, NotAfter: from + 12*hour,
		Duration: 2, Energy: 400, Storage: 200, Acknowledge: "in_turn"}
	if r.once(order(0, req).tagged(steady), at).ok() {
		r.once(get("get", 0, "/v1/orders/"+req.ID).tagged(steady), at+1)
	}
}

// slow has a process run for only a moment in every second.
func (r *Play) slow(t, seconds float64, p Proc) {
	for i := range int(seconds) {
		r.fault(t+float64(i), 0.9, hit("pause", p))
	}
}

// loseForGood kills stations that never return.
func (r *Play) loseForGood(stations []Proc) {
	for _, p := range stations {
		r.note(Fault{Do: "kill", Proc: p, From: r.now(), To: forever})
	}
	r.down(stations...)
}

// appeal has a nation lose most of its keepers. Its operator can't be rid of them alone, and appeals to the partners.
func appeal(r *Play) {
	r.hungry(44)
	r.until(10 + r.some(3))
	keepers := r.keepersWithLog()
	defer r.away()()
	r.loseForGood(keepers[:2])
	r.shakeOff(keepers)
	defer r.during("remedy")()
	key := r.makeKey("appeal.key")
	motion := as[struct{ Reason string }](r.command(0, "keepers", "appeal", fmt.Sprint(keepers[2].Index), fmt.Sprint(r.spareStation(keepers).Index),
		"--key", encoded(key), "--json"), nil)
	r.carry(map[string]any{"kind": "grant", "nation": 0, "mandate": 2, "key": key, "reason": motion.Reason}, 1, 2)
}

// allLost has a nation lose most of its keepers, and then every replica's disk. The station that is left has all that was confirmed.
func allLost(r *Play) {
	r.load(0, 56, spread(60))
	r.until(12)
	lost := r.keepersWithLog()[:2]
	back := r.away()
	r.loseForGood(lost)
	sleep(r.ctx, 2)
	if _, err := r.rebuild(60); err == nil {
		panic("a nation was recovered from a minority of its keepers")
	}
	r.loseDisks(0, "node", "found")
	sleep(r.ctx, 4)
	key := r.makeKey("life.key")
	r.command(0, "recover", r.path("mandates", "life.key"), "--accept-loss", "--keys", r.work)
	r.grantNewLife(key, 2, 3, 4)
	sleep(r.ctx, 4)
	for _, p := range lost {
		r.roster(0, "remove-station", fmt.Sprint(p.Index), "--keys", r.work)
	}
	back()
}

// stolenKey follows the runbook for the theft of a nation's key: a revocation, and a new life on clean machines.
func stolenKey(r *Play) {
	r.load(0, 48, spread(60))
	r.until(12)
	defer r.strike(Fault{Do: "revoke", Nations: []int{0}})()
	r.rule("revoke", 0, 1, 2, 3, 4)
	sleep(r.ctx, 3)
	r.loseDisks(0, "node", "found")
	r.beginNewLife(2, 3, 4)
}

// recoveredLife recovers a nation, loses its disks again for a new life, and then recovers that.
func recoveredLife(r *Play) {
	r.load(0, 66, spread(50))
	r.until(8)
	r.keepersWithLog()
	r.loseAndRecover()
	r.until(24)
	r.loseDisks(0, "node", "found")
	r.beginNewLife([]int{1, 2, 3}[:r.Nations/2+1]...)
	r.until(32)
	r.keepersWithLog()
	r.loseAndRecover()
}
