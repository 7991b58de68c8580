package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
)

// Nothing reads the heap's profile, and keeping one would cost each of hundreds of processes memory.
func init() { runtime.MemProfileRate = 0 }

// profileCPU records where a process spends its time, if BOREAL_CPU_PROFILES names
// a folder. It is set in the environment so that it reaches a drill's processes.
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
