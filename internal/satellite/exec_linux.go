package satellite

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// execAgain execs the program again, and loses no request to stop. Go's runtime catches SIGTERM and SIGINT on
// any thread, and then dies of them. An exec ends the other threads, even one that has just caught a signal.
// So the kernel gets those signals back first, and any handler that has begun is allowed to finish.
func execAgain() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	for _, signal := range []unix.Signal{unix.SIGTERM, unix.SIGINT} {
		const maskBytes = 8
		var byDefault [4]uint64 // a struct sigaction
		if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(signal), uintptr(unsafe.Pointer(&byDefault)), 0, maskBytes, 0, 0); errno != 0 {
			return errno
		}
	}
	if err := awaitOtherThreads(); err != nil {
		return err
	}
	return unix.Exec(program, os.Args, os.Environ())
}

// awaitOtherThreads returns once it has seen each asleep or ended. The caller must be locked to its own. Go's signal handler never sleeps.
func awaitOtherThreads() error {
	var process, own int // as /proc numbers them, which may be of another namespace
	link, err := os.Readlink("/proc/thread-self")
	if err != nil {
		return err
	}
	if _, err := fmt.Sscanf(link, "%d/task/%d", &process, &own); err != nil {
		return err
	}
	threads, err := procfs.AllThreads(process)
	for _, thread := range threads {
		for thread.PID != own {
			if stat, err := thread.Stat(); err != nil || stat.State != "R" && stat.State != "D" {
				break
			}
			time.Sleep(100 * time.Microsecond)
		}
	}
	return err
}
