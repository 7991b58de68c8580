package hosttest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/bubble"
)

func TestNoVerdictHidesNoPanic(t *testing.T) {
	if os.Getenv("PLANTED_PANIC") != "" {
		NoVerdict(t, "late")
		panic("planted")
	}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), "PLANTED_PANIC=1", "BOREAL_NO_VERDICT="+filepath.Join(t.TempDir(), "list"))
	if output, err := child.CombinedOutput(); err == nil || !strings.Contains(string(output), "panic: planted") {
		t.Errorf("it ended with %v: %s", err, output)
	}
}

// work lets some seconds pass on one core, of which the host steals a share. It takes over the kernel's count.
func work(t *testing.T, stolen float64) func(seconds int) {
	proc := t.TempDir()
	t.Setenv("HOST_PROC", proc)
	var ticks float64
	count := func() {
		if err := os.WriteFile(filepath.Join(proc, "stat"), fmt.Appendf(nil, "cpu %.0f 0 0 0 0 0 0 %.0f 0 0\n", 100+ticks*(1-stolen), ticks*stolen), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	count()
	return func(seconds int) {
		time.Sleep(time.Millisecond) // so that no count is written at the instant of a reading
		for range 10 * seconds {
			ticks += 10
			count()
			time.Sleep(time.Second / 10)
		}
	}
}

func TestALimitThatOnlyTheWallClockMissesIsListed(t *testing.T) {
	for _, c := range []struct {
		stolen       float64
		tookS        int
		over, listed bool
	}{{0, 9, false, false}, {0, 11, true, false}, {0.5, 9, false, false}, {0.5, 15, false, true}, {0.5, 25, true, false}} {
		list := filepath.Join(t.TempDir(), "list")
		t.Setenv("BOREAL_NO_VERDICT", list)
		pass := work(t, c.stolen)
		bubble.Test(t, func(t *testing.T) {
			ctx, done := Limit(t, 10*time.Second)
			pass(c.tookS)
			over := ctx.Err() != nil
			done()
			if _, err := os.Stat(list); over != c.over || (err == nil) != c.listed {
				t.Errorf("over: %v, listed: %v; want %+v", over, err == nil, c)
			}
		})
	}
}

func TestOnlyAStallHoldsARequestUp(t *testing.T) {
	for stolen, want := range map[float64]bool{0: false, 0.05: false, 0.5: true} {
		pass := work(t, stolen)
		bubble.Test(t, func(t *testing.T) {
			stalls := WatchStalls(t.Context())
			pass(5)
			if stalls.HeldUp(time.Now()) != want {
				t.Errorf("with %v stolen, want it held up: %v", stolen, want)
			}
			if time.Sleep(11 * time.Second); stalls.HeldUp(time.Now()) {
				t.Error("a stall that is long past holds it up")
			}
		})
	}
}
