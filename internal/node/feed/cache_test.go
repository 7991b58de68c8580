package feed

import (
	"testing"
	"time"
)

func TestAChunkIsSharedOnlyWhileItIsTheLatest(t *testing.T) {
	var p chunkCache
	var log logState
	now := time.Now()
	first := p.get(now, log.next(), 7)
	if p.get(now.Add(time.Millisecond), log.next(), 7) != first {
		t.Error("two readers at one place got two editions")
	}
	if p.get(now, log.next(), 6) == first {
		t.Error("a reader got the edition for another place")
	}
	log.wake()
	second := p.get(now, log.next(), 7)
	if second == first {
		t.Error("a reader that was woken by news got an edition from before it")
	}
	if p.get(now.Add(heartbeatEvery/2), log.next(), 7) == second {
		t.Error("an edition lasted into the next beat")
	}
}
