package sim

import (
	"bytes"
	"crypto/ed25519"
	"iter"
	"maps"
	"slices"
	"time"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/control/tracking"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/rules/sequence"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/msg"
)

// noticeS is a wall second, as in a real node.
const noticeS = speed

// A nation does what package node does, with one machine in place of a Raft group.
type nation struct {
	process
	key  ed25519.PrivateKey
	keys map[string]ed25519.PrivateKey // of its mandates, by public key

	disk   *store.Memory
	ledger *ledger.Ledger
	// The twin is given the same batches, and is never loaded again.
	twinDisk *store.Memory
	twin     *ledger.Ledger

	mirrorDisk *store.Memory
	mirror     *mirror.Mirror
	contacts   []antenna.Contact

	// A crash loses these.
	proposals  []proposal
	replicas   []*replica // the leader first
	detector   *health.Detector
	saysHalted []bool                           // by partner, in its last heartbeat
	released   map[uint64][]func(ledger.Result) // by turn: the desks that wait
	lacked     map[ledger.Lack]bool             // at the last look
	sceptic    ledger.Sceptic
	believed   map[string]time.Duration // by a forged deed's body: when it was first seen in the book
	lines      *stationStreams
	tracker    tracking.Tracker
	tracking   int // its commands that have yet to be committed
	fetched    map[feed]fetch
	wholeAt    map[int]time.Duration // when it last had all of each partner's authority log, and could know that
	atNextWork func()                // a crash that waits for a batch with more than a tick in it

	ballotTimer  sequence.Timer
	rulingsSeen  map[msg.Digest]bool
	formerClaims [][]byte // its log of claims just before it was restored

	drawn []*ledger.Request // by its desks, if they are hurried
}

type proposal struct {
	command *ledger.Command
	then    func(ledger.Result)
}

func (w *world) newNation(index int, key ed25519.PrivateKey) *nation {
	n := &nation{
		process: process{world: w, index: index}, key: key, keys: map[string]ed25519.PrivateKey{string(public(key)): key},
		disk: store.NewMemory(), twinDisk: store.NewMemory(), mirrorDisk: store.NewMemory(),
		rulingsSeen: map[msg.Digest]bool{},
	}
	n.twin = n.load(n.twinDisk)
	n.start()
	w.every(beat, n.whileUp(n.tick))
	w.every(time.Second, n.whileUp(n.pulse))
	w.every(health.PartnerBeat, n.whileUp(n.hearPartners))
	w.every(time.Second, n.whileUp(n.fetchDeeds))
	return n
}

func (n *nation) load(disk *store.Memory) *ledger.Ledger {
	l, err := ledger.Load(n.founding, n.index, disk)
	must(err)
	return l
}

func (n *nation) start() {
	n.ledger = n.load(n.disk)
	n.mirror = mirror.New(n.ledger.Charter(), n.mirrorDisk, func(write func(store.Store)) { write(n.mirrorDisk) })
	n.down, n.proposals, n.atNextWork = false, nil, nil
	n.lacked, n.sceptic, n.believed = map[ledger.Lack]bool{}, ledger.Sceptic{}, map[string]time.Duration{}
	n.lines = n.newStationStreams()
	n.tracker, n.tracking = tracking.Tracker{}, 0
	n.fetched, n.wholeAt = map[feed]fetch{}, map[int]time.Duration{}
	n.startReplicas()
}

func (n *nation) archive() ledger.Archive { return ledger.Archive{Reader: n.disk} }

// propose commits a command with whatever else comes meanwhile. Then, if that
// is not nil, gets the answer, unless a crash comes first.
func (n *nation) propose(command *ledger.Command, then func(ledger.Result)) {
	if n.proposals = append(n.proposals, proposal{command, then}); len(n.proposals) == 1 {
		n.after(n.between(time.Millisecond, 60*time.Millisecond), n.alive(n.commit))
	}
}

func (n *nation) commit() {
	proposals, batch := n.proposals, &ledger.Batch{Now: n.clock()}
	n.proposals = nil
	for _, p := range proposals {
		batch.Commands = append(batch.Commands, p.command)
	}
	var crash func()
	if slices.ContainsFunc(batch.Commands, func(c *ledger.Command) bool { return c.GetTick() == nil }) {
		crash = n.atNextWork
	}
	if crash != nil && n.chance(0.5) {
		n.Tally["batches lost before commit"]++
		crash()
		return
	}
	outcome := n.apply(msg.Encode(batch))
	if crash != nil {
		n.Tally["answers lost after commit"]++
		crash()
		return
	}
	for i, p := range proposals {
		if p.then != nil {
			p.then(outcome.Results[i])
		}
	}
	for _, released := range outcome.Released {
		for _, answer := range n.released[released.Turn] {
			answer(released.Result)
		}
		delete(n.released, released.Turn)
	}
	for _, r := range n.replicas {
		if control.Concerns(outcome) {
			r.step(control.Applied{Outcome: outcome})
		}
	}
	if n.ledger.Waitlist().Len() > 0 && n.chance(n.habit.elections) {
		n.changeLeader()
	}
	for _, partner := range n.nations {
		partner.follow(feed{n.index, msg.Log_AUTHORITY})
	}
}

func (n *nation) apply(entry []byte) *ledger.Outcome {
	decode := func() *ledger.Batch {
		batch := new(ledger.Batch)
		must(batch.UnmarshalVT(entry))
		return batch
	}
	if n.chance(0.02) { // as when a replica that has restarted takes over unnoticed
		n.Tally["ledgers loaded again"]++
		n.ledger = n.load(n.disk)
	}
	outcome := n.ledger.Apply(n.disk, decode())
	n.twin.Apply(n.twinDisk, decode())
	n.followFleet()
	n.witness(outcome)
	for _, c := range n.campaigners {
		c.recordOrders(outcome.Changed)
	}
	return outcome
}

// compareWithTwin wants a ledger's restarts to have left no trace.
func (n *nation) compareWithTwin() {
	next, stop := iter.Pull2(n.twinDisk.Scan(nil, nil))
	defer stop()
	for key, value := range n.disk.Scan(nil, nil) {
		if twinKey, twinValue, _ := next(); !bytes.Equal(key, twinKey) || !bytes.Equal(value, twinValue) {
			n.fail("replicas_agree", "nation %d has %q = %x, where a replica that never restarted has %q = %x", n.index, key, value, twinKey, twinValue)
			return
		}
	}
	if key, _, more := next(); more {
		n.fail("replicas_agree", "nation %d lacks %q, which a replica that never restarted has", n.index, key)
	}
}

func (n *nation) tick() {
	if !n.schedule() {
		n.track()
	}
	tick := n.newTick()
	for i, partner := range n.nations {
		if partner != n && (partner.down || !n.connected(n.index, i)) {
			tick.Behind = append(tick.Behind, int32(i))
		} else if log := (feed{i, msg.Log_AUTHORITY}); n.position(log) >= partner.position(log) {
			n.wholeAt[i] = n.now
		}
	}
	for _, key := range slices.Sorted(maps.Keys(n.keys)) {
		tick.Keys = append(tick.Keys, []byte(key))
	}
	_, tick.MissingKeys = n.ledger.Keyless(tick.Keys)
	n.propose(&ledger.Command{Does: &ledger.Command_Tick{Tick: tick}}, func(ledger.Result) { n.supply() })
	for owner := range n.nations {
		n.follow(feed{owner, msg.Log_AUTHORITY})
		n.follow(feed{owner, msg.Log_CLAIMS})
	}
	n.showHeads()
	n.signRulings()
}

// schedule publishes timetables only as far as this run's orders can need them, and reports whether any was due.
func (n *nation) schedule() (due bool) {
	now := n.clock() / escrow.HourS
	for hour := max(n.ledger.ScheduledTo(), now); hour <= now+n.charter.HorizonS/escrow.HourS+3; hour++ {
		n.contacts = slices.DeleteFunc(n.contacts, func(c antenna.Contact) bool { return c.Start/escrow.HourS >= hour })
		contacts := antenna.NewPlanner(n.ledger.Charter(), n.index).Flying(n.ledger.Orbits().Sky()).Hour(hour, n.contacts)
		n.contacts = append(n.contacts, contacts...)
		timetable := antenna.Timetable(hour, contacts)
		due, timetable.Refitted = true, n.ledger.FliesFresh()
		n.propose(&ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}}, nil)
	}
	return due
}
