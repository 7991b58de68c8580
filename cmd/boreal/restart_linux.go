package main

import (
	"log/slog"
	"os"
	"os/exec"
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
func startOver() { become(os.Executable()) }

// startInstalled is startOver with whichever program now has the name that this one was started by.
func startInstalled() { become(exec.LookPath(os.Args[0])) }

func become(program string, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err == nil {
		err = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(deathSignal), 0, 0, 0)
	}
	if err == nil {
		err = unix.Exec(program, os.Args, os.Environ())
	}
	slog.Error("it could not start over, and will stop", "error", err)
}
