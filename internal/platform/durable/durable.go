// Package durable writes files so that a crash or a loss of power leaves
// all of one or none of it, and so that one is on the disk when the call returns.
package durable

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// Resolve returns the name to rename a new file to, so that it is found at path. That differs if path is a link, which a rename
// would replace. It fails for a link to nothing, and for anything but a plain file.
func Resolve(path string) (string, error) {
	if _, err := os.Lstat(path); errors.Is(err, os.ErrNotExist) {
		return path, nil
	}
	switch info, err := os.Stat(path); {
	case errors.Is(err, os.ErrNotExist):
		return "", fmt.Errorf("%s is a link to nothing", path)
	case err == nil && !info.Mode().IsRegular():
		return "", fmt.Errorf("%s is not a plain file", path)
	}
	return filepath.EvalSymlinks(path)
}

// Replace writes a file, in place of any that is there or that a link there leads to.
func Replace(path string, data []byte, mode os.FileMode) error {
	return ReplaceWith(path, mode, contents(data))
}

// ReplaceWith is Replace with what fill writes. It changes nothing unless fill succeeds.
func ReplaceWith(path string, mode os.FileMode, fill func(io.Writer) error) error {
	path, err := Resolve(path)
	if err != nil {
		return err
	}
	return write(path, mode, fill, os.Rename)
}

// Create writes a new file. It fails with os.ErrExist rather than replace one.
func Create(path string, data []byte, mode os.FileMode) error {
	return write(path, mode, contents(data), os.Link)
}

func contents(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	}
}

// Rename moves a file within its folder. Its contents must be synced already.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncFolderOf(to)
}

// MkdirAll is os.MkdirAll, and also syncs the name of each folder that it makes. Otherwise a loss of power can take synced files with their folder.
func MkdirAll(path string, mode os.FileMode) error {
	var missing []string
	for at := filepath.Clean(path); at != filepath.Dir(at); at = filepath.Dir(at) {
		if _, err := os.Stat(at); errors.Is(err, os.ErrNotExist) {
			missing = append(missing, at)
		}
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	var err error
	for _, made := range missing {
		err = errors.Join(err, SyncFolderOf(made))
	}
	return err
}

// write syncs a file's contents, and only then gives it its real name. Where the file system allows, it has no name
// at all until then, so a process that is killed leaves no part of it behind.
func write(path string, mode os.FileMode, fill func(io.Writer) error, place func(from, to string) error) error {
	draft := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+"."+rand.Text()[:10])
	file, giveName, err := createUnnamed(filepath.Dir(path))
	if err != nil {
		giveName = func(string) error { return nil }
		if file, err = os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
			return err
		}
	}
	defer os.Remove(draft)
	defer file.Close()
	if err := fill(file); err != nil {
		return err
	}
	if err := errors.Join(file.Chmod(mode), Sync(file)); err != nil {
		return err
	}
	// The second sync is for the count of the file's names.
	if err := errors.Join(giveName(draft), Sync(file), file.Close()); err != nil {
		return err
	}
	if err := place(draft, path); err != nil {
		return err
	}
	return SyncFolderOf(path)
}

// SyncFolderOf makes a name durable, which belongs to the folder, not to the file.
func SyncFolderOf(path string) error {
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(Sync(folder), folder.Close())
}

// SyncFoldersAbove makes a name durable with those of all its folders. It is for a file that was found: the process
// that made it, or a folder of it, may have been killed before its sync. A folder that can't be synced was not made by one of ours.
func SyncFoldersAbove(path string) error {
	path, err := filepath.Abs(path)
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		if err = SyncFolderOf(path); errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) {
			err = nil
		}
	}
	return err
}
