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
// The floor holds only if the member's last process acknowledges nothing afterwards. So a roll call is answered only once
// the answerer's own connection to that member leads to the caller. A process that gets no messages acknowledges none.
//
// fence.go deals with what it said before it started, history.go with disks from before a restore, and pair.go with
// a start while others are dead. spec/rejoin.pml is the model.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica/replicapb"
)

type rejoin struct {
	unheard      string // why the roll call isn't over
	floor        position
	appliedFloor uint64 // the replica isn't ready while it has applied less than another had
	settled      bool   // the log has reached the floor
}

var errTwoProcesses = status.Error(codes.AlreadyExists, "another process is running as this replica, at its listed address: stop one of the two")

// checkIsCaller fails unless the process that gets this replica's messages to a peer is the one that calls the roll.
func (p *peer) checkIsCaller(ctx context.Context, call *replicapb.RollCall) error {
	p.conn.ResetConnectBackoff()
	reached, err := p.client.Poll(ctx, new(replicapb.Done), grpc.WaitForReady(true))
	if err == nil && reached.Process != 0 && reached.Process != call.Nonce {
		return errTwoProcesses
	}
	return err
}

// answerRollCall says what this replica knows. It reports the log that is on disk, not the one in memory: no more has
// been acknowledged, and a floor that a crash could erase might never be reached.
func (l *loop) answerRollCall(from *peer, call *replicapb.RollCall) *replicapb.Answer {
	if from.nonce != call.Nonce {
		from.nonce = call.Nonce
		l.changeSession()
		l.lose(from.member)
	}
	answer := l.ownAnswer()
	answer.Nonce = call.Nonce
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
		Applied: l.applied.index, Settled: l.settled, Seed: head.Seed,
		History: head.History, Bound: l.node != nil || holdsHistory(head, last),
		Followed: head.Seed && head.Term > head.BaseTerm, // a term rises only after a majority's pre-votes
		Running:  l.node != nil, Session: l.session, SavedTerm: head.Term,
		Pair: l.pair, Company: uint32(l.company), Stopping: l.stopping, Process: l.nonce,
	}
}

// A verdict is what a roll call has shown.
type verdict struct {
	unheard string // why the answers aren't enough; empty if they are
	history uint64
	term    uint64
	floor   position
	applied uint64
	pair    *replicapb.Pair
}

// judge decides whether a roll call's answers are enough, and what they show. The answers are by member, and include
// the asker's own. A member that did not answer has nil.
func judge(answers round, self int) verdict {
	v := verdict{history: chooseHistory(answers, self)}
	majority := len(answers)/2 + 1
	var joined []int
	for member, answer := range answers {
		if answer != nil && answer.History == v.history {
			joined = append(joined, member)
		}
	}
	seeded := slices.ContainsFunc(joined, func(member int) bool {
		return answers[member].Seed && (!answers[member].Followed || len(joined) >= majority)
	})
	var silent, foreign []int
	var settled, empty int
	for member, answer := range answers {
		switch {
		case answer == nil:
			silent = append(silent, member)
		case answer.History == v.history:
			v.term, v.applied = max(v.term, answer.Term), max(v.applied, answer.Applied)
			if last := lastOf(answer); v.floor.before(last) {
				v.floor = last
			}
			if answer.Settled {
				settled++
			}
			if answer.LastIndex <= founding.index {
				empty++
			}
		case answer.Bound, answer.LastIndex > founding.index && !seeded:
			foreign = append(foreign, member)
		default:
			empty++
		}
	}
	ours := answers.of(v.history)
	heard, owed := settled >= majority || ours.covers(self), ours.owed(self)
	switch {
	case v.history != 0 && v.floor.index == 0 && len(silent) == 0:
		v.unheard = fmt.Sprintf("others wait to copy a founding or a restore whose disk is gone: restart replicas %v", joined)
	case len(foreign) > 0 && !heard:
		v.unheard = fmt.Sprintf("the disks are from before and after a restore or a founding, and those of replicas %v "+
			"are of another history: move away the disks of the history that is to end", foreign)
	case len(silent) > 0 && !heard:
		v.unheard = fmt.Sprintf("it can't tell whether its disk is current until it hears from replicas %v: "+
			"start them, with empty disks if need be", silent)
	case v.floor.index == 0:
		v.unheard = "no replica has any data: found the group, or restore a backup"
	case empty >= majority && !seeded:
		v.unheard = "most replicas have lost their disks, so saved data may be gone: " +
			"put a disk back, or restore from the best one that is left"
	case len(owed) > 1 && !answers[self].Running:
		v.unheard = fmt.Sprintf("it can't tell whether replicas %v or %v are paired, until those of the older pair have started",
			owed[0].members(), owed[1].members())
	case len(owed) == 1:
		v.pair = ours.resumed(owed[0], self)
	}
	return v
}

func lastOf(answer *replicapb.Answer) position {
	return position{answer.GetLastTerm(), answer.GetLastIndex()}
}

// callRoll asks until the replica has caught up. Any complete roll call since the start gives a safe floor, and the
// lowest stands. It must fall, because an earlier best log may have ended in entries that were never committed and have
// since been lost. It must not rise, or a disk that is slower than the roll call would never reach it.
func (l *loop) callRoll(ctx context.Context) {
	for pause := l.tickEvery(); ; pause = min(2*pause, l.config.ElectionTimeout) {
		roster := l.config.Roster()
		answers, doubled := l.gatherAnswers(ctx)
		settled, err := ask(ctx, l.Replica, func() bool {
			// If a key was replaced meanwhile, an answer may be from a machine that the group has gone on without.
			if !l.settled && l.config.Roster() == roster {
				answers[l.config.Self] = l.ownAnswer()
				v := judge(answers, l.config.Self)
				if doubled {
					v.unheard = status.Convert(errTwoProcesses).Message()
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

// gatherAnswers returns when everybody has answered, or a majority that has caught up, or the rest of a pair, or after a while.
// It also reports whether any of them still works with another process in this one's place.
func (l *loop) gatherAnswers(ctx context.Context) (_ round, doubled bool) {
	ctx, cancel := context.WithTimeout(ctx, 3*l.config.ElectionTimeout)
	defer cancel()
	answers := make(round, l.config.Members)
	call := l.rollCall()
	var asking sync.WaitGroup
	var mu sync.Mutex // guards answers and doubled
	for _, p := range l.peers {
		asking.Go(func() {
			answer, err := l.askPeer(ctx, p, call)
			mu.Lock()
			defer mu.Unlock()
			answers[p.member], doubled = answer, doubled || errors.Is(err, errTwoProcesses)
			if answers.settled().size() > l.config.Members/2 || answers.covers(l.config.Self) {
				cancel()
			}
		})
	}
	asking.Wait()
	return answers, doubled
}

func (l *loop) rollCall() *replicapb.RollCall {
	return &replicapb.RollCall{Nonce: l.nonce, Members: uint32(l.config.Members)}
}

func (l *loop) askPeer(ctx context.Context, p *peer, call *replicapb.RollCall) (*replicapb.Answer, error) {
	for {
		answer, err := p.client.CallRoll(ctx, call)
		if err == nil && answer.Nonce == call.Nonce {
			return answer, nil
		}
		if errors.Is(err, errTwoProcesses) || !l.awaitRetry(ctx, p, err) {
			return nil, err
		}
	}
}

// actOn sets the floor from a verdict whose answers are enough. The first such verdict starts Raft.
func (l *loop) actOn(v verdict) {
	if v.history != 0 && v.history != under(l.config.Rules, v.history) {
		v.unheard = fmt.Sprintf("it was started as %s, and its group was not founded so: start every replica alike", l.config.Rules)
	}
	if v.unheard != "" {
		if l.node == nil && v.unheard != l.unheard {
			l.config.Log.Warn("this replica is waiting", "why", v.unheard)
		}
		l.unheard = v.unheard
		return
	}
	if l.node == nil || v.floor.before(l.floor) {
		l.floor, l.appliedFloor = v.floor, v.applied
	}
	if l.node == nil {
		l.pair = v.pair
		if err := errors.Join(l.join(v.history), l.disk.log.setPair(v.pair)); err != nil {
			l.disk.fuse.Blow(err)
			return
		}
		// A vote for itself is one that no other candidate can claim.
		vote := &raftpb.Message{Term: new(v.term), Vote: new(raftID(l.config.Self))}
		if err := l.disk.log.save(vote); err != nil {
			l.disk.fuse.Blow(err)
			return
		}
		l.config.Log.Info("the roll call is answered", "term", v.term, "best_log", v.floor.index, "own_log", l.disk.log.last().index)
		l.startRaft()
	}
	l.checkCaughtUp()
}

func (l *loop) checkCaughtUp() {
	l.settled = l.settled || !l.disk.log.last().before(l.floor)
}

// mayHear keeps a replica whose log has not reached its floor out of elections. It may only vote for a candidate whose
// log has.
func (l *loop) mayHear(m *raftpb.Message) bool {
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
