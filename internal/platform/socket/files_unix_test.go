//go:build unix

package socket

import (
	"net"
	"os"
	"syscall"
	"testing"
)

// The test closes its own ends, so only the lobbies' count against the limit.
func TestAFloodLeavesFilesForTheDisk(t *testing.T) {
	const files = 2048
	var was syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was); err != nil || syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: was.Max}) != nil {
		t.Skip("the limit on open files can't be set")
	}
	t.Cleanup(func() { _ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was) })
	for _, most := range []int{16_384, 4096} {
		l := newTestListener(t, most)
		for range files {
			far, err := net.Dial("tcp", l.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			near, err := l.Accept()
			if far.Close(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { near.Close() })
		}
	}
	for range files / 4 {
		file, err := os.Open(os.DevNull)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { file.Close() })
	}
}
