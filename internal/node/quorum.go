package node

import (
	"sync"

	"accord.example/boreal/internal/world/msg"
)

// A quorum counts the good countersignatures in the witnesses' answers to one plea, so that no more are checked than a deed needs.
// Each deed has a lock of its own, so answers that come together are still checked side by side.
type quorum struct {
	size  int
	deeds []countersigned
}

type countersigned struct {
	sync.Mutex
	good int
}

func newQuorum(size int, plea *msg.Plea) *quorum {
	return &quorum{size, make([]countersigned, len(plea.Deeds))}
}

// admit reports whether one of the plea's deeds still needs a countersignature, and this one is good.
func (q *quorum) admit(deed int, check func() bool) bool {
	d := &q.deeds[deed]
	d.Lock()
	defer d.Unlock()
	if d.good == q.size || !check() {
		return false
	}
	d.good++
	return true
}
