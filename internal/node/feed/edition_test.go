package feed

import (
	"testing"
	"time"
)

func TestAnEditionIsSharedOnlyWhileItIsTheLatest(t *testing.T) {
	var p press
	var log track
	now := time.Now()
	first := p.share(now, log.next(), 7)
	if p.share(now.Add(time.Millisecond), log.next(), 7) != first {
		t.Error("two readers at one place got two editions")
	}
	if p.share(now, log.next(), 6) == first {
		t.Error("a reader got the edition for another place")
	}
	log.wake()
	second := p.share(now, log.next(), 7)
	if second == first {
		t.Error("a reader that was woken by news got an edition from before it")
	}
	if p.share(now.Add(heartbeatEvery/2), log.next(), 7) == second {
		t.Error("an edition lasted into the next beat")
	}
}
