package audit

import (
	"testing"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// runLate runs an order so long after its window opens. Its owner gives a reason, and bounds on that delay.
func (sc *scene) runLate(lateS int64, reason string, earliestS, latestS int64) {
	a := sc.own(2000, sec)
	if reason != "" {
		a.Started = [2]int64{a.Start + earliestS, a.Start + latestS}
	}
	a.logs(onboard.Executed, "", sc.Run.Wall(a.Start+lateS))
	sc.SatelliteLog[len(sc.SatelliteLog)-1].At = a.Start
	a.logs(onboard.Finished, "", sc.Run.Wall(a.End()+lateS)).becomes(record.Executed, reason)
}

var plantedTimings = []violation{
	{"endings_are_true", "an executed order says that it did not run", `"ran: no", but ran`, func(sc *scene) { sc.Orders[0].Ran = "no" }},
	{"endings_are_true", "an ended order doesn't say whether it ran", `but says "ran: "`, func(sc *scene) { sc.Orders[0].Ran = "" }},
	{"partners_within_10s", "a partner says that an order did not run", `"ran: no", but ran`, func(sc *scene) { sc.Sightings[0].Shown.Ran = "no" }},
	{"endings_are_true", "a late run is plainly executed", "reported on time", func(sc *scene) { sc.runLate(300, "", 0, 0) }},
	{"endings_are_true", "a punctual run is off time", "reported off time", func(sc *scene) { sc.runLate(0, "off_time", 0, 300) }},
	{"endings_are_true", "a run is outside its bounds", "is said to have started", func(sc *scene) { sc.runLate(300, "time_unsure", 0, 200) }},
	{"endings_are_true", "a sound run is doubted", "no fault to explain", func(sc *scene) { sc.runLate(0, "time_unsure", 0, 300) }},
	{"runs_once", "a run is later than a freeze explains", "ran late", func(sc *scene) {
		sc.fault(record.Fault{Do: record.Skew, Satellites: []int{0}, From: 20 * sec, To: 60 * sec, Frozen: 2 * sec})
		sc.runLate(300, "time_unsure", 0, 300)
	}},
}

func TestAFrozenSatellitesLateRunPassesIfItIsReportedSo(t *testing.T) {
	sc := newScene(t)
	sc.fault(record.Fault{Do: record.Skew, Satellites: []int{0}, From: 20 * sec, To: 60 * sec, Frozen: 5 * sec})
	sc.runLate(300, "time_unsure", 0, 300)
	if v := sc.audit(t); v.Violations > 0 {
		t.Errorf("%+v", v.Findings)
	}
}
