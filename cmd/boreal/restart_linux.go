package main

import (
	"log/slog"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// deathSignal is what the parent's death is to send. Only the main thread knows, and
// that is the one which sets up the program's variables.
var deathSignal = func() (signal int32) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// startOver runs the program again as the same process, so that a replica heals
// whether or not anything would restart it. To its disk and its peers it is a crash.
func startOver() {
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
