package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"accord.example/boreal/internal/platform/bubble"
)

func TestAModestTokenDoesNotWaitForAFloodToDrainAfterTheLimitHasFallen(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q, commit := New(), make(chan struct{})
		var desks sync.WaitGroup
		send := func(token string, orders int) int64 {
			var working atomic.Int64
			for range orders {
				desks.Go(func() { _ = q.Do(t.Context(), token, func(bool) { working.Add(1); <-commit }) })
			}
			synctest.Wait()
			return working.Load()
		}
		send("flood", 1000)
		q.limit.value = minLimit
		if got := send("flood", 10); got != 0 {
			t.Errorf("%d more of the flood's orders went to work", got)
		}
		if got := send("modest", 5); got != 5 {
			t.Errorf("only %d of the modest token's 5 orders went to work", got)
		}
		if got := send("second flood", 1000); got > minLimit/3 {
			t.Errorf("%d of a second flood's orders went to work, which is over its share", got)
		}
		close(commit)
		desks.Wait()
	})
}
