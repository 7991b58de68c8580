// Package replica keeps a state machine alike on one, three or five replicas, with Raft on Pebble.
//
// It promises that a proposal which returned a result is on the disks of a majority and is applied once, in the same
// order everywhere, and that a read after a Barrier sees every such proposal. This holds through crashes, power loss,
// pauses and partitions, and through disks that come back old, empty or corrupt, as long as only a minority at a time
// has lost data and not yet caught up (rollcall.go and fence.go say how). No promise rests on a clock.
//
// One goroutine, the loop, owns the protocol and never waits for an fsync or for the machine. Others append to the
// log, apply, compact and talk to peers, and hand their results back to it.
//
// A proposal's way through the files: propose.go takes it to the leader, backpressure.go may hold it there, loop.go steps Raft,
// transport.go sends it on, workers.go has log.go save it, and apply.go has the machine apply it. disk.go shows the folder.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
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

// A Machine is the state that is replicated. Load and Unload are called only when every step has been saved.
type Machine interface {
	// Load rebuilds memory from the state: at start, and after a snapshot replaced it. db stays valid until the next
	// Unload.
	Load(db *pebble.DB) error
	// Unload is called before the state is replaced or closed; when it returns nobody reads db any more.
	Unload()
	// Prepare begins to apply committed proposals, of which there may be none. b is an indexed batch that already records
	// the applied index. The machine's keys never start with 0x00, and it doesn't change the proposals' bytes.
	Prepare(b *pebble.Batch, proposals [][]byte) (Step, error)
}

// A Step applies some proposals. Steps are prepared, decided and saved in the order of the log. While one is decided,
// the one before may be being saved, and after that the next may be being prepared. Nothing else is concurrent.
type Step struct {
	// Decide is the work that needs all earlier steps' decisions. It is nil if Save does it all.
	Decide func() error
	// Save commits the batch with the machine's writes (pebble.NoSync), but doesn't close it. It returns one result for
	// each proposal.
	Save func() ([]any, error)
}

// Config says which replica of which group to open.
type Config struct {
	Dir string
	// Self is this replica's number, from 0. Members is 1, 3 or 5, for the life of the group.
	Self, Members int
	// Found starts a new group, and is ignored unless the disk is empty. A founder still calls the roll, so one that
	// is founded again by mistake joins the group that exists.
	Found bool
	// Vouch is an operator's word that nothing saved is missing from this disk and those of the replicas that answer.
	// The replica then doesn't wait for the others. If the word is wrong, saved data can be lost.
	Vouch bool
	// StoreCrashed says that a store brought the last process down, so this disk may be damaged in a way that opening it
	// doesn't show. It is then set aside if Replaceable, and otherwise read from end to end before it is trusted.
	StoreCrashed bool
	// Replaceable says that a majority of the group is serving without this replica. So a bug that crashes every
	// replica can't make them all give up their disks.
	Replaceable bool
	// OnCorrupt, if set, is called when a running replica has found damage and marked its disk, before the failed read
	// returns. It may start the process over, and need not return.
	OnCorrupt func()
	// BeforeDisk, if set, is for the caller's own slow preparations. Open calls it once the roll call is under way.
	BeforeDisk func() error
	// KeyOf, if set, returns the key by which a member is known now. An answer to the roll call counts only while its
	// member has the key that it was asked under.
	KeyOf func(member int) string
	// Dial is called once for each other member. The replica closes the connections when it stops.
	Dial func(member int) (*grpc.ClientConn, error)
	// Authorize says which member is calling, and fails for anybody else.
	Authorize func(ctx context.Context) (member int, err error)
	Machine   Machine
	// ElectionTimeout is the least silence after which a leader is replaced; the most is twice that. Default 300 ms.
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
}

// A Replica is one member of a group. Its methods are safe for concurrent use.
type Replica struct {
	config Config
	disk   *disk
	loop   *loop

	nonce        uint64        // names this start
	earlyAnswers []keyedAnswer // to the roll call, by member

	calls        chan func()   // run by the loop
	stopped      chan struct{} // closed when the loop has ended
	waitingBytes atomic.Int64  // of the proposals that the loop holds

	mu         sync.Mutex // guards the rest
	status     Status
	leadership context.Context // nil unless leading
	elected    chan struct{}   // closed, and replaced, when this replica begins to lead
	nextRead   *read           // the read that Barriers may still join
}

// Open opens the disk and loads the machine. Call Run next: it is also what releases them.
func Open(config Config) (*Replica, error) {
	if n := config.Members; n != 1 && n != 3 && n != 5 {
		return nil, fmt.Errorf("a group has 1, 3 or 5 replicas, not %d", n)
	}
	if config.Self < 0 || config.Self >= config.Members {
		return nil, fmt.Errorf("replica %d is not one of 0 to %d", config.Self, config.Members-1)
	}
	config.ElectionTimeout = cmp.Or(config.ElectionTimeout, 300*time.Millisecond)
	config.KeepLogBytes = cmp.Or(config.KeepLogBytes, 128<<20)
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Log = cmp.Or(config.Log, slog.Default())
	if config.KeyOf == nil {
		config.KeyOf = func(int) string { return "" }
	}

	peers, err := dialPeers(config)
	if err != nil {
		return nil, err
	}
	r := &Replica{
		config:  config,
		nonce:   rand.Uint64(),
		calls:   make(chan func(), 256),
		stopped: make(chan struct{}),
		elected: make(chan struct{}),
	}
	if err := r.open(peers); err != nil {
		closePeers(peers)
		return nil, fmt.Errorf("open the replica in %s: %w", config.Dir, err)
	}
	r.config.Vouch = config.Vouch && !r.disk.replaced // the operator vouched for the disk that is gone
	r.loop = newLoop(r, peers)
	r.loop.publish()
	return r, nil
}

// open locks the folder, and calls the roll while it opens the disk.
func (r *Replica) open(peers map[int]*peer) error {
	lock, err := lockDir(r.config.FS, r.config.Dir)
	if err != nil {
		return err
	}
	finishRollCall := r.callRollEarly(peers)
	if r.config.BeforeDisk != nil {
		err = r.config.BeforeDisk()
	}
	if err == nil {
		r.disk, err = openDisk(r.config, lock)
	}
	if r.earlyAnswers = finishRollCall(); err != nil {
		return errors.Join(err, lock.Close())
	}
	return nil
}

// Run takes part in the group until ctx ends; a leader then hands over, so stop the gRPC server only after Run has
// returned. It returns an error if the disk fills or fails, or the machine does, and acknowledges nothing after that.
func (r *Replica) Run(ctx context.Context) error {
	l := r.loop
	work, stopWork := context.WithCancel(context.WithoutCancel(ctx))
	l.workers.Go(func() { l.appendAll(work) })
	l.workers.Go(func() { l.applyAll(work) })
	l.workers.Go(func() { l.compactAll(work) })
	l.workers.Go(func() { l.callRoll(work, r.earlyAnswers) })
	for _, p := range l.peers {
		l.workers.Go(func() { l.sendAll(work, p) })
	}

	l.run(work, ctx.Done())

	close(r.stopped)
	stopWork()
	l.endLeadership()
	r.mu.Lock()
	r.status.Role, r.status.Leader, r.status.Ready, r.status.Waiting = Stopped, -1, false, "it has stopped"
	r.mu.Unlock()
	l.workers.Wait()
	l.takeToken()
	closePeers(l.peers)
	r.disk.close()
	return r.disk.fuse.Err()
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

// MarkCorrupt stops a replica whose state is known to be wrong, as if its disk were damaged.
func (r *Replica) MarkCorrupt(why error) { r.disk.fuse.Blow(fmt.Errorf("%w: %w", ErrCorrupt, why)) }
