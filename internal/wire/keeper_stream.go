package wire

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"accord.example/boreal/internal/platform/spool"
)

// flushBytes bounds the requests of one stream that wait for a flush, and so what is stored as one record.
const flushBytes = spool.MaxRecordBytes / 2

// ServeStream serves KeepAll. It gives keep all the requests that have come while that was busy with the last ones.
func (k *Keeper) ServeStream(stream Station_KeepAllServer, keep func(context.Context, ...*KeepRequest) (*Newest, error)) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	caller, _ := Caller(ctx)
	if endLast, ok := k.streams.Swap(caller, end); ok { // streams on dead connections would use up the caller's allowance
		endLast.(context.CancelCauseFunc)(nil)
	}
	in := &inbox{room: semaphore.NewWeighted(flushBytes), came: make(chan struct{}, 1)}
	go func() { end(in.fill(ctx, stream)) }() // it ends once the handler has returned
	for {
		select {
		case <-in.came:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		requests := in.take()
		if len(requests) == 0 {
			continue
		}
		newest, err := keep(ctx, requests...)
		if err == nil {
			if newest.Answers = uint32(len(requests)); newest.Log != nil {
				newest.Log = &LogHolding{Last: &LogPiece{Id: newest.Log.Last.GetId()}, Full: newest.Log.Full}
			}
			err = stream.Send(newest)
		}
		if err != nil {
			return err
		}
	}
}

// An inbox holds a stream's requests until the next flush.
type inbox struct {
	room *semaphore.Weighted
	came chan struct{}

	mu       sync.Mutex
	requests []*KeepRequest
	bytes    int64 // of room, that those take
}

func (in *inbox) fill(ctx context.Context, stream Station_KeepAllServer) error {
	const overheadBytes = 128 // so that empty requests take room too
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		bytes := int64(min(request.SizeVT()+overheadBytes, flushBytes))
		if err := in.room.Acquire(ctx, bytes); err != nil {
			return err
		}
		in.mu.Lock()
		in.requests, in.bytes = append(in.requests, request), in.bytes+bytes
		in.mu.Unlock()
		select {
		case in.came <- struct{}{}:
		default:
		}
	}
}

func (in *inbox) take() (requests []*KeepRequest) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.room.Release(in.bytes)
	requests, in.requests, in.bytes = in.requests, nil, 0
	return requests
}
