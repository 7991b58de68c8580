package audit

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/station"
)

// closes has nation 0 close its satellite or its station from t=1000 to t=5000.
func (sc *scene) closes(kind string, at time.Duration) {
	sc.Notices = append(sc.Notices, record.Notice{Kind: kind, Sent: at, Answered: at + sec/100, Closed: [2]int64{sc.Run.Began + 1000, sc.Run.Began + 5000}})
}

// publishesTheFarSide has the pilot put satellite 0 half an orbit from where it is.
func (sc *scene) publishesTheFarSide(at time.Duration) {
	e := sc.Charter.Satellites[0].Orbit
	e.AnomalyDeg += 180
	sc.Notices = append(sc.Notices, record.Notice{Kind: record.Elements, Sent: at, Answered: at + sec/100, Elements: &e, False: true})
}

var plantedClosures = []violation{
	{"blackouts_hold", "the pilot grants in its own blackout", "was granted in a blackout", func(sc *scene) {
		sc.closes(record.Blackout, sec)
		sc.own(3000, 2*sec).becomes(record.Expired, "blackout")
	}},
	{"blackouts_hold", "a partner grants in one after ten seconds", "was granted in a blackout", func(sc *scene) {
		sc.closes(record.Blackout, sec)
		sc.order(1, 0, sc.dealt(0, 1, 3000), 12*sec).becomes(record.Expired, "blackout")
	}},
	{"blackouts_hold", "a cut-off nation's order runs after the pilot's contact", "ran in a blackout", func(sc *scene) {
		sc.cut(1, sec, 90*sec)
		sc.closes(record.Blackout, 2*sec)
		sc.order(1, 0, sc.dealt(0, 1, 3000), 12*sec).run()
	}},
	{"blackouts_hold", "a spoiled order is said to be missed", "did not end with that reason", func(sc *scene) {
		sc.own(3000, sec).becomes(record.Expired, "missed")
		sc.closes(record.Blackout, 2*sec)
	}},
	{"outages_hold", "a closed station flies", "in an outage", func(sc *scene) {
		sc.closes(record.Outage, sec)
		sc.StationLog = append(sc.StationLog, station.Entry{Event: station.Passed, Start: sc.Run.Began + 2900, End: sc.Run.Began + 3200, Pass: new(station.PassResult)})
	}},
	{"outages_hold", "a grant needs a closed station", "no contact before its window", func(sc *scene) {
		sc.closes(record.Outage, sec)
		sc.own(3200, sc.Run.Wall(sc.Run.Began+2805))
	}},
	{"endings_are_true", "a blackout is made up", "blames a blackout", func(sc *scene) {
		sc.closes(record.Blackout, 2*sec)
		sc.own(5100, sec).becomes(record.Expired, "blackout")
	}},
	{"endings_are_true", "an outage is made up", "blames an outage", func(sc *scene) { sc.own(3000, sec).becomes(record.Expired, "station_outage") }},
	{"endings_are_true", "a new orbit is made up", "blames a new orbit", func(sc *scene) { sc.own(3000, sec).becomes(record.Expired, "new_orbit") }},
	{"targets_in_view", "the pilot grants by elements that it has replaced", "out of view", func(sc *scene) {
		sc.publishesTheFarSide(sec / 2)
		sc.aimed(9000, 0)
	}},
}

func TestWhatClosuresAndNewOrbitsRightlyDoIsNoViolation(t *testing.T) {
	sc := newScene(t)
	sc.own(3000, sec).becomes(record.Expired, "blackout")
	sc.aimed(9000, 0).becomes(record.Expired, "new_orbit")
	sc.closes(record.Blackout, 2*sec)
	sc.order(1, 0, sc.dealt(0, 1, 3000), 8*sec).logs(onboard.Cancelled, "", 30*sec).becomes(record.Expired, "blackout")
	sc.publishesTheFarSide(9 * sec)
	for _, f := range sc.audit(t).Findings {
		if f.Violations > 0 {
			t.Errorf("%s: %v", f.Check, f.Examples)
		}
	}
}

func TestOnlyABlackoutThatHasBegunExplainsAnOrderThatIsCutShort(t *testing.T) {
	for beginsAfterS, blamed := range map[int64]bool{1: false, 2: true} {
		sc := newScene(t)
		a := sc.own(2000, sec)
		a.logs(onboard.Executed, "", sc.Run.Wall(a.Start)).logs(onboard.Finished, "cut_short", sc.Run.Wall(a.Start+1)).becomes(record.Expired, "cut_short")
		sc.SatelliteLog[len(sc.SatelliteLog)-1].At = a.Start + 1
		sc.closes(record.Blackout, sc.Run.Wall(a.Start))
		if sc.Notices[0].Closed[0] = a.Start + beginsAfterS; sc.blames(t, "endings_are_true", "nothing had stopped") != blamed {
			t.Errorf("with a blackout %d s into its window, blamed is %v", beginsAfterS, !blamed)
		}
	}
}
