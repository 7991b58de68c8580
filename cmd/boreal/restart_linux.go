package main

import (
	"log/slog"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// deathSignal is the signal that this process gets when its parent dies. It is a setting of the main
// thread alone, so it is read here: package variables are initialized on that thread.
var deathSignal = func() (signal int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// reexec runs the program again as the same process, so that a replica heals
// whether or not anything would restart it. To its disk and its peers it is a crash.
func reexec() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	program, err := os.Executable()
	if err == nil {
		err = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(deathSignal), 0, 0, 0)
	}
	if err == nil {
		err = unix.Exec(program, os.Args, os.Environ())
	}
	slog.Error("it could not start over, and will stop", "error", err)
}
