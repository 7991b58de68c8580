package sim

import (
	"slices"
	"time"

	"accord.example/boreal/internal/chain"
	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

// restoreNation brings a whole nation back from a backup. That loses what it had
// answered, and until it finds out it may give the same quota away again. So from
// then on it is held only to halting, and the others to every promise that does
// not rest on its deeds.
func (w *world) restoreNation(length time.Duration) {
	const outage = 2 * time.Second
	n := pick(w, w.habit.greedy, pick(w, w.nations...))
	backup, f := n.disk.Clone(), record.Fault{Do: record.Rollback, Nations: []int{n.index}, Replicas: []int{0}, DiskFrom: w.now}
	w.after(length-outage, n.whileUp(func() {
		if n.atNextWork != nil {
			return
		}
		n.crash()
		n.compareWithTwin()
		w.restored = n
		n.disk, n.twinDisk, n.mirrorDisk = backup, backup.Clone(), store.NewMemory()
		n.twin = n.load(n.twinDisk)
		w.note("nations restored from a backup", f, outage, n.start)
	}))
}

// showHeads does what a partner's cursor does: it shows the restored nation its
// own signature on the end of the partner's copy.
func (n *nation) showHeads() {
	owner := n.restored
	if owner == nil || owner == n || owner.twin.Halted() != "" {
		return
	}
	for _, f := range []feed{{owner.index, msg.Log_AUTHORITY}, {owner.index, msg.Log_CLAIMS}} {
		head := chain.Log(f).Head(n.copyOf(f))
		n.send(n.index, owner.index, owner.whileUp(func() {
			if chain.Log(f).Lost(owner.disk, n.charter, head) {
				owner.propose(&ledger.Command{Does: &ledger.Command_OwnHead{OwnHead: head}}, nil)
			}
		}), nil)
	}
}

// whole reports whether none of some nations has been restored.
func (w *world) whole(nations ...int) bool {
	return w.restored == nil || !slices.Contains(nations, w.restored.index)
}
