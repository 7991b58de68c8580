package host

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"accord.example/boreal/internal/platform/bubble"
)

func TestOnlyStolenTimeIsWithheld(t *testing.T) {
	before := Reading{WorkedS: 100, StolenS: 50}
	for name, c := range map[string]struct {
		workedS, stolenS float64
		want             time.Duration
	}{
		"every core is busy":               {32, 0, 0},
		"all wait for the disk":            {0, 0, 0},
		"a quarter is stolen":              {9, 3, time.Second / 4},
		"an idle machine loses an instant": {0, 0.125, time.Second / 8},
		"nothing ran":                      {0, 32, time.Second},
	} {
		after := Reading{before.At.Add(time.Second), before.WorkedS + c.workedS, before.StolenS + c.stolenS}
		if got := after.WithheldSince(before); got != c.want {
			t.Errorf("%s: %v of a second was withheld; want %v", name, got, c.want)
		}
	}
}

func TestATimeoutWaitsForJustWhatWasWithheld(t *testing.T) {
	proc := t.TempDir()
	t.Setenv("HOST_PROC", proc)
	for stolenS, want := range map[int]time.Duration{0: 8 * time.Second, 40: 12 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			count := func(workedS, stolenS int) {
				if err := os.WriteFile(filepath.Join(proc, "stat"), fmt.Appendf(nil, "cpu %d 0 0 0 0 0 0 %d 0 0\n", 100*workedS, 100*stolenS), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			count(1, 0)
			began := time.Now()
			ctx, cancel := WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			count(41, stolenS)
			<-ctx.Done()
			if got := time.Since(began); got != want || context.Cause(ctx) != context.DeadlineExceeded {
				t.Errorf("with %d s stolen it ended after %v, by %v; want %v", stolenS, got, context.Cause(ctx), want)
			}
		})
	}
}

func TestTimeStolenFromOtherCoresDoesNotCount(t *testing.T) {
	stat := procfs.Stat{CPUTotal: procfs.CPUStat{User: 3, Steal: 9}, CPU: map[int64]procfs.CPUStat{0: {User: 1}, 1: {User: 2, Steal: 9}}}
	for _, c := range []struct {
		cores            []uint64
		workedS, stolenS float64
	}{{[]uint64{0}, 1, 0}, {[]uint64{1}, 2, 9}, {[]uint64{0, 7}, 3, 9}, {nil, 3, 9}} {
		if workedS, stolenS := count(stat, c.cores); workedS != c.workedS || stolenS != c.stolenS {
			t.Errorf("%v s worked and %v s stolen; want %+v", workedS, stolenS, c)
		}
	}
}
