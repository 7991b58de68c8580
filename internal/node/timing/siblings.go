package timing

import (
	"context"
	"sync"
	"time"

	"accord.example/boreal/internal/wire"
)

// askWithin is waited out only for a replica that is down or cut off.
const askWithin = time.Second

// Serve answers another replica of the nation from this one's memory.
func (r *Recorder) Serve(request *wire.TimingRequest) *wire.KeptTiming {
	t := r.store.find(Key{request.Id, request.Attempt, request.Serial})
	if t == nil {
		return new(wire.KeptTiming)
	}
	answer := &wire.KeptTiming{BeganUs: t.Began.UnixMicro(), JoinedUs: t.Joined.Microseconds(), Batch: int32(t.Batch), Unanswered: t.Unanswered, TraceId: t.TraceID[:]}
	for _, s := range t.Spans {
		answer.Spans = s.appendTo(answer.Spans)
	}
	return answer
}

// Find returns the fullest timing that any of the nation's replicas has of an order, or nil. silent has those that did not answer.
func (r *Recorder) Find(ctx context.Context, k Key, replicas int, ask func(context.Context, int, *wire.TimingRequest) (*wire.KeptTiming, error)) (best *Timing, silent []int) {
	ctx, cancel := context.WithTimeout(ctx, askWithin)
	defer cancel()
	answers := make([]*wire.KeptTiming, replicas)
	var asking sync.WaitGroup
	for replica := range answers {
		request := &wire.TimingRequest{Id: k.ID, Attempt: k.Attempt, Serial: k.Serial}
		if replica == r.replica {
			answers[replica] = r.Serve(request)
		} else {
			asking.Go(func() { answers[replica], _ = ask(ctx, replica, request) })
		}
	}
	asking.Wait()
	for replica, a := range answers {
		if a == nil {
			silent = append(silent, replica)
		} else if a.BeganUs != 0 {
			t := &Timing{
				Replica: replica, Began: time.UnixMicro(a.BeganUs), Spans: decodeSpans(a.Spans),
				Joined: time.Duration(a.JoinedUs) * time.Microsecond, Batch: int(a.Batch), Unanswered: a.Unanswered,
			}
			copy(t.TraceID[:], a.TraceId)
			best = fuller(best, t)
		}
	}
	return best, silent
}
