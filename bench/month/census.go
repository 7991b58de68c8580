package month

import (
	"fmt"
	"path/filepath"

	"accord.example/boreal/internal/platform/store/disk"
)

const (
	censusEveryDays = 3
	censusHeading   = "day   orders    deeds     logs    other | raft log   ledger   mirror  (MiB of records | of files)"
)

// census weighs every record of the ledger, and the files, to show what stops growing.
// It knows the prefixes of the ledger's keys.
func (h *history) census(s site, day int) string {
	var orders, deeds, logs, other float64
	for key, value := range disk.Reader(h.db).Scan([]byte("A"), nil) {
		mib := float64(len(key)+len(value)) / (1 << 20)
		switch key[0] {
		case 'e', 'i', 'o', 'y':
			orders += mib
		case 'd':
			deeds += mib
		case 'f':
			logs += mib
		default:
			other += mib
		}
	}
	raft := filepath.Join(s.path(scratchDir), "raft")
	raftLog := folderMiB(filepath.Join(raft, "log"))
	return fmt.Sprintf("%3d %8.1f %8.1f %8.1f %8.1f | %8.0f %8.0f %8.0f",
		day, orders, deeds, logs, other, raftLog, folderMiB(raft)-raftLog, folderMiB(s.path(mirrorDir)))
}
