package durable

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// createUnnamed makes a file in a folder that no other process can find, and that vanishes with this one unless it is
// given a name. Not every file system can.
func createUnnamed(folder string) (file *os.File, giveName func(path string) error, err error) {
	const descriptors = "/proc/self/fd"
	if _, err := os.Stat(descriptors); err != nil {
		return nil, nil, err
	}
	file, err = os.OpenFile(folder, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	return file, func(path string) error {
		err := unix.Linkat(unix.AT_FDCWD, fmt.Sprintf("%s/%d", descriptors, file.Fd()), unix.AT_FDCWD, path, unix.AT_SYMLINK_FOLLOW)
		return os.NewSyscallError("link "+path, err)
	}, err
}
