// Package sim runs a small Accord in one goroutine, from one seed.
//
// The ledger, controller, failure detector, logs, mirror, antenna planning, sealing and on-board
// rules are the real ones, with real signatures. The clock, the network, the
// disks and the thin layer of each process that joins them are simulated. Raft
// is not in it: a nation is one machine whose batches commit whole or not at all. Two controllers
// take turns to lead it, and for a while both may believe that they do.
//
// A run has three parts. Desks send orders while things break. Then all is
// mended, and the Accord must come to rest: every order ended, no quota in transit
// that witnesses would sign for, and the same holdings in every nation's book. Last, the drills' auditor judges the record.
//
// It promises that the same seed gives the same run, down to the last byte of
// every ledger, for as long as the rules stay the same.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/lab/record"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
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
	// news is how long that may take once it can travel, and settling is a little more.
	news     = 10 * time.Second
	settling = 15 * time.Second
	// patience is how long after the last possible window the Accord may take to
	// come to rest.
	patience = 5 * hour
)

// A Result is how one seed went.
type Result struct {
	Seed     uint64
	Failures []Failure
	// Excused has, by the number of a bug that is still open, the first failure that is put down to it.
	Excused map[int]Failure
	// Tally counts what happened, by a few words for each kind of thing.
	Tally map[string]int
	// Digest sums up every ledger at the end.
	Digest [32]byte
}

// A Failure is a broken promise. Check is the auditor's name for it, or one of
// the simulator's own.
type Failure struct{ Check, What string }

// Replay is the command that runs the seed again.
func (r *Result) Replay() string { return fmt.Sprintf("boreal simulate --seed %d", r.Seed) }

// A world is one run.
type world struct {
	*Result
	random *rand.Rand
	story  io.Writer

	now     time.Duration
	agenda  *btree.BTreeG[event]
	planned uint64
	closing time.Duration // when desks fall silent, and the last fault is mended

	founding   *charter.Charter
	charter    *charter.Charter // with any satellite that is to be added
	accord     msg.Accord
	sky        *orbit.Sky
	links      [][]link // from one nation to another
	nations    []*nation
	stations   []*groundStation
	satellites []*satellite
	habit      habit
	ids        int
	sightings  map[string][]*ledger.Sighting // by order
	restored   *nation                       // from a backup, if any has been
	skewedTo   time.Duration
	treachery  treachery

	campaigners []*campaigner
	// marked has some nation restored as "boreal restore" does it, and not by a rollback that it can't notice.
	marked      bool
	grantedKept uint64          // how many grants its backup had
	deedsKept   map[string]bool // the bodies of the deeds that it had published by then

	countersigned map[escrow.Slot][]*escrow.Deed // all that ever had a quorum
	quorumAt      map[string]time.Duration       // when each last got one, by its body
	creditsRead   map[string]bool                // the bodies of those that had credited their receivers when holdings were read

	record *record.Record
}

type event struct {
	at     time.Duration
	number uint64
	do     func()
}

func newWorld(seed uint64, story io.Writer) *world {
	return &world{
		Result: &Result{Seed: seed, Excused: map[int]Failure{}, Tally: map[string]int{}}, random: rand.New(rand.NewPCG(seed, 0)), story: story,
		countersigned: map[escrow.Slot][]*escrow.Deed{}, quorumAt: map[string]time.Duration{}, creditsRead: map[string]bool{},
		sightings: map[string][]*ledger.Sighting{},
		agenda: btree.NewBTreeGOptions(
			func(a, b event) bool { return a.at < b.at || a.at == b.at && a.number < b.number }, btree.Options{NoLocks: true}),
	}
}

// Run plays one seed. If story is not nil, it is told each step.
func Run(seed uint64, story io.Writer) *Result { return newWorld(seed, story).run() }

func (w *world) run() (result *Result) {
	result = w.Result
	defer func() {
		if problem := recover(); problem != nil {
			w.fail("no_panic", "%v\n%s", problem, debug.Stack())
		}
	}()
	w.found()
	w.closing = w.between(2*hour, 4*hour)
	if w.treacherous() {
		w.runTreacherously()
		return result
	}
	w.planDesks()
	w.planCampaigns()
	w.planFaults()
	w.planFlights()
	w.planFleet()
	w.runUntil(w.closing + settling)
	w.insist()
	w.finish()
	return result
}

// finish lets a mended Accord come to rest, and judges the run.
func (w *world) finish() {
	w.readHoldings()
	w.compareBooks()
	for limit := w.now + w.wall(w.charter.HorizonS) + patience; !w.atRest() && w.now < limit; {
		w.runUntil(w.now + settling)
	}
	w.runUntil(w.now + settling)
	w.judge()
}

func (w *world) after(wait time.Duration, do func()) {
	w.planned++
	w.agenda.Set(event{w.now + wait, w.planned, do})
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
	for next, ok := w.agenda.Min(); ok && next.at <= end; next, ok = w.agenda.Min() {
		w.agenda.PopMin()
		w.now = next.at
		next.do()
	}
	w.now = end
}

// mission is what a true clock shows.
func (w *world) mission() int64 { return w.record.Run.Mission(w.now) }

func (w *world) wall(seconds int64) time.Duration {
	return (time.Duration(seconds) * time.Second / speed).Round(time.Millisecond)
}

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

func (w *world) excuse(bug int, check, what string) {
	if _, again := w.Excused[bug]; !again {
		w.Excused[bug] = Failure{check, what}
		w.Tally[fmt.Sprint("runs that met known issue ", bug)]++
	}
}

// must is for what only a bug can make fail.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
