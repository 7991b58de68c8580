package drill

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"io"
	"os"
	"path/filepath"
)

// pack writes a folder's files as a gzipped tar. They are still growing, so each
// is taken as far as it reached when its turn came.
func pack(to io.Writer, dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	zipped, _ := gzip.NewWriterLevel(to, gzip.BestSpeed) // only a wrong level fails
	archive := tar.NewWriter(zipped)
	for _, entry := range entries {
		text, err := os.ReadFile(filepath.Join(dir, entry.Name()))
		if err == nil {
			err = archive.WriteHeader(&tar.Header{Name: entry.Name(), Size: int64(len(text)), Mode: 0o600})
		}
		if err == nil {
			_, err = archive.Write(text)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(archive.Close(), zipped.Close())
}

func unpack(from io.Reader, dir string) error {
	zipped, err := gzip.NewReader(from)
	if err != nil {
		return err
	}
	for archive := tar.NewReader(zipped); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return nil
		}
		if err == nil {
			err = writeFile(filepath.Join(dir, filepath.Base(header.Name)), func(to io.Writer) error {
				_, err := io.Copy(to, archive)
				return err
			})
		}
		if err != nil {
			return err
		}
	}
}
