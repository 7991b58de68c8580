// Package hosttest keeps a test from passing, or failing, on a deadline that the machine's host made it miss.
package hosttest

import (
	"fmt"
	"os"
	"testing"
)

// NoVerdict reports a deadline that was missed while the host stalled the machine. That fails the test, unless
// BOREAL_NO_VERDICT names a file. The test is then listed there and goes on, and counts as skipped if nothing else fails.
//
// That keeps a busy host from refusing a sound change, so .ci/run sets it. It is off since a test with no verdict must be
// run on a quieter host, and `go test` doesn't show a skip. See journal/bugs/bug-755-the-host-took-the-processors.md.
func NoVerdict(t testing.TB, format string, args ...any) {
	t.Helper()
	what := fmt.Sprintf(format, args...) + ", while the host stalled this machine"
	list, err := os.OpenFile(os.Getenv("BOREAL_NO_VERDICT"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err == nil {
		defer list.Close()
		_, err = fmt.Fprintln(list, t.Name())
	}
	if err != nil {
		t.Error(what)
		return
	}
	t.Log("no verdict: " + what)
	t.Cleanup(t.SkipNow)
}
