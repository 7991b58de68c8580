package replica

// Raft replaces a leader after one to two election timeouts. This file makes that sooner where it can: at once if the leader
// hangs up, and after two missed heartbeats if those have lately been punctual. It only starts pre-votes, which do nothing
// while a majority still hears the leader, and delays some for a moment. So no promise rests on it, and Raft's timer remains.

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A leader is silent after so many heartbeats, and so many times the most by which one has lately been late.
	silentBeats, lateTimes = 2.2, 5
	// gapDecay, at every tick, halves the longest gap in 5 s.
	gapDecay = 0.996
	// rivalTicks is how long a replica that has lost its leader stands before those with a weaker claim.
	rivalTicks = 3
	// A leader is steady once it has been heard for so long.
	steadyTicks = 10 * electionTicks
)

// A leaderWatch is a follower's measure of how punctual its leader is.
type leaderWatch struct {
	heardAt    time.Time
	heardTick  int
	longestGap time.Duration
	beganTick  int
	// unsteady counts the leaders since the last that was steady or hung up, the present one included.
	unsteady int
}

// begin knows nothing of a new leader, so a crowded machine can't go from one early election to the next.
func (w *leaderWatch) begin(tick int, timeout time.Duration) {
	w.heardAt, w.heardTick, w.beganTick, w.longestGap = time.Now(), tick, tick, max(w.longestGap, timeout)
}

func (w *leaderWatch) hear(tick int, timeout time.Duration) {
	now := time.Now()
	w.heardAt, w.heardTick, w.longestGap = now, tick, max(w.longestGap, min(now.Sub(w.heardAt), 4*timeout))
}

// silent is called at each tick. It goes by ticks, so a pause of this process is not the leader's silence.
func (w *leaderWatch) silent(tick int, every time.Duration) bool {
	beat := heartbeatTicks * every
	w.longestGap = max(time.Duration(gapDecay*float64(w.longestGap)), beat)
	return float64(tick-w.heardTick)*float64(every) > silentBeats*float64(beat)+lateTimes*float64(w.longestGap-beat)
}

func (l *loop) tickElection() {
	w := &l.leaderWatch
	if l.view.RaftState == raft.StateLeader {
		w.heardTick = l.now
	}
	if w.heardTick-w.beganTick >= steadyTicks {
		w.unsteady = 0
	}
	if w.silent(l.now, l.tickEvery()) && l.adaptive && len(l.calls) == 0 && l.follows() && l.slowdown() == 1 {
		l.suspect(memberOf(l.view.Lead))
	}
	if l.now == l.campaignAt && l.leaderless() {
		_ = l.node.Campaign() // never fails
	}
}

func (l *loop) follows() bool {
	return l.view.RaftState == raft.StateFollower && l.view.Lead != raft.None
}

// leaderless reports whether the replica knows of no leader, and has not got as far as asking for votes.
func (l *loop) leaderless() bool {
	now := l.node.BasicStatus()
	return now.Lead == raft.None && now.RaftState != raft.StateCandidate
}

// campaignSoon cuts the election timeout short. Members take turns, so that they don't split the vote.
func (l *loop) campaignSoon() { l.campaignAt = l.now + 1 + 2*l.config.Self }

// lose is called when a member hangs up or starts again. If it led, it was not just slow, so its successor needs no more time.
func (l *loop) lose(member int) {
	if l.view.Lead == raftID(member) {
		l.leaderWatch.unsteady = 0
	}
	l.suspect(member)
}

// suspect is called when a member is lost or falls silent. If it led, this replica stands at once.
func (l *loop) suspect(member int) {
	if l.node != nil && l.node.BasicStatus().Lead == raftID(member) {
		_, _ = l.node.ForgetLeader(), l.node.Campaign() // they never fail
		l.standsUntil, l.standsAside = l.now+rivalTicks, false
		l.campaignAt = l.standsUntil + 2*l.config.Self
	}
}

// passesOver reports whether a message should be dropped, since replicas that stand together would otherwise split the vote.
// The one with the better claim, which is a longer log or else a lower number, stands again. The other stands aside.
func (l *loop) passesOver(m *raftpb.Message) bool {
	switch kind := m.GetType(); {
	case kind == raftpb.MsgVote:
		l.campaignAt, l.standsUntil = 0, 0 // an election is under way
		return false
	case l.now >= l.standsUntil:
		return false
	case kind != raftpb.MsgPreVote || !l.settled || l.leaving || l.hung() || !l.leaderless():
		return kind == raftpb.MsgPreVoteResp && l.standsAside
	}
	ours, theirs := l.disk.log.last(), position{m.GetLogTerm(), m.GetIndex()}
	if ours.before(theirs) || ours == theirs && memberOf(m.GetFrom()) < l.config.Self {
		l.standsAside = true
		return false
	}
	_ = l.node.Campaign() // the other may have ignored the first, while it still had a leader
	return true
}
