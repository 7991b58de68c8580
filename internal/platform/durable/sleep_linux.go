package durable

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleepExactly holds its thread, as an fsync does. time.Sleep would round up to a millisecond, and
// then be late by the timer slack that the lab gives a large Accord's processes. A timerfd has no slack.
func sleepExactly(d time.Duration) {
	until := time.Now().Add(d)
	if timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err == nil {
		if unix.TimerfdSettime(timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
			_, _ = unix.Read(timer, make([]byte, 8))
		}
		_ = unix.Close(timer)
	}
	time.Sleep(time.Until(until)) // nothing is left, unless a call above failed
}
