package drill

import (
	"testing"
	"time"

	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/lab/record"
)

// tooLate fails a test for something that did not happen in time between two moments of a run.
// If the host stalled the machine for a tenth of that time, the test ends without a verdict instead.
func tooLate(t *testing.T, run record.Run, from, to time.Duration, format string, args ...any) {
	t.Helper()
	if 10*run.Stalled(from, to) > to-from {
		hosttest.NoVerdict(t, format, args...)
	} else {
		t.Errorf(format, args...)
	}
}
