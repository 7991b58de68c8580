package main

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"accord.example/boreal/internal/lab/launch/launchtest"
)

func TestABackupGoesWhereItsNameLeads(t *testing.T) {
	const backup = emptyBackup
	node := httptest.NewServer(http.HandlerFunc(serveEmptyBackup))
	defer node.Close()
	dir := t.TempDir()
	in := func(name string) string { return filepath.Join(dir, name) }
	backUp := func(name string) ([]byte, error) {
		cmd := exec.CommandContext(t.Context(), launchtest.Binary(t), "backup", name)
		cmd.Dir, cmd.Env = dir, []string{"BOREAL_ENDPOINT=" + node.URL, "BOREAL_TOKEN=t"}
		return cmd.Output()
	}
	made := errors.Join(os.WriteFile(in("real"), []byte("old"), 0o600), os.Symlink("real", in("link")), os.Symlink("gone", in("dangling")), syscall.Mkfifo(in("pipe"), 0o600))
	pipe, err := os.OpenFile(in("pipe"), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err := errors.Join(made, err); err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()

	if got, err := backUp("-"); err != nil || string(got) != backup {
		t.Errorf("standard output got %q, %v", got, err)
	}
	_, err = backUp("link")
	if got, _ := os.ReadFile(in("real")); err != nil || string(got) != backup {
		t.Errorf("the link's file got %q, %v", got, err)
	}
	_, err = backUp("pipe")
	if got, _ := io.ReadAll(pipe); err != nil || string(got) != backup {
		t.Errorf("the pipe got %q, %v", got, err)
	}
	for _, name := range []string{"dangling", "."} {
		if _, err := backUp(name); err == nil {
			t.Errorf("a backup to %s was said to be saved", name)
		}
	}
}
