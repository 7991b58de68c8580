package audit

import (
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/onboard"
)

// dataIsTrue holds what owners said of their ended orders' data against what left the satellites' recorders.
func dataIsTrue(e *evidence, f *Finding) {
	left, boots := map[serial][]*onboard.Entry{}, map[int][]*onboard.Entry{}
	for i := range e.SatelliteLog {
		if entry := &e.SatelliteLog[i]; entry.Data != nil {
			left[serial{entry.Nation, entry.Data.Order}] = append(left[serial{entry.Nation, entry.Data.Order}], entry)
		} else if entry.Event == onboard.Booted {
			boots[entry.Satellite] = append(boots[entry.Satellite], entry)
		}
	}
	for _, s := range e.stories {
		if !s.granted() || e.lostLedger[s.nation] {
			continue
		}
		for l := range e.looks(s) {
			if !l.State.Ended() {
				continue
			}
			f.Judged++
			if lie := e.untrueData(s, l, left[serial{s.nation, l.Serial}], boots[l.Satellite]); lie != "" {
				f.violate("%v %s", e.tell(s), lie)
				break
			}
		}
	}
}

func (e *evidence) untrueData(s *story, l look, left, boots []*onboard.Entry) string {
	cameDown := func(entry *onboard.Entry) bool { return entry.Event == onboard.Downlinked }
	asSaid := func(entry *onboard.Entry) bool {
		return entry.Data.Station != nil && *entry.Data.Station == l.Data.Station && entry.Data.At == l.Data.At
	}
	afterTheRun := func(boot *onboard.Entry) bool { return boot.Boot != s.ran.Boot && e.logged(boot) >= e.logged(s.ran) }
	switch data := l.Data; {
	case data.State == "" && len(left) > 0:
		return "says nothing of its data"
	case data.State == "" || l.Reason == "no_record" && data.State == "unknown":
	case s.ran == nil:
		return "has data, but did not run"
	case data.State == "down" && !slices.ContainsFunc(left, asSaid):
		return fmt.Sprintf("says that its data came down through station %d at %s, which it did not", data.Station, moment(e.Run.Wall(data.At)))
	case data.State == "lost" && (len(left) == 0 || cameDown(left[0])): // an old disk can send it afterwards
		return "says that its data is lost, but that was not erased"
	case data.Reason == "no_record" && !slices.ContainsFunc(boots, afterTheRun):
		return "has no record of its data, and no restart explains that"
	case (data.State == "on_board" || data.Reason == "no_news") && len(left) > 0:
		if due := e.heardFrom(s.nation, l.Satellite, e.heardFrom(s.nation, l.Satellite, e.logged(left[len(left)-1]))); due < l.sent &&
			!e.diskLost[l.Satellite].touch(e.logged(left[len(left)-1]), l.answered) { // an old disk has it on board again
			return "still awaits its data, though it could have heard by " + moment(due)
		}
	}
	return ""
}
