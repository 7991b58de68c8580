package replica

// Raft replaces a leader after one to two election timeouts. This file makes that sooner where it can: at once if the leader
// hangs up, and after two missed heartbeats if those have lately been punctual. It makes it later where they have been late,
// since on a starved machine an election only adds to the work. It only starts pre-votes, which do nothing while a majority
// still hears the leader, and holds back Raft's ticks as a slow clock would. So no promise rests on it.

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// A leader is silent after so many heartbeats, and so many times the most by which one has lately been late.
	silentBeats, lateTimes = 2.2, 5
	// It is silent after mostPatientTicks at the latest.
	mostPatientTicks = 10 * electionTicks
	// gapDecay, at every tick, halves the longest gap in 5 s.
	gapDecay = 0.996
	// A machine that is nearly full stalls seldom, and with no warning. So a gap is also remembered six times as long,
	// but then buys only warilyTicks of patience.
	oldGapDecay, warilyTicks = 0.9993, 12
	// rivalTicks is how long a replica that has lost its leader stands before those with a weaker claim.
	rivalTicks = 3
	// A leader is steady once it has been heard for so long.
	steadyTicks = 10 * electionTicks
)

// A leaderWatch is a follower's measure of how punctual its leader is, or a leader's of its quorum.
// It goes by ticks, so a pause of this process is neither the others' silence nor their lateness.
type leaderWatch struct {
	heardAt    time.Time
	heardTick  int
	answered   map[int]bool // the followers that a leader has heard since then
	longestGap time.Duration
	oldGap     time.Duration
	beganTick  int
	// unsteady counts the leaders since the last that was steady or hung up, the present one included.
	unsteady int
}

// begin keeps the longest gap, since a new leader is likely to be as starved as the last.
func (w *leaderWatch) begin(tick int) {
	w.heardAt, w.heardTick, w.beganTick, w.answered = time.Now(), tick, tick, map[int]bool{}
}

func (w *leaderWatch) hear(tick int, every time.Duration) {
	now := time.Now()
	gap := min(now.Sub(w.heardAt), time.Duration(min(tick-w.heardTick+1, mostPatientTicks/2))*every)
	w.heardAt, w.heardTick, w.longestGap, w.oldGap = now, tick, max(w.longestGap, gap), max(w.oldGap, gap)
	clear(w.answered)
}

// patience is the longest silence that is not yet suspect.
func (w *leaderWatch) patience(every time.Duration) time.Duration {
	beat := heartbeatTicks * every
	after := func(gap time.Duration) time.Duration {
		return time.Duration(silentBeats*float64(beat)) + lateTimes*max(gap-beat, 0)
	}
	return max(min(after(w.longestGap), mostPatientTicks*every), min(after(w.oldGap), warilyTicks*every))
}

// silent is called at each tick.
func (w *leaderWatch) silent(tick int, every time.Duration) bool {
	w.longestGap, w.oldGap = time.Duration(gapDecay*float64(w.longestGap)), time.Duration(oldGapDecay*float64(w.oldGap))
	return time.Duration(tick-w.heardTick)*every > w.patience(every)
}

// noteContact is given each message that Raft is. It counts only those that would reset Raft's own timers,
// since a leader that has stepped down still sends others.
func (l *loop) noteContact(m *raftpb.Message) {
	if m.GetTerm() != l.view.GetTerm() {
		return
	}
	switch w := &l.leaderWatch; m.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		if m.GetFrom() == l.view.Lead {
			w.hear(l.now, l.tickEvery())
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if l.view.RaftState != raft.StateLeader {
			return
		}
		if w.answered[memberOf(m.GetFrom())] = true; len(w.answered) >= l.config.Members/2 {
			w.hear(l.now, l.tickEvery())
		}
	}
}

func (l *loop) tickElection() {
	w := &l.leaderWatch
	steady := w.heardTick-w.beganTick >= steadyTicks // until then it gets Raft's whole timeout, so one early election can't bring the next
	if steady {
		w.unsteady = 0
	}
	silent := w.silent(l.now, l.tickEvery())
	if l.adaptive && !silent && w.patience(l.tickEvery()) > l.config.ElectionTimeout && l.view.Lead != raft.None && l.view.LeadTransferee == raft.None {
		l.holdTimers()
	} else if l.now%l.slowdown() == 0 {
		l.node.Tick()
	}
	if silent && steady && l.adaptive && len(l.calls) == 0 && l.follows() && l.slowdown() == 1 {
		l.suspect(memberOf(l.view.Lead))
	}
	if l.now == l.campaignAt && l.leaderless() {
		_ = l.node.Campaign() // never fails
	}
}

// holdTimers stands in for Raft's tick. A follower then neither stands nor lets another, and a leader doesn't step down
// for want of answers, but goes on sending heartbeats. Raft takes a request for those only from one of its own threads.
func (l *loop) holdTimers() {
	if l.view.RaftState == raft.StateLeader && l.now%heartbeatTicks == 0 {
		_ = l.node.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalApplyThread)}) // only proposals can fail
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
