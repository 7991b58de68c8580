package audit

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

const namesTheMissing = "refusals_name_the_missing"

// refusedFor has nation 0 refuse an order 40 s into the run.
func refusedFor(reason string, retryable bool, missing record.Missing) func(*scene) {
	return func(sc *scene) {
		a := sc.draft(0, 0, sc.dealt(0, 1, 9000))
		a.Retryable, a.Missing = retryable, missing
		a.refuse(40*sec).becomes(record.Refused, reason)
		*a.answer().Order = a.Order
	}
}

var plantedMissing = []violation{
	{namesTheMissing, "a station that was up", "names station 1", refusedFor("station_unreachable", true, record.Missing{Stations: []int{1}})},
	{namesTheMissing, "witnesses that were up", "names the witnesses", refusedFor("witnesses_unreachable", true, record.Missing{Unwitnessed: []int{1}})},
	{namesTheMissing, "a timetable that had come", "names the timetable", refusedFor("timetable_pending", true, record.Missing{Timetables: []int{1}})},
	{namesTheMissing, "a satellite that never restarted", "blames a safe mode", refusedFor("safe_mode", true, record.Missing{Satellites: []int{0}})},
	{namesTheMissing, "a safe mode that ended contacts ago", "blames a safe mode", func(sc *scene) {
		sc.log(0, sec, onboard.Entry{Event: onboard.Booted, Disk: "kept", Boot: 7})
		sc.log(0, 2*sec, onboard.Entry{Event: onboard.OwnerResumed, Boot: 7})
		refusedFor("safe_mode", true, record.Missing{Satellites: []int{0}})(sc)
	}},
	{namesTheMissing, "a safe mode that never ends", "blames a safe mode", func(sc *scene) {
		sc.log(0, sec, onboard.Entry{Event: onboard.Booted, Disk: "kept", Boot: 7})
		a := sc.draft(0, 0, sc.dealt(0, 0, 9000))
		a.Retryable, a.Missing.Satellites = true, []int{0}
		a.refuse(95*sec).becomes(record.Refused, "safe_mode")
		*a.answer().Order = a.Order
	}},
	{namesTheMissing, "nobody", "names nobody", refusedFor("partner_unreachable", true, record.Missing{})},
	{namesTheMissing, "a silence that is final", "retryable false", refusedFor("partner_unreachable", false, record.Missing{Partners: []int{1}})},
	{namesTheMissing, "a lack that is retryable", "retryable true", refusedFor("no_time", true, record.Missing{})},
	{namesTheMissing, "a lack that blames a partner", "for a final reason", refusedFor("no_time", false, record.Missing{Partners: []int{1}})},
	{namesTheMissing, "another partner than the one that is cut off", "names nation 1", func(sc *scene) {
		sc.cut(2, 30*sec, 50*sec)
		refusedFor("partner_unreachable", true, record.Missing{Partners: []int{1, 2}})(sc)
	}},
	{namesTheMissing, "a final no to what a silent partner holds", "could not be asked", func(sc *scene) {
		sc.cut(1, 30*sec, 50*sec)
		refusedFor("no_time", false, record.Missing{})(sc)
	}},
	{namesTheMissing, "a partner that has long been back", "names nation 1", func(sc *scene) {
		sc.cut(1, 20*sec, 29*sec)
		refusedFor("partner_unreachable", true, record.Missing{Partners: []int{1}})(sc)
	}},
}

func TestARefusalMayNameAPartnerThatIsCutOff(t *testing.T) {
	sc := newScene(t)
	sc.cut(1, 30*sec, 50*sec)
	refusedFor("partner_unreachable", true, record.Missing{Partners: []int{1}})(sc)
	if sc.blames(t, namesTheMissing, "names") {
		t.Error("it is blamed")
	}
}

// Elements are published at 1 s. An hour takes 60 s, and news 10 s more.
func TestFreshElementsExcuseAPendingTimetableOnlyForAnHour(t *testing.T) {
	const sender = 2
	for name, c := range map[string]struct {
		refusedAt time.Duration
		plant     func(*scene)
		blamed    bool
	}{
		"within the hour":           {65 * sec, func(*scene) {}, false},
		"after it":                  {75 * sec, func(*scene) {}, true},
		"the pilot's own, within":   {55 * sec, func(sc *scene) { sc.Notices[0].Nation = 0 }, false},
		"the pilot needs no news":   {65 * sec, func(sc *scene) { sc.Notices[0].Nation = 0 }, true},
		"for another satellite":     {65 * sec, func(sc *scene) { sc.Notices[0].Subject = 1 }, true},
		"they were never confirmed": {75 * sec, func(sc *scene) { sc.Notices[0].Answered = 0 }, true},
		"long after a ruling":       {85 * sec, func(sc *scene) { sc.revoke(sender, 10*sec) }, true},
		"soon after a ruling":       {75 * sec, func(sc *scene) { sc.revoke(sender, 10*sec) }, false},
	} {
		sc := newScene(t)
		sc.Notices = []record.Notice{{Kind: record.Elements, Nation: sender, Sent: sec, Answered: sec, Elements: &sc.Charter.Satellites[0].Orbit}}
		a := sc.draft(0, 0, sc.dealt(0, 1, 9000))
		a.Retryable, a.Missing = true, record.Missing{Timetables: []int{1}}
		a.refuse(c.refusedAt).becomes(record.Refused, "timetable_pending")
		*a.answer().Order = a.Order
		if c.plant(sc); sc.blames(t, namesTheMissing, "names the timetable") != c.blamed {
			t.Errorf("%s: blamed is %v", name, !c.blamed)
		}
	}
}
