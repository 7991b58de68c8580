package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// replicaCores is what each of Boreal's three replicas gets, and the echo. PostgreSQL gets as many as all three.
// The system under test has the first cores. The load, and Boreal's stations and satellites, have the rest.
var replicaCores = 4

func serverCores() int { return 3 * replicaCores }

// ourCores are those on which this process was started.
var ourCores = func() (numbers []string) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // it can't fail for the caller itself
	for core := 0; len(numbers) < set.Count(); core++ {
		if set.IsSet(core) {
			numbers = append(numbers, strconv.Itoa(core))
		}
	}
	return numbers
}()

// cores is [from, to) of ourCores, in taskset's notation.
func cores(from, to int) string { return strings.Join(ourCores[from:to], ",") }

// pinLoad keeps this process, and all that it starts unpinned, off the server's cores.
func pinLoad() error {
	if needed := serverCores() + replicaCores; replicaCores < 1 || len(ourCores) < needed {
		return fmt.Errorf("there are %d cores, so --replica-cores may be 1 to %d", len(ourCores), len(ourCores)/4)
	}
	runtime.GOMAXPROCS(len(ourCores) - serverCores())
	output, err := exec.Command("taskset", "-a", "-c", "-p", cores(serverCores(), len(ourCores)), strconv.Itoa(os.Getpid())).CombinedOutput()
	if err != nil {
		return fmt.Errorf("taskset: %w: %s", err, output)
	}
	return nil
}
