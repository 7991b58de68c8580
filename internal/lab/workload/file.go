package workload

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxLineBytes = 1 << 20
	maxEvents    = 50_000_000
)

// LineError says where and why a file is malformed.
type LineError struct {
	Line int // from 1
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *LineError) Unwrap() error { return e.Err }

// ReadFile reads the workload at path.
func ReadFile(path string) (*Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	w, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Read reads a plain or gzipped workload. It refuses a malformed one with a *LineError.
func Read(r io.Reader) (*Workload, error) {
	text, err := unzipped(r)
	if err != nil {
		return nil, &LineError{1, err}
	}
	lines := bufio.NewScanner(transform.NewReader(text, unicode.BOMOverride(encoding.UTF8Validator)))
	lines.Buffer(nil, maxLineBytes)
	var w *Workload
	number := 1
	for ; lines.Scan(); number++ {
		line := bytes.TrimSpace(lines.Bytes())
		switch {
		case len(line) == 0:
		case w == nil:
			w = new(Workload)
			w.Header, err = parseHeader(line)
		default:
			err = w.appendLine(line)
		}
		if err != nil {
			return nil, &LineError{number, err}
		}
	}
	if err := lines.Err(); err != nil {
		return nil, &LineError{number, err}
	}
	if w == nil {
		return nil, &LineError{1, errNoHeader}
	}
	return w, nil
}

func unzipped(r io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(r)
	if magic, _ := buffered.Peek(2); bytes.Equal(magic, []byte{0x1f, 0x8b}) {
		return gzip.NewReader(buffered)
	}
	return buffered, nil
}

func (w *Workload) appendLine(line []byte) error {
	if len(w.Events) == maxEvents {
		return errors.New("too many events")
	}
	event, err := parseEvent(line, w.Header)
	if err != nil {
		return err
	}
	if n := len(w.Events); n > 0 && event.At < w.Events[n-1].At {
		return fmt.Errorf("at is %v, after an event at %v: events must be sorted", event.At, w.Events[n-1].At)
	}
	w.Events = append(w.Events, event)
	return nil
}

// Write writes the workload as plain JSON Lines.
func (w *Workload) Write(to io.Writer) error {
	buffered := bufio.NewWriterSize(to, 1<<16)
	lines := json.NewEncoder(buffered)
	if err := lines.Encode(map[string]Header{"accord": w.Header}); err != nil {
		return err
	}
	for i := range w.Events {
		if err := lines.Encode(&w.Events[i]); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
