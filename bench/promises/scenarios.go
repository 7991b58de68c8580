package main

import (
	"math/rand/v2"
	"slices"
	"sync"
)

// Scenario is a story of load and faults. Its script counts wall seconds; at 240 times real speed, an hour is 15 of them.
type Scenario struct {
	Name, About string
	Accord      Size
	Terms       Terms
	Cores       int     // how many it should have to itself; with 8 it runs alone
	Drain       float64 // seconds from the script's end to the final reading
	Relays      bool    // siblings talk through the checker, so that one can be isolated
	Heavy       bool    // too many orders for watches, histories and every replica's list of partners' orders
	Script      func(*Play)
}

var (
	three = Size{Nations: 3, Stations: 12, Satellites: 12, Speed: 240}
	five  = Size{Nations: 5, Stations: 15, Satellites: 12, Speed: 240}
	seven = Size{Nations: 7, Stations: 14, Satellites: 18, Speed: 240}
	full  = Size{Nations: 7, Stations: 60, Satellites: 240, Speed: 60}
)

var scenarios = []Scenario{
	{Name: "away", About: "two nations are away six hours with 5,000 orders each, and one is revoked meanwhile",
		Accord: Size{7, 14, 24, 360}, Cores: 7, Drain: 22, Script: away},
	{Name: "chaos", About: "every kind of fault that the documents say is survived, at random and overlapping",
		Accord: five, Cores: 6, Drain: 32, Relays: true, Script: chaos},
	{Name: "disaster", About: "in a crisis a nation loses every disk and comes back, stolen keys are replaced, and one of a pair crashes",
		Accord: seven, Cores: 7, Drain: 28, Script: disaster},
	{Name: "crisis", About: "no fault: a hungry nation, hot satellites, and every kind of request",
		Accord: seven, Cores: 7, Drain: 28, Script: crisis},
	{Name: "mid-loan", About: "borrowers, lenders and witnesses are cut off, killed, paused or emptied in the midst of loans",
		Accord: seven, Cores: 6, Drain: 28, Script: midLoan},
	{Name: "lost-lender", About: "a nation loses every disk in the midst of lending and borrowing, and begins a new life",
		Accord: seven, Cores: 6, Drain: 28, Script: lostLender},
	{Name: "images", About: "optical and radar images by day and night, with limits, while a nation is cut off and a leader dies",
		Accord: Size{5, 15, 24, 240}, Terms: Terms{Fleet: "physical"}, Cores: 6, Drain: 28, Script: images},
	{Name: "stale-epoch", About: "a cut-off nation and its stations forget a gift, and send up commands for those seconds",
		Accord: three, Cores: 3, Drain: 14, Script: staleEpoch},
	{Name: "silences", About: "seven nations want exact windows, while nations, single links and stations fall silent",
		Accord: seven, Cores: 6, Drain: 14, Script: silences},
	{Name: "flight", About: "satellites and stations are closed, and elements published, through a cut and the deaths of leaders",
		Accord: three, Cores: 3, Drain: 28, Script: flight},
	{Name: "slow-clocks", About: "two replicas' clocks fall behind one after the other, and satellites lose their disks",
		Accord: three, Cores: 3, Drain: 32, Script: func(r *Play) { slowClocks(r, false) }},
	{Name: "slow-stations", About: "the same, and the stations restart with slow clocks too",
		Accord: three, Cores: 3, Drain: 32, Script: func(r *Play) { slowClocks(r, true) }},
	{Name: "fast-clocks", About: "two replicas' clocks are a day ahead, one after the other",
		Accord: three, Cores: 3, Drain: 28, Script: fastClocks},
	{Name: "year-ahead", About: "one clock is a year ahead: a leader's, a restarting replica's, a station's, a satellite's",
		Accord: five, Cores: 5, Drain: 28, Script: yearAhead},
	{Name: "time-server", About: "one bad time server puts all of a nation's replicas a year ahead, for four seconds",
		Accord: three, Cores: 3, Drain: 28, Script: timeServer},
	{Name: "satellite-kills", About: "satellites are killed, with their disks intact",
		Accord: three, Cores: 3, Drain: 32, Script: satelliteKills},
	{Name: "drain", About: "a borrower tries to take all quota, and then a lender is cut off",
		Accord: three, Cores: 3, Drain: 20, Script: drain},
	{Name: "revoke", About: "a nation is revoked with deeds in flight, and gives more that no voter sees",
		Accord: five, Cores: 5, Drain: 32, Script: revokeWithDeeds},
	{Name: "second-restart", About: "one replica is dead while a second crashes, then both, and then one comes back with an old disk",
		Accord: three, Cores: 3, Drain: 28, Script: secondRestart},
	{Name: "early-restart", About: "a second replica crashes before the survivors have paired up; then the first starts with an empty disk",
		Accord: three, Cores: 3, Drain: 28, Script: earlyRestart},
	{Name: "clean-restart", About: "one replica is dead while each of the others is stopped cleanly and started again",
		Accord: three, Cores: 3, Drain: 28, Script: cleanRestart},
	{Name: "old-backup", About: "one nation is restored from an old backup, and another's disks all roll back during a cut",
		Accord: five, Cores: 5, Drain: 28, Script: oldBackup},
	{Name: "new-life", About: "a nation loses every disk and comes back from its copy, beside a pair's crash and a change of key",
		Accord: five, Cores: 5, Drain: 28, Script: newLife},
	{Name: "restored-life", About: "a nation loses every disk during a cut, in a crisis, and comes back from an early backup and its copy",
		Accord: five, Cores: 5, Drain: 28, Script: restoredLife},
	{Name: "recovery", About: "a nation loses every disk during a cut, and again after it, and recovers from its keepers' log",
		Accord: three, Cores: 3, Drain: 32, Script: recoveryAlone},
	{Name: "old-site", About: "a nation is recovered while its replicas still serve, and those later come back",
		Accord: three, Cores: 3, Drain: 32, Script: oldSite},
	{Name: "hard-recovery", About: "a keeper is harmed as every disk is lost, and the recovery and the other keepers are killed",
		Accord: three, Cores: 3, Drain: 32, Script: troubledRecovery},
	{Name: "amid-changes", About: "every disk is lost just after a change of key, and again during a change of keepers",
		Accord: Size{3, 15, 12, 240}, Cores: 3, Drain: 32, Script: recoveryAmidChanges},
	{Name: "recovered-thrice", About: "a nation loses every disk, and each replica is recovered by itself",
		Accord: three, Cores: 3, Drain: 32, Script: recoveredThrice},
	{Name: "centre-alone", About: "a nation that has chosen its centre removes most keepers during a cut, and those serve no recovery",
		Accord: three, Cores: 3, Drain: 32, Script: centreAlone},
	{Name: "stubborn-site", About: "the operator of a site that a recovery has replaced tries every way to go on, during a cut",
		Accord: three, Cores: 3, Drain: 32, Script: stubbornSite},
	{Name: "old-disks", About: "all replicas go back to old disks during a cut, and the nation is then recovered",
		Accord: three, Cores: 3, Drain: 32, Script: oldDisks},
	{Name: "keeper-faults", About: "two keepers of five at a time are dead, slow, emptied, paused or rolled back, and no desk may notice",
		Accord: Size{3, 18, 12, 240}, Cores: 3, Drain: 28, Script: keeperFaults},
	{Name: "appeal", About: "a nation loses most of its keepers, and goes on with others by its partners' vote",
		Accord: three, Cores: 3, Drain: 32, Script: appeal},
	{Name: "all-lost", About: "a nation loses most of its keepers and every disk, and begins a new life",
		Accord: five, Cores: 4, Drain: 28, Script: allLost},
	{Name: "stolen-key", About: "a nation is revoked, and begins a new life on clean machines",
		Accord: five, Cores: 4, Drain: 28, Script: stolenKey},
	{Name: "recovered-life", About: "a nation is recovered, loses its disks again and begins a new life, and is recovered in that",
		Accord: five, Cores: 4, Drain: 32, Script: recoveredLife},
	{Name: "life-of-three", About: "the same among three nations, where the new life leaves its partners too few witnesses",
		Accord: three, Cores: 3, Drain: 32, Script: recoveredLife},
	{Name: "kill-all", About: "every process gets SIGKILL at once, three times",
		Accord: three, Cores: 3, Drain: 32, Script: killAll},
	{Name: "leaders", About: "leaders are killed, paused and isolated from their siblings, under every kind of request",
		Accord: three, Cores: 4, Drain: 28, Relays: true, Script: leaders},
	{Name: "step-downs", About: "a leader loses its majority for a second while it is giving deeds, and is elected again",
		Accord: Size{4, 12, 12, 240}, Cores: 4, Drain: 28, Relays: true, Script: stepDowns},
	{Name: "exact-windows", About: "no fault: exact windows on a nearly empty fleet",
		Accord: seven, Cores: 6, Drain: 12, Script: exactWindows},
	{Name: "one-place", About: "a nation orders one place far more often than a sighting can take, cut off and not",
		Accord: three, Cores: 3, Drain: 14, Script: onePlace},
	{Name: "odd-fields", About: "no fault: orders, gifts and motions with fields in another case, repeated, null or empty",
		Accord: three, Cores: 3, Drain: 14, Script: oddFields},
	{Name: "satellite-clocks", About: "satellites restart with clocks that are behind or ahead, and are then set right",
		Accord: three, Cores: 3, Drain: 28, Script: satelliteClocks},
	{Name: "slow-nation", About: "all of a nation's clocks fall behind, and satellites come back empty and behind too",
		Accord: three, Cores: 3, Drain: 32, Script: slowNation},
	{Name: "deaf-leaders", About: "one leader reaches no foreign station and another no partner, while their siblings reach them all",
		Accord: three, Cores: 3, Drain: 28, Script: deafLeaders},
	{Name: "mixed-disks", About: "disks from before and after a restore run side by side",
		Accord: three, Cores: 3, Drain: 28, Script: mixedDisks},
	{Name: "left-out", About: "orders far ahead that don't say how to acknowledge them, at each door, and then nearer ones",
		Accord: three, Cores: 3, Drain: 14, Script: leftOut},
	{Name: "urgent", About: "urgent orders pass others, sealed and on board too, through a cut, dead leaders and restarts of satellites",
		Accord: three, Cores: 3, Drain: 32, Script: urgentOrders},
	{Name: "changes", About: "orders replace others, in races too, and come in all-or-nothing batches, through the same faults",
		Accord: three, Cores: 3, Drain: 32, Script: changedOrders},
	{Name: "campaigns", About: "areas and repeats are started, sent again and cancelled, through those faults and lost disks",
		Accord: Size{3, 12, 24, 240}, Cores: 4, Drain: 32, Script: campaigns},
	{Name: "bulk", About: "files of orders are sent twice, exported and cancelled, through the same faults",
		Accord: three, Cores: 4, Drain: 28, Script: bulk},
	{Name: "desk-chaos", About: "chaos, with urgent orders, changes, campaigns, files and resumed watches on hot satellites",
		Accord: five, Cores: 6, Drain: 32, Relays: true, Script: deskChaos},
	{Name: "lost-campaigns", About: "a nation loses every disk amid campaigns and a resumed watch, and begins a new life",
		Accord: five, Cores: 5, Drain: 32, Script: lostCampaigns},
	{Name: "last-second", About: "every disk is lost just as a batch is answered; partners want its windows, and its desk sends it again",
		Accord: five, Cores: 5, Drain: 28, Script: lastSecond},
	{Name: "small-shares", About: "shares from 50% to 0.25%: the smallest is cut off and fills its pieces, and another borrows",
		Accord: Size{5, 15, 24, 240}, Terms: Terms{Shares: []int64{200, 120, 76, 3, 1}}, Cores: 4, Drain: 28, Script: smallShares},
	{Name: "named-witnesses", About: "nine nations that have named their witnesses are split along those lists, and then across them",
		Accord: Size{9, 18, 12, 240}, Terms: Terms{Witnesses: nearWitnesses()}, Cores: 7, Drain: 20, Script: namedWitnesses},
	{Name: "cut-short", About: "satellites are killed, paused or emptied in the middle of a long order",
		Accord: three, Cores: 3, Drain: 32, Script: cutShort},
	{Name: "new-key", About: "a nation is revoked and gets a new key, while one partner is away and another hears it only through others",
		Accord: five, Cores: 5, Drain: 28, Script: newKey},
	{Name: "rosters", About: "a nation that is cut off replaces every replica's key and machine, and another a station's key",
		Accord: three, Cores: 3, Drain: 28, Script: rosters},
	{Name: "new-station", About: "a nation that is cut off removes a station and adds another",
		Accord: three, Cores: 3, Drain: 28, Script: newStation},
	{Name: "retire", About: "a busy satellite is retired while a nation is cut off",
		Accord: five, Cores: 5, Drain: 28, Script: retire},
	{Name: "change-key", About: "two nations change their keys with orders open, one of them while too few are in touch to sign that",
		Accord: five, Cores: 5, Drain: 28, Script: changeKey},
	{Name: "full-room", About: "a nation gives one partner scraps until there is no room for more",
		Accord: three, Cores: 4, Drain: 14, Heavy: true, Script: fullRoom},
	{Name: "lone-vote", About: "no fault: one nation of three votes to revoke another, which goes on lending, and a day passes",
		Accord: Size{3, 12, 12, 360}, Cores: 2, Drain: 22, Script: loneVote},
	{Name: "crossed-loans", About: "no fault: a nation needs back part of a loan that it has only just made",
		Accord: three, Cores: 3, Drain: 14, Script: crossedLoans},
	{Name: "splits", About: "seven hungry nations are split five from two, and four from three, while leaders die",
		Accord: seven, Cores: 7, Drain: 28, Script: splits},
	{Name: "chaos-of-three", About: "chaos among three nations, where a deed needs every one of them",
		Accord: three, Cores: 3, Drain: 32, Relays: true, Script: chaosAmongThree},
	{Name: "stale-stop", About: "a replica gets back the disk of an earlier clean stop, beside a sibling that has missed orders",
		Accord: three, Cores: 3, Drain: 28, Script: staleStop},
	{Name: "spent-token", About: "the same, but that sibling alone saw the stop, and has not restarted since",
		Accord: three, Cores: 3, Drain: 28, Script: spentToken},
	{Name: "strangers", About: "callers with no token or key hold 18,400 idle connections, while a replica restarts",
		Accord: three, Cores: 8, Drain: 14, Script: strangers},
	{Name: "flood", About: "a nation is flooded until it says 429, while its leader is paused and killed",
		Accord: Size{3, 12, 48, 60}, Cores: 8, Drain: 14, Heavy: true, Script: flood},
	{Name: "overload", About: "the full Accord at ten times its load, with a nation cut off and back",
		Accord: full, Cores: 8, Drain: 14, Heavy: true, Script: overload},
}

func cut(nations ...int) Fault         { return Fault{Do: "cut", Nations: nations} }
func hit(do string, p Proc) Fault      { return Fault{Do: do, Proc: p} }
func skew(p Proc, by int64) Fault      { return Fault{Do: "skew", Proc: p, By: by} }
func only(m Mix, nations ...int) Mix   { m.Nations = nations; return m }
func sibling(p Proc, steps int) Proc   { return replica(p.Nation, (p.Index+steps)%replicas) }
func (r *Play) some(s float64) float64 { return r.random.Float64() * s }

func crisis(r *Play) {
	r.administer()
	r.load(0, 36, everyday(50))
	r.load(6, 20, only(everyday(40), 0))
	r.load(20, 34, only(everyday(40), 3, 4))
	r.at(5, func() { r.rule("revoke", 6, 1, 0, 2, 3) }) // three of seven are no majority
}

func chaos(r *Play) {
	const end = 55
	r.administer()
	r.load(0, end, everyday(40))
	r.load(0, end, spread(40))
	pick := func(kinds ...string) string { return kinds[r.random.IntN(len(kinds))] }
	strike := func(t, seconds float64, do string, p Proc) {
		if do == "rollback" {
			r.at(t-2-r.some(0.9), func() { r.copyDisk(p) })
		}
		r.fault(t, seconds, Fault{Do: do, Proc: p, By: int64(r.random.IntN(2*hour) - hour)})
	}
	for n := range r.Nations { // one replica of a nation at a time, with time to heal in between
		for t := 4 + r.some(5); t < end-5; t += 11 + r.some(3) {
			do := pick("kill", "pause", "isolate", "wipe", "rollback", "corrupt", "skew")
			p := replica(n, r.random.IntN(replicas))
			if do != "rollback" && r.random.IntN(2) == 0 {
				p.Index = leader
			}
			strike(t, 0.5+r.some(4), do, p)
		}
	}
	for _, i := range r.random.Perm(r.Stations)[:7] {
		strike(4+r.some(end-10), 0.2+r.some(6), pick("kill", "pause", "wipe", "rollback", "corrupt", "skew"), station(i))
	}
	for _, i := range r.random.Perm(r.spare())[:8] {
		strike(12+r.some(end-18), 0.2+r.some(4), pick("kill", "pause", "wipe", "rollback", "corrupt", "skew"), satellite(i))
	}
	for t := 3.0; t < end-14; t += 9 {
		f := Fault{Do: pick("cut", "cut_link", "one_way"), Nations: r.random.Perm(r.Nations)[:2]}
		if f.Do == "cut" {
			f.Nations = f.Nations[:1+r.random.IntN(2)]
		}
		r.fault(t, 4+r.some(10), f)
	}
}

func leaders(r *Play) {
	r.administer()
	r.load(0, 44, everyday(60))
	r.load(0, 44, only(spread(60), 0))
	for n := range r.Nations {
		for i, t := n, 2+r.some(2); t < 40; i, t = i+1, t+6+r.some(1) {
			r.fault(t, 0.4+r.some(3), hit([]string{"kill", "pause", "isolate"}[i%3], replica(n, leader)))
		}
	}
	r.fault(10, 18, Fault{Do: "one_way", Nations: []int{0, 2}})
}

// stepDowns parts a nation's replicas for a second while it is giving deeds, so that its leader steps down and is, most
// often, elected again. After each round the nation makes one more gift. If that doesn't arrive, the nation is left alone
// from then on, for the checks to see whether it is stuck for good.
func stepDowns(r *Play) {
	const end = 40
	r.load(0, end, spread(60))
	give := func(n int, dice *rand.Rand) Ask {
		return post("gift", n, "/v1/deeds", Gift{r.id("gift"), n + 1, dice.IntN(r.imagers()), r.clock() + Stamp(8+dice.IntN(50))*hour,
			Amounts{Energy: 1 + dice.Int64N(900), Storage: 1 + dice.Int64N(900)}})
	}
	round := func(n int, dice *rand.Rand) (arrived bool) {
		var givers sync.WaitGroup
		p, stop := r.leader(n), r.now()+0.1
		for range 4 {
			own := r.dice(dice.Uint64())
			r.spawn(&givers, func() {
				for r.now() < stop && r.once(give(n, own), p.Index).ok() {
				}
			})
		}
		sleep(r.ctx, 0.03+0.05*dice.Float64())
		one, other := r.strike(hit("isolate", sibling(p, 1))), r.strike(hit("isolate", sibling(p, 2)))
		sleep(r.ctx, 1.2)
		one()
		other()
		givers.Wait()
		sleep(r.ctx, 0.5)
		deed := as[Deed](r.insist(give(n, dice), p.Index+1).Answer, nil)
		for limit := r.now() + 8; r.now() < limit && sleep(r.ctx, 0.7); {
			status := as[Status](r.insist(get("status", n+1, "/v1/status"), 0).Answer, nil)
			if slices.ContainsFunc(status.Partners, func(p Partner) bool { return p.Nation == n && p.Feeds.Deeds >= deed.Number }) {
				return true
			}
		}
		return false
	}
	for n := 0; n < r.Nations; n += 2 { // the others stay undisturbed, to take the gifts
		r.at(3, func() {
			for dice := r.dice(n); r.now() < r.begun+end-5 && round(n, dice); {
			}
		})
	}
}

// inTurn gives a replica a wrong clock and kills it. A sibling's clock then goes wrong by as much, so no nation ever has two
// running replicas with wrong clocks. The two are the leader and a follower, a follower and the leader, or both followers.
func (r *Play) inTurn(t float64, by int64, dead, wrong float64) {
	r.until(t)
	for n, steps := range [][2]int{{0, 1}, {1, 0}, {1, 2}} {
		first, second := sibling(r.leader(n), steps[0]), sibling(r.leader(n), steps[1])
		r.fault(t, 2.5, skew(first, by))
		r.fault(t+1.5, dead, hit("kill", first))
		r.fault(t+5, wrong, skew(second, by))
	}
}

func slowClocks(r *Play, stationsToo bool) {
	const behind = -3000
	m := spread(90)
	m.InTurn = 0.8
	r.load(0, 36, m)
	r.inTurn(12, behind, 22, 18)
	for i := range r.Stations {
		if stationsToo {
			r.fault(18, 15, skew(station(i), behind))
			r.fault(18.3, 0.2, hit("kill", station(i)))
		}
	}
	for s := range r.spare() {
		t := 20 + r.some(6)
		r.fault(t, 0.3, hit("wipe", satellite(s)))
		r.fault(t+0.1, 10, skew(satellite(s), behind))
	}
}

func fastClocks(r *Play) {
	r.load(0, 30, spread(60))
	r.inTurn(8, 24*hour, 10, 2.5)
}

const year = 365 * 24 * hour

func timeServer(r *Play) {
	r.load(0, 26, spread(60))
	for i := range replicas {
		r.fault(14, 4, skew(replica(0, i), year))
	}
}

func yearAhead(r *Play) {
	r.load(0, 30, spread(70))
	r.fault(8, 8, skew(replica(0, leader), year))
	r.fault(7, 1, hit("kill", replica(1, 0))) // it starts with that clock, and is then left with one sibling
	r.fault(7.5, 14, skew(replica(1, 0), year))
	r.fault(14, 4, hit("kill", replica(1, 1)))
	r.at(7, func() { // the leader's clock leaps while a follower is dead
		p := r.leader(2)
		r.fault(7, 12, hit("kill", sibling(p, 1)))
		r.fault(11, 4, skew(p, year))
	})
	for i := range replicas { // all restart at once, one with that clock
		r.fault(10, 1, hit("kill", replica(3, i)))
	}
	r.fault(10.5, 8, skew(replica(3, r.random.IntN(replicas)), year))
	r.fault(9, 8, skew(station(4), year))
	r.fault(9, 8, skew(satellite(0), year))
	r.fault(9, 8, skew(satellite(1), year))
	r.fault(10, 0.3, hit("kill", satellite(1)))
}

func satelliteKills(r *Play) {
	m := spread(90)
	m.InTurn = 0.8
	r.load(0, 32, m)
	for _, s := range r.random.Perm(r.spare())[:6] {
		r.fault(16+r.some(10), 1, hit("kill", satellite(s)))
	}
}
