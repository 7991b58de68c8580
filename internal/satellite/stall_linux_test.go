package satellite

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/world/msg"
)

// The satellite watches for no signal, so to it this stop is like a frozen cgroup.
func TestAFreezeThatSendsNoSignalCutsAnOrderShort(t *testing.T) {
	const variable = "BOREAL_TEST_FREEZE"
	if os.Getenv(variable) != "" {
		freezeInAWindow(t)
		return
	}
	var said strings.Builder
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout = append(os.Environ(), variable+"=1"), &said
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	if unix.Waitid(unix.P_PID, child.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil) == nil {
		clock.Pause(t.Context(), 1100*time.Millisecond) // the fault's length
		_ = child.Process.Signal(unix.SIGCONT)          // it may have failed, and ended
	}
	if err := child.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &said)
	}
}

func freezeInAWindow(t *testing.T) {
	s, keys := launch(t)
	start := s.clock.Now() + 60
	lastReport(t, s, uplink(s, keys, &msg.Segment{Commands: []*msg.Command{{Order: 1, Mandate: 1, Start: start, DurationS: 1}}}))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go s.fly(ctx)
	await := func(event string) (log []byte) {
		for !bytes.Contains(log, []byte(`"event":"`+event+`"`)) && clock.Pause(ctx, time.Millisecond) {
			log, _ = os.ReadFile(LogPath(s.config.LogDir, 0))
		}
		return log
	}
	s.config.Clock.Set(clock.Setting{Mission: time.Unix(start, 0)})
	await("executed")
	// The window can't end before the freeze, however busy the host.
	s.config.Clock.Set(clock.Setting{Mission: time.Unix(start, 0), Wall: time.Now().Add(time.Hour), Speed: 1})
	s.stalls.last() // so that it has seen the clock running
	runtime.LockOSThread()
	if err := unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	s.config.Clock.Set(clock.Setting{Mission: time.Unix(start+1, 0)})
	if log := await("finished"); !bytes.Contains(log, []byte(msg.Reason_CUT_SHORT.Word())) {
		t.Errorf("the satellite was frozen in the window, and logged:\n%s", log)
	}
}
