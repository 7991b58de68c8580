package sim

import (
	"bytes"
	"crypto/ed25519"
	"iter"
	"slices"
	"time"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A nation does what package node does, with one machine in place of a Raft group.
type nation struct {
	process
	firstCharter *charter.Charter // the file that it is started with
	nextReportAt time.Duration    // to an old site
	isOldSite    bool
	claimsAtRest uint64 // the end of its log when the last order had ended. Partners must have that much
	key          ed25519.PrivateKey
	keys         map[string]ed25519.PrivateKey // of its mandates, by public key

	disk   *store.Memory
	ledger *ledger.Ledger
	// The twin is a second replica of the ledger. It is given the same batches, and is never loaded again, so
	// comparing the two shows whether a restart changes anything. In a lifelike world it is the ledger itself.
	twinDisk *store.Memory
	twin     *ledger.Ledger

	mirrorDisk *store.Memory
	mirror     *mirror.Mirror
	timetables map[int64]*msg.Timetable         // all that it has proposed, by hour, for the record
	added      map[record.Contact]time.Duration // when revisions of those brought contacts

	replicas [3]replica
	turn     int // whose it is to tell the time

	// A crash loses these.
	proposals  []proposal
	leading    *leaderRunner
	fetched    map[feed]fetch
	borrowing  borrowing
	atNextWork func() // a crash that waits for a batch with more than a tick in it

	heardAt    []time.Duration // by partner: its last heartbeat
	streams    [][2]stream     // by partner and kind of log
	asks       []uint64        // sent to each partner, for the report
	unanswered []*deskCall     // and some that are answered, behind the first that is not

	suspensions int    // a workload's revocations of it that are in force
	mandate     uint32 // the last that they have dealt with

	campaigns    map[string]bool // those that a desk was told are saved; true if it was told that they are cancelled
	cancelled    map[string]bool // and those that it has asked to cancel
	rulingsSeen  map[msg.Digest]bool
	owedSeen     map[msg.Digest]bool
	formerClaims [][]byte // its log of claims just before it was restored
}

type proposal struct {
	command *ledger.Command
	then    func(ledger.Result)
}

func (w *world) newNation(c *charter.Charter, index int, key ed25519.PrivateKey) *nation {
	n := &nation{
		process: process{world: w, index: index}, firstCharter: c, key: key, keys: map[string]ed25519.PrivateKey{string(public(key)): key},
		disk: store.NewMemory(), twinDisk: store.NewMemory(), mirrorDisk: store.NewMemory(),
		timetables: map[int64]*msg.Timetable{}, added: map[record.Contact]time.Duration{},
		campaigns: map[string]bool{}, cancelled: map[string]bool{}, rulingsSeen: map[msg.Digest]bool{}, owedSeen: map[msg.Digest]bool{},
		asks:    make([]uint64, w.maxNations()),
		heardAt: slices.Repeat([]time.Duration{w.now - silentAfter}, w.maxNations()),
		streams: slices.Repeat([][2]stream{{{brokenUntil: w.now}, {brokenUntil: w.now}}}, w.maxNations()),
	}
	n.twin = n.load(n.twinDisk)
	n.start()
	w.every(beat, n.whileUp(n.callStations))
	w.every(beat, n.whileUp(n.compareClocks))
	w.every(time.Second, n.whileUp(n.administer))
	w.every(time.Second, n.whileUp(n.pollFlights))
	if w.lifelike {
		w.every(heartbeatEvery, n.whileUp(n.heartbeat))
		w.every(max(100*time.Millisecond, time.Duration(len(w.charter.Nations))*10*time.Millisecond), n.whileUp(n.pulse))
	} else {
		w.every(beat, n.whileUp(n.followAll))
		w.every(time.Second, n.whileUp(n.pulse))
	}
	return n
}

func (n *nation) load(disk *store.Memory) *ledger.Ledger {
	l, err := ledger.Load(n.firstCharter, n.index, disk)
	must(err)
	return l
}

func (n *nation) start() {
	n.ledger = n.load(n.disk)
	n.mirror = mirror.New(n.firstCharter, n.index, n.mirrorDisk, func(write func(store.Store)) { write(n.mirrorDisk) })
	n.followCharter()
	n.down, n.proposals, n.atNextWork = false, nil, nil
	n.startClocks()
	n.lead()
	n.fetched = map[feed]fetch{}
	n.startBorrowing()
	if n.lifelike {
		n.twin = n.ledger
		for owner := range n.streams {
			n.rewind(feed{owner, msg.Log_AUTHORITY})
			n.rewind(feed{owner, msg.Log_CLAIMS})
		}
	}
}

func (n *nation) archive() ledger.Archive { return ledger.Archive{Reader: n.disk} }

// propose commits a command with whatever else comes meanwhile. Then, if that
// is not nil, gets the answer, unless a crash comes first.
func (n *nation) propose(command *ledger.Command, then func(ledger.Result)) {
	if n.proposals = append(n.proposals, proposal{command, then}); len(n.proposals) == 1 {
		n.after(n.commitTakes(), n.alive(n.commit))
	}
}

func (n *nation) commitTakes() time.Duration {
	if n.lifelike {
		return time.Duration(n.number(700, 1500)) * time.Microsecond
	}
	return n.between(time.Millisecond, 60*time.Millisecond)
}

func (n *nation) commit() {
	told := n.tellTime()
	if told.Now == 0 {
		n.after(beat/5, n.alive(n.commit))
		return
	}
	proposals, batch := n.proposals, &ledger.Batch{Now: told.Now, DoubtS: told.DoubtS, Era: told.Era, WallMs: n.record.Run.BeganUnixMs + n.now.Milliseconds()}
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
	n.release(outcome)
	n.resumeChores()
	if n.isOldSite {
		return
	}
	if !n.lifelike {
		for _, partner := range n.nations {
			partner.follow(feed{n.index, msg.Log_AUTHORITY})
		}
	} else if outcome.Published {
		n.push(msg.Log_AUTHORITY)
	}
}

func (n *nation) apply(entry []byte) *ledger.Outcome {
	decode := func() *ledger.Batch {
		batch := new(ledger.Batch)
		must(batch.UnmarshalVT(entry))
		return batch
	}
	if !n.lifelike && n.chance(0.02) { // as when a replica that has restarted takes over unnoticed
		n.Tally["ledgers loaded again"]++
		n.ledger = n.load(n.disk)
	}
	if n.onEntry != nil {
		n.onEntry(n.index, entry)
	}
	outcome := n.ledger.Apply(n.disk, decode())
	if !n.lifelike {
		n.twin.Apply(n.twinDisk, decode())
	}
	if outcome.Amended {
		n.followCharter()
	}
	if n.Seed >= FirstRosterSeed {
		n.buildStations()
	}
	if n.grows() || n.gives() {
		n.grow()
	}
	n.noteLife()
	n.checkBatch(outcome)
	return outcome
}

// compareWithTwin checks that a ledger's restarts have left no trace.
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

func (n *nation) followAll() {
	for owner := range n.nations {
		n.follow(feed{owner, msg.Log_AUTHORITY})
		n.follow(feed{owner, msg.Log_CLAIMS})
	}
	n.showHeads()
}
