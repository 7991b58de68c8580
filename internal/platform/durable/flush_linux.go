package durable

// Go takes every system call for a short one. The caller keeps its processor, in the scheduler's sense, until the runtime's monitor has
// seen it twice in the same call, and that looks as seldom as every 10 ms. So with GOMAXPROCS=1 nothing else runs during a flush: not
// a keeper's second flush, nor a leader's sending of the entries that it is saving. With two, two flushes at once stop the process likewise.
// There Sync gives its processor up first. journal/flushes-that-stop-a-process.md has the figures.

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go has promised to keep these two for callers outside the runtime: see go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// systemCall lets other goroutines have the processor at once, if it yields.
// The stack must not grow between the runtime's two calls, and the race detector must add no call there.
//
//go:nosplit
//go:norace
//go:uintptrescapes
func systemCall(yields bool, number, a, b, c uintptr) (errno syscall.Errno) {
	if !yields {
		_, _, errno = syscall.Syscall(number, a, b, c)
		return errno
	}
	entersyscallblock()
	_, _, errno = syscall.RawSyscall6(number, a, b, c, 0, 0, 0)
	exitsyscall()
	return errno
}

// fsync is a file.Sync that may yield.
func fsync(file File, onlyData bool) error {
	number, errno := uintptr(unix.SYS_FSYNC), syscall.EINTR
	if onlyData {
		number = unix.SYS_FDATASYNC
	}
	call := func(fd uintptr) {
		for errno == syscall.EINTR {
			errno = systemCall(shouldYield(), number, fd, 0, 0)
		}
	}
	if raw, err := file.SyscallConn(); err != nil || raw.Control(call) != nil {
		return file.Sync() // which says that it is closed
	} else if errno != 0 {
		return &os.PathError{Op: "sync", Path: file.Name(), Err: errno}
	}
	return nil
}

// sleepExactly holds its thread, as an fsync does. time.Sleep would round up to a millisecond, and
// then be late by the timer slack that the lab gives a large Accord's processes. A timerfd has no slack.
func sleepExactly(d time.Duration, yields bool) {
	until := time.Now().Add(d)
	if timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err == nil {
		if unix.TimerfdSettime(timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil) == nil {
			var expiries uint64
			_ = systemCall(yields, unix.SYS_READ, uintptr(timer), uintptr(unsafe.Pointer(&expiries)), unsafe.Sizeof(expiries))
		}
		_ = unix.Close(timer)
	}
	time.Sleep(time.Until(until)) // nothing is left, unless a call above failed
}
