package ledger

import (
	"bytes"
	"testing"

	"accord.example/boreal/internal/platform/store"
)

func TestChecksumsComeToEveryRecordButTheHistory(t *testing.T) {
	const each = checksumRecords + 1
	swept := map[byte]bool{floorPrefix: true, deedPrefix: true, endedPrefix: false, idPrefix: false, livePrefix: true, upgradePrefix: true}
	whole := store.NewMemory()
	for prefix := range swept {
		for i := range uint64(each) {
			whole.Set(key(prefix, i), []byte("right"))
		}
	}
	for prefix, want := range swept {
		for _, i := range []uint64{0, each - 1} {
			ours, theirs, differ := whole.Clone(), whole.Clone(), false
			theirs.Set(key(prefix, i), []byte("wrong"))
			for range len(swept) {
				differ = !bytes.Equal(TakeChecksum(ours, 0), TakeChecksum(theirs, 0))
			}
			if differ != want {
				t.Errorf("with record %d of %q changed, the checksums differ: %t", i, prefix, differ)
			}
		}
	}
}
