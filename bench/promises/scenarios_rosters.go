package main

import (
	"encoding/base64"
	"fmt"
	"os"
	"slices"
)

// command runs one of the runbook's commands as a nation, and returns what it prints.
func (r *Play) command(nation int, args ...string) []byte {
	return r.boreal(append(args, r.as(nation)...)...)
}

// as gives the flags with which a command acts as a nation.
func (r *Play) as(nation int) []string {
	return []string{"--charter", r.path("charter.yaml"), "--nation", fmt.Sprint(nation), "--token", r.token(nation)}
}

func encoded(key []byte) string { return base64.StdEncoding.EncodeToString(key) }

func (r *Play) roster(nation int, args ...string) {
	r.command(nation, append([]string{"roster"}, args...)...)
}

// newKeyFor returns a new public key, with whose private half the process next starts.
func (r *Play) newKeyFor(p Proc) string {
	pr, file := r.procs[p], fmt.Sprint(p, "-", r.now())
	pr.mu.Lock()
	defer pr.mu.Unlock()
	pr.args[slices.Index(pr.args, "--key")+1] = r.path("mandates", file)
	return encoded(r.makeKey(file))
}

// replace follows the runbook for a stolen key. The old process runs on for three seconds, and counts as down meanwhile.
func (r *Play) replace(nation int, p Proc, how string, more ...string) {
	shutOut := r.note(Fault{Do: "kill", Proc: p, From: r.now(), To: forever})
	r.roster(nation, append([]string{"change-" + p.Kind, fmt.Sprint(p.Index), "--key", r.newKeyFor(p)}, more...)...)
	replaced := r.strike(hit("replaced", p))
	sleep(r.ctx, 3)
	replaced()
	r.roster(nation, "save", r.path("charter.yaml"))
	check(os.WriteFile(r.path(fmt.Sprint(p, ".yaml")), must(os.ReadFile(r.path("charter.yaml"))), 0o600))
	r.strike(hit(how, p))()
	r.mu.Lock()
	defer r.mu.Unlock()
	shutOut.To = r.now()
}

// rosters has nation 1 replace every machine while it is cut off, so that no partner then knows any of its keys.
// A partner's replica comes back with an empty disk and the founding charter.
func rosters(r *Play) {
	r.load(0, 50, spread(60))
	r.fault(4, 30, cut(1))
	r.fault(42, 1, hit("wipe", replica(0, 1)))
	r.at(8, func() { r.replace(2, station(2), "kill") })
	r.until(6)
	r.replace(1, replica(1, 0), "wipe", "--address", r.unused["replica"])
	for i := 1; i < replicas; i++ {
		sleep(r.ctx, 5)
		r.replace(1, replica(1, i), "wipe")
	}
	r.until(48)
	r.roster(1, "heard")
}

// newStation has nation 1 remove a station and add another while it is cut off.
func newStation(r *Play) {
	r.load(0, 36, spread(60))
	r.fault(4, 14, cut(1))
	r.until(6)
	r.note(Fault{Do: "kill", Proc: station(1), From: r.now(), To: forever})
	r.roster(1, "remove-station", "1")
	r.down(station(1))
	r.roster(1, "add-station", "Vardo", "--lon", "31.1", "--lat", "70.4", "--address", r.unused["station"], "--key", r.newKeyFor(station(1)))
	r.roster(1, "save", r.path("charter.yaml"))
	r.procs[station(1)].args[2] = "Vardo" // its machine serves the new one
	r.up(station(1))
	r.until(30)
	r.roster(1, "heard")
}

// checkShutOut: from a second after its key was replaced, a replica that still runs on the old one is given no order and no read of the ledger.
func checkShutOut(f *Facts, v *Finding) {
	for _, x := range f.Faults {
		if x.Do != "replaced" {
			continue
		}
		for _, c := range slices.Concat(f.ByOp["order"], f.ByOp["batch"], f.ByOp["get"], f.ByOp["cancel"]) {
			if x.Proc == replica(c.Nation, c.Replica) && c.Sent > x.From+1 && c.Sent < x.To {
				v.expect(!c.ok() && c.Status != 409 || c.Got > x.To, "%v was served, %.1f s after that replica's key was replaced", c, c.Sent-x.From)
			}
		}
	}
}

var rosterPlants = []Plant{
	{"shut_out", "a replica serves on with a replaced key", func(f *Facts) { f.blame(Fault{Do: "replaced", Proc: replica(0, 0), From: 10, To: 20}) }},
}
