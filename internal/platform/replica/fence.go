package replica

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

// A fence keeps a replica's earlier life from being counted after it has started again.
//
// A replica that starts may have forgotten votes and acknowledgments that it sent. They may still be on the wire, or in
// a candidate's or a leader's tally. They must never be counted together with what others say after answering its roll
// call, or two majorities could disagree. It is not enough for those who answer to drop them: in a group of five, the
// one who is counting may not be among those who answered. So the news of a start travels with every message:
//
//   - A replica's session changes when it starts, and when it first answers another's roll call.
//   - Whoever sees a session change, its own too, throws away its tallies and draws a new challenge.
//   - A Raft message is heard only if it echoes the receiver's present challenge, which no earlier life can know.
//
// Sessions and challenges are random numbers and not counters, since a disk that forgets could repeat a count. A change
// costs one round of probes from the leader.
type fence struct {
	session, challenge uint64
	history            uint64 // zero until the roll call is answered; see history.go
}

// A stamped message echoes the challenge that its receiver had when Raft made the message. It keeps that echo however
// long it then waits for the disk, so a message from before a start can't pass for one from after it.
type stamped struct {
	*raftpb.Message
	echo uint64
}

func (l *loop) stamp(m *raftpb.Message) stamped {
	if p := l.peers[memberOf(m.GetTo())]; p != nil {
		return stamped{m, p.challenge}
	}
	return stamped{Message: m}
}

// changeSession is called when another replica turns out to have started, and when this one's pair changes.
func (l *loop) changeSession() {
	l.session = rand.Uint64()
	l.forgetTallies()
}

// forgetTallies drops the votes and acknowledgments that have been counted so far, and tells every peer the new
// challenge. An empty parcel carries just the session and the challenge.
func (l *loop) forgetTallies() {
	l.flush()
	l.challenge = rand.Uint64()
	for _, p := range l.peers {
		l.send(p, parcel{})
	}
	if l.node == nil {
		return
	}
	switch l.node.BasicStatus().RaftState {
	case raft.StateCandidate:
		_ = l.node.Campaign() // starts over; never fails
	case raft.StateLeader:
		// Raft has no call that lowers what a follower is known to hold, but it knows nothing of a member that was just
		// added. Between the two changes nothing new can commit: a majority of the rest is a majority of all.
		for member := range l.peers {
			for _, change := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
				l.node.ApplyConfChange(&raftpb.ConfChange{Type: change.Enum(), NodeId: new(raftID(member))})
			}
		}
	}
}

// receive takes an envelope, whose Raft message, if any, is m.
func (l *loop) receive(from *peer, envelope *replicapb.Envelope, m *raftpb.Message) {
	if envelope.Session != from.session {
		from.session = envelope.Session
		l.forgetTallies()
	}
	if envelope.Challenge != from.challenge {
		l.flush() // what Raft has made so far was meant for whoever drew the old challenge
		from.challenge = envelope.Challenge
		if l.node != nil && l.node.BasicStatus().RaftState == raft.StateLeader {
			l.node.ReadIndex(nil) // its heartbeats restart the probes that were fenced, sooner than the next tick
		}
	}
	switch {
	case envelope.Forward != nil && (envelope.History != l.history || !l.worksWith(from.member)):
		l.send(from, parcel{refusal: refusalOf(envelope.Forward)})
	case envelope.Forward != nil:
		from.forwardedAt = time.Now()
		if refusal := l.accept(envelope.Forward); refusal != nil {
			l.send(from, parcel{refusal: refusal})
		}
	case envelope.Refusal != nil:
		l.refused(envelope.Refusal)
	case m == nil:
	case envelope.Echo != l.challenge:
		l.send(from, parcel{})
	case l.node != nil && envelope.History == l.history && l.worksWith(from.member) && l.mayHear(m) && l.canTake(m) && !l.passesOver(m):
		l.noteContact(m)
		_ = l.node.Step(m) // only proposals can fail
	}
}
