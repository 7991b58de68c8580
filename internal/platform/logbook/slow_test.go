package logbook

import (
	"path/filepath"
	"testing"
	"time"

	"accord.example/boreal/internal/platform/durable"
)

func TestATrialSlowsAllThreeFlushesOfACommit(t *testing.T) {
	const delay = 20 * time.Millisecond
	dir := t.TempDir()
	l, _, err := Open(Config{StatePath: filepath.Join(dir, "state"), LogPath: filepath.Join(dir, "log"), Format: "test"})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	durable.DelayFlushes(delay)
	defer durable.DelayFlushes(0)
	began := time.Now()
	if err := l.Commit(map[string][]byte{"key": {1}}, []byte("line\n")); err != nil || time.Since(began) < 3*delay {
		t.Errorf("it took %v: %v", time.Since(began), err)
	}
}
