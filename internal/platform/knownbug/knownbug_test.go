package knownbug

import (
	"regexp"
	"testing"
)

func TestOnlyTheNamedFailureCounts(t *testing.T) {
	for _, c := range []struct {
		output             string
		failed, racy, pass bool
	}{
		{output: "it ran twice", failed: true, pass: true},
		{output: "it ran twice", failed: true, racy: true, pass: true},
		{output: "it did not start", failed: true},
		{output: "it did not start", failed: true, racy: true},
		{output: "it ran twice"},
		{racy: true, pass: true},
	} {
		err := bug{symptom: regexp.MustCompile("ran twice"), racy: c.racy}.judge([]byte(c.output), c.failed)
		if (err == nil) != c.pass {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAMarkedTestRunsAndMayEvenPanic(t *testing.T) {
	t.Run("a name (with signs)", func(t *testing.T) {
		if Open(t, 0, `panic: it ran twice`) {
			return
		}
		panic("it ran twice")
	})
}
