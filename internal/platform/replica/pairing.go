package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica/replicapb"
)

const (
	// goneTicks is the silence after which the others pair up without a replica: 15 s by default. That is longer than a
	// restart or a brief pause, and it is how long a second crash still stops the group.
	goneTicks = 50 * electionTicks
	// lastPairingTicks bounds how long a clean stop waits for a pair to form.
	lastPairingTicks = 10 * electionTicks
)

// pairing is the loop's part of pair.go.
type pairing struct {
	pair     *replicapb.Pair // as saved; nil while apart
	company  set             // the replicas, with this one, that it doesn't take for gone
	stopping bool            // Run's context has ended

	// These are only for Status.
	allPaired bool // a poll has shown every member of the pair at PAIRED, and none has fallen back since
	silent    set  // the replicas that did not answer the last poll
	starting  set  // those that did, and whose roll call is not over
}

// noteSiblings keeps what Status tells of a poll.
func (p *pairing) noteSiblings(answers round) {
	everyone, pair := only(len(answers))-1, set(p.pair.GetMembers())
	p.silent, p.starting = everyone&^answers.answered(), answers.answered()&^answers.running()
	paired := answers.reached(pair, replicapb.Pair_PAIRED)
	p.allPaired = pair != 0 && (paired == pair || p.allPaired && answers.reached(pair, replicapb.Pair_PLEDGED) == paired)
}

// whyLeaderless says whom a replica that is in no pair waits for.
func (p *pairing) whyLeaderless() string {
	const remedy = "start any that is down, with an empty disk if need be"
	switch {
	case p.silent == 0:
		return "there is no leader: a majority of the replicas must reach each other"
	case p.starting == 0:
		return fmt.Sprintf("there is no leader: a majority of the replicas must reach each other, and replicas %v don't answer: %s", p.silent.members(), remedy)
	}
	return fmt.Sprintf("there is no leader: replicas %v have restarted, and wait to hear from replicas %v: %s", p.starting.members(), p.silent.members(), remedy)
}

// worksWith reports whether this replica's pledge, if it has one, lets it exchange Raft messages with a member.
func (p *pairing) worksWith(member int) bool { return p.pair == nil || set(p.pair.Members).has(member) }

// keepPaired polls the siblings, and pairs up and parts as their answers say. It returns once stop has ended, and the
// replica may leave.
func (l *loop) keepPaired(work, stop context.Context) {
	if l.config.Members == 1 {
		<-stop.Done()
		return
	}
	p := poller{loop: l}
	for clock.Pause(stop, p.pause()) {
		p.step(stop)
	}

	// Beside a dead sibling it could not start again unpaired, so it doesn't wait out goneTicks.
	ctx, cancel := context.WithTimeout(work, lastPairingTicks*l.tickEvery())
	defer cancel()
	_ = l.post(ctx, func() { l.stopping = true }) // if it fails, so does the step
	for p.step(ctx) && p.mayStillPair() && clock.Pause(ctx, l.tickEvery()) {
	}
}

// A poller is the state of keepPaired's goroutine. Once Raft runs, only that changes the pair, so each poll was begun
// after the last change.
type poller struct {
	loop    *loop
	last    round
	pledged round // see nextPair
}

// pause is short while a pair forms or parts.
func (p *poller) pause() time.Duration {
	if p.last != nil {
		pair := p.last[p.loop.config.Self].Pair
		if pair != nil && pair.Stage != replicapb.Pair_PAIRED && set(pair.Members)&^p.last.answered() == 0 {
			return p.loop.tickEvery()
		}
	}
	return p.loop.config.ElectionTimeout
}

// mayStillPair reports whether a pair is needed and within reach, but doesn't yet answer for this replica.
func (p *poller) mayStillPair() bool {
	self := p.loop.config.Self
	company := set(p.last[self].Company)
	return company.size() == len(p.last)/2+1 && p.last.settled() == company && p.last.reached(company, replicapb.Pair_PAIRED) != company
}

// step polls once, and moves the pair on by at most one stage. It reports whether it got so far as to decide.
func (p *poller) step(ctx context.Context) bool {
	l, self := p.loop, p.loop.config.Self
	before, err := ask(ctx, l.Replica, l.ownAnswer)
	if err != nil || !before.Running {
		return false
	}
	roster := l.config.Roster()
	heard, refusing := l.poll(ctx)
	answers := heard.of(before.History)
	if l.config.Roster() != roster { // an answer may bear a key that has been replaced
		p.pledged = nil
		return false
	}
	if ctx.Err() != nil {
		return false
	}
	answers[self], err = ask(ctx, l.Replica, func() *replicapb.Answer {
		l.noteCompany(answers, refusing)
		heard[self] = l.ownAnswer()
		l.noteSiblings(heard)
		return heard[self]
	})
	if err != nil {
		return false
	}
	if p.last = answers; answers[self].Session != before.Session {
		return true // a sibling has started meanwhile, so an answer may be from its earlier life
	}
	next := answers.nextPair(self, l.Status().Role == Leader, p.pledged)
	if !answers.allPledged(self) {
		p.pledged = nil
	} else if !answers.unchanged(set(before.Pair.Members), p.pledged) {
		p.pledged = answers
	}
	if proto.Equal(next, before.Pair) {
		return true
	}
	if err := l.disk.log.setPair(next); err != nil {
		l.disk.fuse.Blow(err)
		return false
	}
	answers[self], err = ask(context.Background(), l.Replica, func() *replicapb.Answer {
		if l.pair = next; next.GetStage() != before.Pair.GetStage() {
			l.enterStage()
		}
		return l.ownAnswer()
	})
	if err != nil {
		p.last = nil
	}
	p.pledged = nil
	return err == nil
}

// enterStage is called once a new stage of the pair is saved.
func (l *loop) enterStage() {
	l.config.Log.Info("the pair changed", "stage", l.pair.GetStage(), "members", set(l.pair.GetMembers()).members())
	l.allPaired = false
	l.changeSession() // what outsiders have said is no longer counted, or is asked for again
	idle := l.appendsOwing == 0 && l.disk.log.last().index == l.view.GetCommit()
	if l.pair.GetStage() == replicapb.Pair_PLEDGED && l.view.RaftState == raft.StateLeader && idle {
		// With an empty entry, a disk from before the pair has a shorter log even in an idle group. Any later entry does as well.
		_ = l.node.Propose(nil)
	}
}

// poll asks every sibling once. Those whose calls fail at once, as when their process is gone, are refusing.
func (l *loop) poll(ctx context.Context) (answers round, refusing set) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(l.config.ElectionTimeout, cancel).Stop()
	answers, refused := make(round, l.config.Members), make([]bool, l.config.Members)
	var asking sync.WaitGroup
	for member, p := range l.peers {
		asking.Go(func() {
			answer, err := p.client.Poll(ctx, new(replicapb.Done))
			answers[member], refused[member] = answer, err != nil && ctx.Err() == nil
		})
	}
	asking.Wait()
	for member := range refused {
		if refused[member] {
			refusing |= only(member)
		}
	}
	return answers, refusing
}

// noteCompany works out who is not gone. While a replica is about to stop, one that refuses calls is gone already.
func (l *loop) noteCompany(answers round, refusing set) {
	l.company = only(l.config.Self)
	for member, p := range l.peers {
		if answers[member].GetRunning() {
			p.heardAt = l.now
		}
		if l.now-p.heardAt < goneTicks {
			l.company |= only(member)
		}
	}
	if l.stopping || answers.who((*replicapb.Answer).GetStopping) != 0 {
		l.company &^= refusing
	}
}

func (s service) Poll(ctx context.Context, _ *replicapb.Done) (*replicapb.Answer, error) {
	if _, err := s.caller(ctx); err != nil {
		return nil, err
	}
	for s.r.config.Unreachable != nil && s.r.config.Unreachable() {
		if !clock.Pause(ctx, s.r.config.ElectionTimeout/electionTicks) {
			return nil, ctx.Err()
		}
	}
	return ask(ctx, s.r, s.r.loop.ownAnswer)
}
