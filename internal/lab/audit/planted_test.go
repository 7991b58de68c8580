package audit

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

func energy(j int64) func(*actor) { return func(a *actor) { a.EnergyJ = j } }

func lostLedger(sc *scene) {
	sc.mirroring(0, 0)
	sc.fault(record.Fault{Do: record.Rollback, Nations: []int{0}, Replicas: []int{0, 1, 2}, DiskFrom: 5 * sec, From: 20 * sec, To: 22 * sec})
}

func bystanderFalls(sc *scene) {
	sc.revoke(1, 10*sec)
	for i := range int64(4) {
		sc.lend(1, 2, sc.dealt(0, 1, 2000+200*i), 1, 0)
		sc.own(2000+200*i, sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
	}
}

func witnessesForget(sc *scene, at time.Duration) {
	for _, nation := range []int{1, 2} {
		sc.fault(record.Fault{Do: record.Kill, Nations: []int{nation}, Replicas: []int{0, 1, 2}, From: at, To: at + sec, MirrorLost: true})
	}
}

func retraces(sc *scene, from time.Duration) {
	for i, p := range sc.Pulses {
		if p.Nation == 0 && p.Sent >= from {
			sc.Pulses[i].Retraced = p.Claims[0]
		}
	}
}

// Each of these is one violation, planted in a blameless run.
var planted = []violation{
	{"saved_orders_survive", "an order vanishes", "not in its nation's final list", func(sc *scene) { sc.own(9000, sec).vanishes() }},
	{"saved_orders_survive", "an order goes with its nation's disks", "not in its nation's final list", func(sc *scene) { lostLedger(sc); sc.own(9000, 19*sec).vanishes() }},
	{"saved_orders_survive", "a window moves", "grant changed", func(sc *scene) {
		sc.own(9000, sec).with(func(a *actor) { a.Start++ }).submit(2 * sec)
	}},
	{"saved_orders_survive", "an expired order comes back", "ending changed", func(sc *scene) {
		sc.own(9000, sec).becomes(record.Expired, "no_pass").exchange(record.Read, 2*sec).becomes(record.Accepted, "")
	}},
	{"saved_orders_survive", "a retry makes a second order", "serial changed", func(sc *scene) {
		sc.own(9000, sec).with(func(a *actor) { a.Serial = 77 }).submit(2 * sec)
	}},

	{"grants_match_requests", "a window outside the range", "not what its client asked", func(sc *scene) {
		a := sc.own(9000, sec)
		a.request.NotAfter = a.End() - 1
	}},
	{"grants_match_requests", "an order that nobody sent", "not what its client asked", func(sc *scene) {
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).becomes(record.Accepted, "")
	}},
	{"grants_match_requests", "a rejected request takes effect", "not what its client asked", func(sc *scene) {
		sc.own(9000, sec).fails(http.StatusUnprocessableEntity)
	}},

	{"targets_in_view", "the point is still ahead", "out of view", func(sc *scene) { sc.aimed(9000, 200) }},
	{"targets_in_view", "the window ends a second too late", "out of view: 45.", func(sc *scene) { sc.glimpsed(1) }},
	{"targets_in_view", "the point is straight down, through the Earth", "out of view", func(sc *scene) { sc.aimed(9000, 2950) }},
	{"targets_in_view", "another point is imaged", "but ran on", func(sc *scene) {
		sc.aimed(2000, 0).run()
		sc.SatelliteLog[len(sc.SatelliteLog)-2].Command.Target = &[2]float64{1, 2}
	}},

	{"orders_end", "an unsealed order outlives its window", "could have been ended", func(sc *scene) { sc.own(2000, sec) }},
	{"orders_end", "a receipt never comes", "could have been ended", func(sc *scene) { sc.own(2000, sec).run().becomes(record.OnBoard, "") }},
	{"orders_end", "a queued order waits for ever", "could have been ended", func(sc *scene) {
		a := sc.draft(0, 0, sc.dealt(0, 0, 2000)).refuse(sec).becomes(record.Queued, "")
		*a.answer().Order, a.request.IfShort = a.Order, "queue"
	}},

	{"endings_are_true", "executed only on paper", "not in its satellite's log", func(sc *scene) { sc.own(2000, sec).becomes(record.Executed, "") }},
	{"endings_are_true", "an expired order ran", "expired, but ran", func(sc *scene) { sc.own(2000, sec).run().becomes(record.Expired, "missed") }},
	{"endings_are_true", "no record, but no disk was lost", "expired, but ran", func(sc *scene) {
		sc.own(2000, sec).run().becomes(record.Expired, "no_record")
		sc.fault(record.Fault{Do: record.Kill, Satellites: []int{0}, From: 40 * sec, To: 41 * sec})
	}},
	{"endings_are_true", "no record, but the disk was only full", "expired, but ran", func(sc *scene) {
		sc.own(2000, sec).run().becomes(record.Expired, "no_record")
		sc.fault(record.Fault{Do: record.BadDisk, Satellites: []int{0}, From: 40 * sec, To: 41 * sec})
	}},
	{"endings_are_true", "a sealed order is expired by its ledger", "without its satellite's word", func(sc *scene) {
		sc.own(9000, sec).logs(onboard.Loaded, "", 20*sec).becomes(record.Expired, "missed")
	}},
	{"endings_are_true", "cancelled by nobody", "nobody had cancelled", func(sc *scene) { sc.own(9000, sec).becomes(record.Cancelled, "") }},
	{"endings_are_true", "superseded by nothing", "nobody had voted", func(sc *scene) { sc.own(9000, sec).becomes(record.Expired, "superseded") }},
	{"endings_are_true", "no key, though it was never changed", "nobody had voted", func(sc *scene) { sc.own(9000, sec).becomes(record.Expired, "no_key") }},
	{"endings_are_true", "revoked by nobody", "nobody had voted", func(sc *scene) { sc.own(9000, sec).becomes(record.Expired, "revoked") }},
	{"endings_are_true", "a command from nowhere runs", "has no order with serial", func(sc *scene) { sc.draft(0, 0, sc.dealt(0, 0, 2000)).run().vanishes() }},

	{"no_overlap", "two nations get one second", "overlaps", func(sc *scene) { sc.order(1, 0, sc.own(9000, sec).End()-1, 2*sec) }},
	{"no_overlap", "a window is reused before its cancellation", "overlaps", func(sc *scene) {
		sc.own(9000, sec).cancel(5 * sec)
		sc.own(9000, 4*sec)
	}},
	{"no_overlap", "a sealed window is reused before the satellite's word", "overlaps", func(sc *scene) {
		sc.own(9000, sec).exchange(record.Cancel, 5*sec).logs(onboard.Cancelled, "", 20*sec).becomes(record.Cancelled, "")
		sc.own(9000, 10*sec)
	}},
	{"no_overlap", "a sealed window is reused sooner than another machine's clock can explain", "overlaps", func(sc *scene) {
		sc.Run.ClockSlack = sec / 10
		sc.own(9000, sec).exchange(record.Cancel, 5*sec).logs(onboard.Cancelled, "", 20*sec).becomes(record.Cancelled, "")
		sc.own(9000, 20*sec-sec/5)
	}},
	{"no_overlap", "on one machine, a sealed window is reused just before the satellite's word", "overlaps", func(sc *scene) {
		sc.own(9000, sec).exchange(record.Cancel, 5*sec).logs(onboard.Cancelled, "", 20*sec).becomes(record.Cancelled, "")
		sc.own(9000, 20*sec-sec/20)
	}},
	{"no_overlap", "an hour's energy is granted twice", "came to", func(sc *scene) {
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).with(energy(200_000)).submit(sec)
		sc.draft(1, 0, sc.dealt(0, 1, 9000)).with(energy(200_000)).submit(sec)
	}},
	{"no_overlap", "only the satellite stops a clash", "had no room", func(sc *scene) {
		sc.own(9000, sec).logs(onboard.Refused, "over_budget", 20*sec).becomes(record.Expired, "over_budget")
	}},

	{"within_quota", "a partner's second", "dealt to nation 1", func(sc *scene) { sc.order(0, 0, sc.dealt(0, 1, 9000), sec) }},
	{"within_quota", "a claimed second is lent", "is nation 1's at epoch 1", func(sc *scene) { sc.lend(0, 1, sc.own(9000, sec).Start, 1, 0) }},
	{"within_quota", "more storage than the share", "held at most", func(sc *scene) {
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).with(func(a *actor) { a.StorageMB = 128_000/3 + 1 }).submit(sec)
	}},
	{"within_quota", "claimed energy is lent during the final reading", "after all deeds", func(sc *scene) {
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).with(energy(84_000)).submit(sec)
		sc.lend(0, 1, sc.dealt(0, 0, 9500), 1, 85)
		sc.Deeds[len(sc.Deeds)-2].Late = true
	}},
	{"within_quota", "claimed energy is lent during the final reading, on a credit that nobody gave", "after all deeds", func(sc *scene) {
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).with(energy(84_000)).submit(sec)
		sc.lendLate(0, 1, sc.dealt(0, 0, 9500), 1, 85, record.DeedID{Giver: 2, Number: 99})
	}},
	{"within_quota", "claimed energy is lent", "after all deeds", func(sc *scene) {
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).with(energy(80_000)).submit(sec)
		sc.lend(0, 1, sc.dealt(0, 0, 9500), 1, 5000)
	}},
	{"within_quota", "granted while cut off, and borrowed only afterwards", "dealt to nation 1", func(sc *scene) {
		sc.cut(0, 5*sec, 30*sec)
		sc.borrow(20 * sec).run()
		sc.pulses(1, func(at time.Duration, p *record.Pulse) { p.LastDeed = uint64(count(at > 10*sec)) })
	}},

	{"cut_off_keeps_granting", "own quota is refused", "fitted its nation's own quota", func(sc *scene) {
		sc.cut(0, 5*sec, 30*sec)
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(10 * sec)
	}},
	{"cut_off_keeps_granting", "no answer", "had no answer", func(sc *scene) {
		sc.cut(0, 5*sec, 30*sec)
		sc.own(9000, 10*sec).fails(0).vanishes()
	}},

	{"transfers_are_whole", "a credit without a debit", "lists no debit", func(sc *scene) {
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Deeds = sc.Deeds[1:]
	}},
	{"transfers_are_whole", "a debit that never arrives", "had not arrived", func(sc *scene) {
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Deeds = sc.Deeds[:1]
		sc.pulses(0, func(_ time.Duration, p *record.Pulse) { p.LastDeed = 1 })
	}},
	{"transfers_are_whole", "half a deed arrives", "but nation 1 has", func(sc *scene) {
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Deeds[1].EnergyJ = 0
	}},
	{"transfers_are_whole", "seconds are given twice", "did not hold", func(sc *scene) {
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 0)
		sc.lend(0, 2, sc.dealt(0, 0, 9000), 1, 0)
	}},
	{"transfers_are_whole", "energy is given twice", "did not hold", func(sc *scene) {
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 80_000)
		sc.lend(0, 2, sc.dealt(0, 0, 9500), 1, 80_000)
	}},
	{"transfers_are_whole", "a deed is credited twice", "84200 J", func(sc *scene) {
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Holdings = []record.Holding{{Nation: 1, Hour: sc.Deeds[0].Hour, EnergyJ: 84_200}}
	}},
	{"transfers_are_whole", "a late deed gives more than there is", "did not hold", func(sc *scene) { sc.lendLate(0, 1, sc.dealt(0, 0, 9000), 1, 200_000) }},
	{"transfers_are_whole", "a late deed names a credit that nobody gave", "nobody lists", func(sc *scene) {
		sc.lendLate(0, 1, sc.dealt(0, 0, 9000), 1, 100, record.DeedID{Giver: 2, Number: 99})
	}},
	{"transfers_are_whole", "a deed is funded by one that rests on it", "did not hold", func(sc *scene) {
		sc.lendLate(0, 1, sc.dealt(0, 0, 9000), 1, 84_100)
		sc.lendLate(1, 0, sc.dealt(0, 1, 9000), 1, 100, record.DeedID{Giver: 0, Number: 1})
	}},
	{"transfers_are_whole", "a late deed never arrives", "had not arrived", func(sc *scene) {
		sc.lendLate(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Deeds, sc.Run.DeedsRead, sc.Run.CreditsRead = sc.Deeds[:1], 105*sec, 116*sec
	}},
	{"transfers_are_whole", "a late deed is credited twice", "84200 J", func(sc *scene) {
		sc.lendLate(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Holdings = []record.Holding{sc.holding(1, sc.dealt(0, 0, 9000))}
		sc.Holdings[0].EnergyJ += 100
	}},
	{"transfers_are_whole", "a credit is lost beside a late deed", "84000 J", func(sc *scene) {
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.lendLate(0, 2, sc.dealt(0, 0, 9500), 1, 100)
		sc.Holdings = []record.Holding{sc.holding(1, sc.dealt(0, 0, 9000))}
		sc.Holdings[0].EnergyJ -= 100
	}},
	{"transfers_are_whole", "credited seconds are lost beside a late deed", "but not its second", func(sc *scene) {
		sc.Holdings = []record.Holding{sc.holding(1, sc.dealt(0, 0, 9000))}
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 0)
		sc.lendLate(0, 2, sc.dealt(0, 0, 9500), 1, 0)
	}},
	{"transfers_are_whole", "lent seconds are kept beside a late deed", "which is nation 1's", func(sc *scene) {
		sc.Holdings = []record.Holding{sc.holding(0, sc.dealt(0, 0, 9000))}
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 0)
		sc.lendLate(0, 2, sc.dealt(0, 0, 9500), 1, 0)
	}},

	{"stale_never_runs", "the former holder's command", "with epoch 0", func(sc *scene) { sc.lend(0, 1, sc.own(2000, sec).run().Start, 1, 0) }},
	{"stale_never_runs", "an old epoch of a second that came back", "at epoch 2", func(sc *scene) {
		start := sc.own(2000, sec).run().Start
		sc.lend(0, 1, start, 1, 0)
		sc.lend(1, 0, start, 2, 0)
	}},
	{"stale_never_runs", "a revoked mandate", "had learned", func(sc *scene) {
		sc.revoke(0, 10*sec)
		sc.log(0, 20*sec, onboard.Entry{Event: onboard.MandateRevoked})
		sc.own(3000, sec).run()
	}},
	{"stale_never_runs", "a replaced key", "had learned of mandate 2", func(sc *scene) { sc.runOnReplacedKey() }},
	{"stale_never_runs", "a wipe revives a mandate", "had learned", func(sc *scene) {
		sc.revoke(0, 10*sec)
		sc.log(0, 20*sec, onboard.Entry{Event: onboard.MandateRevoked})
		sc.fault(record.Fault{Do: record.Wipe, Satellites: []int{0}, From: 21 * sec, To: 22 * sec})
		sc.log(0, 23*sec, onboard.Entry{Event: onboard.Booted, Disk: "empty"})
		sc.own(3000, sec).run()
	}},
	{"revocations_hold", "a deed counts that was made after the revocation", "knew that its mandate", func(sc *scene) {
		sc.revoke(1, 10*sec)
		sc.pulses(1, func(at time.Duration, p *record.Pulse) { p.LastDeed = uint64(min(at/(15*sec), 1)) })
		sc.borrow(16 * sec).run()
	}},

	{"revocations_hold", "one vote revokes", "1 nations were told", func(sc *scene) {
		sc.revoke(0, 10*sec)
		sc.Votes = sc.Votes[:1]
	}},
	{"revocations_hold", "a satellite revokes by itself", "without a majority", func(sc *scene) { sc.log(0, 20*sec, onboard.Entry{Event: onboard.MandateRevoked}) }},
	{"revocations_hold", "granting goes on", "could know was revoked", func(sc *scene) {
		sc.revoke(0, 10*sec)
		sc.own(9000, 22*sec)
	}},

	{"runs_once", "twice", "and again", func(sc *scene) { sc.own(2000, sec).run().run() }},
	{"runs_once", "two at once, after a lost ledger", "ran at once", func(sc *scene) {
		lostLedger(sc)
		sc.order(0, 0, sc.own(3000, 10*sec).run().Start+1, 23*sec).run()
	}},
	{"runs_once", "early, by a clock that is ahead", "ran early", func(sc *scene) {
		sc.own(2000, sec).run()
		ran := &sc.SatelliteLog[len(sc.SatelliteLog)-2]
		ran.WallMs = sc.Run.BeganUnixMs + sc.Run.Wall(ran.At-300).Milliseconds()
	}},
	{"runs_once", "late, by a clock that is behind", "ran late", func(sc *scene) {
		sc.own(2000, sec).run()
		ran := &sc.SatelliteLog[len(sc.SatelliteLog)-2]
		ran.WallMs = sc.Run.BeganUnixMs + sc.Run.Wall(ran.At+300).Milliseconds()
	}},
	{"endings_are_true", "executed though it only started", "never finished it", func(sc *scene) {
		a := sc.own(2000, sec)
		a.logs(onboard.Executed, "", sc.Run.Wall(a.Start)).becomes(record.Executed, "")
	}},
	{"endings_are_true", "finished as it started", "before its time", func(sc *scene) {
		a := sc.own(2000, sec)
		a.logs(onboard.Executed, "", sc.Run.Wall(a.Start)).logs(onboard.Finished, "", sc.Run.Wall(a.Start)).becomes(record.Executed, "")
	}},
	{"endings_are_true", "cut short though it finished", "but its satellite finished it", func(sc *scene) {
		sc.own(2000, sec).run().becomes(record.Expired, "cut_short")
	}},
	{"endings_are_true", "cut short though it never started", "never started", func(sc *scene) { sc.own(2000, sec).becomes(record.Expired, "cut_short") }},
	{"endings_are_true", "cut short with no fault", "nothing had stopped", func(sc *scene) {
		a := sc.own(2000, sec)
		a.logs(onboard.Executed, "", sc.Run.Wall(a.Start)).becomes(record.Expired, "cut_short")
	}},
	{"runs_once", "long after its window", "ran at t=", func(sc *scene) { sc.own(2000, sec).logs(onboard.Executed, "", 50*sec).becomes(record.Executed, "") }},

	{"acknowledgment_order", "the later answer has the earlier window", "acknowledged first", func(sc *scene) {
		first, second := sc.draft(0, 0, sc.dealt(0, 0, 2000)), sc.draft(0, 0, sc.dealt(0, 0, 3000))
		first.submit(2 * sec).run()
		second.submit(sec).run()
	}},
	{"acknowledgment_order", "an order passes one that is still held", "acknowledged first", func(sc *scene) {
		held := sc.draft(0, 0, sc.dealt(0, 0, 9000))
		number := held.LaneNumber
		held.LaneNumber, held.State = 0, record.Held
		held.submit(sec).exchange(record.Read, 3*sec)
		sc.own(9500, 2*sec)
		held.LaneNumber = number
		held.becomes(record.Accepted, "")
	}},
	{"acknowledgment_order", "the satellite swaps two", "against their lane numbers", func(sc *scene) {
		first, second := sc.own(2000, sec), sc.own(2100, sec)
		second.run()
		first.run()
	}},

	{"own_orders_at_once", "a replica lacks a saved order", "not found", func(sc *scene) { sc.own(9000, sec).exchange(record.Read, 2*sec).fails(http.StatusNotFound) }},
	{"own_orders_at_once", "an isolated replica lacks a saved order", "not found", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Isolate, Nations: []int{0}, Replicas: []int{0, 1, 2}, To: 10 * sec})
		sc.own(9000, sec).exchange(record.Read, 2*sec).fails(http.StatusNotFound)
	}},
	{"own_orders_at_once", "a replica lacks a cancellation", `after replica 0 had said "cancelled`, func(sc *scene) {
		sc.own(9000, sec).cancel(2*sec).becomes(record.Accepted, "").exchange(record.Read, 3*sec).becomes(record.Cancelled, "")
	}},

	{"partners_within_10s", "not there after 11 s", "did not show", func(sc *scene) { sc.sight(sc.own(9000, sec), 1, 12*sec, false) }},
	{"partners_within_10s", "the doubt is hidden", "with no doubt", func(sc *scene) {
		sc.sight(sc.own(2000, sec).becomes(record.Expired, "no_record"), 1, 60*sec, true)
	}},
	{"partners_within_10s", "no news through a third nation", "did not show", func(sc *scene) {
		sc.fault(record.Fault{Do: record.CutLink, Nations: []int{0, 1}, To: 50 * sec})
		sc.sight(sc.own(9000, sec), 1, 12*sec, false)
	}},
	{"partners_within_10s", "a slow return", "lacked it", func(sc *scene) {
		sc.cut(0, 5*sec, 50*sec)
		sc.mirroring(5*sec, 62*sec)
	}},
	{"partners_within_10s", "a slow return, too busy to be seen lagging", "caught up before 62", func(sc *scene) {
		sc.cut(0, 5*sec, 50*sec)
		sc.mirroring(5*sec, 62*sec)
		sc.silence(1, 59*sec, 62*sec)
	}},
	{"partners_within_10s", "a replica falls silent at a return", "caught up before 101", func(sc *scene) {
		sc.cut(0, 5*sec, 50*sec)
		sc.mirroring(5*sec, never)
		sc.silence(1, 49*sec, never)
	}},
	{"partners_within_10s", "a slow return, after a link and then a nation were out", "caught up before 62", func(sc *scene) {
		sc.cut(0, 5*sec, 40*sec)
		sc.fault(record.Fault{Do: record.Pause, Nations: []int{0}, Replicas: []int{0, 1, 2}, From: 30 * sec, To: 47 * sec})
		sc.mirroring(5*sec, 62*sec)
		sc.silence(1, 59*sec, 62*sec)
	}},
	{"partners_within_10s", "a gap in the mirror", "did not show", func(sc *scene) { sc.Mirrors = []record.Mirror{{Observer: 1, Sent: 101 * sec}} }},
	{"partners_within_10s", "another window", "is shown by", func(sc *scene) { sc.Sightings[0].Shown.Start++ }},

	{"lost_ledger_halts", "granting goes on", "could know", func(sc *scene) {
		lostLedger(sc)
		sc.own(9000, 40*sec)
	}},
	{"lost_ledger_halts", "the witnesses forget only after they could have told", "could know", func(sc *scene) {
		lostLedger(sc)
		witnessesForget(sc, 50*sec)
		sc.own(9000, 40*sec)
	}},
	{"lost_ledger_halts", "what was lost is published again too late", "could know", func(sc *scene) {
		lostLedger(sc)
		retraces(sc, 50*sec)
		sc.own(9000, 40*sec)
	}},

	{"enough_happened", "no orders", "nothing was granted", func(sc *scene) { sc.Exchanges, sc.Orders = nil, nil }},
	{"enough_happened", "no logs", "no satellite's log", func(sc *scene) { sc.SatelliteLog = nil }},
	{"enough_happened", "a crash", "panic", func(sc *scene) { sc.Mishaps = []record.Mishap{{What: "panic"}} }},
	{"enough_happened", "most orders get no answer", "were answered", func(sc *scene) {
		for range 4 {
			sc.own(9000, sec).fails(0).vanishes()
		}
	}},
	{"enough_happened", "most grants fall, though only others borrowed of the revoked", "only 3 ran", bystanderFalls},
	{"no_overlap", "a satellite stops a grant, though only others borrowed of the revoked", "not_holder", bystanderFalls},
	{"enough_happened", "most grants expire", "only 3 ran", func(sc *scene) {
		for i := range int64(4) {
			sc.own(2000+100*i, sec).becomes(record.Expired, "missed")
		}
	}},
}

func TestEachPlantedViolationIsCaught(t *testing.T) {
	tried := map[string]bool{}
	for _, p := range allPlanted() {
		tried[p.check] = true
		t.Run(p.check+"/"+p.what, func(t *testing.T) {
			sc := newScene(t)
			p.plant(sc)
			for _, f := range sc.audit(t).Findings {
				if said := strings.Join(f.Examples, "\n"); f.Check == p.check && !strings.Contains(said, p.says) {
					t.Errorf("want a violation that says %q; got %d:\n%s", p.says, f.Violations, said)
				}
			}
		})
	}
	for _, c := range checks {
		if !tried[c.name] {
			t.Errorf("nothing is planted for %s", c.name)
		}
	}
}
