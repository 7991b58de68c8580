package replica

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"

	"accord.example/boreal/internal/platform/bulk"
	"accord.example/boreal/internal/platform/replica/replicapb"
)

const (
	// A transfer ends when the other side has been silent for snapshotPatience, so that a paused peer pins nothing for ever.
	snapshotPatience = 2 * time.Minute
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
	first := &replicapb.Chunk{Term: term, History: l.disk.log.currentHead().History}
	conn := bulk.Dial(ctx, snapshotPatience, to.client.Snapshot)
	defer conn.Close()
	_, err := protodelim.MarshalTo(conn, first)
	if err == nil {
		err = l.disk.writeState(ctx, conn)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, conn) // until the receiver ends the transfer
	}
	if status.Code(err) == codes.Unimplemented {
		return l.sendToWire13(ctx, to, first)
	}
	return err
}

// Snapshot receives a snapshot.
func (s service) Snapshot(stream replicapb.Replica_SnapshotServer) error {
	from, err := s.caller(stream.Context())
	if err != nil {
		return err
	}
	return s.r.snapshots.Serve(stream, snapshotPatience, func(ctx context.Context, conn *bulk.Conn) error {
		in, first := bufio.NewReader(conn), new(replicapb.Chunk)
		if err := protodelim.UnmarshalFrom(in, first); err != nil {
			return err
		}
		return s.r.install(ctx, from, first, in, &arrival{term: first.Term, abandon: conn.Close, progress: conn.Progress})
	})
}

// An arrival is a snapshot on its way in.
type arrival struct {
	term     uint64 // its sender's
	abandon  func()
	progress func() (bytes uint64, silent time.Duration) // nil if the sender is of wire 13
}

// String is for the replica's status.
func (a *arrival) String() string {
	const words = "it is copying a snapshot from the leader"
	if a.progress == nil {
		return words
	}
	bytes, silent := a.progress()
	if silent > 5*time.Second {
		return fmt.Sprintf("%s: it has %.1f MB, and nothing has come for %v", words, float64(bytes)/1e6, silent.Truncate(time.Second))
	}
	return fmt.Sprintf("%s: it has %.1f MB so far", words, float64(bytes)/1e6)
}

// install stores a snapshot and offers it to Raft. That needs no challenge (see fence.go), because a state holds only
// committed entries, and those are true even if the sender has restarted since.
func (r *Replica) install(ctx context.Context, from *peer, first *replicapb.Chunk, state io.Reader, a *arrival) error {
	d := r.disk
	if !d.receiving.TryLock() {
		_ = r.post(ctx, func() { r.loop.abandonSnapshot(first.Term + 1) }) // a leader sends one at a time, so it has given the other up
		return status.Error(codes.Unavailable, "another snapshot is arriving, or the replica has stopped")
	}
	defer d.receiving.Unlock()
	defer r.post(context.Background(), func() { r.loop.copying = nil }) // moot if it has stopped
	wanted, err := ask(ctx, r, func() bool { return r.loop.beginSnapshot(first.History, a) })
	if err != nil {
		return err
	}
	if !wanted {
		return status.Error(codes.Unavailable, "the replica is still calling the roll, is of another history, or knows of a later leader")
	}
	name, at, err := d.createState(func(db *pebble.DB) (position, error) { return readState(db, state) })
	if err != nil {
		return err
	}
	offer := &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(raftID(from.member)), To: new(raftID(r.config.Self)),
		Term: new(first.Term), Snapshot: describeSnapshot(at, r.config.Members, name),
	}
	taken, err := ask(context.Background(), r, func() bool { return r.loop.offerSnapshot(offer) })
	if err == nil && !taken {
		d.remove(name)
	}
	return err // after which the next start keeps the state or removes it, as the log says
}

// beginSnapshot says whether a snapshot is worth copying.
func (l *loop) beginSnapshot(history uint64, a *arrival) bool {
	if l.node != nil && history == l.history && a.term >= l.view.GetTerm() {
		l.copying = a
	}
	return l.copying == a
}

// abandonSnapshot stops copying from the leader of a term before the given one. Raft would refuse that snapshot.
func (l *loop) abandonSnapshot(term uint64) {
	if l.copying != nil && l.copying.term < term {
		l.copying.abandon()
	}
}

// offerSnapshot says whether Raft took a snapshot that has arrived.
func (l *loop) offerSnapshot(offer *raftpb.Message) bool {
	_ = l.node.Step(offer) // only proposals can fail
	l.flush()
	return l.installed == string(offer.Snapshot.Data)
}
