package feed

import "time"

const (
	// silenceTimeout is how long a source may say nothing: three heartbeats.
	silenceTimeout = 3 * heartbeatEvery
	// backlogTimeout is allowed instead while large chunks are on their way.
	backlogTimeout = 3 * time.Second
)

// A source is a replica that may have a log.
type source struct{ nation, replica int }

// A streamEnd is why a stream was given up.
type streamEnd int

const (
	refused streamEnd = iota // it broke, or the source had nothing fresh
	silent
	lied
)

// A rotation decides which source to try next, and when. It cycles through the replicas of some
// nations for ever, and has no clock or socket.
type rotation struct {
	nations []rotationNation
	pause   time.Duration // between rounds that found nothing
	timeout time.Duration // for a source's first word

	at, tried int  // the nation, and how many of its replicas have failed
	passed    int  // nations that have failed in this round
	timedOut  bool // whether any source was silent in this round
}

type rotationNation struct {
	source
	replicas int
}

func (r *rotation) source() source { return r.nations[r.at].source }

// delivered notes that the current source is of use.
func (r *rotation) delivered() { r.tried, r.passed, r.timedOut = 0, 0, false }

// failed moves to the next source, and returns how long to wait before trying it.
func (r *rotation) failed(how streamEnd) (wait time.Duration) {
	if how == lied {
		wait = heartbeatEvery
	}
	here := &r.nations[r.at]
	here.replica = (here.replica + 1) % here.replicas
	r.tried++
	r.timedOut = r.timedOut || how == silent
	// After a refusal, the same nation's next replica is tried. Silence or a lie is likely to be
	// the same at all its replicas, so other nations come first.
	if r.tried < here.replicas && (how == refused || len(r.nations) == 1) {
		return wait
	}
	r.at, r.tried = (r.at+1)%len(r.nations), 0
	if r.passed++; r.passed < len(r.nations) {
		return wait
	}
	// The links may be slow rather than cut.
	if r.timedOut {
		r.timeout = min(2*r.timeout, backlogTimeout)
	}
	r.delivered()
	return max(wait, r.pause)
}

// answered sets the timeout by how long a source took to answer. A slow link can then be used, and a
// fast one is not waited for long when it fails.
func (r *rotation) answered(took time.Duration) {
	r.timeout = min(max(silenceTimeout, 2*took), backlogTimeout)
}
