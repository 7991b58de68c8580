package logbook

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAnEarlierFormatIsMigratedWholeOrLeftAlone(t *testing.T) {
	old := Config{StatePath: filepath.Join(t.TempDir(), "state"), Format: "first"}
	book, _, err := Open(old)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(book.Commit(map[string][]byte{"key": []byte("saved")}, nil), book.Close()); err != nil {
		t.Fatal(err)
	}
	failure, next := errors.New("it failed halfway"), old
	next.Format, next.Earlier = "second", map[string]func(map[string][]byte) error{"first": func(state map[string][]byte) error {
		state["key"] = append([]byte("migrated, "), state["key"]...)
		return failure
	}}

	before, _ := os.ReadFile(old.StatePath)
	_, _, err = Open(next)
	if after, _ := os.ReadFile(old.StatePath); !errors.Is(err, failure) || !bytes.Equal(before, after) {
		t.Fatalf("a migration that fails gave %v, or changed the disk", err)
	}
	failure = nil
	for range 2 {
		book, state, err := Open(next)
		if err != nil || book.Close() != nil || string(state["key"]) != "migrated, saved" {
			t.Fatalf("got %q, %v", state, err)
		}
	}
	if _, _, err := Open(old); !errors.Is(err, ErrFormat) {
		t.Errorf("the earlier program got %v", err)
	}
}
