package replica

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

const (
	chunkBytes = 512 << 10
	// A transfer ends when one side has been silent this long, so that a paused peer pins nothing for ever.
	senderSilence   = 30 * time.Second
	receiverSilence = 5 * time.Second
	// catchUpGrace keeps the log after a snapshot for long enough that its receiver can load it and read on.
	catchUpGrace = 10 * time.Second
)

// startSnapshots begins the transfers that Raft has asked for, one at a time for each peer.
func (l *loop) startSnapshots(ctx context.Context) {
	for _, p := range l.peers {
		wanted := p.wantsSnapshot && !p.gettingSnapshot && l.view.RaftState == raft.StateLeader
		p.wantsSnapshot = false
		if !wanted {
			continue
		}
		p.gettingSnapshot = true
		term, unpin := l.view.GetTerm(), l.disk.log.pin(l.applied.index)
		l.workers.Go(func() {
			outcome := raft.SnapshotFinish
			if err := l.sendSnapshot(ctx, p, term); err != nil {
				l.config.Log.Info("a snapshot didn't arrive", "peer", p.member, "error", err)
				outcome = raft.SnapshotFailure
				unpin()
				l.awaitRetry(ctx, p, err)
			} else {
				time.AfterFunc(catchUpGrace, unpin)
			}
			l.finished.put(func() {
				p.gettingSnapshot = false
				l.node.ReportSnapshot(raftID(p.member), outcome)
			})
		})
	}
}

func (l *loop) sendSnapshot(ctx context.Context, to *peer, term uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(senderSilence, cancel)
	defer watchdog.Stop()
	stream, err := to.client.Install(ctx)
	if err != nil {
		return err
	}
	if err = stream.Send(&replicapb.Chunk{Term: term, History: l.disk.log.currentHead().History}); err == nil {
		err = l.disk.writeState(ctx, chunkWriter{stream, watchdog})
	}
	if err == nil || errors.Is(err, io.EOF) { // EOF: the receiver has ended the call, and says why
		_, err = stream.CloseAndRecv()
	}
	return err
}

type chunkWriter struct {
	stream   replicapb.Replica_InstallClient
	watchdog *time.Timer
}

func (w chunkWriter) Write(p []byte) (int, error) {
	for data := range slices.Chunk(p, chunkBytes) {
		w.watchdog.Reset(senderSilence)
		if err := w.stream.Send(&replicapb.Chunk{Data: slices.Clone(data)}); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// Install receives a snapshot. It needs no challenge (see fence.go), because a state holds only committed entries,
// and those are true even if the sender has restarted since.
func (s service) Install(stream replicapb.Replica_InstallServer) error {
	ctx, d := stream.Context(), s.r.disk
	from, err := s.caller(ctx)
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if !d.receiving.TryLock() {
		return status.Error(codes.Unavailable, "another snapshot is arriving, or the replica has stopped")
	}
	defer d.receiving.Unlock()
	wanted, err := ask(ctx, s.r, func() bool { return s.r.loop.beginSnapshot(first.History, first.Term) })
	if err != nil {
		return err
	}
	if !wanted {
		return status.Error(codes.Unavailable, "the replica is still calling the roll, is of another history, or knows of a later leader")
	}
	defer s.r.post(context.Background(), func() { s.r.loop.copying = false }) // moot if it has stopped

	// Recv can't be interrupted, but a pipe can.
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(s.copyChunks(writer, stream)) }()
	name, at, err := d.createState(func(db *pebble.DB) (position, error) { return readState(db, reader) })
	if err != nil {
		return err
	}
	offer := &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(raftID(from.member)), To: new(raftID(s.r.config.Self)),
		Term: new(first.Term), Snapshot: describeSnapshot(at, s.r.config.Members, name),
	}
	taken, err := ask(context.Background(), s.r, func() bool { return s.r.loop.offerSnapshot(offer) })
	if err != nil {
		return err // the next start keeps the state or removes it, as the log says
	}
	if !taken {
		d.remove(name)
	}
	return stream.SendAndClose(new(replicapb.Done))
}

func (s service) copyChunks(to *io.PipeWriter, stream replicapb.Replica_InstallServer) error {
	watchdog := time.AfterFunc(receiverSilence, func() { to.CloseWithError(errors.New("the sender has gone silent")) })
	defer watchdog.Stop()
	for {
		chunk, err := stream.Recv()
		if err != nil {
			return err
		}
		watchdog.Stop()
		select {
		case <-s.r.stopped:
			return errStopped
		default:
		}
		if _, err := to.Write(chunk.Data); err != nil {
			return err
		}
		watchdog.Reset(receiverSilence)
	}
}

// beginSnapshot says whether a snapshot from the leader of a term is worth copying.
func (l *loop) beginSnapshot(history, term uint64) bool {
	l.copying = l.node != nil && history == l.history && term >= l.view.GetTerm()
	return l.copying
}

// offerSnapshot says whether Raft took a snapshot that has arrived.
func (l *loop) offerSnapshot(offer *raftpb.Message) bool {
	_ = l.node.Step(offer) // only proposals can fail
	l.flush()
	return l.installed == string(offer.Snapshot.Data)
}
