package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"accord.example/boreal/internal/platform/replica/replicapb"
	storedisk "accord.example/boreal/internal/platform/store/disk"
)

// The loop measures time by counting its own ticks. A process that is paused counts none, so nothing times out because
// of the pause.
const (
	electionTicks  = 10
	heartbeatTicks = 2
	// patienceTicks is how long callers are kept waiting for a leader: enough for the slowest election.
	patienceTicks = 25
	// After quickElections that bring no leader, or none that lasts, each further one is given twice as long, at most mostDoublings times.
	quickElections, mostDoublings = 2, 4
)

// Raft numbers its members from 1.
func raftID(member int) uint64 { return uint64(member) + 1 }
func memberOf(id uint64) int   { return int(id) - 1 }

// A loop is the protocol's state. Apart from the queues, only the goroutine in run touches it.
type loop struct {
	*Replica
	peers   map[int]*peer
	nonce   uint64 // names this start
	workers sync.WaitGroup

	appends     *queue[appendJob]
	applies     *queue[applyJob]
	compactions chan uint64    // the applied index, now and then
	finished    *queue[func()] // what the workers hand back

	node      *raft.RawNode // nil until the roll call is answered
	view      raft.BasicStatus
	applied   position
	ready     bool
	leaving   bool     // Run's context has ended
	copying   *arrival // nil unless a snapshot is arriving
	installed string   // the last state folder that Raft took as a snapshot

	now          int
	readyAt      int // the last tick at which the replica was ready
	campaignAt   int // when to stand for election without waiting out the timeout; 0 for never
	standsUntil  int // see passesOver
	standsAside  bool
	leaderWatch  leaderWatch
	ledIn        uint64 // the last term in which a leader was known, or the first of this start
	appendsOwing int
	acknowledged acknowledgment // the last
	offeredTo    uint64         // the last member that this leader asked to take over

	progress
	rejoin
	pairing
	fence
	proposals
	reads
}

func newLoop(r *Replica, peers map[int]*peer) *loop {
	return &loop{
		Replica:     r,
		peers:       peers,
		nonce:       rand.Uint64(),
		appends:     newQueue[appendJob](),
		applies:     newQueue[applyJob](),
		compactions: make(chan uint64, 1),
		finished:    newQueue[func()](),
		applied:     r.disk.state.opened,
		rejoin:      rejoin{unheard: "it is asking the other replicas whether its disk is current"},
		pairing:     pairing{pair: r.disk.log.currentHead().Pair},
		fence:       fence{session: rand.Uint64(), challenge: rand.Uint64()},
		proposals:   proposals{sent: map[uint64]*proposal{}},
	}
}

func (l *loop) tickEvery() time.Duration { return l.config.ElectionTimeout / electionTicks }

// run returns when the fuse blows, or soon after leave is closed.
func (l *loop) run(work context.Context, leave <-chan struct{}) {
	ticker := time.NewTicker(l.tickEvery())
	defer ticker.Stop()
	defer func() {
		// Raft panics when it can't read the log. The fuse has the cause.
		if l.disk.fuse.Err() != nil {
			_ = recover()
		}
	}()
	leaveBy := 0
	for !l.leaving || (l.now < leaveBy && l.handingOver()) {
		select {
		case f := <-l.calls:
			f()
			for range len(l.calls) {
				(<-l.calls)()
			}
		case <-l.finished.filled:
			for _, f := range l.finished.take() {
				f()
			}
		case <-ticker.C:
			l.tick()
		case <-leave:
			leave, l.leaving, leaveBy = nil, true, l.now+electionTicks
			l.handOver()
		case <-l.disk.fuse.Blown():
			return
		}
		l.observe()
		l.submitParked()
		l.advanceReads()
		l.flush()
		l.startSnapshots(work)
		l.publish()
	}
}

// startRaft is called once the roll call has said which term to treat as voted in.
func (l *loop) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        raftID(l.config.Self),
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   storage{l.disk.log, l.config.Members, l.applied.index},
		Applied:                   l.applied.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             1 << 20,
		MaxCommittedSizePerReady:  4 << 20,
		MaxUncommittedEntriesSize: 2 * maxWaitingBytes,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          16 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    storedisk.LibraryLog{To: l.config.Log},
	})
	if err != nil {
		l.disk.fuse.Blow(err)
		return
	}
	l.node, l.ledIn = node, node.BasicStatus().GetTerm()
	for _, p := range l.peers {
		p.heardAt = l.now
	}
	l.campaignSoon()
}

func (l *loop) tick() {
	l.now++
	l.ticked.Store(true)
	l.expireProposals()
	l.expireReads()
	l.checkProgress()
	if l.node == nil {
		return
	}
	l.tickElection()
	if l.now%electionTicks == 0 {
		select {
		case l.compactions <- l.applied.index:
		default:
		}
	}
}

// slowdown is how many of our ticks make one of Raft's. A vote counts only once it is saved, so if disks are slower than
// the election timeout, every candidate gives up just too soon. PreVote keeps the term still while no majority can be
// reached, so a partition slows nothing down.
//
// A follower goes by the leaders in a row that fell silent soon after their election. On a full machine a new leader's
// first work can silence it for longer than the timeout, and each election would then cause the next.
func (l *loop) slowdown() int {
	elections := int(l.view.GetTerm()) - int(l.ledIn)
	if l.follows() {
		elections = l.leaderWatch.unsteady
	}
	return 1 << min(max(elections-quickElections, 0), mostDoublings)
}

// handOver asks the follower that has most of the log to take the lead, or another if that one was asked in vain.
func (l *loop) handOver() {
	if l.view.RaftState != raft.StateLeader || l.node.BasicStatus().LeadTransferee != raft.None {
		return
	}
	var successor, longest uint64
	l.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		match := progress.Match
		if id == l.offeredTo {
			match = 0
		}
		if id != l.view.ID && progress.State == tracker.StateReplicate && match >= longest {
			successor, longest = id, match
		}
	})
	if successor != raft.None {
		l.campaignAt, l.offeredTo = 0, successor
		l.node.TransferLeader(successor)
	}
}

// handingOver reports whether a replica that is shutting down should stay a little longer, to pass on the lead or to
// finish the writes and proposals that are under way.
func (l *loop) handingOver() bool {
	return l.view.LeadTransferee != raft.None || l.appendsOwing > 0 || len(l.sent) > 0
}

// observe notes what Raft has become since the last call.
func (l *loop) observe() {
	if l.node == nil {
		return
	}
	before := l.view
	l.view = l.node.BasicStatus()
	if l.view.Lead != before.Lead || l.view.GetTerm() != before.GetTerm() {
		l.config.Log.Info("the leader changed", "leader", memberOf(l.view.Lead), "term", l.view.GetTerm())
		l.endLeadership()
		l.doubtProposals()
		l.offeredTo = raft.None
		l.leaderWatch.begin(l.now)
		if l.view.Lead != raft.None {
			l.leaderWatch.unsteady++
		}
	}
	if l.view.Lead != raft.None {
		l.ledIn = l.view.GetTerm()
	}
	l.checkCaughtUp()
	l.abandonSnapshot(l.view.GetTerm())
	farBehind := l.copying != nil && l.view.RaftState != raft.StateLeader
	l.ready = l.settled && !l.leaving && !l.hung() && !l.stuck() && !farBehind && l.view.Lead != raft.None &&
		l.applied.term == l.view.GetTerm() && l.applied.index >= l.appliedFloor
	if l.ready {
		l.readyAt = l.now
	}
}

// flush hands out everything that Raft wants saved, applied or sent.
func (l *loop) flush() {
	for l.node != nil && l.node.HasReady() {
		ready := l.node.Ready()
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				l.startAppend(m)
			case raft.LocalApplyThread:
				l.applies.put(applyJob{message: m})
			default:
				l.dispatch(l.stamp(m))
			}
		}
		for _, state := range ready.ReadStates {
			l.confirmRead(state)
		}
	}
}

// dispatch delivers a message of Raft's own, to this replica or another.
func (l *loop) dispatch(m stamped) {
	switch {
	case m.GetTo() == raftID(l.config.Self):
		_ = l.node.Step(m.Message) // only proposals can fail
	case m.GetFrom() != raftID(l.config.Self):
		// Raft is passing on a read that reached a former leader. A replica speaks only for itself; the asker retries.
	case !l.worksWith(memberOf(m.GetTo())):
	case m.GetType() == raftpb.MsgSnap:
		l.peers[memberOf(m.GetTo())].wantsSnapshot = true
	case m.GetType() == raftpb.MsgPreVote && (!l.settled || l.leaving):
		// With no pre-votes asked for, no campaign begins.
	default:
		l.sendOrHold(l.peers[memberOf(m.GetTo())], m)
	}
}

// publish shows the loop's state to Status and Lead.
func (l *loop) publish() {
	status := Status{
		Role:    Starting,
		Leader:  memberOf(l.view.Lead),
		Term:    l.view.GetTerm(),
		Commit:  max(l.view.GetCommit(), l.applied.index),
		Applied: l.applied.index,
		Ready:   l.ready,
		pair:    set(l.pair.GetMembers()),
		Paired:  l.node != nil && l.pair.GetStage() == replicapb.Pair_PAIRED,

		AllPaired: l.allPaired,
	}
	if l.settled {
		status.Role = [...]Role{
			raft.StateFollower: Follower, raft.StateLeader: Leader,
			raft.StatePreCandidate: Candidate, raft.StateCandidate: Candidate,
		}[l.view.RaftState]
	}
	switch {
	case l.ready:
	case l.leaving:
		status.Waiting = "it is shutting down"
	case l.node == nil:
		status.Waiting = l.unheard
	case l.copying != nil:
		status.Waiting = l.copying.String()
	case l.hung():
		status.Waiting = hungWords
	case l.view.Lead == raft.None && l.pair != nil:
		status.Waiting = fmt.Sprintf("there is no leader: replicas %v paired up while the rest were away, and must all reach each other: "+
			"start any that is down, with an empty disk if need be", status.Pair())
	case l.view.Lead == raft.None && !l.settled:
		status.Waiting = "its disk is behind, and it can't reach a leader that has what is missing"
	case l.view.Lead == raft.None:
		status.Waiting = l.whyLeaderless()
	case l.stuck() && status.Role == Leader:
		status.Waiting = "too few of the others save what it sends: their disks may have stopped answering"
	default:
		status.Waiting = "it is catching up with the leader"
	}

	leading := l.ready && status.Role == Leader
	l.mu.Lock()
	defer l.mu.Unlock()
	l.status = status
	if !leading {
		l.dropLeadership()
	}
	if leading && l.stopLeading == nil {
		l.leadership, l.stopLeading = context.WithCancel(context.Background())
		close(l.elected)
		l.elected = make(chan struct{})
	}
}

func (r *Replica) endLeadership() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.dropLeadership()
}

// dropLeadership is endLeadership for a caller that holds mu.
func (r *Replica) dropLeadership() {
	if r.stopLeading != nil {
		r.stopLeading()
		r.leadership, r.stopLeading = nil, nil
	}
}
