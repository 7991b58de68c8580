package feed

import (
	"cmp"
	"context"
	"sync"

	"google.golang.org/grpc"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/msg"
)

// An inbox joins the chunks that arrive while an earlier one is being taken in.
// A source sends one for each of its own commits, so a follower that spent a commit
// on each would fall ever further behind a partner that commits faster.
//
// It holds at most two chunks. Beyond that the stream's flow control stops the source.
type inbox struct {
	mu      sync.Mutex
	changed sync.Cond
	chunk   *msg.Chunk
	level   bool  // a heartbeat has come, in chunk or before it
	err     error // why no more will come
}

// newInbox reads a stream until it or its context ends.
func newInbox(ctx context.Context, log chain.Log, stream grpc.ServerStreamingClient[msg.Chunk]) *inbox {
	in := new(inbox)
	in.changed.L = &in.mu
	context.AfterFunc(ctx, func() { in.close(ctx.Err()) })
	go func() {
		for {
			chunk, err := stream.Recv()
			if err != nil {
				in.close(err)
				return
			}
			in.add(log, chunk)
		}
	}()
	return in
}

func (in *inbox) add(log chain.Log, chunk *msg.Chunk) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for in.err == nil && in.chunk != nil {
		if log.Join(in.chunk, chunk) {
			in.chunk.Confirms, in.level = cmp.Or(chunk.Confirms, in.chunk.Confirms), in.level || isHeartbeat(chunk)
			in.chunk.Rests = chunk.Rests
			return
		}
		in.changed.Wait()
	}
	if in.err == nil {
		in.chunk, in.level = chunk, in.level || isHeartbeat(chunk)
		in.changed.Broadcast()
	}
}

// isHeartbeat leaves checking the head to whoever takes the chunk.
func isHeartbeat(chunk *msg.Chunk) bool {
	head := new(msg.Head)
	return len(chunk.Entries) == 0 && head.UnmarshalVT(chunk.Head.GetBody()) == nil && head.WallMs > 0
}

func (in *inbox) close(err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.err == nil {
		in.err = err
		in.changed.Broadcast()
	}
}

// next waits for a chunk. What came before the stream ended is given first. It also says whether
// the source's backlog has ended by that chunk.
func (in *inbox) next() (chunk *msg.Chunk, level bool, err error) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for in.chunk == nil {
		if in.err != nil {
			return nil, false, in.err
		}
		in.changed.Wait()
	}
	chunk, in.chunk = in.chunk, nil
	in.changed.Broadcast()
	return chunk, in.level, nil
}
