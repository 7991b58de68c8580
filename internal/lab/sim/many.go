package sim

import (
	"context"
	"iter"
	"runtime"
)

// EachSeed plays count seeds from the first on, one on each processor, and yields
// their results in order. It stops early if ctx ends.
func EachSeed[T any](ctx context.Context, first uint64, count int, play func(seed uint64) T) iter.Seq[T] {
	return func(yield func(T) bool) {
		// Being ahead keeps the processors busy while one long seed is waited for.
		running, ahead := make(chan struct{}, runtime.GOMAXPROCS(0)), 4*runtime.GOMAXPROCS(0)
		var results []chan T
		for started := 0; ctx.Err() == nil && (started < count || len(results) > 0); results = results[1:] {
			for ; started < count && len(results) < ahead; started++ {
				result, seed := make(chan T, 1), first+uint64(started)
				results = append(results, result)
				running <- struct{}{}
				go func() {
					result <- play(seed)
					<-running
				}()
			}
			if !yield(<-results[0]) {
				return
			}
		}
	}
}
