package launch

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// boundToParent has the kernel kill a child, even a paused one, when the
// launcher dies. A group of its own keeps the terminal's Ctrl-C from reaching
// it before the launcher is ready for it to go.
func boundToParent() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// loosenTimers lets the timers of the calling thread, and of a child that it forks, be so late. They then share their
// wake-ups, and Go's monitor thread polls less. It only saves time, so it doesn't matter if the kernel refuses.
func loosenTimers(slack time.Duration) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(slack), 0)
}

// lowerPriority is inherited in the same way. It lets the launcher, which carries every link, and the user's own commands go first.
func lowerPriority(niceness int) {
	if raw, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0); err == nil {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, 20-raw+niceness) // the kernel reports 20 less the niceness
	}
}

// hasStopped reports whether no thread of a process can run any more.
func hasStopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		stat, _ := os.ReadFile(path)
		// The state follows the program's name, which is in brackets.
		if i := bytes.LastIndexByte(stat, ')') + 2; i > 1 && i < len(stat) && !bytes.ContainsAny(stat[i:i+1], "TtZX") {
			return false
		}
	}
	return true
}

// peakResidentKiB returns 0 for a process that is gone.
func peakResidentKiB(pid int) (kib int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := bytes.Cut(status, []byte("VmHWM:"))
	_, _ = fmt.Sscan(string(rest), &kib)
	return kib
}

// allowedCores returns those that the calling thread may run on.
func allowedCores() (cores []int, err error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, err
	}
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// confineThread keeps a thread, and all that it starts, on some cores. Thread 0
// is the caller.
func confineThread(thread int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(thread, &set)
}

// confineSelf is confineThread for every thread of this process.
func confineSelf(cores []int) error {
	for range 2 { // again, for any that began meanwhile
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, entry := range threads {
			thread, _ := strconv.Atoi(entry.Name())
			if err := confineThread(thread, cores); err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}

// processorSeconds is the user and system time of a process, or 0 if it is gone.
func processorSeconds(pid int) (seconds float64) {
	const userField, ticksPerSecond = 11, 100 // counted from after the name; USER_HZ
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > userField+1 {
		for _, field := range fields[userField : userField+2] {
			ticks, _ := strconv.ParseFloat(string(field), 64)
			seconds += ticks / ticksPerSecond
		}
	}
	return seconds
}
