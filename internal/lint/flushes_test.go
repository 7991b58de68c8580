package lint

import (
	"bytes"
	"regexp"
	"strings"
	"testing"
)

// A workload's fsync_ms reaches Pebble's files through disk.System, and all others through durable.Sync.
func TestReplicasAndStationsFlushOnlyWhereADrillCanSlowIt(t *testing.T) {
	ofReplicaOrStation := regexp.MustCompile(`^internal/(node|station|platform|wire|web)/`)
	flush := regexp.MustCompile(`\.Sync\(\)|File\)\.Sync\b|\.F(data)?sync\(`)
	bareFiles := regexp.MustCompile(`vfs\.Default[^.]`)
	eachFile(t, []string{".go"}, func(name string, text []byte) {
		if !ofReplicaOrStation.MatchString(name) || strings.HasSuffix(name, "_test.go") || strings.HasPrefix(name, "internal/platform/durable/flush") {
			return
		}
		if !bytes.Contains(text, []byte(`/vfs"`)) && flush.Match(text) {
			t.Errorf("%s syncs a file by itself; use durable.Sync", name)
		}
		if bareFiles.Match(text) && name != "internal/platform/store/disk/system.go" {
			t.Errorf("%s gives Pebble vfs.Default; use disk.System", name)
		}
	})
}
