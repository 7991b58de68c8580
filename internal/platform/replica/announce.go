package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft announces each commit to each follower, in an append with no entries. Those were a third of a commit's messages,
// and seldom does anyone wait for them. So a leader holds the last one back. The next append takes its place, and any other
// message, such as a heartbeat or the answer to a read, takes it along. To Raft this is only a slow network.

// callersWaitFor is how long a follower's callers may wait for later entries than their own. Nothing is held from it meanwhile.
const callersWaitFor = 5 * time.Second

// announcements is what a leader keeps of that for one follower.
type announcements struct {
	held        stamped // its Message is nil if none is
	commit      uint64  // in the last append
	forwardedAt time.Time
	readyIn     uint64 // the last term of whose commits it has been told. Until then it can take no proposal
}

// Announce has a leader tell its followers of all commits now, and not with its next heartbeat. It never blocks.
func (r *Replica) Announce() {
	r.loop.finished.put(func() {
		for _, p := range r.loop.peers {
			r.loop.announce(p)
		}
	})
}

// sendOrHold sends one of Raft's messages, now or soon.
func (l *loop) sendOrHold(to *peer, m stamped) {
	if m.GetType() != raftpb.MsgApp {
		l.announce(to)
		l.send(to, parcel{stamped: m})
		return
	}
	onlyAnnounces := len(m.Entries) == 0 && m.GetCommit() > to.commit // a probe has no entries either, but appends wait for its answer
	to.held, to.commit = m, m.GetCommit()
	if !onlyAnnounces || !l.ready || to.readyIn != m.GetTerm() || time.Since(to.forwardedAt) < callersWaitFor {
		l.announce(to)
	}
	if l.ready && m.GetCommit() >= l.applied.index {
		to.readyIn = m.GetTerm()
	}
}

func (l *loop) announce(to *peer) {
	if to.held.Message != nil && l.worksWith(to.member) {
		l.send(to, parcel{stamped: to.held})
	}
	to.held = stamped{}
}
