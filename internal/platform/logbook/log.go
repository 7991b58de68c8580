package logbook

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// Lines encodes entries as JSON Lines, for Commit.
func Lines[Entry any](entries []Entry) ([]byte, error) {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for i := range entries {
		if err := encoder.Encode(&entries[i]); err != nil {
			return nil, err
		}
	}
	return lines.Bytes(), nil
}

// A logFile holds only whole lines, once it is open.
type logFile struct {
	file         *os.File
	size, synced int64
}

// openLog opens the log, and makes sure that it has all of the state's tail.
func openLog(path string, tail map[string][]byte) (*logFile, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	l := &logFile{file: file}
	err = l.dropTornLine()
	for _, offset := range slices.Sorted(maps.Keys(tail)) {
		if err == nil {
			err = l.complete(int64(binary.BigEndian.Uint64([]byte(offset))), tail[offset])
		}
	}
	if err == nil {
		err = l.sync()
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return l, nil
}

func (l *logFile) dropTornLine() (err error) {
	if l.size, err = l.file.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	for block := make([]byte, 4096); l.size > 0; {
		block = block[:min(l.size, int64(len(block)))]
		l.size -= int64(len(block))
		if _, err := l.file.ReadAt(block, l.size); err != nil {
			return err
		}
		if i := bytes.LastIndexByte(block, '\n'); i >= 0 {
			l.size += int64(i) + 1
			break
		}
	}
	return l.file.Truncate(l.size)
}

func (l *logFile) append(lines []byte) error {
	n, err := l.file.Write(lines)
	l.size += int64(n)
	return err
}

func (l *logFile) sync() error {
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.synced = l.size
	return nil
}

// complete appends whatever the log lacks of some lines that should be at an offset. An earlier
// start may have appended them already at another offset, so it looks for them nearby first.
func (l *logFile) complete(offset int64, lines []byte) error {
	there, err := io.ReadAll(io.NewSectionReader(l.file, offset, int64(len(lines))))
	if err != nil || bytes.Equal(there, lines) {
		return err
	}
	if offset+int64(len(there)) == l.size && bytes.HasPrefix(lines, there) {
		return l.append(lines[len(there):])
	}
	const nearBytes = 16 << 20
	near, err := io.ReadAll(io.NewSectionReader(l.file, max(0, min(offset, l.size)-nearBytes), 2*nearBytes))
	if err != nil || bytes.Contains(near, lines) {
		return err
	}
	return l.append(lines)
}
