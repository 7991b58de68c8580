package offsite

// The leader surveys its stations, and changes the set of keepers as package keeperset plans.

import (
	"context"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
)

const (
	// A station is behind if it lacks what was safe so many surveys ago. They come with each beat of the copy.
	behindAfter = int(missingAfter / sendEvery)
	// A station has settled once it has been level in so many surveys in a row.
	settlesAfter = 10
	// A spare is streamed to for so many surveys before it counts, so that no answer waits for it to catch up.
	courtedFor = 2
	// tripsKeptFor is how soon a station counts as further away, once it is.
	tripsKeptFor = 30 * time.Second
)

// A steward is what one leader has seen of its stations.
type steward struct {
	*sending
	safe     []uint64      // at the last surveys, oldest first
	levelFor map[int32]int // surveys
	planned  []int32
	planFor  int // surveys
}

// steward runs until ctx ends. It changes no set until the start has been checked.
func (s *sending) steward(ctx context.Context) {
	st := &steward{sending: s, levelFor: map[int32]int{}}
	defer st.court(nil)
	// Half a beat after the spares' pieces.
	for len(s.to.stations) > 0 && clock.Pause(ctx, clock.UntilBeat(sendEvery, sendEvery/2)) {
		checked := s.open() // the set may have changed, with nothing in flight
		state, survey := s.Keeping(), st.survey()
		if survey.Differs(state.Survey) {
			_ = s.change(ctx, &keeperset.Change{Does: &keeperset.Change_Survey{Survey: survey}}) // the next round tries again
		}
		if !checked {
			continue
		} else if state.Set.Joint() {
			st.end(ctx, state.Set)
		} else if next := st.plan(state.Set, survey); next != nil {
			begin := &keeperset.Change_Begin{Begin: &keeperset.Group{Stations: next}}
			if s.change(ctx, &keeperset.Change{Life: state.Set.GetLife(), Epoch: state.Set.GetEpoch(), Does: begin}) == nil {
				st.end(ctx, s.Keeping().Set)
			}
		}
	}
}

func (c *Copy) change(ctx context.Context, change *keeperset.Change) error {
	return c.Commit(ctx, &ledger.Command{Does: &ledger.Command_Keepers{Keepers: change}})
}

func (st *steward) survey() *keeperset.Survey {
	st.safe = append(st.safe[max(len(st.safe)-behindAfter, 0):], st.Gate.Safe())
	survey := new(keeperset.Survey)
	for _, k := range st.to.stations {
		trip, measured := k.trips.shortest()
		site := &keeperset.Site{Station: k.number(), RoundTripMs: uint32(trip.Milliseconds()), Rebuilds: k.rebuilds() && st.quorum().Has(k.number())}
		switch {
		case k.isMissing():
			site.State = keeperset.Site_DOWN
		case k.answers.Load() && measured && k.whole.Load() && k.position.Load() >= st.safe[0]:
			site.State = keeperset.Site_LEVEL
		case k.answers.Load() && len(st.safe) > behindAfter:
			site.State = keeperset.Site_BEHIND
		}
		if st.levelFor[site.Station]++; site.State != keeperset.Site_LEVEL {
			st.levelFor[site.Station] = 0
		}
		survey.Sites = append(survey.Sites, site)
	}
	return survey
}

// plan returns the group to change to, once that has been courted.
func (st *steward) plan(set *keeperset.Set, survey *keeperset.Survey) []int32 {
	recopying := true // a station that is new then lacks the oldest orders, so only a failure is worth a change
	st.View(func(r store.Reader) { recopying = ledger.Archive{Reader: r}.RecopiesHistory() })
	next := set.Plan(st.Endpoint.Charter(), st.changes.Nation, survey, func(station int32) bool {
		return st.levelFor[station] >= settlesAfter && !recopying
	})
	if st.planFor++; !slices.Equal(next, st.planned) {
		st.planned, st.planFor = next, 0
	}
	if st.court(next); next == nil || st.planFor < courtedFor {
		return nil
	}
	// Only a failure is worth keepers from which the ledger can't be rebuilt yet. A courted spare is sent a base.
	rebuilds := func(station int32) bool { k := st.to.station(station); return k != nil && k.rebuilds() }
	failed := func(station int32) bool { return survey.Find(station).State != keeperset.Site_LEVEL }
	if now := st.quorum(); now.MetBy(rebuilds) && !slices.ContainsFunc(now.Keepers(), failed) && !(keeperset.Quorum{Groups: [][]int32{next}}).MetBy(rebuilds) {
		return nil
	}
	return next
}

func (st *steward) court(stations []int32) {
	for _, k := range st.to.stations {
		k.courted.Store(slices.Contains(stations, k.number()))
	}
}

// end lets the old keepers go, if the joint set becomes safe soon.
func (st *steward) end(ctx context.Context, joint *keeperset.Set) {
	var position uint64
	st.View(func(r store.Reader) {
		if stored := keeperset.SetIn(r); stored.GetLife() == joint.Life && stored.GetEpoch() == joint.Epoch {
			position, _ = st.changes.End(r)
		}
	})
	soon, cancel := context.WithTimeout(ctx, missingAfter)
	defer cancel()
	for position > 0 && st.held(st.to) < position {
		if !clock.Pause(soon, 10*time.Millisecond) {
			return
		}
	}
	if position > 0 && st.change(ctx, &keeperset.Change{Life: joint.Life, Epoch: joint.Epoch, Does: &keeperset.Change_End{End: true}}) == nil {
		st.Log.Info("the nation has other keepers", "stations", st.quorum().Keepers())
	}
}

// A shortestTrip is the least time that a station has lately taken to answer. Load and queues only add to that.
type shortestTrip struct {
	mu         sync.Mutex
	last, this time.Duration // the shortest of two spans of time; 0 if there was none
	since      time.Time
}

func (t *shortestTrip) note(took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if took = max(took, 1); time.Since(t.since) > tripsKeptFor {
		t.last, t.this, t.since = t.this, took, time.Now()
	}
	t.this = min(t.this, took)
}

func (t *shortestTrip) shortest() (_ time.Duration, measured bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last == 0 {
		return t.this, t.this != 0
	}
	return min(t.last, t.this), true
}
