package feed

import (
	"os"
	"testing"
	"time"

	"accord.example/boreal/internal/lab/memnet"
	"accord.example/boreal/internal/platform/bubble"
	"accord.example/boreal/internal/platform/knownbug"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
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

func TestAnEmptyMirrorGetsItsHistoryThoughItsSiblingsAnswerLate(t *testing.T) {
	if knownbug.Open(t, 762, `it lacks the order that its siblings list`) {
		return
	}
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, charter.Size{Nations: 2, Replicas: 3}, usual).startAll()
		replicas := r.nations[0].replicas
		r.announce(1, "first")
		time.Sleep(5 * time.Second)
		r.write(1, func(s store.Store) { claims(1).Retain(s, 24*3600, 0) })
		time.Sleep(5 * time.Second)
		r.restart(0, 0, func(rep *replica) {
			check(t, os.RemoveAll(rep.dir))
			replicas[1].stop()
			replicas[2].stop()
		})
		time.Sleep(10 * time.Second)
		r.restart(0, 1, func(*replica) {})
		r.restart(0, 2, func(*replica) {})
		time.Sleep(time.Minute)
		if replicas[0].Mirror().Counts(1).Total() < replicas[1].Mirror().Counts(1).Total() {
			t.Error("it lacks the order that its siblings list")
		}
	})
}
