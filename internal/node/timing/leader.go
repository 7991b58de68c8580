package timing

import (
	"maps"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
)

// A turn is forgotten decidedFor after its decision. One whose decision a snapshot has skipped goes after undecidedFor.
const decidedFor, undecidedFor = 2 * time.Second, 10 * time.Minute

// Turns times the orders that wait in the ledger. Every replica notes when each came and when it was decided, by its own clock.
// The leader also notes what each waits for, and writes that into the command that decides it, as durations. So any replica can
// explain the wait without a message of its own, and without comparing clocks.
type Turns struct {
	mu        sync.Mutex
	byTurn    map[uint64]*turn
	sweptAt   time.Time
	heard     map[source]time.Time
	lastRound time.Time // when the controller woke for it
}

// A source is a lender, or its witnesses.
type source struct {
	wait   control.Wait
	lender int
}

type turn struct {
	came, decided time.Time
	told          *ledger.LeaderTiming

	// The leader's.
	term  uint64
	stage control.Stage
	marks []mark
}

// A mark begins a span, which lasts until the next.
type mark struct {
	at time.Time
	Span
}

var stepOf = [...]Step{
	control.ForController: Controller, control.ForSearch: Search, control.ForOtherOrders: OtherOrders, control.ForPace: Pace, control.ForLender: Ask,
	control.ForSilentLender: Silent, control.ForWitnesses: Witnesses, control.ForNews: News, control.ForCommit: Decision,
}

// of needs mu.
func (all *Turns) of(number uint64) *turn {
	t := all.byTurn[number]
	if t != nil {
		return t
	}
	t = &turn{came: time.Now()}
	if all.byTurn == nil {
		all.byTurn = map[uint64]*turn{}
	} else if t.came.Sub(all.sweptAt) > decidedFor {
		all.sweptAt = t.came
		maps.DeleteFunc(all.byTurn, func(_ uint64, old *turn) bool {
			return t.came.Sub(old.came) > undecidedFor || !old.decided.IsZero() && t.came.Sub(old.decided) > decidedFor
		})
	}
	all.byTurn[number] = t
	return t
}

// Read takes the leader's timings out of a batch that is being applied.
func (all *Turns) Read(batch *ledger.Batch) {
	for _, command := range batch.Commands {
		if told := command.GetDecide().GetTiming(); told != nil {
			all.mu.Lock()
			if t := all.byTurn[told.Turn]; t != nil && t.decided.IsZero() {
				t.told = told
			}
			all.mu.Unlock()
		}
	}
}

// Applied notes the orders that have begun to wait, or been decided. It must come before their requests are told.
func (all *Turns) Applied(outcome *ledger.Outcome) {
	if len(outcome.Released) == 0 && !slices.ContainsFunc(outcome.Results, func(r ledger.Result) bool { return r.Waits != 0 }) {
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, result := range outcome.Results {
		if result.Waits != 0 {
			all.of(result.Waits)
		}
	}
	now := time.Now()
	for _, released := range outcome.Released {
		if t := all.byTurn[released.Turn]; t != nil {
			t.decided, t.marks = now, nil
		}
	}
}

// Heard notes that a lender has answered, or that one of its witnesses has. The time until the controller acts on that is the controller's.
func (all *Turns) Heard(wait control.Wait, lender int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.heard == nil {
		all.heard = map[source]time.Time{}
	}
	all.heard[source{wait, lender}] = time.Now()
}

// A Round is one go of the controller.
type Round struct {
	Term   uint64
	Zero   time.Time // from which the controller's time counts
	Woke   time.Time
	Stages []control.Stage
}

// Note takes in a round that has just ended. It must come before the round's actions, since it writes into their commands.
func (all *Turns) Note(round Round) {
	all.mu.Lock()
	defer all.mu.Unlock()
	now := time.Now()
	for _, stage := range round.Stages {
		t := all.of(stage.Turn)
		if t.term != round.Term || t.marks == nil {
			t.term, t.stage, t.marks = round.Term, control.Stage{}, []mark{{t.came, Span{Step: Controller}}}
			if stage.Inherited {
				t.marks[0] = mark{round.Woke, Span{Step: EarlierLeader}}
			}
		}
		ended := round.Woke
		if heard := all.heard[source{t.stage.For, t.stage.Lender}]; heard.After(all.lastRound) && heard.After(t.marks[len(t.marks)-1].at) {
			ended = heard
		}
		t.enter(stage, round, ended, now)
		if stage.Decide != nil {
			stage.Decide.Timing = t.tell()
		}
	}
	all.lastRound = round.Woke
}

// enter begins a stage now. The one before it has ended a little earlier, and the controller has had the time between.
func (t *turn) enter(stage control.Stage, round Round, ended, now time.Time) {
	was, next := t.stage, Span{Step: stepOf[stage.For], Lender: uint16(stage.Lender)}
	if t.stage = stage; next.Step == Ask {
		next.Asks = 1
	}
	asked := round.Zero.Add(stage.Asked)
	sameAsk := was.Lender == stage.Lender && was.Asked == stage.Asked
	if (next.Step == Ask || next.Step == Witnesses) && !sameAsk && asked.Before(round.Woke) {
		// This loan was under way all along, and has outlasted whatever else the order has waited for meanwhile.
		t.rewind(asked, Span{Step: Ask, Lender: next.Lender, Asks: 1})
		if next.Step == Witnesses {
			t.add(round.Zero.Add(stage.Answered), next)
		}
		return
	}
	if next.Step != t.marks[len(t.marks)-1].Step || next.Step.HasLender() {
		t.add(ended, Span{Step: Controller})
	}
	t.add(now, next)
}

func (t *turn) add(at time.Time, s Span) {
	if last := t.marks[len(t.marks)-1].at; at.Before(last) {
		at = last
	}
	t.marks = append(t.marks, mark{at, s})
}

// rewind puts all that has happened since some time down to one span.
func (t *turn) rewind(since time.Time, s Span) {
	for len(t.marks) > 1 && t.marks[len(t.marks)-1].at.After(since) {
		t.marks = t.marks[:len(t.marks)-1]
	}
	t.add(since, s)
}

// tell returns the spans up to the last mark.
func (t *turn) tell() *ledger.LeaderTiming {
	var path []Span
	for i, m := range t.marks[:len(t.marks)-1] {
		if m.Took = t.marks[i+1].at.Sub(m.at); m.Took == 0 && m.Asks > 0 && len(path) > 0 && path[len(path)-1].Step == Ask && path[len(path)-1].Lender == m.Lender {
			path[len(path)-1].Asks += m.Asks // it failed at once, and counts all the same
		}
		path = extend(path, m.Span)
	}
	told := &ledger.LeaderTiming{Turn: t.stage.Turn, Inherited: t.marks[0].Step == EarlierLeader, Spans: make([]uint32, 0, numbersPerSpan*len(path))}
	for _, s := range path {
		told.Spans = s.appendTo(told.Spans)
	}
	return told
}

// Waited ends the lap in which a request has waited for the leader to decide a turn.
func (all *Turns) Waited(w *Stopwatch, number uint64) {
	var t turn
	all.mu.Lock()
	if known := all.byTurn[number]; known != nil {
		t = *known
	}
	all.mu.Unlock()
	if t.decided.IsZero() || t.told == nil {
		w.Lap(Unexplained)
		return
	}
	path := decodeSpans(t.told.Spans)
	// The leader began when the order came. What is left over at the end is the commit of its decision.
	// A new leader can't tell when the order came, so then what is left over goes first, and is unexplained.
	rest := t.decided.Sub(t.came) - sum(path)
	if t.told.Inherited {
		path = slices.Insert(path, 0, Span{Step: EarlierLeader, Took: max(rest, 0)})
	}
	began := t.came.Add(min(rest, 0)) // a follower may hear late of an order that another replica took
	if began.Before(w.Began) {
		w.join(began)
	}
	at := began.Sub(w.Began)
	if t.decided.Sub(w.Began) > w.timed+time.Microsecond { // it has outlasted the earlier orders of its batch
		w.rewind(at + behindOthers(path))
	}
	for _, s := range path {
		at += s.Took
		w.lapAt(at, s)
	}
	w.lapAt(time.Since(w.Began), Span{Step: Decision})
}

// behindOthers returns how much of a path had passed when no other order was in the way any more.
func behindOthers(path []Span) time.Duration {
	for len(path) > 0 && path[len(path)-1].Step != OtherOrders {
		path = path[:len(path)-1]
	}
	return sum(path)
}
