package logbook

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheNamesOfNewFoldersAndOfAFirstLogAreSynced(t *testing.T) {
	const inner = "BOREAL_TRACED_FOLDER"
	if dir := os.Getenv(inner); dir != "" {
		l, _, err := Open(Config{StatePath: filepath.Join(dir, "a/b/state"), LogPath: filepath.Join(dir, "c/d/log.jsonl"), Format: "1"})
		if err != nil {
			t.Fatal(err)
		}
		l.Close()
		return
	}
	if err := exec.Command("strace", "true").Run(); err != nil {
		t.Skipf("this needs strace: %v", err)
	}
	dir := t.TempDir()
	cmd := exec.CommandContext(t.Context(), "strace", "-f", "-y", "-e", "trace=fsync", os.Args[0], "-test.run", t.Name())
	cmd.Env = append(os.Environ(), inner+"="+dir)
	trace, err := cmd.CombinedOutput()
	for _, folder := range []string{"", "a", "a/b", "c", "c/d"} {
		if err != nil || !strings.Contains(string(trace), filepath.Join(filepath.Base(dir), folder)+">") {
			t.Fatalf("the folder %q was not synced (%v):\n%s", folder, err, trace)
		}
	}
}
