package control

import (
	"maps"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	urgentHours   = 8
	scheduleEvery = 250 * time.Millisecond
	reviseEvery   = 50 * time.Millisecond
)

// A scheduler keeps the nation's timetables published, and revises them when an orbit or a station's
// service changes. The next urgentHours come at once, and the rest at a pace that leaves the
// processor free.
type scheduler struct {
	*Leader
	planner *antenna.Planner
	pause   time.Duration // to take after the proposal that is in flight

	revision uint64           // the ledger's ConditionsRevision when the planner was made
	edition  *charter.Charter // the charter at that time
	fitting  map[int64]bool   // the hours whose timetables are known to fit those conditions
	hour     int64            // of the last proposal

	dormantAt time.Duration // when the ledger was last seen dormant, and so had no stream to any station
}

func newScheduler(ld *Leader) *scheduler {
	return &scheduler{Leader: ld, edition: ld.config.Charter, planner: antenna.NewPlanner(ld.config.Charter, ld.config.Nation), fitting: map[int64]bool{}}
}

func (s *scheduler) Step(elapsed time.Duration, last ledger.Result) ChoreStep {
	if last.Err != nil {
		delete(s.fitting, s.hour)
		s.pause = scheduleEvery
	}
	if pause := s.pause; pause > 0 {
		s.pause = 0
		return ChoreStep{Rest: pause}
	}
	var now, next int64
	var dormant, recovered bool
	var changed *antenna.Conditions
	s.config.Look(func(l *ledger.Ledger) {
		now, next, dormant, recovered = l.Now(), l.ScheduledTo(), l.Dormant(), l.Life() != nil
		if s.revision != l.ConditionsRevision() {
			s.revision, s.edition, changed = l.ConditionsRevision(), l.Charter(), new(l.Conditions())
		}
	})
	if changed != nil {
		s.planner = antenna.NewPlanner(s.edition, s.config.Nation).WithConditions(*changed)
		clear(s.fitting)
	}
	if dormant {
		s.dormantAt = elapsed
		return ChoreStep{Rest: scheduleEvery}
	}
	present := now / escrow.HourS
	maps.DeleteFunc(s.fitting, func(hour int64, _ bool) bool { return hour < present })
	next = max(next, present)
	// Find the soonest hour that needs work. At revision 0 no condition has changed, so every timetable fits.
	for s.hour = present; s.hour < next && (s.revision == 0 || s.fitting[s.hour]); {
		s.hour++
	}
	if present == 0 || s.hour == next && next > present+s.config.ScheduleHours {
		return ChoreStep{Rest: scheduleEvery}
	}
	planned, around, ok := s.timetables()
	if !ok {
		return ChoreStep{Rest: scheduleEvery}
	}
	var inherited []antenna.Contact
	if recovered && s.hour == next && next <= present+timetableHours {
		expected, all := s.streams.expectations(s.edition.Stations, s.config.Nation)
		if !all && elapsed < s.dormantAt+stationsAnswerWithin {
			return ChoreStep{Rest: reviseEvery}
		}
		inherited, around = s.inherit(expected, around)
	}
	s.fitting[s.hour] = true
	var timetable *msg.Timetable
	switch {
	case s.hour < next:
		timetable, s.pause = s.revise(planned, around, now), reviseEvery
	case inherited != nil:
		timetable, s.pause = antenna.Timetable(s.hour, s.planner.Revise(s.hour, inherited, around, s.changeableFrom(now))), scheduleEvery
	default:
		timetable, s.pause = antenna.Timetable(s.hour, s.planner.Hour(s.hour, around)), scheduleEvery
	}
	if s.hour < present+urgentHours {
		s.pause = 0
	}
	if timetable == nil {
		return ChoreStep{}
	}
	return ChoreStep{Propose: &ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}}}
}

// changeableFrom is the start of the first contact for which partners could hear of a change and book in time.
func (s *scheduler) changeableFrom(now int64) int64 {
	return now + s.config.Charter.CutoffS + 2*s.noticeS()
}

// revise returns a timetable's next revision, or nil if it needs none.
func (s *scheduler) revise(planned *msg.Timetable, around []antenna.Contact, now int64) *msg.Timetable {
	if planned == nil {
		return nil // the nation was down in that hour, and its time has been set back
	}
	was := antenna.Contacts(planned)
	contacts := s.planner.Revise(s.hour, was, around, s.changeableFrom(now))
	if slices.Equal(was, contacts) {
		return nil
	}
	revised := antenna.Timetable(s.hour, contacts)
	revised.Revision = planned.Revision + 1
	return revised
}

// timetables returns the timetable of s.hour, and the contacts of the nearby hours that its plan depends on. It
// reports false if the archive can't be read.
func (s *scheduler) timetables() (planned *msg.Timetable, around []antenna.Contact, ok bool) {
	s.config.Browse(func(a ledger.Archive) {
		planned, ok = a.Timetable(s.config.Nation, s.hour), true
		for hour := s.hour - s.planner.MemoryHours(); hour <= s.hour+1; hour++ {
			if hour != s.hour {
				around = append(around, antenna.Contacts(a.Timetable(s.config.Nation, hour))...)
			}
		}
	})
	// A deposed leader may read its successor's timetables, which can name a satellite that its own edition lacks.
	unknown := func(c antenna.Contact) bool { return c.Satellite >= len(s.edition.Satellites) }
	return planned, around, ok && !slices.ContainsFunc(slices.Concat(antenna.Contacts(planned), around), unknown)
}
