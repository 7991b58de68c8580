package timing

import (
	"context"
	"time"
)

// A Stopwatch times one request. The orders of a batch get one answer, and so share one. Only the request's own goroutine may use it.
type Stopwatch struct {
	context.Context // it is its own entry in the request's context, which saves an allocation

	Timing
	traceParent string
	timed       time.Duration // since Began: the sum of the spans
	ownLap      time.Duration // since Began: the end of the last Lap. It has waited only for the leader since
	room        [5]Span       // enough for an order that needs no loan
}

type stopwatchKey struct{}

// Start returns a stopwatch, which is also the context to pass on. traceParent is the caller's W3C header, if it sent one.
func Start(ctx context.Context, began time.Time, traceParent string) *Stopwatch {
	w := &Stopwatch{Context: ctx, Timing: Timing{Began: began}, traceParent: traceParent}
	w.Spans = w.room[:0]
	return w
}

// Value serves context.Context.
func (w *Stopwatch) Value(key any) any {
	if key == (stopwatchKey{}) {
		return w
	}
	return w.Context.Value(key)
}

// Ensure returns a request's stopwatch, and a context that has it.
func Ensure(ctx context.Context) (context.Context, *Stopwatch) {
	if w, ok := ctx.Value(stopwatchKey{}).(*Stopwatch); ok {
		return ctx, w
	}
	w := Start(ctx, time.Now(), "")
	return w, w
}

// Of is Ensure, for a caller that passes no context on.
func Of(ctx context.Context) *Stopwatch {
	_, w := Ensure(ctx)
	return w
}

// Lap puts the time since the last lap down to a step.
func (w *Stopwatch) Lap(step Step) {
	w.lapAt(time.Since(w.Began), Span{Step: step})
	w.ownLap = w.timed
}

// lapAt is Lap for some time after Began. One that has been timed already adds nothing.
func (w *Stopwatch) lapAt(at time.Duration, s Span) {
	if s.Took = at.Truncate(time.Microsecond) - w.timed; s.Took > 0 {
		w.Spans, w.timed = extend(w.Spans, s), w.timed+s.Took
	}
}

// rewind takes back what has been timed since some time after Began, but none of the request's own laps.
func (w *Stopwatch) rewind(to time.Duration) {
	for to = max(to.Truncate(time.Microsecond), w.ownLap); w.timed > to; {
		last := &w.Spans[len(w.Spans)-1]
		cut := min(last.Took, w.timed-to)
		if last.Took, w.timed = last.Took-cut, w.timed-cut; last.Took == 0 {
			w.Spans = w.Spans[:len(w.Spans)-1]
		}
	}
}

// join has the timing of a repeated request begin when its order began to wait, since its desk has waited all that while. What the
// repeat did meanwhile delayed nothing. A batch is timed by itself alone, since most of its orders may be new.
func (w *Stopwatch) join(since time.Time) {
	if w.Batch == 0 {
		w.Began, w.Joined, w.Spans = since, w.Began.Sub(since).Truncate(time.Microsecond), w.room[:0]
		w.timed, w.ownLap = 0, 0
	}
}
