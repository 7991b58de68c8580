package replica

import (
	"go.etcd.io/raft/v3"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

// Raft commits without waiting for the leader's machine. So followers, which have less to do, could
// keep adding entries while the leader falls ever further behind, and does its duties on a copy
// that is seconds old. A leader that is behind therefore holds their proposals back. To them that
// is only a slow network, and their callers slow down.
const (
	maxUnapplied = 16 // entries
	// After holdTicks a proposal is appended anyway, so that a stuck machine doesn't stop the group.
	holdTicks = 3 * electionTicks
)

// A forwarded is a follower's proposal that has yet to be appended or refused.
type forwarded struct {
	from      *peer
	forward   *replicapb.Forward
	arrivedAt int
}

func (l *loop) acceptForwarded() {
	behind := l.view.RaftState == raft.StateLeader && l.view.GetCommit() > l.applied.index+maxUnapplied
	for len(l.forwarded) > 0 && (!behind || l.now > l.forwarded[0].arrivedAt+holdTicks) {
		f := l.forwarded[0]
		l.forwarded[0], l.forwarded = forwarded{}, l.forwarded[1:]
		if refusal := l.accept(f.forward); refusal != nil {
			l.send(f.from, outgoing{refusal: refusal})
		}
	}
}
