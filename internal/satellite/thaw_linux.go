package satellite

import (
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Thaws knows when the process was last continued (SIGCONT) after being stopped (SIGSTOP).
//
// A signal handler would race with the timers that fell due during the pause. So the signal is
// blocked instead. It still wakes the process, and the kernel marks it as pending before any
// thread runs. Last reads it from there, and so can't miss it.
type Thaws struct {
	signals int // a signalfd

	mu   sync.Mutex
	last time.Time
}

func thawSignal() *unix.Sigset_t {
	var thaw unix.Sigset_t
	thaw.Val[0] = 1 << (unix.SIGCONT - 1)
	return &thaw
}

// BlockThaws blocks SIGCONT. The only way to do that in all of Go's threads is to block it in one
// and exec the program again, so call this before doing anything else, even catching signals. Call it
// on the main thread, which alone keeps the launcher's request for a signal at its death across the exec.
func BlockThaws() error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var blocked unix.Sigset_t
	if err := unix.PthreadSigmask(unix.SIG_BLOCK, thawSignal(), &blocked); err != nil {
		return fmt.Errorf("blocking SIGCONT: %w", err)
	}
	if blocked.Val[0]&thawSignal().Val[0] != 0 {
		return nil
	}
	return fmt.Errorf("starting over with SIGCONT blocked: %w", execAgain())
}

// WatchThaws calls BlockThaws, which does nothing the second time, and starts watching.
func WatchThaws() (*Thaws, error) {
	if err := BlockThaws(); err != nil {
		return nil, err
	}
	signals, err := unix.Signalfd(-1, thawSignal(), unix.SFD_NONBLOCK|unix.SFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("watching for SIGCONT: %w", err)
	}
	t := &Thaws{signals: signals}
	go t.notePromptly()
	return t, nil
}

// notePromptly dates each pause's end as it happens. If Last found the signal only when the
// next window opened, it would think that the pause had just ended, and that window would get
// no grace.
func (t *Thaws) notePromptly() {
	for {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(t.signals), Events: unix.POLLIN}}, -1); err != nil && err != unix.EINTR {
			return // Last is still right, only more cautious
		}
		t.Last()
	}
}

// Last returns a time that is no earlier than the end of any pause so far.
func (t *Thaws) Last() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	var info [128]byte
	if _, err := unix.Read(t.signals, info[:]); err != unix.EAGAIN {
		t.last = time.Now()
	}
	return t.last
}
