package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

const (
	// MaxProposalBytes leaves room for a proposal's envelope in gRPC's default limit of 4 MiB.
	MaxProposalBytes = 3 << 20
	// maxWaitingBytes bounds the proposals that one replica holds. Each counts entryOverheadBytes too.
	maxWaitingBytes = 32 << 20
	// lostTicks is how long a proposal waits when nothing is known to have gone wrong.
	lostTicks = 15 * electionTicks
)

// An entryID starts each entry: the proposer's nonce, and a number that it uses once. Reads are named the same way.
type entryID [16]byte

func (l *loop) id(number uint64) (id entryID) {
	binary.BigEndian.PutUint64(id[:], l.nonce)
	binary.BigEndian.PutUint64(id[8:], number)
	return id
}

// numberOf gives the number in an id that this loop made, and 0 for any other.
func (l *loop) numberOf(id []byte) uint64 {
	if len(id) != len(entryID{}) || binary.BigEndian.Uint64(id) != l.nonce {
		return 0
	}
	return binary.BigEndian.Uint64(id[8:])
}

type proposal struct {
	ctx     context.Context
	entry   []byte // room for an entryID, then the caller's data
	outcome chan outcome

	born     int
	term     uint64 // the only term in which its latest attempt can be appended; 0 before the first
	deadline int
}

type outcome struct {
	result any
	err    error
}

func (p *proposal) cost() int64 { return int64(len(p.entry)) + entryOverheadBytes }

// proposals are the loop's unanswered Propose calls. A parked one waits for a leader and is certainly not in the log,
// so sending it can't apply it twice. A sent one may be in the log.
type proposals struct {
	parked     []*proposal
	sent       map[uint64]*proposal // by the number in their id
	lastNumber uint64
	refusedIn  uint64 // a term whose leader has refused; it is tried again at the next tick
}

// Propose appends data to the group's log and returns what this replica's machine made of it. Any replica takes
// proposals. Concurrent ones are applied in no particular order. A proposal rides out a quick election.
//
// Unless the error is ErrUnknownOutcome, a proposal that fails is never applied. When ctx ends first, the error is both
// ctx's and ErrUnknownOutcome.
func (r *Replica) Propose(ctx context.Context, data []byte) (any, error) {
	if len(data) > MaxProposalBytes {
		return nil, fmt.Errorf("%w: %d bytes, of %d at most", ErrTooLarge, len(data), MaxProposalBytes)
	}
	p := &proposal{ctx: ctx, entry: slices.Concat(make([]byte, len(entryID{})), data), outcome: make(chan outcome, 1)}
	if r.waitingBytes.Add(p.cost()) > maxWaitingBytes {
		r.waitingBytes.Add(-p.cost())
		return nil, ErrBusy
	}
	l := r.loop
	if err := r.post(ctx, func() { p.born, l.parked = l.now, append(l.parked, p) }); err != nil {
		r.waitingBytes.Add(-p.cost())
		return nil, err
	}
	select {
	case o := <-p.outcome:
		return o.result, o.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnknownOutcome, ctx.Err())
	case <-r.stopped:
	}
	select {
	case o := <-p.outcome:
		return o.result, o.err
	default:
		return nil, fmt.Errorf("%w: the replica stopped", ErrUnknownOutcome)
	}
}

func (l *loop) finish(p *proposal, result any, err error) {
	l.waitingBytes.Add(-p.cost())
	p.outcome <- outcome{result, err}
}

// submitParked sends the parked proposals to the leader, which may be this replica. Each is valid only in the present
// term.
func (l *loop) submitParked() {
	if !l.ready || l.refusedIn == l.view.GetTerm() {
		return
	}
	parked := l.parked
	l.parked = nil
	for _, p := range parked {
		if err := p.ctx.Err(); err != nil {
			l.finish(p, nil, err)
			continue
		}
		if p.term != 0 {
			p.entry = slices.Clone(p.entry) // the last attempt may still be in a queue
		}
		l.lastNumber++
		id := l.id(l.lastNumber)
		copy(p.entry, id[:])
		p.term, p.deadline = l.view.GetTerm(), l.now+lostTicks
		l.sent[l.lastNumber] = p

		forward := &replicapb.Forward{Term: p.term, Entry: p.entry}
		if l.view.Lead != l.view.ID {
			l.send(l.peers[memberOf(l.view.Lead)], parcel{forward: forward})
		} else if refusal := l.accept(forward); refusal != nil {
			l.refused(refusal)
		}
	}
}

// accept appends a proposal as the leader, or says why not.
func (l *loop) accept(forward *replicapb.Forward) *replicapb.Refusal {
	refusal := refusalOf(forward)
	if l.node == nil {
		return refusal
	}
	view := l.node.BasicStatus()
	if view.RaftState != raft.StateLeader || view.GetTerm() != forward.Term || view.LeadTransferee != raft.None {
		return refusal
	}
	if l.node.Propose(forward.Entry) != nil {
		refusal.Busy = true
		return refusal
	}
	return nil
}

func refusalOf(forward *replicapb.Forward) *replicapb.Refusal {
	return &replicapb.Refusal{EntryId: forward.Entry[:len(entryID{})]}
}

// refused handles a leader's word that it did not append a proposal. Unless the leader was busy, the proposal is tried
// again.
func (l *loop) refused(refusal *replicapb.Refusal) {
	number := l.numberOf(refusal.EntryId)
	p := l.sent[number]
	if p == nil {
		return
	}
	delete(l.sent, number)
	if refusal.Busy {
		l.finish(p, nil, ErrBusy)
		return
	}
	l.parked, l.refusedIn = append(l.parked, p), p.term
}

// resolveProposals answers the proposals that were applied, and parks again those that now never can be. Terms never
// fall along the log. So once an entry of some term is applied, a proposal that was valid only in an earlier term and
// has not been seen is certainly lost.
func (l *loop) resolveProposals(ids []entryID, results []any, term uint64) {
	for i, id := range ids {
		if number := l.numberOf(id[:]); l.sent[number] != nil {
			l.finish(l.sent[number], results[i], nil)
			delete(l.sent, number)
		}
	}
	if term == l.applied.term {
		return
	}
	for _, number := range slices.Sorted(maps.Keys(l.sent)) {
		if p := l.sent[number]; p.term < term {
			l.parked = append(l.parked, p)
			delete(l.sent, number)
		}
	}
}

// doubtProposals is called when the proposals that were sent may have been lost, as at a change of leader. It shortens
// their deadlines, so that their callers soon hear ErrUnknownOutcome.
func (l *loop) doubtProposals() {
	for _, p := range l.sent {
		p.deadline = min(p.deadline, l.now+electionTicks)
	}
}

// abandonProposals is called when a snapshot has skipped entries, since any of them may have been one of ours.
func (l *loop) abandonProposals() {
	for number, p := range l.sent {
		l.finish(p, nil, ErrUnknownOutcome)
		delete(l.sent, number)
	}
}

func (l *loop) expireProposals() {
	l.refusedIn = 0
	for number, p := range l.sent {
		if l.now > p.deadline {
			l.finish(p, nil, ErrUnknownOutcome)
			delete(l.sent, number)
		}
	}
	l.parked = slices.DeleteFunc(l.parked, func(p *proposal) bool {
		expired := l.outOfPatience(p.born)
		if expired {
			l.finish(p, nil, ErrNoLeader)
		}
		return expired
	})
}

// outOfPatience says whether a call that has been waiting for a leader since the given tick should go elsewhere.
func (l *loop) outOfPatience(since int) bool {
	return l.leaving || l.now-min(since, l.readyAt) > patienceTicks
}
