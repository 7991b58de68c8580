package satellite

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/platform/logbook"
	"accord.example/boreal/internal/rules/onboard"
)

// All owners share the satellite's log, since the order of its lines shows what the satellite knew. A partner
// can fill it in about a day. So each full log is copied out into a log for each owner, where only that
// owner's lines push old ones out. That is done in the background, so no window waits for it.

// OwnerLogPath returns where a satellite keeps one owner's lines from its full logs.
func OwnerLogPath(logDir string, satellite, nation int) string {
	return filepath.Join(logDir, "by-owner", fmt.Sprintf("nation-%d-satellite-%d.jsonl", nation, satellite))
}

func (s *Satellite) keepOwnerLogs(ctx context.Context) {
	if s.config.LogDir == "" {
		return
	}
	fileBytes := logbook.MaxLogBytes / 2 / int64(len(s.config.Charter.Nations))
	clock.Every(ctx, time.Minute, func() {
		if err := splitFullLog(s.config, fileBytes); err != nil {
			slog.Error("the satellite can't copy its full log out to the owners' logs", "satellite", s.config.Satellite, "error", err)
		}
	})
}

// splitFullLog copies out the last full log, unless that has been done. After a crash it may repeat lines, but loses none.
func splitFullLog(config Config, fileBytes int64) error {
	path := logbook.EarlierPath(LogPath(config.LogDir, config.Satellite))
	full, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer full.Close()
	info, err := full.Stat()
	if err != nil {
		return err
	}
	mark := fmt.Sprintln(info.Size(), info.ModTime().UnixNano())
	if done, _ := os.ReadFile(path + ".split"); string(done) == mark {
		return nil
	}

	logs := make([]ownerLog, len(config.Charter.Nations))
	for nation := range logs {
		logs[nation] = ownerLog{path: OwnerLogPath(config.LogDir, config.Satellite, nation), fileBytes: fileBytes}
	}
	lines := bufio.NewScanner(full)
	lines.Buffer(nil, logbook.MaxLogBytes)
	for lines.Scan() {
		var entry struct {
			Event  onboard.Event
			Nation int
		}
		if json.Unmarshal(lines.Bytes(), &entry) != nil {
			continue
		}
		for nation := range logs {
			if nation == entry.Nation || entry.Event == onboard.Booted {
				logs[nation].add(lines.Bytes())
			}
		}
	}
	err = lines.Err()
	for nation := range logs {
		err = errors.Join(err, logs[nation].err, logs[nation].flush())
	}
	if err != nil {
		return err
	}
	return durable.Replace(path+".split", []byte(mark), 0o600)
}

// An ownerLog is two files. When the later one has fileBytes, it replaces the earlier.
type ownerLog struct {
	path      string
	fileBytes int64
	pending   []byte
	err       error // the first failure, after which nothing is added
}

func (l *ownerLog) add(line []byte) {
	if l.err != nil {
		return
	}
	if l.pending = append(append(l.pending, line...), '\n'); int64(len(l.pending)) > l.fileBytes/16 {
		l.err = l.flush()
	}
}

func (l *ownerLog) flush() error {
	if len(l.pending) == 0 || l.err != nil {
		return nil
	}
	if err := durable.MkdirAll(filepath.Dir(l.path), 0o700); err != nil {
		return err
	}
	if info, err := os.Stat(l.path); err == nil && info.Size() >= l.fileBytes {
		if err := durable.Rename(l.path, logbook.EarlierPath(l.path)); err != nil {
			return err
		}
	}
	if err := durable.Create(l.path, nil, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(l.pending)
	l.pending = l.pending[:0]
	return errors.Join(err, file.Sync(), file.Close())
}
