package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"accord.example/boreal/internal/platform/clock"
)

func TestASlowMirrorDoesNotHoldUpTheOpeningOfRaftsStores(t *testing.T) {
	c, keys := loopbackCharter(t)
	dir := t.TempDir()
	label := filepath.Join(dir, "mirror", "label") // reading a pipe waits for a writer
	if err := errors.Join(os.Mkdir(filepath.Dir(label), 0o700), syscall.Mkfifo(label, 0o600)); err != nil {
		t.Fatal(err)
	}
	opened := make(chan *Node)
	go func() {
		n, err := Open(Config{
			Charter: c, Key: keys.Replicas[0][0], NationKey: keys.Nations[0], Dir: dir, Found: true,
			Clock: clock.Fixed(clock.Setting{Mission: c.Start}), Log: slog.New(slog.DiscardHandler),
		})
		if err != nil {
			t.Error(err)
		}
		opened <- n
	}()
	until(t, "Raft has a disk", func() bool { _, err := os.Stat(filepath.Join(dir, "raft")); return err == nil })
	if err := os.WriteFile(label, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if n := <-opened; n != nil {
		runReplica(t, n)
	}
}
