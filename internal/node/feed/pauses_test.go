package feed

import (
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

func TestSiblingsAreAskedAgainOnlyAfterAPauseOfTheReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for pause, want := range map[time.Duration]int{0: 1, time.Minute: 3} {
			began, tries, leap := time.Now(), 0, make(chan time.Duration, 1)
			wall := func() time.Duration {
				if len(leap) > 0 {
					began = began.Add(-<-leap)
				}
				return time.Since(began)
			}
			retryAfterPauses(t.Context(), wall, func() bool {
				time.Sleep(silence)
				if tries++; tries == 1 {
					leap <- pause
				}
				return tries == 3
			})
			if tries != want {
				t.Errorf("after a pause of %v it asked %d times, want %d", pause, tries, want)
			}
		}
	})
}
