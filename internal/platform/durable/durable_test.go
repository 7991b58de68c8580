package durable

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyReplaceReplacesAndNoDraftIsLeft(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "file")
	expect := func(want string, mode os.FileMode) {
		t.Helper()
		if text, err := os.ReadFile(path); err != nil || string(text) != want {
			t.Fatalf("the file has %q (%v); want %q", text, err, want)
		}
		if info, _ := os.Stat(path); info.Mode() != mode {
			t.Errorf("its mode is %v; want %v", info.Mode(), mode)
		}
		if entries, _ := os.ReadDir(dir); len(entries) != 1 {
			t.Errorf("the folder has %v", entries)
		}
	}

	if err := Create(path, []byte("first"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Create(path, []byte("second"), 0o644); !errors.Is(err, os.ErrExist) {
		t.Errorf("creating it again gave %v", err)
	}
	expect("first", 0o600)
	if err := Replace(path, []byte("third"), 0o644); err != nil {
		t.Fatal(err)
	}
	expect("third", 0o644)
}
