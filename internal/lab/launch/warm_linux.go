package launch

import (
	"fmt"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// WarmMemory touches so much memory, or half of what is free, and gives it back.
//
// A new virtual machine gets each page from its host when the page is first used, and one host
// gave only 200 MB a second. The processes of a whole Accord would queue for pages in the
// middle of a measurement, which they wouldn't on machines of their own.
func WarmMemory(bytes uint64) error {
	var system unix.Sysinfo_t
	if err := unix.Sysinfo(&system); err != nil {
		return fmt.Errorf("warming memory: %w", err)
	}
	bytes = min(bytes, uint64(system.Freeram)*uint64(system.Unit)/2, containerBytes()/2, math.MaxInt)
	memory, err := unix.Mmap(-1, 0, int(bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		return fmt.Errorf("warming memory: %w", err)
	}
	return unix.Munmap(memory)
}

func containerBytes() (limit uint64) {
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max")
	if _, err := fmt.Sscan(string(text), &limit); err != nil {
		return math.MaxUint64 // there is no container, or it says "max"
	}
	return limit
}
