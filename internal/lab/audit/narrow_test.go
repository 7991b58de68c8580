package audit

import (
	"net/http"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// runLate has the order run on time by its satellite's clock, and late by the wall's.
func (a *actor) runLate(by time.Duration) {
	a.run()
	a.sc.SatelliteLog[len(a.sc.SatelliteLog)-1].WallMs += by.Milliseconds()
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

// honour has every certificate so far honour deeds up to a number.
func (sc *scene) honour(deeds uint64) {
	for i := range sc.Certificates {
		sc.Certificates[i].HonoursTo = deeds
	}
}

func (sc *scene) reinstate(nation int, at time.Duration) {
	sc.carry(record.Motion{Nation: nation, Mandate: 1}, at)
}

func (sc *scene) strayDeed(at time.Duration) {
	sc.log(0, at, onboard.Entry{Event: onboard.DeedApplied, Deed: &onboard.LoggedDeed{Number: 1, Receiver: 1, Hour: sc.Run.Began / 3600, EnergyJ: 1}})
}

// Each of these violations comes close to something that the audit excuses.
var nearAnExcuse = []violation{
	{"transfers_are_whole", "a debit never arrives, in an hour with a fallen deed", "had not arrived", func(sc *scene) {
		sc.revoke(2, 10*sec)
		sc.lend(2, 1, sc.dealt(0, 2, 9000), 1, 100)
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
		sc.Deeds = sc.Deeds[:3]
		sc.pulses(0, func(_ time.Duration, p *record.Pulse) { p.LastDeed = 1 })
	}},
	{"transfers_are_whole", "a deed is listed but not credited, in an hour with a fallen deed", "84000 J", func(sc *scene) {
		sc.Holdings = []record.Holding{sc.holding(1, sc.dealt(0, 0, 9000))}
		sc.revoke(2, 10*sec)
		sc.lend(2, 1, sc.dealt(0, 2, 9000), 1, 100)
		sc.lend(0, 1, sc.dealt(0, 0, 9000), 1, 100)
	}},
	{"transfers_are_whole", "a deed that the revocation honours is not credited", "but not its second", func(sc *scene) {
		sc.Holdings = []record.Holding{sc.holding(1, sc.dealt(0, 0, 9000))}
		sc.lend(2, 1, sc.dealt(0, 2, 9000), 1, 0)
		sc.revoke(2, 10*sec)
		sc.honour(1)
	}},
	{"no_overlap", "a satellite stops a grant on a deed that the revocation honours", "had no room", func(sc *scene) {
		sc.borrow(sec).logs(onboard.Refused, "not_holder", 20*sec).becomes(record.Expired, "not_holder")
		sc.revoke(1, 10*sec)
		sc.honour(1)
	}},
	{"transfers_are_whole", "a deed on board that nobody lists", "no nation lists it", func(sc *scene) { sc.strayDeed(50 * sec) }},
	{"transfers_are_whole", "such a deed goes on board late, but was made earlier", "no nation lists it", func(sc *scene) {
		sc.strayDeed(103 * sec)
		sc.pulses(0, func(_ time.Duration, p *record.Pulse) { p.LastDeed = 1 })
	}},

	{"runs_once", "ten minutes late, by the wall clock alone", "ran late", func(sc *scene) { sc.own(2000, sec).runLate(10 * sec) }},
	{"runs_once", "as late as a busy host might be, but by the wall clock alone", "ran late", func(sc *scene) { sc.own(2000, sec).runLate(sec) }},
	{"runs_once", "late, long after a wrong clock was mended", "ran late", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Skew, Satellites: []int{0}, From: 5 * sec, To: 10 * sec, ByS: -600})
		sc.own(4000, sec).runLate(10 * sec)
	}},
	{"runs_once", "late, while one station's clock is wrong", "ran late", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Skew, Stations: []int{0}, To: 90 * sec, ByS: -600})
		sc.own(2000, sec).runLate(10 * sec)
	}},

	{"grants_run", "two grants in five are missed", "40 of its nation's 100", func(sc *scene) { sc.miss(40, 100) }},
	{"grants_run", "two in a hundred are", "2 of its nation's 100", func(sc *scene) { sc.miss(2, 100) }},
	{"grants_run", "most are missed, long after one replica's clock was wrong", "only 3 ran", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Skew, Nations: []int{0}, Replicas: []int{0}, From: 2 * sec, To: 3 * sec, ByS: 60})
		for i := range int64(4) {
			sc.own(4000+100*i, sec).becomes(record.Expired, "missed")
		}
	}},
	{"grants_run", "a satellite runs nothing more, long after a restart", "did not run", func(sc *scene) {
		sc.restart(record.Kill, 10*sec, 11*sec)
		sc.own(4700, sec).becomes(record.Expired, "missed")
	}},
	{"grants_run", "a cut-off nation doesn't use its own station", "did not run", func(sc *scene) {
		sc.cut(0, 5*sec, 90*sec)
		sc.own(4100, sec).becomes(record.Expired, "missed")
	}},

	{"endings_are_true", "no record, but no restart", "no restart", func(sc *scene) { sc.own(2000, sec).forgotten() }},
	{"endings_are_true", "no record, but only a pause", "no restart", func(sc *scene) {
		sc.own(2000, sec).forgotten()
		sc.fault(record.Fault{Do: record.Pause, Satellites: []int{0}, From: 30 * sec, To: 40 * sec})
	}},
	{"endings_are_true", "no record of a window that certainly opened after the restart", "no restart", func(sc *scene) {
		sc.restart(record.Kill, 20*sec, 24*sec)
		sc.own(2000, sec).forgotten()
	}},
	{"endings_are_true", "no record, long after a restart", "no restart", func(sc *scene) {
		sc.restart(record.Wipe, 10*sec, 11*sec)
		sc.own(4700, 50*sec).forgotten()
	}},

	{"working_nations_grant", "own quota is refused after a fault", "fitted its nation's own quota", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Skew, Nations: []int{0}, Replicas: []int{0}, From: 5 * sec, To: 20 * sec, ByS: 86400})
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(40 * sec)
	}},
	{"working_nations_grant", "a valid order is rejected", "fitted its nation's own quota", func(sc *scene) {
		sc.own(9000, 40*sec).fails(http.StatusUnprocessableEntity).vanishes()
	}},
	{"working_nations_grant", "a reinstated nation goes on refusing", "fitted its nation's own quota", func(sc *scene) {
		sc.revoke(0, 10*sec)
		sc.reinstate(0, 30*sec)
		sc.draft(0, 0, sc.dealt(0, 0, 9000)).refuse(42 * sec)
	}},
	{"working_nations_grant", "a nation stays silent after a fault", "answered no order", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Kill, Nations: []int{0}, Replicas: []int{0, 1, 2}, From: 5 * sec, To: 20 * sec})
		sc.own(9000, 40*sec).fails(http.StatusServiceUnavailable).vanishes()
	}},
	{"working_nations_grant", "a nation ignores an order and its retry", "answered no order", func(sc *scene) {
		sc.own(9000, 20*sec).fails(0).submit(23 * sec).fails(0).answer().Due = 20 * sec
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

func TestARestartExcusesALaterGrantOnlyIfItsDeedsCannotGoUpAgain(t *testing.T) {
	const thin, ample = 10, 32_000
	for name, c := range map[string]struct {
		bitS                       int64
		restarts, aboard, isBlamed bool
	}{
		"there is no room":        {thin, true, false, false},
		"there is room":           {ample, true, false, true},
		"there was no restart":    {thin, false, false, true},
		"it went up all the same": {thin, true, true, true},
	} {
		sc := newScene(t)
		sc.Charter.UplinkBitS = c.bitS
		a := sc.borrow(sec).becomes(record.Expired, "missed")
		if c.restarts {
			sc.restart(record.Kill, 3*sec, 4*sec)
		}
		if c.aboard {
			a.logs(onboard.Expired, "missed", sc.Run.Wall(a.Start))
		}
		if blamed := sc.blames(t, "grants_run", "did not run"); blamed != c.isBlamed {
			t.Errorf("%s: blamed is %v", name, blamed)
		}
	}
}

func TestOtherNationsDeedsCrowdOutNoGrant(t *testing.T) {
	sc := newScene(t)
	sc.Charter.UplinkBitS = 10
	a := sc.own(4700, sec).becomes(record.Expired, "missed")
	sc.lend(1, 2, sc.dealt(0, 1, a.Start-sc.Run.Began), 1, 100)
	sc.restart(record.Kill, 3*sec, 4*sec)
	if !sc.blames(t, "grants_run", "did not run") {
		t.Error("a grant that needs no deed was excused")
	}
}

func TestAForgottenCancellationIsNoLostGrantIfItWasAskedForAndObeyed(t *testing.T) {
	for _, c := range []struct{ asked, obeyed bool }{{true, true}, {true, false}, {false, true}} {
		sc := newScene(t)
		a := sc.own(3000, sec)
		if c.asked {
			a.cancel(10 * sec)
		}
		if c.obeyed {
			a.logs(onboard.Cancelled, "", 30*sec)
		}
		a.becomes(record.Expired, "no_record")
		sc.restart(record.Wipe, 80*sec, 81*sec)
		if blamed := sc.blames(t, "grants_run", "did not run"); blamed == (c.asked && c.obeyed) {
			t.Errorf("%+v: blamed is %v", c, blamed)
		}
	}
}
