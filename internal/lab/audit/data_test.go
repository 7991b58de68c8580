package audit

import (
	"testing"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/onboard"
)

// runWithData runs an order whose data leaves its satellite a minute later, towards station 1 if it comes down. Its owner says something of that.
func (sc *scene) runWithData(leaves onboard.Event, said record.Data) {
	a := sc.own(2000, sec)
	left := &onboard.LoggedData{Order: a.Serial, At: a.End() + 60}
	if leaves == onboard.Downlinked {
		left.Station = new(1)
	}
	if a.Data = said; said.State == "down" {
		a.Data.At += left.At
	}
	a.run()
	sc.log(a.Satellite, sc.Run.Wall(left.At), onboard.Entry{Event: leaves, Nation: a.Nation, Data: left})
}

var plantedData = []violation{
	{"data_is_true", "the wrong station", "which it did not", func(sc *scene) { sc.runWithData(onboard.Downlinked, record.Data{State: "down"}) }},
	{"data_is_true", "the wrong time", "which it did not", func(sc *scene) { sc.runWithData(onboard.Downlinked, record.Data{State: "down", Station: 1, At: 1}) }},
	{"data_is_true", "erased data is down", "which it did not", func(sc *scene) { sc.runWithData(onboard.Erased, record.Data{State: "down"}) }},
	{"data_is_true", "data that came down is lost", "not erased", func(sc *scene) { sc.runWithData(onboard.Downlinked, record.Data{State: "lost", Reason: "erased"}) }},
	{"data_is_true", "no word on data", "says nothing", func(sc *scene) { sc.runWithData(onboard.Downlinked, record.Data{}) }},
	{"data_is_true", "data stays on board", "could have heard", func(sc *scene) { sc.runWithData(onboard.Downlinked, record.Data{State: "on_board"}) }},
	{"data_is_true", "no record, and no restart", "no restart", func(sc *scene) {
		sc.runWithData(onboard.Downlinked, record.Data{State: "unknown", Reason: "no_record"})
	}},
	{"data_is_true", "a missed order has data", "did not run", func(sc *scene) {
		sc.own(2000, sec).with(func(a *actor) { a.Data.State = "on_board" }).becomes(record.Expired, "missed")
	}},
}

func TestATrueWordOnDataPasses(t *testing.T) {
	for leaves, said := range map[onboard.Event]record.Data{onboard.Downlinked: {State: "down", Station: 1}, onboard.Erased: {State: "lost", Reason: "erased"}} {
		sc := newScene(t)
		if sc.runWithData(leaves, said); sc.audit(t).Violations > 0 {
			t.Errorf("%+v", sc.audit(t).Findings)
		}
	}
}
