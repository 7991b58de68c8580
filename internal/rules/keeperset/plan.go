package keeperset

import (
	"cmp"
	"math"
	"slices"

	"accord.example/boreal/internal/world/charter"
)

// Preferred returns those of a nation's stations that are keepers whenever they can be, and how many keepers there should be in all.
// Unless an administrator has chosen, they are those that have no antenna. Two or three of those make the nation independent of
// its stations, so it then has three keepers. Any other has five, and so bears the loss of two at once.
func (s *Set) Preferred(c *charter.Charter, own []int32) (stations []int32, size int) {
	if chosen := s.GetChoice().GetStations(); len(chosen) > 0 {
		return chosen, min(len(chosen), len(own))
	}
	stations = slices.DeleteFunc(slices.Clone(own), func(station int32) bool { return c.Station(int(station)).HasAntenna() })
	if len(stations) == 2 || len(stations) == 3 || len(own) < 5 { // a fourth keeper would bear no more loss, and a spare does
		return stations, min(3, len(own))
	}
	return stations, 5
}

// Find returns what a survey says of a station. One that it lacks is not in service, unless there has been no survey.
func (s *Survey) Find(station int32) *Site {
	if s == nil {
		return &Site{Station: station}
	}
	for _, site := range s.GetSites() {
		if site.Station == station {
			return site
		}
	}
	return &Site{Station: station, State: Site_DOWN}
}

// Plan returns the group that the leader should change to, or nil. Only a spare that is level can become a keeper. A keeper
// that is down or behind gives way to any such spare. Otherwise it gives way only to a settled one that is preferred or clearly nearer.
// The caller says which stations are settled: they have been level for a while.
func (s *Set) Plan(c *charter.Charter, nation int, survey *Survey, settled func(station int32) bool) []int32 {
	q := s.Quorum(c, nation)
	in := func(state Site_State) func(int32) bool {
		return func(station int32) bool { return survey.Find(station).State == state }
	}
	if s.Joint() || !q.MetBy(in(Site_LEVEL)) || slices.ContainsFunc(q.Groups[0], in(Site_UNKNOWN)) {
		return nil
	}
	keepers := q.Groups[0]
	preferred, size := s.Preferred(c, Stations(c, nation))
	if !q.MetBy(settled) { // as under a new leader, which can't tell yet which are nearest
		size = len(keepers)
	}
	tier := func(station int32) int {
		switch level, keeps := in(Site_LEVEL)(station), q.Has(station); {
		case !level:
			return 3
		case !keeps && !settled(station):
			return 2
		case !slices.Contains(preferred, station):
			return 1
		}
		return 0
	}
	distance := func(station int32) int64 {
		ms := int64(survey.Find(station).RoundTripMs)
		if q.Has(station) { // so that noise changes nothing
			return ms*3/4 - 10
		}
		return ms
	}
	candidates := slices.DeleteFunc(Stations(c, nation), func(station int32) bool { return !q.Has(station) && !in(Site_LEVEL)(station) })
	slices.SortStableFunc(candidates, func(a, b int32) int {
		return cmp.Or(cmp.Compare(tier(a), tier(b)), cmp.Compare(distance(a), distance(b)))
	})
	next := Quorum{Groups: [][]int32{slices.Sorted(slices.Values(candidates[:min(size, len(candidates))]))}}
	if slices.Equal(next.Groups[0], keepers) || !next.MetBy(in(Site_LEVEL)) {
		return nil
	}
	return next.Groups[0]
}

// RoundTripMs is the way to the farthest keeper that the quickest quorum needs. It reports false if those that are level make none.
func (q Quorum) RoundTripMs(survey *Survey) (ms uint32, ok bool) {
	const far = math.MaxUint32 + 1
	nearness := q.Reached(func(station int32) uint64 {
		if site := survey.Find(station); site.State == Site_LEVEL {
			return far - uint64(site.RoundTripMs)
		}
		return 0
	})
	return uint32(far - nearness), nearness > 0
}

// CanLose is how many keepers that are level may fail at once, and leave a quorum of such.
func (q Quorum) CanLose(survey *Survey) (least int) {
	for i, group := range q.Groups {
		spare := -len(group)/2 - 1
		for _, station := range group {
			if survey.Find(station).State == Site_LEVEL {
				spare++
			}
		}
		if i == 0 || spare < least {
			least = spare
		}
	}
	return max(least, 0)
}

// Differs reports whether a survey has news that is worth a commit.
func (s *Survey) Differs(from *Survey) bool {
	return !slices.EqualFunc(s.GetSites(), from.GetSites(), func(a, b *Site) bool {
		shorter, longer := min(a.RoundTripMs, b.RoundTripMs), max(a.RoundTripMs, b.RoundTripMs)
		return a.Station == b.Station && a.State == b.State && a.Rebuilds == b.Rebuilds && longer-shorter <= 2+shorter/8
	})
}
