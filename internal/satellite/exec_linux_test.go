package satellite

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

const stopWithVariable = "BOREAL_TEST_STOP_WITH"

// The child has another of its threads take the signal, just before the exec. They share a core, so that thread is late.
func init() {
	signal, err := strconv.Atoi(os.Getenv(stopWithVariable))
	if err != nil {
		return
	}
	if signal == 0 {
		os.Exit(0)
	}
	var core unix.CPUSet
	if unix.SchedGetaffinity(0, &core) != nil || os.Setenv(stopWithVariable, "0") != nil {
		os.Exit(1)
	}
	for i := 0; core.Count() > 1; i++ {
		core.Clear(i)
	}
	other := make(chan int)
	go func() {
		runtime.LockOSThread()
		other <- unix.Gettid()
		select {}
	}()
	thread := <-other
	if unix.SchedSetaffinity(thread, &core) == nil && unix.SchedSetaffinity(0, &core) == nil &&
		unix.Setpriority(unix.PRIO_PROCESS, thread, 19) == nil && unix.Tgkill(os.Getpid(), thread, unix.Signal(signal)) == nil {
		_ = execAgain()
	}
	os.Exit(1)
}

func TestAnExecLosesNoRequestToStopThatAnotherThreadHasTaken(t *testing.T) {
	for range 10 {
		child := exec.CommandContext(t.Context(), os.Args[0])
		child.Env = append(os.Environ(), stopWithVariable+"="+strconv.Itoa(int(unix.SIGTERM)))
		if err := child.Run(); err == nil || child.ProcessState.Sys().(syscall.WaitStatus).Signal() != unix.SIGTERM {
			t.Fatalf("the child did not die of the signal, but ended with: %v", err)
		}
	}
}
