package replica

// Raft assumes that a disk remembers every vote and every entry that it acknowledged. An old disk looks just like a
// good one, so every start is treated as if the disk had forgotten some. Before it says anything, the replica calls
// the roll:
//
//   - It needs answers from all the others, or else from a majority of the group who have themselves caught up since
//     they started. Either way, every quorum that it was ever in has a member among them who remembers.
//   - It treats the highest term that it hears as voted in.
//   - The best log that it hears of is its floor. Until its own log is that good it doesn't campaign, and it votes only
//     for logs that are.
//
// leave.go spares a replica that stopped cleanly the answer of a dead one.
// fence.go deals with what it said before it started. spec/rejoin.pml is the model.

import (
	"context"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica/replicapb"
)

type rejoin struct {
	waiting      string // why the roll call isn't over
	origin       uint64 // of the group that the roll call found; see originShift
	vouched      bool   // by an operator, until the group has served
	floor        position
	appliedFloor uint64 // the replica isn't ready while it has applied less than another had
	settled      bool   // the log has reached the floor
}

// answerRollCall says what this replica knows. It reports the log that is on disk, not the one in memory: no more has
// been acknowledged, and a floor that a crash could erase might never be reached.
func (l *loop) answerRollCall(from *peer, call *replicapb.RollCall) *replicapb.Answer {
	if from.nonce != call.Nonce {
		from.nonce, from.spentToken, from.token = call.Nonce, from.token, ""
		l.newSession()
		l.suspectPeer(from.member)
	}
	answer := l.ownAnswer()
	answer.Nonce, answer.Current = call.Nonce, call.Token != "" && call.Token == from.spentToken
	return answer
}

func (l *loop) ownAnswer() *replicapb.Answer {
	head := l.disk.log.currentHead()
	term := head.Term
	if l.node != nil {
		term = l.node.BasicStatus().GetTerm()
	}
	last := l.disk.log.last()
	return &replicapb.Answer{
		Term: term, LastTerm: last.term, LastIndex: last.index,
		Applied: l.applied.index, Settled: l.settled, Vouched: l.vouched || head.Seed,
	}
}

// A rollCallResult is what a roll call has shown.
type rollCallResult struct {
	waiting string // why the answers aren't enough; empty if they are
	term    uint64
	floor   position
	applied uint64
}

// judge decides whether a roll call's answers are enough, and what they show. The answers are by member, and include
// the asker's own. A member that did not answer has nil.
func judge(answers []*replicapb.Answer, vouch bool) rollCallResult {
	var v rollCallResult
	var silent []int
	var settled, empty int
	var vouched, current, mixed bool
	for member, answer := range answers {
		if answer == nil {
			silent = append(silent, member)
			continue
		}
		mixed = mixed || v.term != 0 && answer.Term != 0 && v.term>>originShift != answer.Term>>originShift
		v.term, v.applied = max(v.term, answer.Term), max(v.applied, answer.Applied)
		if last := (position{answer.LastTerm, answer.LastIndex}); v.floor.before(last) {
			v.floor = last
		}
		if answer.Settled {
			settled++
		}
		if answer.LastIndex == 0 {
			empty++
		}
		vouched, current = vouched || answer.Vouched, current || answer.Current
	}
	majority := len(answers)/2 + 1
	switch {
	case mixed:
		v.waiting = "some replicas have disks from before a restore, or from another: keep either those or the restored one, and empty the rest"
	case len(silent) > 0 && settled < majority && !vouch && !current:
		v.waiting = fmt.Sprintf("it can't tell whether its disk is current until it hears from replicas %v: "+
			"start them, with empty disks if need be, or vouch for this disk", silent)
	case v.floor.index == 0:
		v.waiting = "no replica has any data: found the group, or restore a backup"
	case empty >= majority && !vouched:
		v.waiting = "most replicas have lost their disks, so saved data may be gone: " +
			"put a disk back, or vouch for the best one that is left"
	}
	return v
}

// A keyedAnswer is an answer, or nil, with the key that its member had when it was asked.
type keyedAnswer struct {
	*replicapb.Answer
	key string
}

// credible drops the answers under keys that have turned out to be replaced. Those came from a thief, or from a machine
// that is no longer a member and may lack what its successor has saved. It adds the replica's own answer.
func (l *loop) credible(heard []keyedAnswer) []*replicapb.Answer {
	answers := make([]*replicapb.Answer, len(heard))
	for member, answer := range heard {
		if answer.key == l.config.KeyOf(member) {
			answers[member] = answer.Answer
		}
	}
	answers[l.config.Self] = l.ownAnswer()
	return answers
}

// callRollEarly asks the others while the stores are being opened, which can take seconds. Without their answers, the
// death of one of them meanwhile would leave this replica waiting for it. The folder must be locked already, so that no
// answer is older than the replica's last life. The function that it returns ends the asking.
func (r *Replica) callRollEarly(peers map[int]*peer) (finish func() []keyedAnswer) {
	ctx, cancel := context.WithCancel(context.Background())
	answers := make([]keyedAnswer, r.config.Members)
	call := &replicapb.RollCall{Nonce: r.nonce, Members: uint32(r.config.Members)}
	var asking sync.WaitGroup
	for _, p := range peers {
		asking.Go(func() { answers[p.member] = r.askPeer(ctx, p, call) })
	}
	return func() []keyedAnswer {
		cancel()
		asking.Wait()
		return answers
	}
}

// callRoll asks until the replica has caught up. Each complete roll call replaces the floor, because the last one's
// best log may have ended in entries that were never committed and have since been lost. For the first, any answer since
// the start will do, and latest has each member's last.
func (l *loop) callRoll(ctx context.Context, latest []keyedAnswer) {
	for pause := l.tickEvery(); ; pause = min(2*pause, l.config.ElectionTimeout) {
		answers := l.gatherAnswers(ctx)
		settled, err := ask(ctx, l.Replica, func() bool {
			if !l.settled {
				for member, answer := range answers {
					if answer.Answer != nil {
						latest[member] = answer
					}
				}
				v := judge(l.credible(answers), l.config.Vouch)
				if v.waiting != "" && l.node == nil {
					v = judge(l.credible(latest), l.config.Vouch)
				}
				l.actOn(v)
			}
			return l.settled
		})
		if settled || err != nil || !clock.Pause(ctx, pause) {
			return
		}
	}
}

// gatherAnswers returns when everybody has answered, or a majority that has caught up, or a token's holder, or after a while.
func (l *loop) gatherAnswers(ctx context.Context) []keyedAnswer {
	ctx, cancel := context.WithTimeout(ctx, 3*l.config.ElectionTimeout)
	defer cancel()
	answers := make([]keyedAnswer, l.config.Members)
	call := &replicapb.RollCall{Nonce: l.nonce, Members: uint32(l.config.Members), Token: l.disk.log.currentHead().Token}
	var asking sync.WaitGroup
	var mu sync.Mutex // guards settled
	settled := 0
	for _, p := range l.peers {
		asking.Go(func() {
			answer := l.askPeer(ctx, p, call)
			answers[p.member] = answer
			mu.Lock()
			defer mu.Unlock()
			if answer.GetSettled() {
				settled++
			}
			if settled > l.config.Members/2 || answer.GetCurrent() {
				cancel()
			}
		})
	}
	asking.Wait()
	return answers
}

func (r *Replica) askPeer(ctx context.Context, p *peer, call *replicapb.RollCall) keyedAnswer {
	for {
		key := r.config.KeyOf(p.member)
		answer, err := p.client.CallRoll(ctx, call)
		if err == nil && answer.Nonce == call.Nonce {
			return keyedAnswer{answer, key}
		}
		if !r.awaitRetry(ctx, p, err) {
			return keyedAnswer{}
		}
	}
}

// actOn sets the floor from a verdict whose answers are enough. The first such verdict starts Raft.
func (l *loop) actOn(v rollCallResult) {
	if v.waiting != "" {
		if l.node == nil && v.waiting != l.waiting {
			l.config.Log.Warn("this replica is waiting", "why", v.waiting)
		}
		l.waiting = v.waiting
		return
	}
	l.floor, l.appliedFloor = v.floor, v.applied
	if l.node == nil {
		// A vote for itself is one that no other candidate can claim.
		vote := &raftpb.Message{Term: new(v.term), Vote: new(raftID(l.config.Self))}
		if err := l.disk.log.save(vote); err != nil {
			l.disk.fuse.Blow(err)
			return
		}
		l.config.Log.Info("the roll call is answered", "term", v.term, "best_log", v.floor.index, "own_log", l.disk.log.last().index)
		l.origin = v.term >> originShift
		l.startRaft()
	}
	l.checkCaughtUp()
}

func (l *loop) checkCaughtUp() {
	l.settled = l.settled || !l.disk.log.last().before(l.floor)
}

// mayHear keeps a replica whose log has not reached its floor out of elections. It may only vote for a candidate whose
// log has. No replica hears one of another origin, which may have been running since before a restore.
func (l *loop) mayHear(m *raftpb.Message) bool {
	if term := m.GetTerm(); term != 0 && term>>originShift != l.origin { // a follower's read has no term, but its answer does
		return false
	}
	if l.settled {
		return true
	}
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !position{m.GetLogTerm(), m.GetIndex()}.before(l.floor)
	case raftpb.MsgTimeoutNow:
		return false
	}
	return true
}
