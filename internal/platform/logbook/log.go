package logbook

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"accord.example/boreal/internal/platform/durable"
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

// EarlierPath returns where the lines before a log's are. It sorts just before a path that ends in .jsonl, so
// whoever reads a folder's logs by name has their lines in order.
func EarlierPath(logPath string) string {
	return strings.TrimSuffix(logPath, filepath.Ext(logPath)) + ".earlier" + filepath.Ext(logPath)
}

// A logFile holds only whole lines, once it is open.
type logFile struct {
	file         *os.File
	size, synced int64
}

// openLog opens the log, and makes sure that it has all of the state's tail.
func openLog(path string, tail map[string][]byte) (*logFile, error) {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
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
		err = errors.Join(l.sync(), durable.SyncFolderOf(path))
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
	if err := durable.Sync(l.file); err != nil {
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
	if has, err := hasNear(EarlierPath(l.file.Name()), offset, lines); err != nil || has {
		return err // the state is an old copy
	}
	if offset+int64(len(there)) == l.size && bytes.HasPrefix(lines, there) {
		return l.append(lines[len(there):])
	}
	if has, err := hasNear(l.file.Name(), offset, lines); err != nil || has {
		return err
	}
	return l.append(lines)
}

func hasNear(path string, offset int64, lines []byte) (bool, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return false, err
	}
	const nearBytes = 16 << 20
	near, err := io.ReadAll(io.NewSectionReader(file, max(0, min(offset, size)-nearBytes), 2*nearBytes))
	return bytes.Contains(near, lines), err
}
