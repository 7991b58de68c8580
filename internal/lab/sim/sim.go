// Package sim runs an Accord in one goroutine, from one seed. It promises that the same seed gives the same run, down
// to the last byte of every ledger, for as long as the rules stay the same.
//
// The ledger, lending, logs, mirror, antenna planning, sealing and on-board rules are the real ones, with real
// signatures. The clock, the network, the disks and the thin layer of each process that joins them are simulated.
// Raft is not in it: a nation is one machine whose batches commit whole or not at all.
//
// Run, in this file, looks for broken promises, in a tiny Accord where all that can go wrong does. A run has three
// parts. Desks send orders (desk.go) while things break (faults.go). Then all is mended, and the Accord must come to
// rest: every order ended, no quota in transit. Last, the drills' auditor judges the record (judge.go).
//
// Play measures. It plays a workload in a lifelike world, where commits, messages and silences take as long as they
// really do and work takes no time, and gives a drill's report. play.go has its desks, stream.go its logs and
// play_faults.go its faults.
package sim

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Every time.Duration here is wall time, as the auditor counts it, and every
// int64 time is mission time.
const (
	speed = 60
	hour  = time.Hour / speed
	// beat is how often each process looks at its clock.
	beat = 500 * time.Millisecond
	// opening lets the nations publish their first timetables.
	opening = 2 * time.Second
	// settling is a little more than news may take once it can travel.
	settling = 15 * time.Second
	// restTimeout is how long after the last possible window the Accord may take to come to rest.
	restTimeout = 5 * hour
)

// A Result is how one seed went.
type Result struct {
	Seed     uint64
	Physical bool // it flew the physical fleet
	Failures []Failure
	// Tally counts what happened, by a few words for each kind of thing.
	Tally map[string]int
	// Digest sums up every ledger at the end.
	Digest [32]byte
}

// A Failure is a broken promise. Check is the auditor's name for it, or one of
// the simulator's own.
type Failure struct{ Check, What string }

// Replay is the command that runs the seed again.
func (r *Result) Replay() string {
	if r.Physical {
		return fmt.Sprintf("boreal simulate --physical --seed %d", r.Seed)
	}
	return fmt.Sprintf("boreal simulate --seed %d", r.Seed)
}

// A world is one run.
type world struct {
	onEntry func(nation int, entry []byte) // if set, is shown all that each ledger applies
	*Result
	random *rand.Rand
	story  io.Writer
	// A lifelike world is Play's. In Run's, links, stations and desks' lines misbehave all the
	// time, and each step is checked.
	lifelike bool

	now     time.Duration
	events  *btree.BTreeG[event]
	planned uint64
	closing time.Duration // when desks fall silent, and the last fault is mended

	charter    *charter.Charter
	accord     msg.Accord
	links      [][]link // from one nation to another
	nations    []*nation
	stations   []*groundStation // the founding ones by number, and then any that were added
	satellites []*satellite
	reachS     int64 // how far ahead orders can be placed
	calls      int   // desks' requests that wait for an answer, in a lifelike world
	desks      deskProfile
	ids        int
	restored   *nation   // from a backup, if any has been
	oldSites   []*nation // of nations that have lost their ledgers; see keepOldSite
	skewedTo   time.Duration
	enacted    int                           // the rulings whose satellites and nations have been started
	spareKeys  map[string]ed25519.PrivateKey // of those, by public key
	pledges    map[pledge]int                // their numbers among the record's changes

	record *record.Record
}

type event struct {
	at     time.Duration
	number uint64
	do     func()
}

func newWorld(seed uint64, story io.Writer) *world {
	msg.CacheOwnSignatures()
	return &world{
		Result: &Result{Seed: seed, Tally: map[string]int{}}, random: rand.New(rand.NewPCG(seed, 0)), story: story,
		events: btree.NewBTreeGOptions(
			func(a, b event) bool { return a.at < b.at || a.at == b.at && a.number < b.number }, btree.Options{NoLocks: true}),
	}
}

// Run plays one seed. If story is not nil, it is told each step.
func Run(seed uint64, story io.Writer) *Result { return newWorld(seed, story).run() }

// RunPhysical is Run on the physical fleet, with burns, blackouts and pilots that lie among the faults.
func RunPhysical(seed uint64, story io.Writer) *Result {
	w := newWorld(seed, story)
	w.Physical = true
	return w.run()
}

func (w *world) run() (result *Result) {
	result = w.Result
	defer func() {
		if problem := recover(); problem != nil {
			w.fail("no_panic", "%v\n%s", problem, debug.Stack())
		}
	}()
	w.found()
	w.closing = w.between(2*hour, 4*hour)
	w.planDesks()
	w.planFaults()
	w.planCampaigns()
	w.planAmendments()
	w.planRosters()
	w.planGrowth()
	w.planGifts()
	w.planRecovery()
	if w.Physical {
		w.planPhysics()
	}
	w.runUntil(w.closing + settling)
	w.finishRulings()
	w.readHoldings(w.charter.HorizonS/escrow.HourS + 1)
	for limit := w.now + w.wall(w.charter.HorizonS) + restTimeout; !w.atRest() && w.now < limit; {
		w.runUntil(w.now + settling)
	}
	for _, n := range w.nations {
		n.claimsAtRest = n.position(feed{n.index, msg.Log_CLAIMS})
	}
	w.runUntil(w.now + settling)
	w.finishRulings() // a gift is pledged as late as the orders in its way end
	w.judge()
	return result
}

func (w *world) after(wait time.Duration, do func()) {
	w.planned++
	w.events.Set(event{w.now + wait, w.planned, do})
}

// every repeats do for ever, from a moment of its own.
func (w *world) every(interval time.Duration, do func()) {
	var again func()
	again = func() {
		do()
		w.after(interval, again)
	}
	w.after(w.between(0, interval), again)
}

func (w *world) runUntil(end time.Duration) {
	for next, ok := w.events.Min(); ok && next.at <= end; next, ok = w.events.Min() {
		w.events.PopMin()
		w.now = next.at
		next.do()
	}
	w.now = end
}

// mission is what a true clock shows.
func (w *world) mission() int64 { return w.record.Run.Mission(max(w.now, 0)) }

func (w *world) wall(seconds int64) time.Duration {
	return w.due(float64(seconds)).Round(time.Millisecond)
}

// secondS is a wall second in mission seconds.
func (w *world) secondS() int64 { return int64(math.Ceil(w.record.Run.Speed)) }

func (w *world) hour() int64 { return w.mission() / escrow.HourS }

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

// between draws whole milliseconds, since that is all that the logs can show.
func (w *world) between(least, most time.Duration) time.Duration {
	return time.Duration(w.number(least.Milliseconds(), most.Milliseconds())) * time.Millisecond
}

func (w *world) number(least, most int64) int64 { return least + w.random.Int64N(most-least+1) }

func pick[T any](w *world, from ...T) T { return from[w.random.IntN(len(from))] }

func (w *world) tell(format string, args ...any) {
	if w.story != nil {
		fmt.Fprintf(w.story, "%8.3fs t=%-5d %s\n", w.now.Seconds(), w.mission()-w.record.Run.Began, fmt.Sprintf(format, args...))
	}
}

func (w *world) fail(check, format string, args ...any) {
	const mostFailures = 50
	if len(w.Failures) < mostFailures {
		w.Failures = append(w.Failures, Failure{check, fmt.Sprintf(format, args...)})
	}
}

// must is for what only a bug can make fail.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
