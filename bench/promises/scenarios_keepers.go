package main

// A recovery must lose nothing, so the record calls these faults plain kills, and no check excuses them as an old ledger.

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"
)

type keepersStatus struct {
	Keepers struct {
		Logged, Changing bool
		Stations         []struct {
			Station int
			Role    string
		}
	}
}

// keepersWithLog waits until nation 0's status says that it could be recovered, and returns its keepers.
func (r *Play) keepersWithLog() (keepers []Proc) {
	for end := r.now() + 40; r.now() < end && sleep(r.ctx, 0.2); {
		status := as[keepersStatus](r.insist(get("status", 0, "/v1/status"), 0).Answer, nil).Keepers
		if !status.Logged || status.Changing {
			continue
		}
		for _, s := range status.Stations {
			if s.Role == "keeper" {
				keepers = append(keepers, station(s.Station))
			}
		}
		return keepers
	}
	panic("the keepers never had the log")
}

// rebuild runs `node recover` into a folder beside replica 0's own, and kills it after some seconds.
func (r *Play) rebuild(seconds float64) (output []byte, err error) {
	p := replica(0, 0)
	args := slices.Insert(slices.Clone(r.procs[p].args), 1, "recover")
	args[slices.Index(args, "--data")+1] = r.disk(p) + ".new"
	ctx, cancel := context.WithTimeout(r.ctx, time.Duration(seconds*float64(time.Second)))
	defer cancel()
	return exec.CommandContext(ctx, r.binary, args...).CombinedOutput()
}

func (r *Play) mustRebuild() {
	defer r.during("remedy")()
	if output, err := r.rebuild(60); err != nil {
		panic(fmt.Sprintf("the recovery failed: %v: %s", err, output))
	}
}

// away notes that nation 0's replicas count as down, until they are back.
func (r *Play) away() (back func()) {
	return r.noteUntil(hit("kill", replica(0, 0)), hit("kill", replica(0, 1)), hit("kill", replica(0, 2)))
}

// during notes a state of nation 0, until it ends.
func (r *Play) during(state string) (end func()) {
	return r.noteUntil(Fault{Do: state, Nations: []int{0}})
}

func (r *Play) noteUntil(faults ...Fault) (end func()) {
	var noted []*Fault
	for _, f := range faults {
		f.From, f.To = r.now(), forever
		noted = append(noted, r.note(f))
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, f := range noted {
			f.To = r.now()
		}
	}
}

// swapDisks kills nation 0's replicas, does something, and starts them on the folders that have a suffix. Their own get another.
func (r *Play) swapDisks(out, in string, meanwhile func()) {
	site := []Proc{replica(0, 0), replica(0, 1), replica(0, 2)}
	defer r.away()()
	r.down(site...)
	meanwhile()
	for _, p := range site {
		check(os.RemoveAll(r.disk(p) + out))
		check(os.Rename(r.disk(p), r.disk(p)+out))
		if err := os.Rename(r.disk(p)+in, r.disk(p)); !os.IsNotExist(err) {
			check(err)
		}
		r.up(p)
	}
}

// loseAndRecover loses all of nation 0's disks, and follows docs/runbook.md#a-recovery.
func (r *Play) loseAndRecover() { r.swapDisks(".lost", ".new", r.mustRebuild) }

// hungry has nation 0 borrow, and run campaigns and make tokens, beside its partners' work.
func (r *Play) hungry(seconds float64) {
	r.administer()
	r.load(0, seconds, spread(30))
	r.load(0, seconds, only(everyday(20), 0))
	for i := range 12 {
		r.at(1+(seconds-10)*float64(i)/12, func() { r.spawn(&r.desks, func() { r.runCampaign(0, r.dice("campaign", i)) }) })
	}
	r.keepTokens()
}

// keepTokens has nation 0 make two tokens and revoke one, and uses both throughout.
func (r *Play) keepTokens() {
	for _, revoked := range []bool{false, true} {
		token := as[Token](r.insist(post("make_token", 0, "/v1/tokens", Token{Name: r.id("token"), Role: "read"}), 0).Answer, nil)
		if revoked {
			r.revokeToken(0, token, 0)
		}
		r.spawn(&r.observers, func() {
			for i := 0; sleep(r.hurry, 0.5); i++ {
				r.once(get("policy", 0, "/v1/policy").with(token), i)
			}
		})
	}
}

// recoveryAlone loses the disks during a cut, and again once that is over.
func recoveryAlone(r *Play) {
	r.hungry(56)
	r.fault(8, 22, cut(0))
	r.until(10 + r.some(3))
	r.keepersWithLog()
	r.loseAndRecover()
	r.until(36 + r.some(3))
	r.keepersWithLog()
	r.loseAndRecover()
}

// oldSite recovers a nation whose replicas still serve, and later brings those back for a while.
func oldSite(r *Play) {
	r.hungry(48)
	r.until(10 + r.some(3))
	r.keepersWithLog()
	back := r.away()
	r.mustRebuild()
	r.swapDisks(".former", ".new", func() {})
	back()
	sleep(r.ctx, 3+r.some(6))
	back = r.away()
	r.swapDisks(".new", ".former", func() {})
	replaced := r.during("fenced")
	sleep(r.ctx, 6)
	replaced()
	r.swapDisks(".former", ".new", func() {})
	back()
}

// troubledRecovery harms a keeper as the disks are lost, and then kills the recovery, and all the keepers, in its midst.
func troubledRecovery(r *Play) {
	r.hungry(48)
	r.until(8)
	keepers := r.keepersWithLog()
	harmed := keepers[r.random.IntN(len(keepers))]
	r.copyDisk(harmed)
	r.until(12 + r.some(3))
	do := []string{"kill", "pause", "wipe", "rollback", "corrupt"}[r.seed%5]
	undo := r.strike(hit(do, harmed))
	if do == "kill" || do == "pause" {
		defer undo()
	} else {
		undo()
	}
	sleep(r.ctx, r.some(1)*r.some(8))
	r.swapDisks(".lost", ".new", func() {
		r.rebuild(r.some(0.5))
		for _, p := range keepers {
			if p != harmed {
				r.fault(r.now()-r.begun+r.some(0.5), 0.1, hit("kill", p))
			}
		}
		r.rebuild(1 + r.some(4))
		sleep(r.ctx, 1)
		r.mustRebuild()
	})
}

// recoveryAmidChanges loses the disks just after a change of key, and again in the midst of a change of keepers.
func recoveryAmidChanges(r *Play) {
	r.hungry(56)
	r.until(8)
	r.keepersWithLog()
	r.carry(map[string]any{"kind": "grant", "nation": 0, "mandate": 2, "key": r.makeKey("second.key")}, 0, 1, 2)
	sleep(r.ctx, r.some(2))
	r.loseAndRecover()
	r.until(30)
	keepers, next := r.keepersWithLog(), []string{"keepers", "choose"}
	for i := 0; i < r.Stations; i += r.Nations {
		if station(i) != keepers[0] && station(i) != keepers[1] {
			next = append(next, fmt.Sprint(i))
		}
	}
	r.command(0, next...)
	sleep(r.ctx, r.some(4))
	r.loseAndRecover()
}

// recoveredThrice recovers each replica by itself, as an operator might who has not read the steps.
func recoveredThrice(r *Play) {
	r.hungry(44)
	r.until(8)
	r.keepersWithLog()
	r.swapDisks(".lost", ".new", func() {
		for i := replicas - 1; i >= 0; i-- {
			if r.mustRebuild(); i > 0 {
				check(os.Rename(r.disk(replica(0, 0))+".new", r.disk(replica(0, i))+".new"))
			}
		}
	})
}

// centreAlone has a nation choose its centre, and remove most of its keepers during a cut. Those then return, and must serve no recovery.
func centreAlone(r *Play) {
	r.load(0, 36, spread(40))
	r.until(8)
	lost := r.keepersWithLog()[:2]
	r.command(0, "keepers", "alone", "centre")
	r.fault(10, 14, cut(0))
	r.until(12)
	back := r.away()
	r.loseForGood(lost)
	sleep(r.ctx, 5)
	removed := r.during("remedy")
	for _, p := range lost {
		r.roster(0, "remove-station", fmt.Sprint(p.Index))
	}
	removed()
	back()
	for _, p := range lost {
		r.up(p)
	}
	if _, err := r.rebuild(60); err == nil {
		panic("the keepers went on beside their centre")
	}
}
