package node

// To find an order's first sightings takes up to some milliseconds, which in a batch of a thousand is seconds.
// So a batch uses all of the replica's searchers, and its orders that ask for the same share one search.

import (
	"slices"
	"sync"
	"sync/atomic"

	"accord.example/boreal/internal/platform/threads"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
)

// sharedSearches has the searches of some orders that are prepared at one time. A nil one shares nothing.
type sharedSearches struct {
	byLikeness sync.Map // of func() (*ledger.Admit, error)
}

// find returns what a search gives for a request, or what it gave for one just like it.
func (s *sharedSearches) find(r *ledger.Request, search func() (*ledger.Admit, error)) (*ledger.Admit, error) {
	if s == nil {
		return search()
	}
	once, _ := s.byLikeness.LoadOrStore(control.Likeness(r), sync.OnceValues(search))
	found, err := once.(func() (*ledger.Admit, error))()
	if err != nil {
		return nil, err
	}
	return &ledger.Admit{Request: r, Sightings: slices.Clone(found.Sightings), Darkness: found.Darkness, Searched: found.Searched, Sky: found.Sky}, nil
}

// prepareEach calls prepare for the first requests, until one call says to stop, and returns how many those were.
// In a large batch with places, the calls are concurrent.
func prepareEach(requests []*ledger.Request, prepare func(i int, shared *sharedSearches) (goOn bool)) int {
	var next atomic.Int64
	var stop atomic.Bool
	var shared sharedSearches
	work := func() {
		for !stop.Load() {
			if i := int(next.Add(1) - 1); i >= len(requests) || !prepare(i, &shared) {
				stop.Store(true)
			}
		}
	}
	var others sync.WaitGroup
	if len(requests) >= leastBatch && slices.ContainsFunc(requests, func(r *ledger.Request) bool { return r.Target != nil }) {
		threads.Hurry()
		for range searchersAtOnce - 1 {
			others.Go(work)
		}
	}
	work()
	others.Wait()
	return min(int(next.Load()), len(requests))
}
