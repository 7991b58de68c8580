package feed

import (
	"flag"
	"runtime"
	"testing"

	"golang.org/x/sync/semaphore"

	"accord.example/boreal/internal/world/charter"
)

// These tests mostly wait for timeouts, so even two cores can run several at once.
func TestMain(m *testing.M) {
	_ = flag.Set("test.parallel", "6")
	m.Run()
}

// linesPerProcessor keeps one about half busy under the race detector, with handshakes and heartbeats.
const linesPerProcessor = 54

var (
	mostLines = int64(linesPerProcessor * runtime.GOMAXPROCS(0))
	freeLines = semaphore.NewWeighted(mostLines)
)

// awaitProcessors holds a test back until the machine has room for its rig. All rigs share one
// scheduler, so too many would make each other's heartbeats late, and a feed rightly takes that
// for silence. A rig that is too large runs alone, so a test must have only one at a time.
func awaitProcessors(t testing.TB, size charter.Size) {
	if _, ok := t.(*testing.T); !ok {
		return
	}
	lines := min(int64(2*size.Nations*(size.Nations-1)*size.Replicas*size.Replicas), mostLines)
	check(t, freeLines.Acquire(t.Context(), lines))
	t.Cleanup(func() { freeLines.Release(lines) })
}
