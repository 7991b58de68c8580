package feed

import (
	"runtime/pprof"
	"strings"
	"testing"

	"accord.example/boreal/internal/world/charter"
)

// A starved replica loses many owners at once. If each then costs as much as there are relays, it stays starved.
// This counts all the goroutines of the process, so it runs alone.
func TestALostOwnerCostsNoGoroutineForEachRelay(t *testing.T) {
	const nations, logs, mostForEach = 32, 2 * 31, 8
	r := newRig(t, charter.Size{Nations: nations, Replicas: 1}, usual)
	for n := 1; n < nations; n++ {
		r.leader(n).listener.Close()
	}
	r.start(0, 0)
	var following int
	r.until("each log is sought from its owner and from relays", func() bool {
		var stacks strings.Builder
		check(t, pprof.Lookup("goroutine").WriteTo(&stacks, 2))
		following = 0
		for stack := range strings.SplitSeq(stacks.String(), "\n\n") {
			if strings.Contains(stack, "feed.(*follower).") {
				following++
			}
		}
		return strings.Count(stacks.String(), "feed.(*follower).walk(") >= 2*logs
	})
	if following > mostForEach*logs {
		t.Errorf("%d goroutines follow %d logs", following, logs)
	}
}
