package main

import (
	"errors"
	"io"
	"os"

	"accord.example/boreal/internal/platform/durable"
)

// isStream reports whether a path is standard output, a pipe or a device.
func isStream(path string) bool {
	info, err := os.Stat(path)
	return path == "-" || err == nil && !info.Mode().IsRegular()
}

// download saves what fetch writes. A file is replaced only if fetch succeeds, and only its owner can read it.
func (d *desk) download(path string, fetch func(io.Writer) error) error {
	fill := func(to io.Writer) error {
		d.patience.Reset(d.timeout)
		defer d.patience.Stop()
		return fetch(patientWriter{to, d})
	}
	if !isStream(path) {
		return durable.ReplaceWith(path, 0o600, fill)
	}
	if path == "-" {
		return errors.Join(fill(d.out), syncIfAble(d.out))
	}
	d.patience.Stop() // a pipe opens only once it has a reader
	stream, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(fill(stream), syncIfAble(stream), stream.Close())
}

// syncIfAble syncs all but pipes and the like, which can't be.
func syncIfAble(w io.Writer) error {
	file, ok := w.(*os.File)
	if !ok {
		return nil
	} else if info, err := file.Stat(); err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket|os.ModeCharDevice) != 0 {
		return nil
	}
	return file.Sync()
}

// A patientWriter gives its desk another timeout whenever more comes, and doesn't count the time that a disk or a pager takes.
type patientWriter struct {
	io.Writer
	desk *desk
}

func (w patientWriter) Write(p []byte) (int, error) {
	w.desk.patience.Stop()
	defer w.desk.patience.Reset(w.desk.timeout)
	return w.Writer.Write(p)
}
