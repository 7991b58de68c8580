// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test asserts the right behaviour, like any other, and begins with
//
//	if knownbug.Open(t, 44, `was debited .* and never credited`) {
//		return
//	}
//
// It still runs, in a process of its own, since some bugs panic or leave a goroutine spinning.
// It passes only if it fails there in the way that it names. Whoever fixes the bug deletes the
// mark, and the bug's row in docs/known-issues.md. To see the failure, use go test -v.
package knownbug

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// inner names the test that this process was started to run.
const inner = "BOREAL_KNOWN_BUG"

// Open runs t again in a process of its own, and fails t unless that fails with an output
// that matches symptom. In that process it reports false, and the test goes on.
func Open(t *testing.T, number int, symptom string) (judged bool) {
	t.Helper()
	return expect(t, bug{number: number, symptom: regexp.MustCompile(symptom)})
}

// Racy is Open for a test that rests on a race, and so may also pass.
func Racy(t *testing.T, number int, symptom string) (judged bool) {
	t.Helper()
	return expect(t, bug{number: number, symptom: regexp.MustCompile(symptom), racy: true})
}

type bug struct {
	number  int
	symptom *regexp.Regexp
	racy    bool
}

func expect(t *testing.T, b bug) (judged bool) {
	t.Helper()
	if os.Getenv(inner) == t.Name() {
		return false
	}
	output, failed, err := runAlone(t)
	if err != nil {
		t.Fatal(err)
	}
	if !failed && bytes.Contains(output, []byte("--- SKIP: "+t.Name()+" ")) {
		t.Skipf("%s", output)
	}
	// Quoted, so that nothing takes the other process's last lines for ours.
	quoted := "| " + strings.ReplaceAll(strings.TrimSpace(string(output)), "\n", "\n| ")
	if err := b.judge(output, failed); err != nil {
		t.Fatalf("%v:\n%s", err, quoted)
	}
	t.Logf("bug %d is open:\n%s", b.number, quoted)
	return true
}

func (b bug) judge(output []byte, failed bool) error {
	switch {
	case !failed && !b.racy:
		return fmt.Errorf("bug %d no longer shows; if it is fixed, delete this test's mark and the known issue", b.number)
	case failed && !b.symptom.Match(output):
		return fmt.Errorf("this is not the failure of bug %d, which matches %q", b.number, b.symptom)
	}
	return nil
}

func runAlone(t *testing.T) (output []byte, failed bool, err error) {
	program, err := os.Executable()
	if err != nil {
		return nil, false, err
	}
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	args := []string{"-test.v", "-test.run", strings.Join(levels, "/")}
	if deadline, ok := t.Deadline(); ok { // it ends first, and says where it hung
		args = append(args, "-test.timeout", (time.Until(deadline) * 9 / 10).String())
	}
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Env = append(os.Environ(), inner+"="+t.Name())
	output, err = cmd.CombinedOutput()
	if _, failed = errors.AsType[*exec.ExitError](err); failed {
		err = nil
	}
	return output, failed, err
}
