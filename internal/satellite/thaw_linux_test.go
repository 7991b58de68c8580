package satellite

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"accord.example/boreal/internal/platform/clock"
)

const pauses = 500

// The satellite looks at its clock with the first instructions after each pause,
// which no signal handler could be in time for.
func TestAPauseIsKnownTheInstantThatItEnds(t *testing.T) {
	const variable = "BOREAL_TEST_PAUSES"
	if os.Getenv(variable) != "" {
		pauseAndLook(t)
		return
	}
	var said strings.Builder
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout = append(os.Environ(), variable+"=1"), &said
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	for range pauses {
		var info unix.Siginfo
		if unix.Waitid(unix.P_PID, child.Process.Pid, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) != nil {
			break
		}
		_ = child.Process.Signal(unix.SIGCONT) // it may have failed, and ended
	}
	if err := child.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &said)
	}
}

func pauseAndLook(t *testing.T) {
	thaws, err := WatchThaws()
	if err != nil {
		t.Fatal(err)
	}
	s, _ := launch(t)
	s.config.Thaws = thaws
	s.config.Clock.Set(clock.Setting{Mission: s.config.Charter.Start, Wall: time.Now(), Speed: 60})
	if m, _ := s.moment(); m.GraceS != 118 {
		t.Fatalf("before any pause the grace is %d s", m.GraceS)
	}
	runtime.LockOSThread()
	for pause := range pauses {
		stopped := time.Now()
		if err := unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP); err != nil {
			t.Fatal(err)
		}
		if m, wall := s.moment(); !m.Paused || m.GraceS > s.clock.Seconds(wall.Sub(stopped)) || thaws.Last().Before(stopped) {
			t.Fatalf("pause %d went unnoticed, with a grace of %d s", pause, m.GraceS)
		}
		if m, _ := s.moment(); m.Paused {
			t.Fatalf("pause %d counts twice, and would cut short an order that started after it", pause)
		}
	}
}
