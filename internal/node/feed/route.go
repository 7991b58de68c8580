package feed

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// silence is how long a source may say nothing: three heartbeats.
	silence = 3 * heartbeatEvery
	// backlogSilence is allowed instead while large chunks are on their way.
	backlogSilence = 3 * time.Second
)

// budgets bound the calls with which a replica looks for sources. A starved replica loses all owners at once, and asking
// each of the other nations for each of their logs would keep it starved, and them too. Calls wait their turn, and none is dropped.
type budgets struct{ owners, relays, polls *rate.Limiter }

func newBudgets(nations int) budgets {
	const callsEachSecond = 50
	atOnce := max(4*nations, callsEachSecond) // two for each log
	return budgets{rate.NewLimiter(callsEachSecond, atOnce), rate.NewLimiter(callsEachSecond, atOnce), rate.NewLimiter(2*callsEachSecond, atOnce)}
}

// A source is a replica that may have a log.
type source struct{ nation, replica int }

// An ending is why a stream was given up.
type ending int

const (
	refused ending = iota // it broke, or the source had nothing fresh
	silent
	slow // silent, on a line that is busy
	lied
	done     // a relay on the side has no more for us
	unheard  // a refusal by a relay that is in touch with its group, and lacks the log too
	uncalled // there is no connection to it, or it says that it has nothing
)

// A route decides which source to try next, and when. It cycles through the replicas of some
// nations for ever, and has no clock or socket.
type route struct {
	nations  []stop
	budget   *rate.Limiter // for its calls, if any
	rest     time.Duration // between rounds that found nothing
	patience time.Duration // for a source's first word
	grace    time.Duration // for a chunk that is overdue while its line is busy
	// onlyReady passes over a source that has yet to be connected to, which would keep the others from their turns.
	onlyReady bool
	// untilLevel is set for a relay that is followed on the side, only for as long as it has entries.
	untilLevel bool
	// onlyNews also leaves it, unread, at a chunk that we already have.
	onlyNews bool

	// bringsSince is when this nation began to bring news in its turn, through whichever replicas.
	bringsSince time.Time
	// idleSince is when its turn began, or it was last of use.
	idleSince time.Time

	at, tried int  // the nation, and how many of its replicas have failed
	passed    int  // nations that have failed in this round
	timedOut  bool // whether any source was silent in this round
}

type stop struct {
	source
	replicas int
}

func (r *route) source() source { return r.nations[r.at].source }

// delivered notes that the current source is of use.
func (r *route) delivered() { r.tried, r.passed, r.timedOut = 0, 0, false }

// failed moves to the next source, and returns how long to wait before trying it.
func (r *route) failed(how ending) (wait time.Duration) {
	if how == lied {
		wait = heartbeatEvery
	}
	if how == slow {
		r.grace *= 2
	}
	here := &r.nations[r.at]
	here.replica = (here.replica + 1) % here.replicas
	r.tried++
	r.timedOut = r.timedOut || how == silent || how == slow
	// After a refusal, the same nation's next replica is tried. Silence or a lie is likely to be
	// the same at all its replicas, so other nations come first.
	if r.tried < here.replicas && (how == refused || how == unheard || len(r.nations) == 1) {
		return wait
	}
	r.at, r.tried, r.bringsSince = (r.at+1)%len(r.nations), 0, time.Time{}
	if r.passed++; r.passed < len(r.nations) {
		return wait
	}
	// The links may be slow rather than cut.
	if r.timedOut {
		r.patience = min(2*r.patience, backlogSilence)
	}
	r.delivered()
	return max(wait, r.rest)
}

// answered sets the patience by how long a source took to answer. A slow link can then be used, and
// a fast one is not waited for long when it fails.
func (r *route) answered(took time.Duration) {
	r.patience = min(max(silence, 2*took), backlogSilence)
}
