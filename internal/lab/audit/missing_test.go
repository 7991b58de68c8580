package audit

import (
	"testing"

	"accord.example/boreal/internal/lab/record"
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
