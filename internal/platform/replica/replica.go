// Package replica keeps a state machine alike on one, three or five replicas, with Raft on Pebble.
//
// It promises that a proposal which returned a result is on the disks of a majority and is applied once, in the same
// order everywhere, and that a read after a Barrier sees every such proposal. This holds through crashes, power loss,
// pauses and partitions, and through disks that come back old, empty or corrupt, as long as only a minority at a time
// has lost data and not yet caught up (rollcall.go, fence.go and pair.go say how). No promise rests on a clock.
//
// One goroutine, the loop, owns the protocol and never waits for an fsync or for the machine. Others append to the
// log, apply, compact and talk to peers, and hand their results back to it.
//
// A proposal's way through the files: propose.go takes it to the leader, loop.go steps Raft, transport.go sends it
// on, and workers.go has log.go save it and the machine apply it. disk.go shows the folder.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/bulk"
	storedisk "accord.example/boreal/internal/platform/store/disk"
)

var (
	// ErrNoLeader means that nothing was done, and nothing will be: try again, or try another replica.
	ErrNoLeader = errors.New("this replica has no leader")
	// ErrUnknownOutcome means that the proposal may have been applied, may be later, or may never be.
	ErrUnknownOutcome = errors.New("the proposal's outcome is unknown")
	// ErrBusy means that the proposal was turned away because too many are waiting.
	ErrBusy = errors.New("too many proposals are waiting")
	// ErrTooLarge means that the proposal is longer than MaxProposalBytes.
	ErrTooLarge = errors.New("the proposal is too large")
	// ErrCorrupt means that the disk holds damaged data. If Run returns it, the next Open sets the disk aside.
	ErrCorrupt = errors.New("the replica's disk is corrupt")
	// ErrFormat means that a disk or a backup was written by a version that this one doesn't understand.
	ErrFormat = errors.New("unknown format")
	// ErrNotFounded means that the only replica of a group has no data, and nobody to get it from.
	ErrNotFounded = errors.New("the disk is empty and there is no other replica: found the group, or restore a backup")

	errStopped = fmt.Errorf("%w: it has stopped", ErrNoLeader)
)

// A Machine is the state that is replicated. Its methods are never called concurrently.
type Machine interface {
	// Load rebuilds memory from the state: at start, and after a snapshot replaced it. db stays valid until the next
	// Unload.
	Load(db *pebble.DB) error
	// Unload is called before the state is replaced or closed; when it returns nobody reads db any more.
	Unload()
	// Apply applies committed proposals in order, and returns one result for each. b is an indexed batch that already
	// records the applied index; the machine adds its writes and commits b or a copy (pebble.NoSync) under its own lock, but
	// doesn't close it. The machine's keys never start with 0x00, and it doesn't change the proposals' bytes.
	Apply(b *pebble.Batch, proposals [][]byte) ([]any, error)
}

// Config says which replica of which group to open.
type Config struct {
	Dir string
	// Self is this replica's number, from 0. Members is 1, 3 or 5, for the life of the group.
	Self, Members int
	// Rules names whatever decides, beside the log, what the machine does. Replicas that differ in it would come to
	// different states, so none takes part in a history that began under other rules.
	Rules string
	// Suspect says that a store brought the last process down, so this disk may be damaged in a way that opening it
	// doesn't show. It is then set aside if Replaceable, and otherwise read from end to end before it is trusted.
	Suspect bool
	// Replaceable says that a majority of the group is serving without this replica. So a bug that crashes every
	// replica can't make them all give up their disks.
	Replaceable bool
	// OnCorrupt, if set, is called when a running replica has found damage and marked its disk, before the failed read
	// returns. It may start the process over, and need not return.
	OnCorrupt func()
	// OnSync, if set, is told how long each fsync of the log took. It must not block.
	OnSync func(took time.Duration)
	// Dial is called once for each other member. The replica closes the connections when it stops.
	Dial func(member int) (*grpc.ClientConn, error)
	// Authorize says which member is calling, and fails for anybody else.
	Authorize func(ctx context.Context) (member int, err error)
	// Roster, if set, names the members' keys. When it changes, the connections of the keys that were replaced are closed already.
	Roster func() string
	// Unreachable, if set, reports whether new connections to this replica hang just now. It answers no poll meanwhile,
	// since a sibling that restarted could not call its roll. So the others pair up without it.
	Unreachable func() bool
	Machine     Machine
	Stamper     Stamper // may be nil
	// ElectionTimeout is the least silence after which a leader is replaced; the most is twice that. By default it is 300 ms,
	// but then it follows how punctual the leader's heartbeats have been, from less than half of that to ten times as much.
	ElectionTimeout time.Duration
	// KeepLogBytes is how much applied log is kept for replicas that fall behind. Default 128 MiB.
	KeepLogBytes int64
	FS           vfs.FS
	Log          *slog.Logger
}

// A Role is a replica's part in the group.
type Role = string

// The roles. A replica is Starting until it has called the roll and its log has caught up.
const (
	Starting  Role = "starting"
	Follower  Role = "follower"
	Candidate Role = "candidate"
	Leader    Role = "leader"
	Stopped   Role = "stopped"
)

// Status is a replica's own view, which may be out of date. Only Barrier proves that it is current.
type Status struct {
	Role                  Role
	Leader                int // -1 if none is known
	Term, Commit, Applied uint64
	Ready                 bool
	Waiting               string // why it isn't ready, in an operator's words
	// Paired says that this replica's word lets the others of its Pair start.
	Paired bool
	// AllPaired says that theirs does too, so that any or all of them can start again.
	AllPaired bool
	pair      set
}

// Pair returns the replicas that alone work together while the rest are away, if this one is among them.
func (s Status) Pair() []int { return s.pair.members() }

// A Replica is one member of a group. Its methods are safe for concurrent use.
type Replica struct {
	config   Config
	adaptive bool // no election timeout was given
	disk     *disk
	loop     *loop

	calls        chan func()   // run by the loop
	stopped      chan struct{} // closed when the loop has ended
	snapshots    bulk.Server
	held         heldBackup
	ticked       atomic.Bool  // set by the loop, and cleared by watchLoop
	waitingBytes atomic.Int64 // of the proposals that the loop holds

	mu          sync.Mutex // guards the rest
	status      Status
	leadership  context.Context    // nil unless leading
	stopLeading context.CancelFunc // likewise
	elected     chan struct{}      // closed, and replaced, when this replica begins to lead
	nextRead    *read              // the read that Barriers may still join
}

// Open opens the disk and loads the machine. Call Run next: it is also what releases them.
func Open(config Config) (*Replica, error) {
	if n := config.Members; n != 1 && n != 3 && n != 5 {
		return nil, fmt.Errorf("a group has 1, 3 or 5 replicas, not %d", n)
	}
	if config.Self < 0 || config.Self >= config.Members {
		return nil, fmt.Errorf("replica %d is not one of 0 to %d", config.Self, config.Members-1)
	}
	adaptive := config.ElectionTimeout == 0
	config.ElectionTimeout = cmp.Or(config.ElectionTimeout, 300*time.Millisecond)
	if config.ElectionTimeout < time.Millisecond {
		return nil, fmt.Errorf("an election timeout of %v is too short", config.ElectionTimeout)
	}
	config.KeepLogBytes = cmp.Or(config.KeepLogBytes, 128<<20)
	if config.Roster == nil {
		config.Roster = func() string { return "" }
	}
	config.FS = cmp.Or(config.FS, storedisk.System)
	config.Log = cmp.Or(config.Log, slog.Default())

	peers, err := dialPeers(config)
	if err != nil {
		return nil, err
	}
	disk, err := openDisk(config)
	if err != nil {
		closePeers(peers)
		return nil, fmt.Errorf("open the replica in %s: %w", config.Dir, err)
	}
	r := &Replica{
		config:   config,
		adaptive: adaptive,
		disk:     disk,
		calls:    make(chan func(), 256),
		stopped:  make(chan struct{}),
		elected:  make(chan struct{}),
	}
	r.loop = newLoop(r, peers)
	r.loop.publish()
	return r, nil
}

// Run takes part in the group until ctx ends; a leader then hands over, so stop the gRPC server only after Run has
// returned. It returns an error if the disk fills or fails, or the machine does, and acknowledges nothing after that.
func (r *Replica) Run(ctx context.Context) error {
	l := r.loop
	work, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	l.workers.Go(func() { l.appendAll(work) })
	l.workers.Go(func() { l.applyAll(work) })
	l.workers.Go(func() { l.compactAll(work) })
	l.workers.Go(func() { l.callRoll(work) })
	l.workers.Go(func() { r.watchLoop(work) })
	for _, p := range l.peers {
		l.workers.Go(func() { l.sendAll(work, p) })
	}

	stop, stopPolling := context.WithCancel(ctx)
	leave := make(chan struct{})
	l.workers.Go(func() { l.keepPaired(work, stop); close(leave) })

	l.run(work, leave)

	close(r.stopped)
	r.snapshots.Close()
	r.held.stop()
	stopWork()
	stopPolling()
	l.endLeadership()
	r.mu.Lock()
	r.status.Role, r.status.Leader, r.status.Ready, r.status.Waiting = Stopped, -1, false, "it has stopped"
	r.mu.Unlock()
	l.workers.Wait()
	r.Close()
	return r.disk.fuse.Err()
}

// Close releases a replica that is not to be run.
func (r *Replica) Close() {
	closePeers(r.loop.peers)
	r.disk.close()
}

// Lead blocks until this replica leads and has applied everything from earlier terms. The context that it returns ends
// with ctx, or when the replica learns that it no longer leads. A paused leader learns that late, so work that must
// not be done twice still goes through Propose.
func (r *Replica) Lead(ctx context.Context) (context.Context, error) {
	for ctx.Err() == nil {
		r.mu.Lock()
		leadership, elected := r.leadership, r.elected
		r.mu.Unlock()
		if leadership != nil {
			leading, cancel := context.WithCancel(ctx)
			forget := context.AfterFunc(leadership, cancel)
			context.AfterFunc(leading, func() { forget() })
			return leading, nil
		}
		select {
		case <-elected:
		case <-ctx.Done():
		case <-r.stopped:
			return nil, errStopped
		}
	}
	return nil, ctx.Err()
}

// Status says how the replica stands.
func (r *Replica) Status() Status {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.status
}

// post has the loop run f, unless the replica stops first.
func (r *Replica) post(ctx context.Context, f func()) error {
	select {
	case r.calls <- f:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.stopped:
		return errStopped
	}
}

// ask has the loop run f, and waits for its result.
func ask[T any](ctx context.Context, r *Replica, f func() T) (result T, err error) {
	results := make(chan T, 1)
	if err := r.post(ctx, func() { results <- f() }); err != nil {
		return result, err
	}
	select {
	case result = <-results:
		return result, nil
	case <-r.stopped:
		return result, errStopped
	}
}
