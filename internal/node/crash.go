package node

import (
	"os"
	"path/filepath"

	"accord.example/boreal/internal/platform/store/disk"
)

const crashFile = "crash"

// watchCrashes reports whether a store brought the last process down. The panic doesn't say which
// store, so both the ledger's and the mirror's are then in doubt.
func (n *Node) watchCrashes() (storeCrashed bool) {
	err := os.MkdirAll(n.config.Dir, 0o700)
	if err == nil {
		storeCrashed, err = disk.WatchCrashes(filepath.Join(n.config.Dir, crashFile))
	}
	if err != nil {
		n.log.Warn("a crash that a damaged store causes would not be noticed", "error", err)
	}
	return storeCrashed
}

func (n *Node) forgetCrash() {
	if err := disk.ForgetCrash(filepath.Join(n.config.Dir, crashFile)); err != nil {
		n.log.Warn("the next start will doubt the stores again", "error", err)
	}
}
