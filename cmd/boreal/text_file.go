package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readText returns a file's text as UTF-8. The path - is standard input.
func (d *desk) readText(path string, mostBytes int64) ([]byte, error) {
	d.patience.Stop() // it is for the replicas, not for whoever writes the file
	defer d.patience.Reset(d.timeout)
	in := os.Stdin
	if path != "-" {
		var err error
		if in, err = os.Open(path); err != nil {
			return nil, err
		}
		defer in.Close()
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(in, unicode.BOMOverride(encoding.UTF8Validator)), mostBytes+1))
	switch {
	case errors.Is(err, encoding.ErrInvalidUTF8):
		return nil, fmt.Errorf("%s: it is not Unicode text; save it as UTF-8", path)
	case int64(len(text)) > mostBytes:
		return nil, fmt.Errorf("%s: it has over %d MiB, which is the limit", path, mostBytes>>20)
	}
	return text, err
}
