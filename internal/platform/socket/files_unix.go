//go:build unix

package socket

import "syscall"

// MostFiles is how many files the process may have open, or 0 if that is not known.
func MostFiles() uint64 {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return uint64(limit.Cur)
}
