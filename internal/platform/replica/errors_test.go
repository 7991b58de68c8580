package replica

import (
	"context"
	"io"
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

// An unmeasuredFS can't say how much room it has.
type unmeasuredFS struct{ vfs.FS }

func (unmeasuredFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{}, syscall.EINTR
}

func TestAStoreOutlivesABackgroundErrorButNotEndlessOnes(t *testing.T) {
	s := newStores(unmeasuredFS{vfs.NewMem()}, "", slog.New(slog.DiscardHandler))
	if err := s.create("state", s.stateOptions(), func(db *pebble.DB) error { return db.Set([]byte("k"), nil, pebble.Sync) }); err != nil {
		t.Fatal(err)
	}
	fail := s.options().EventListener.BackgroundError
	for range 10_000 {
		fail(syscall.EIO)
	}
	if s.fuse.Err() == nil {
		t.Error("a compaction may fail for ever")
	}
}

// A refusingPeer ends its stream as gRPC does: the sender learns only that it has ended.
type refusingPeer struct {
	replicapb.ReplicaClient
	stream refusedStream
}

func (p refusingPeer) Send(context.Context, ...grpc.CallOption) (replicapb.Replica_SendClient, error) {
	return p.stream, nil
}

type refusedStream struct {
	replicapb.Replica_SendClient
	sent chan struct{}
}

func (s refusedStream) Send(*replicapb.Envelope) error { close(s.sent); return io.EOF }

func (s refusedStream) RecvMsg(any) error {
	<-s.sent
	return status.Error(codes.PermissionDenied, "not a peer")
}

func TestAPeersRefusalIsKnownThoughASendMeetsItFirst(t *testing.T) {
	to := &peer{client: refusingPeer{stream: refusedStream{sent: make(chan struct{})}}, outbox: make(chan parcel, 1)}
	to.outbox <- parcel{}
	if err := (&loop{Replica: new(Replica), finished: newQueue[func()]()}).stream(t.Context(), to); status.Code(err) != codes.PermissionDenied {
		t.Errorf("the stream ended with %v", err)
	}
}
