package audit

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// Each of these looks like a violation, and is none.
var innocent = map[string]func(*scene){
	"nothing more":                         func(*scene) {},
	"an order is still ahead":              func(sc *scene) { sc.own(9000, sec) },
	"a request that timed out took effect": func(sc *scene) { sc.own(2000, sec).fails(0).run() },
	"a request that timed out did not":     func(sc *scene) { sc.own(2000, sec).fails(http.StatusServiceUnavailable).vanishes() },
	"a receipt has had no contact yet":     func(sc *scene) { sc.own(5500, sec).run().becomes(record.OnBoard, "") },
	"a receipt waits for a dead satellite": func(sc *scene) {
		sc.own(2000, sec).run().becomes(record.OnBoard, "")
		sc.fault(record.Fault{Do: record.Kill, Satellites: []int{0}, From: 40 * sec, To: 100 * sec})
	},
	"a point is imaged from above":                    func(sc *scene) { sc.aimed(2000, 0).run() },
	"a window ends just as its point leaves the view": func(sc *scene) { sc.glimpsed(0) },
	"a cancellation comes too late":                   func(sc *scene) { sc.own(2000, sec).exchange(record.Cancel, 30*sec).run() },
	"a cancelled order's quota and place in the lane are used again": func(sc *scene) {
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).with(energy(84_000)).submit(sec).cancel(5 * sec)
		sc.own(8000, 5*sec)
		sc.own(9000, 6*sec)
	},
	"a window is reused on the word of a satellite whose machine's clock is ahead": func(sc *scene) {
		sc.Run.ClockSlack = sec / 10
		sc.own(9000, sec).exchange(record.Cancel, 5*sec).logs(onboard.Cancelled, "", 20*sec).becomes(record.Cancelled, "")
		sc.own(9000, 20*sec-sec/20)
	},
	"a credit is passed on during the final reading": func(sc *scene) {
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).with(energy(84_000)).submit(sec)
		sc.lendLate(1, 2, sc.dealt(0, 1, 9500), 1, 85)
		sc.lendLate(2, 0, sc.dealt(0, 1, 9500), 2, 85, record.DeedID{Giver: 1, Number: 1})
		sc.lendLate(0, 1, sc.dealt(0, 1, 9500), 3, 85, record.DeedID{Giver: 2, Number: 1})
	},
	"holdings are read before, amid and after a late deed": func(sc *scene) {
		start := sc.dealt(0, 0, 9000)
		before := []record.Holding{sc.holding(0, start), sc.holding(1, start)}
		sc.lendLate(0, 1, start, 1, 100)
		sc.Holdings = append(before, sc.holding(0, start), sc.holding(1, start))
	},
	"a late deed has had only 9 s to arrive": func(sc *scene) {
		sc.lendLate(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Deeds, sc.Run.DeedsRead, sc.Run.CreditsRead = sc.Deeds[:1], 105*sec, 114*sec
	},
	"a cancelled order's seconds are lent": func(sc *scene) { sc.lend(0, 1, sc.own(9000, sec).cancel(2*sec).Start, 1, 0) },
	"a wiped satellite has no record of what ran": func(sc *scene) {
		sc.own(2000, sec).run().logs(onboard.Expired, "no_record", 50*sec).becomes(record.Expired, "no_record")
		sc.fault(record.Fault{Do: record.Wipe, Satellites: []int{0}, From: 40 * sec, To: 41 * sec})
	},
	"a late receipt corrects no_record": func(sc *scene) {
		sc.own(2000, sec).run().becomes(record.Expired, "no_record").exchange(record.Read, 50*sec).becomes(record.Executed, "")
		sc.fault(record.Fault{Do: record.Wipe, Satellites: []int{0}, From: 40 * sec, To: 41 * sec})
	},
	"borrowed seconds run": func(sc *scene) { sc.borrow(sec).run() },
	"energy is lent on by a nation that comes earlier in the lists": func(sc *scene) {
		sc.lend(2, 0, sc.dealt(0, 2, 9000), 1, 84_000)
		sc.lend(0, 1, sc.dealt(0, 2, 9000), 2, 168_000)
		sc.draft(1, 0, sc.dealt(0, 2, 9000)).with(energy(252_000)).submit(sec)
	},
	"orders sent together are acknowledged either way": func(sc *scene) {
		first, second := sc.draft(0, 0, sc.dealt(0, 0, 9000)), sc.draft(0, 0, sc.dealt(0, 0, 9500))
		second.submit(sec)
		first.submit(sec + 5e6)
	},
	"a cut-off nation grants and runs under a revoked mandate": func(sc *scene) {
		sc.cut(0, 5*sec, 60*sec)
		sc.revoke(0, 10*sec)
		sc.own(3000, 30*sec).run()
		sc.own(9000, 65*sec).becomes(record.Expired, "revoked")
	},
	"an order runs on a loan whose lender is then revoked": func(sc *scene) {
		sc.revoke(1, 10*sec)
		sc.log(0, 20*sec, onboard.Entry{Event: onboard.MandateRevoked, Nation: 1})
		sc.borrow(9 * sec).run()
	},
	"a cut-off nation refuses what it has lent, or what is behind its lane": func(sc *scene) {
		sc.cut(0, 5*sec, 60*sec)
		sc.lend(0, 1, sc.dealt(0, 0, 20000), 1, 84_000)
		sc.draft(0, 0, sc.dealt(0, 0, 20000)).refuse(10 * sec)
		sc.own(9000, 11*sec)
		sc.draft(0, 0, sc.dealt(0, 0, 8000)).refuse(12 * sec)
	},
	"a cut-off nation refuses what it has lent along with a credit that was lost": func(sc *scene) {
		lostLedger(sc)
		sc.cut(1, 50*sec, 90*sec)
		sc.lend(1, 0, sc.dealt(0, 0, 20000), 2, 84_000)
		sc.Deeds[0].FundedBy = []record.DeedID{{Giver: 0, Number: 1}}
		sc.draft(1, 0, sc.dealt(0, 1, 20000)).refuse(60 * sec)
	},
	"news takes 9 s from a link's return": func(sc *scene) {
		sc.cut(0, 5*sec, 50*sec)
		sc.sight(sc.own(9000, 6*sec), 1, 59*sec, false)
		sc.mirroring(5*sec, 59*sec)
	},
	"a replica that has crashed waits for a dead one": func(sc *scene) {
		sc.fault(record.Fault{Do: record.Kill, Nations: []int{0}, Replicas: []int{0}, From: 5 * sec, To: 80 * sec})
		sc.fault(record.Fault{Do: record.Kill, Nations: []int{0}, Replicas: []int{1}, From: 10 * sec, To: 20 * sec})
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(40 * sec)
	},
	"a replica is killed while it catches up": func(sc *scene) {
		sc.cut(0, 5*sec, 50*sec)
		sc.fault(record.Fault{Do: record.Kill, Nations: []int{1}, Replicas: []int{0}, From: 58 * sec, To: 70 * sec})
		sc.mirroring(5*sec, 75*sec)
		sc.silence(1, 57*sec, 72*sec)
	},
	"a nation that lost its ledger uses a deed's number again": func(sc *scene) {
		lostLedger(sc)
		sc.lend(0, 2, sc.dealt(0, 0, 20000), 1, 0)
		sc.deeds[0]--
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 0)
		sc.order(1, 0, sc.dealt(0, 0, 9000), sec)
	},
	"a nation whose backup lacked nothing goes on granting": func(sc *scene) {
		sc.fault(record.Fault{Do: record.Rollback, Nations: []int{0}, Replicas: []int{0, 1, 2}, DiskFrom: 5 * sec, From: 20 * sec, To: 22 * sec})
		for nation := range 2 {
			sc.pulses(nation, func(at time.Duration, p *record.Pulse) { p.Claims[0] = uint64(max(at-22*sec, 0) / sec) })
		}
		sc.own(9000, 60*sec)
	},
	"a nation was down as its backup was made": func(sc *scene) {
		lostLedger(sc)
		sc.Pulses = slices.DeleteFunc(sc.Pulses, func(p record.Pulse) bool { return p.Nation == 0 && 2*sec < p.Sent && p.Sent < 22*sec })
		for i, p := range sc.Pulses {
			sc.Pulses[i].Claims[0] = uint64(min(p.Sent, 4*sec) / sec)
		}
		sc.own(9000, 40*sec)
	},
	"those who saw what a nation lost have lost it too": func(sc *scene) {
		lostLedger(sc)
		witnessesForget(sc, 21*sec)
		sc.own(9000, 45*sec)
	},
	"a restored nation has published the very same again": func(sc *scene) {
		lostLedger(sc)
		retraces(sc, 24*sec)
		sc.own(9000, 40*sec)
	},
	"a nation that lost its ledger and a station's disk lost orders, and granted for a moment": func(sc *scene) {
		sc.fault(record.Fault{Do: record.Wipe, Stations: []int{0}, From: 20 * sec, To: 22 * sec})
		lostLedger(sc)
		sc.own(9000, 10*sec).vanishes()
		sc.own(9000, 24*sec)
	},
}

func TestTheInnocentGoFree(t *testing.T) {
	maps.Copy(innocent, withinPhysics)
	for name, play := range innocent {
		t.Run(name, func(t *testing.T) {
			sc := newScene(t)
			play(sc)
			for _, f := range sc.audit(t).Findings {
				for _, example := range f.Examples {
					t.Errorf("%s: %s", f.Check, example)
				}
			}
		})
	}
}
