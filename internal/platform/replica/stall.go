package replica

// A disk that hangs gives no error, and Raft's heartbeats never touch it. So the replica watches its own progress. One
// that has stood still for as long as any caller waits isn't ready: it ends its duties, passes on the lead, and takes
// it from nobody. It serves again when its disk does.

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"

	"accord.example/boreal/internal/platform/clock"
)

const (
	// stallTicks is how long a leader's log may lag behind its followers' commits before it hands over.
	stallTicks = 30
	// maxAppendsOwing bounds what gathers in memory behind a hung log.
	maxAppendsOwing = 1024

	hungWords = "its disk has stopped answering, or can't keep up"
)

// progress is the last tick at which each worker, and the group, was idle or finished something.
type progress struct {
	appendedAt, appliedAt, committedAt int
	commit                             uint64 // as it was at committedAt
}

func (l *loop) hung() bool { return l.now-min(l.appendedAt, l.appliedAt) > lostTicks }

// stuck reports whether the group commits nothing that this replica has saved, as when the others' disks hang.
func (l *loop) stuck() bool { return l.now-l.committedAt > lostTicks && l.view.GetCommit() == l.commit }

func (l *loop) checkProgress() {
	if commit := l.view.GetCommit(); commit != l.commit || commit >= l.disk.log.last().index {
		l.commit, l.committedAt = commit, l.now
	}
	if l.appendsOwing == 0 {
		l.appendedAt = l.now
	}
	if l.applied.index >= l.view.GetCommit() {
		l.appliedAt = l.now
	}
	if l.hung() || l.now-l.appendedAt > stallTicks && l.view.GetCommit() > l.disk.log.last().index {
		l.handOver()
	}
}

// canTake says whether the disk is fit for what a message asks. One that is dropped is sent again, or to another.
func (l *loop) canTake(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgApp:
		return l.appendsOwing < maxAppendsOwing
	case raftpb.MsgTimeoutNow:
		return !l.hung()
	}
	return true
}

// watchLoop speaks for the loop if that hangs too, as it can in a read of old entries. The others elect a new leader by
// themselves. It counts its own pauses and reads no clock, so a process that was frozen isn't taken for hung.
func (r *Replica) watchLoop(ctx context.Context) {
	for missed := 0; clock.Pause(ctx, r.config.ElectionTimeout); {
		r.mu.Lock()
		if missed++; r.ticked.Swap(false) {
			missed = 0
		} else if missed > lostTicks/electionTicks {
			r.status.Ready, r.status.Waiting = false, hungWords
			r.dropLeadership()
		}
		r.mu.Unlock()
	}
}
