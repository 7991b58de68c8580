package lint

import (
	"bytes"
	"regexp"
	"strings"
	"testing"
)

// A workload's fsync_ms reaches Pebble's files through vfs.Default, and all others through durable.Sync.
func TestReplicasAndStationsFlushOnlyWhereADrillCanSlowIt(t *testing.T) {
	ofReplicaOrStation := regexp.MustCompile(`^internal/(node|station|platform|wire|web)/`)
	flush := regexp.MustCompile(`\.Sync\(\)|File\)\.Sync\b|\.F(data)?sync\(`)
	eachFile(t, []string{".go"}, func(name string, text []byte) {
		if ofReplicaOrStation.MatchString(name) && !strings.HasSuffix(name, "_test.go") && !bytes.Contains(text, []byte(`/vfs"`)) && flush.Match(text) {
			t.Errorf("%s syncs a file by itself; use durable.Sync", name)
		}
	})
}
