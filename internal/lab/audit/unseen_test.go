package audit

import (
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// deedAboard has nation 1 give nation 0 some energy at 20 s, which the satellite applies at 30 s.
func (sc *scene) deedAboard() *onboard.LoggedDeed {
	hour := sc.Run.Began/3600 + 1
	sc.move(record.Deed{Giver: 1, Hour: hour, EnergyJ: 100}, 20*sec, 30*sec)
	sc.pulses(1, func(at time.Duration, p *record.Pulse) { p.LastDeed = uint64(count(at >= 20*sec)) })
	return sc.log(0, 30*sec, onboard.Entry{Event: onboard.DeedApplied, Nation: 1, Deed: &onboard.LoggedDeed{Number: 1, Hour: hour, EnergyJ: 100}}).Deed
}

// forgottenAfter has an order end on board at 20 s, and be reported as no_record after a fault at 30 s.
func (sc *scene) forgottenAfter(fault string) {
	sc.own(3000, sec).logs(onboard.Refused, "battery_low", 20*sec).becomes(record.Expired, "no_record")
	sc.fault(record.Fault{Do: fault, Satellites: []int{0}, From: 30 * sec, To: 60 * sec})
	sc.log(0, 60*sec, onboard.Entry{Event: onboard.Booted, Boot: 1, Disk: "kept"})
}

// revokedUnder has nation 0 revoked at 5 s, and then an order of some mandate end as revoked.
func (sc *scene) revokedUnder(mandate uint32) {
	sc.revoke(0, 5*sec)
	sc.draft(0, 0, sc.dealt(0, 0, 9000)).with(func(a *actor) { a.Mandate = mandate }).submit(sec).becomes(record.Expired, "revoked")
}

func TestViolationsThatLookLikeTheirInnocentTwins(t *testing.T) {
	stopWitness := func(sc *scene, replicas ...int) {
		sc.fault(record.Fault{Do: record.Pause, Nations: []int{2}, Replicas: replicas, From: 10 * sec, To: 40 * sec})
	}
	for _, c := range []struct {
		says             string
		guilty, innocent func(*scene)
	}{
		{"without its witnesses",
			func(sc *scene) { sc.deedAboard(); sc.cut(2, 10*sec, 40*sec) }, func(sc *scene) { sc.deedAboard(); sc.cut(2, 10*sec, 29*sec) }},
		{"without its witnesses",
			func(sc *scene) { sc.deedAboard(); stopWitness(sc, 0, 1, 2) }, func(sc *scene) { sc.deedAboard(); stopWitness(sc, 0) }},
		{"partly unpaid", func(sc *scene) { sc.deedAboard().UnpaidJ = 1 }, func(sc *scene) { sc.deedAboard() }},
		{"had the outcome", func(sc *scene) { sc.forgottenAfter(record.Kill) }, func(sc *scene) { sc.forgottenAfter(record.Wipe) }},
		{"against its mandate", func(sc *scene) { sc.revokedUnder(1) }, func(sc *scene) { sc.revokedUnder(0) }},
	} {
		for want, plant := range map[bool]func(*scene){true: c.guilty, false: c.innocent} {
			sc, said := newScene(t), ""
			plant(sc)
			for _, f := range sc.audit(t).Findings {
				said += strings.Join(f.Examples, "\n")
			}
			if strings.Contains(said, c.says) != want {
				t.Errorf("%q: want it said: %v; the audit says %q", c.says, want, said)
			}
		}
	}
}
