package replica

import (
	"context"

	"go.etcd.io/raft/v3"
)

// HandOverTo asks a member to take the lead, if this replica has it. It does not wait, and may come to nothing.
func (r *Replica) HandOverTo(ctx context.Context, member int) {
	_ = r.post(ctx, func() {
		if l := r.loop; l.view.RaftState == raft.StateLeader {
			l.campaignAt = 0
			l.node.TransferLeader(raftID(member))
		}
	})
}
