package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica/replicapb"
)

// maxQueuedBytes is more than Raft and Propose ever have in flight to one peer that answers.
const maxQueuedBytes = 2 * maxWaitingBytes

// A Stamper sends a number with every message, and is given each peer's before Raft sees that peer's message.
type Stamper interface {
	Stamp() int64
	HearStamp(member int, stamp int64)
}

// A peer is another member of the group.
type peer struct {
	member int
	conn   *grpc.ClientConn
	client replicapb.ReplicaClient

	outbox      chan parcel
	queuedBytes atomic.Int64 // of entries in the outbox

	// The rest is the loop's.
	nonce, session, challenge      uint64 // as last heard
	wantsSnapshot, gettingSnapshot bool
	heardAt                        int // the last tick at which it answered a poll, with its roll call over
	announcements
}

// A parcel is an envelope that isn't encoded yet, so that the loop doesn't spend its time on that.
type parcel struct {
	fence
	stamped
	forward *replicapb.Forward
	refusal *replicapb.Refusal
	size    int64
}

func dialPeers(config Config) (map[int]*peer, error) {
	peers := map[int]*peer{}
	for member := range config.Members {
		if member == config.Self {
			continue
		}
		conn, err := config.Dial(member)
		if err != nil {
			closePeers(peers)
			return nil, fmt.Errorf("dial replica %d: %w", member, err)
		}
		peers[member] = &peer{member: member, conn: conn, client: replicapb.NewReplicaClient(conn), outbox: make(chan parcel, 4096)}
	}
	return peers, nil
}

func closePeers(peers map[int]*peer) {
	for _, p := range peers {
		_ = p.conn.Close() // fails only if it is closed already
	}
}

// send never blocks: what doesn't fit is lost, as on a network.
func (l *loop) send(to *peer, p parcel) {
	size := int64(len(p.forward.GetEntry()))
	for _, entry := range p.GetEntries() {
		size += int64(len(entry.Data))
	}
	p.fence, p.size = l.fence, size
	if len(to.outbox) == cap(to.outbox) || to.queuedBytes.Load() > maxQueuedBytes {
		l.finished.put(func() { l.lost(to) })
		return
	}
	to.queuedBytes.Add(size)
	to.outbox <- p
}

// lost is called when something that was sent to a peer may not have arrived.
func (l *loop) lost(p *peer) {
	if l.node != nil {
		l.node.ReportUnreachable(raftID(p.member))
	}
	if l.view.Lead == raftID(p.member) {
		l.doubtProposals()
	}
}

// sendAll keeps a stream open to a peer.
func (l *loop) sendAll(ctx context.Context, p *peer) {
	for {
		err := l.stream(ctx, p)
		for range len(p.outbox) {
			p.queuedBytes.Add(-(<-p.outbox).size)
		}
		l.finished.put(func() { l.lost(p) })
		if !l.awaitRetry(ctx, p, err) {
			return
		}
	}
}

func (l *loop) stream(ctx context.Context, to *peer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := to.client.Send(ctx)
	if err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- stream.RecvMsg(new(replicapb.Done)) }()
	l.finished.put(func() { l.send(to, parcel{}) })
	for {
		select {
		case p := <-to.outbox:
			to.queuedBytes.Add(-p.size)
			envelope := &replicapb.Envelope{
				Session: p.session, Challenge: p.challenge, Echo: p.echo, History: p.history,
				Forward: p.forward, Refusal: p.refusal,
			}
			if stamper := l.config.Stamper; stamper != nil {
				envelope.Stamp = stamper.Stamp()
			}
			if envelope.RaftMessage, err = proto.Marshal(p.Message); err != nil {
				return err
			}
			if err := stream.Send(envelope); errors.Is(err, io.EOF) {
				return <-ended // gRPC tells only the receiver why the peer hung up
			} else if err != nil {
				return err
			}
		case err := <-ended:
			return err
		}
	}
}

// awaitRetry pauses after a failed call, and says whether to try again. A nation may be waiting for this peer, so it
// doesn't let gRPC back off for minutes.
func (l *loop) awaitRetry(ctx context.Context, p *peer, err error) bool {
	pause := 3 * l.tickEvery()
	switch status.Code(err) {
	case codes.PermissionDenied, codes.FailedPrecondition, codes.InvalidArgument, codes.Unimplemented:
		l.config.Log.Warn("a replica refuses this one; check its charter and version", "peer", p.member, "error", err)
		pause = 10 * l.config.ElectionTimeout
	}
	if !clock.Pause(ctx, pause) {
		return false
	}
	p.conn.ResetConnectBackoff()
	return true
}

// Register adds the service that the other replicas call.
func (r *Replica) Register(s grpc.ServiceRegistrar) {
	replicapb.RegisterReplicaServer(s, service{r: r})
}

type service struct {
	replicapb.UnimplementedReplicaServer
	r *Replica
}

func (s service) caller(ctx context.Context) (*peer, error) {
	member, err := s.r.config.Authorize(ctx)
	if err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	p := s.r.loop.peers[member]
	if p == nil {
		return nil, status.Errorf(codes.PermissionDenied, "replica %d is not a peer of replica %d", member, s.r.config.Self)
	}
	return p, nil
}

func (s service) CallRoll(ctx context.Context, call *replicapb.RollCall) (*replicapb.Answer, error) {
	from, err := s.caller(ctx)
	if err != nil {
		return nil, err
	}
	if members := s.r.config.Members; int(call.Members) != members {
		return nil, status.Errorf(codes.FailedPrecondition, "this group has %d replicas, not %d", members, call.Members)
	}
	if err := from.checkIsCaller(ctx, call); err != nil {
		return nil, err
	}
	return ask(ctx, s.r, func() *replicapb.Answer { return s.r.loop.answerRollCall(from, call) })
}

func (s service) Send(stream replicapb.Replica_SendServer) error {
	from, err := s.caller(stream.Context())
	if err != nil {
		return err
	}
	// Only the handler's return interrupts a Recv, and a stopped replica must not hold up its server.
	ended := make(chan error, 1)
	go func() { ended <- s.receiveAll(stream, from) }()
	select {
	case err := <-ended:
		_ = s.r.post(context.Background(), func() { s.r.loop.lose(from.member) }) // moot if it has stopped
		return err
	case <-s.r.stopped:
		return errStopped
	}
}

func (s service) receiveAll(stream replicapb.Replica_SendServer, from *peer) error {
	for {
		envelope, err := stream.Recv()
		if err != nil {
			return err
		}
		m, err := openEnvelope(envelope, from.member, s.r.config.Self)
		if err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
		if stamper := s.r.config.Stamper; stamper != nil {
			stamper.HearStamp(from.member, envelope.Stamp)
		}
		if err := s.r.post(stream.Context(), func() { s.r.loop.receive(from, envelope, m) }); err != nil {
			return err
		}
	}
}

// openEnvelope checks an envelope and returns its Raft message, if it has one.
func openEnvelope(envelope *replicapb.Envelope, from, to int) (*raftpb.Message, error) {
	if envelope.Forward != nil && len(envelope.Forward.Entry) < len(entryID{}) {
		return nil, errors.New("a forwarded entry has no id")
	}
	if len(envelope.RaftMessage) == 0 {
		return nil, nil
	}
	m := new(raftpb.Message)
	if err := proto.Unmarshal(envelope.RaftMessage, m); err != nil {
		return nil, err
	}
	if m.GetFrom() != raftID(from) || m.GetTo() != raftID(to) {
		return nil, fmt.Errorf("a message from replica %d to %d came from %d to %d", memberOf(m.GetFrom()), memberOf(m.GetTo()), from, to)
	}
	if kind := m.GetType(); raft.IsLocalMsg(kind) || kind == raftpb.MsgSnap || kind == raftpb.MsgProp {
		return nil, fmt.Errorf("a %v doesn't travel in an envelope", kind)
	}
	return m, nil
}
