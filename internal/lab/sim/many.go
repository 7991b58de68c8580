package sim

import (
	"context"
	"iter"
	"runtime"
)

// RunMany plays count seeds from the first on, one on each processor, and yields
// their results in order. It stops early if ctx ends.
func RunMany(ctx context.Context, first uint64, count int) iter.Seq[*Result] {
	return runEvery(ctx, first, 1, count)
}

// runEvery is RunMany for seeds that are some stride apart.
func runEvery(ctx context.Context, first, stride uint64, count int) iter.Seq[*Result] {
	return func(yield func(*Result) bool) {
		// Being ahead keeps the processors busy while one long seed is waited for.
		running, ahead := make(chan struct{}, runtime.GOMAXPROCS(0)), 4*runtime.GOMAXPROCS(0)
		var results []chan *Result
		for started := 0; ctx.Err() == nil && (started < count || len(results) > 0); results = results[1:] {
			for ; started < count && len(results) < ahead; started++ {
				result, seed := make(chan *Result, 1), first+stride*uint64(started)
				results = append(results, result)
				running <- struct{}{}
				go func() {
					result <- Run(seed, nil)
					<-running
				}()
			}
			if !yield(<-results[0]) {
				return
			}
		}
	}
}
