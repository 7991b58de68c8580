package audit

import (
	"net/http"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/rules/onboard"
)

// A violation is planted in a blameless run, and its check must say some words.
type violation struct {
	check, what, says string
	plant             func(*scene)
}

func (a *actor) forgotten() {
	a.logs(onboard.Refused, "no_record", 90*sec).becomes(record.Expired, "no_record")
}

// miss has nation 0 make a number of grants, counting the one that a scene begins with, and lose some.
func (sc *scene) miss(lost, of int) {
	for i := range of - 1 {
		a := sc.order(0, i%5, sc.dealt(i%5, 0, 2000+150*int64(i/5)), sec)
		if i < lost {
			a.logs(onboard.Refused, "missed", 90*sec).becomes(record.Expired, "missed")
		} else {
			a.run()
		}
	}
}

func (sc *scene) restart(at time.Duration) {
	sc.fault(record.Fault{Do: record.Kill, Satellites: []int{0}, From: at, To: at + sec})
	sc.log(0, at+sec, onboard.Entry{Event: onboard.Booted, Disk: "kept"})
}

func (sc *scene) strayDeed(at time.Duration) {
	sc.log(0, at, onboard.Entry{Event: onboard.DeedApplied, Deed: &onboard.LoggedDeed{Number: 1, Receiver: 1, Hour: sc.Run.Began / 3600, EnergyJ: 1}})
}

// Each of these violations comes close to something that the audit excuses.
var nearAnExcuse = []violation{
	{"transfers_are_whole", "a debit never arrives, in an hour with a revoked nation's deed", "had not arrived", func(sc *scene) {
		sc.revoke(2, 10*sec)
		sc.lend(2, 1, sc.dealt(0, 2, 9000), 1, 100)
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Deeds = sc.Deeds[:3]
		sc.pulses(0, func(_ time.Duration, p *record.Pulse) { p.LastDeed = 1 })
	}},
	{"transfers_are_whole", "a deed is listed but not credited, in an hour with a revoked nation's deed", "84000 J", func(sc *scene) {
		sc.Holdings = []record.Holding{sc.holding(1, sc.dealt(0, 0, 9000))}
		sc.revoke(2, 10*sec)
		sc.lend(2, 1, sc.dealt(0, 2, 9000), 1, 100)
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
	}},
	{"transfers_are_whole", "a revoked nation's earlier deed is not credited", "but not its second", func(sc *scene) {
		sc.Holdings = []record.Holding{sc.holding(1, sc.dealt(0, 0, 9000))}
		sc.lend(2, 1, sc.dealt(0, 2, 9000), 1, 0)
		sc.revoke(2, 10*sec)
	}},
	{"no_overlap", "a satellite stops a grant on a revoked nation's earlier deed", "had no room", func(sc *scene) {
		sc.borrow(sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
		sc.revoke(1, 10*sec)
	}},
	{"transfers_are_whole", "a deed is credited while it is pending", "lists it as pending", func(sc *scene) {
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Deeds[0].Pending = true
	}},
	{"within_quota", "a grant rests on a pending deed", "claims second", func(sc *scene) {
		sc.borrow(sec)
		sc.Deeds = sc.Deeds[:1]
		sc.Deeds[0].Pending = true
	}},
	{"transfers_are_whole", "a deed on board that nobody lists", "no nation lists it", func(sc *scene) { sc.strayDeed(50 * sec) }},
	{"transfers_are_whole", "such a deed goes on board late, but was made earlier", "no nation lists it", func(sc *scene) {
		sc.strayDeed(103 * sec)
		sc.pulses(0, func(_ time.Duration, p *record.Pulse) { p.LastDeed = 1 })
	}},

	{"no_overlap", "sound nations overlap, in an hour with a deed to a restored one", "overlaps", func(sc *scene) {
		lostLedger(sc)
		sc.lend(1, 0, sc.dealt(0, 1, 9500), 1, 0)
		sc.order(2, 0, sc.order(1, 0, sc.dealt(0, 1, 9000), sec).Start, 2*sec)
	}},
	{"within_quota", "a partner's second, in an hour in which a restored nation gave only to that partner", "dealt to nation 1", func(sc *scene) {
		lostLedger(sc)
		sc.lend(0, 1, sc.dealt(0, 0, 9500), 1, 0)
		sc.order(2, 0, sc.dealt(0, 1, 9000), 2*sec)
	}},

	{"runs_once", "ten minutes late, by a clock that a fault has set wrong", "ran late", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Skew, Satellites: []int{0}, From: 5 * sec, To: 90 * sec})
		sc.own(2000, sec).run()
		sc.SatelliteLog[len(sc.SatelliteLog)-2].WallMs += 10_000
	}},

	{"enough_happened", "most grants are refused, and their lender is revoked", "only 3 ran", func(sc *scene) {
		sc.revoke(1, 10*sec)
		for i := range int64(4) {
			start := sc.dealt(0, 1, 2000+200*i)
			sc.lend(1, 0, start, 1, 0)
			sc.order(0, 0, start, sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
		}
	}},
	{"grants_run", "the same, and the satellite forgets why", "did not run", func(sc *scene) {
		sc.revoke(1, 10*sec)
		for i := range int64(4) {
			start := sc.dealt(0, 1, 2000+200*i)
			sc.lend(1, 0, start, 1, 0)
			sc.order(0, 0, start, sec).logs(onboard.Refused, "not_holder", 20*sec).
				logs(onboard.Refused, "no_record", 70*sec).becomes(record.Expired, "no_record")
		}
		sc.fault(record.Fault{Do: record.Wipe, Satellites: []int{0}, From: 60 * sec, To: 61 * sec})
		sc.log(0, 61*sec, onboard.Entry{Event: onboard.Booted, Disk: "empty"})
	}},
	{"grants_run", "two grants in five are missed", "40 of its nation's 100", func(sc *scene) { sc.miss(40, 100) }},
	{"grants_run", "a satellite runs nothing more, long after a restart", "did not run", func(sc *scene) {
		sc.restart(sec)
		for i := range int64(3) {
			sc.own(4700+200*i, 30*sec).becomes(record.Expired, "missed")
		}
	}},

	{"endings_are_true", "no record, but no restart", "no restart", func(sc *scene) { sc.own(2000, sec).forgotten() }},
	{"endings_are_true", "no record, but only a pause", "no restart", func(sc *scene) {
		sc.own(2000, sec).forgotten()
		sc.fault(record.Fault{Do: record.Pause, Satellites: []int{0}, From: 30 * sec, To: 40 * sec})
	}},
	{"endings_are_true", "no record, long after a restart", "no restart", func(sc *scene) {
		sc.restart(10 * sec)
		sc.own(4700, 50*sec).forgotten()
	}},

	{"working_nations_grant", "own quota is refused while one replica is long dead", "fitted its nation's own quota", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Kill, Nations: []int{0}, Replicas: []int{0}, From: 5 * sec, To: 80 * sec})
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(40 * sec)
	}},
	{"working_nations_grant", "own quota is refused after a pause, while a third replica is still dead", "fitted its nation's own quota", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Kill, Nations: []int{0}, Replicas: []int{0}, From: 5 * sec, To: 80 * sec})
		sc.fault(record.Fault{Do: record.Pause, Nations: []int{0}, Replicas: []int{1}, From: 10 * sec, To: 20 * sec})
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(40 * sec)
	}},
	{"working_nations_grant", "own quota is refused after a fault", "fitted its nation's own quota", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Skew, Nations: []int{0}, Replicas: []int{0}, From: 5 * sec, To: 20 * sec})
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(40 * sec)
	}},
	{"working_nations_grant", "a valid order is rejected", "fitted its nation's own quota", func(sc *scene) {
		sc.own(9000, 40*sec).fails(http.StatusUnprocessableEntity).vanishes()
	}},
	{"working_nations_grant", "a nation finds no pass any more", "fitted its nation's own quota", func(sc *scene) {
		for _, at := range []time.Duration{40 * sec, 60 * sec} {
			a := sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(at).becomes(record.Refused, "no_pass")
			*a.answer().Order = a.Order
		}
	}},
	{"working_nations_grant", "a reinstated nation goes on refusing", "fitted its nation's own quota", func(sc *scene) {
		sc.revoke(0, 10*sec)
		sc.Certificates = append(sc.Certificates, record.Certificate{Motion: record.Motion{Mandate: 1}, Holder: 1, Seen: 30 * sec})
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(42 * sec)
	}},
	{"working_nations_grant", "a nation stays silent after a fault", "answered no order", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Kill, Nations: []int{0}, Replicas: []int{0, 1, 2}, From: 5 * sec, To: 20 * sec})
		sc.own(9000, 40*sec).fails(http.StatusServiceUnavailable).vanishes()
	}},

	{"enough_happened", "an order of the workload is never sent", "never sent", func(sc *scene) {
		sc.Script = []record.Scripted{{Verb: record.Submit, ID: "dropped", Due: sec}}
	}},
	{"enough_happened", "nor is its retry", "never sent", func(sc *scene) {
		sc.Script = []record.Scripted{{Verb: record.Submit, ID: sc.own(9000, sec).ID, Due: 2 * sec}}
	}},
	{"enough_happened", "nor is its cancellation", "never sent", func(sc *scene) {
		sc.Script = []record.Scripted{{Verb: record.Cancel, ID: sc.own(9000, sec).ID, Due: sec}}
	}},
}

func TestWhatAKnownIssueExcusesIsStillReported(t *testing.T) {
	sc := newScene(t)
	lostLedger(sc)
	start := sc.dealt(0, 0, 3000)
	sc.lend(0, 1, start, 1, 0)
	sc.order(1, 0, start, sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
	if !sc.blames(t, "no_overlap", "had no room") {
		t.Error("a refusal is excused though the rolled-back lender had nothing on board")
	}
	sc.draft(0, 0, start).logs(onboard.Loaded, "", 19*sec)
	v := sc.audit(t)
	var excused []Excused
	for _, f := range v.Findings {
		excused = append(excused, f.Excused...)
	}
	if v.Violations > 0 || len(excused) != 1 || excused[0].Bug != bugRolledBack {
		t.Errorf("a refusal on a rolled-back nation's deed gave %d violations, and these were excused: %+v", v.Violations, excused)
	}
}

func TestNoViolationIsExcused(t *testing.T) {
	if knownbug.Open(t, 60, `the auditor passes a run`) {
		return
	}
	sc := newScene(t)
	if sc.miss(5, 100); sc.audit(t).Violations == 0 {
		t.Error("the auditor passes a run in which five grants in a hundred are missed with no fault")
	}
}
