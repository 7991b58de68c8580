package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Most of a commit's processor time goes on messages, fsyncs and the threads that they wake. So a leader holds back
// each append that no caller waits for, and merges it with the next. Any other message to that follower, such as a
// heartbeat, takes it along. To Raft this is only a slow network.
//
//   - An append with no entries only tells of a commit.
//   - Entries go at once to as many followers as a majority needs: those that answered first the last time.
//     The others get them after hedgeAfter, if they are not committed by then.
//
// Nothing is held from a follower that has callers of its own.

const (
	// hedgeAfter is longer than nearly all commits on a local network. On a slower one, entries go to all at once.
	hedgeAfter = 3 * time.Millisecond
	// After mostHedges in a row, no entries are held for plainTicks.
	mostHedges, plainTicks = 3, 30
	mostHeldBytes          = 64 << 10
	// callersWaitFor is how long a follower's callers may wait for later entries than their own.
	callersWaitFor = 5 * time.Second
)

// thrift is the loop's part of that.
type thrift struct {
	hedge       *time.Timer
	hedgedIndex uint64 // the entry that hedge is running for, or 0
	hedges      int    // in a row
	plainUntil  int    // a tick
}

// A backlog is what is held for one follower.
type backlog struct {
	held        stamped // its Message is nil if nothing is
	heldBytes   int
	forwardedAt time.Time
	decided     uint64 // the last entry that this follower acknowledged before it was committed
}

// noteNeeds must see each envelope before Raft does.
func (l *loop) noteNeeds(from *peer, forwards bool, m *raftpb.Message) {
	if forwards {
		from.forwardedAt = time.Now()
		l.release(from)
	} else if m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex() > l.view.GetCommit() {
		from.decided = m.GetIndex()
	}
}

// sendOrHold sends one of Raft's messages, now or soon.
func (l *loop) sendOrHold(to *peer, m stamped) {
	if m.GetType() != raftpb.MsgApp {
		l.release(to)
		l.send(to, parcel{stamped: m})
		return
	}
	if held := to.held; held.Message != nil && held.echo == m.echo && held.GetTerm() == m.GetTerm() && lastIndex(held) == m.GetIndex() {
		held.Entries, held.Commit = append(held.Entries, m.Entries...), m.Commit
	} else {
		l.release(to)
		to.held, m.Entries = m, slices.Clip(m.Entries) // Raft's log shares the array
	}
	for _, entry := range m.Entries {
		to.heldBytes += len(entry.Data)
	}
	switch {
	case to.heldBytes > mostHeldBytes || time.Since(to.forwardedAt) < callersWaitFor || l.leaving || l.view.LeadTransferee != 0:
		l.release(to)
	case len(m.Entries) == 0:
	case !l.ready || l.now < l.plainUntil || m.GetIndex() < m.GetCommit() || l.amongFirst(to): // the third is a follower that is catching up
		l.release(to)
	default:
		l.startHedge(lastIndex(m))
	}
}

func lastIndex(m stamped) uint64 { return m.GetIndex() + uint64(len(m.GetEntries())) }

func (l *loop) release(to *peer) {
	if to.held.Message != nil {
		l.send(to, parcel{stamped: to.held})
		to.held, to.heldBytes = stamped{}, 0
	}
}

// amongFirst reports whether a follower is one of those that have most lately helped to commit an entry.
func (l *loop) amongFirst(p *peer) bool {
	ahead := 0
	for _, other := range l.peers {
		if other.decided > p.decided || other.decided == p.decided && other.member < p.member {
			ahead++
		}
	}
	return ahead < l.config.Members/2
}

func (l *loop) startHedge(index uint64) {
	if l.hedgedIndex != 0 {
		return
	}
	if l.hedgedIndex = index; l.hedge == nil {
		l.hedge = time.AfterFunc(hedgeAfter, func() { l.finished.put(l.releaseAll) })
	} else {
		l.hedge.Reset(hedgeAfter)
	}
}

// followCommit moves the hedge on to the entries that are still held and uncommitted, if any.
func (l *loop) followCommit() {
	if l.hedgedIndex == 0 || l.hedgedIndex > l.view.GetCommit() {
		return
	}
	l.hedge.Stop()
	l.hedgedIndex, l.hedges = 0, 0
	for _, p := range l.peers {
		if last := lastIndex(p.held); p.heldBytes > 0 && last > l.view.GetCommit() {
			l.startHedge(last)
		}
	}
}

func (l *loop) releaseAll() {
	if l.hedgedIndex == 0 {
		return // the commit came as the timer fired
	}
	if l.hedgedIndex, l.hedges = 0, l.hedges+1; l.hedges >= mostHedges {
		l.plainUntil = l.now + plainTicks
	}
	for _, p := range l.peers {
		l.release(p)
	}
}
