package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
)

// profileCPU records where a process spends its time, if BOREAL_CPU_PROFILES names
// a folder. It is set in the environment so that it reaches a drill's processes.
//
// It gains no speed, only the knowledge of where time goes. It is off because it writes a file for
// each process and takes some processor time, which was not measured. Turn it on to find why a
// drill is slow. It has no journal entry of its own; journal/catching-up.md shows what profiles found.
func profileCPU(name string) (stop func(), err error) {
	dir := os.Getenv("BOREAL_CPU_PROFILES")
	if dir == "" {
		return func() {}, nil
	}
	file, err := os.Create(filepath.Join(dir, fmt.Sprintf("%s-%d.prof", name, os.Getpid())))
	if err != nil {
		return nil, err
	}
	return func() { pprof.StopCPUProfile(); file.Close() }, pprof.StartCPUProfile(file)
}
