package replica

import (
	"context"

	"go.etcd.io/raft/v3"
)

// HandOver asks the follower that has most of the log to take the lead, if this replica has it. It does not wait, and
// may come to nothing.
func (r *Replica) HandOver(ctx context.Context) { _ = r.post(ctx, r.loop.handOver) }

// HandOverTo is HandOver to a member of the caller's choice.
func (r *Replica) HandOverTo(ctx context.Context, member int) {
	_ = r.post(ctx, func() {
		if l := r.loop; l.view.RaftState == raft.StateLeader {
			l.campaignAt = 0
			l.node.TransferLeader(raftID(member))
		}
	})
}
