package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"accord.example/boreal/internal/platform/bubble"
)

// keepLogBytes is small, so that tests soon need snapshots.
const keepLogBytes = 64 << 10

// counters is the machine of these tests. A proposal is a counter's name, then perhaps a space and padding; it adds one
// and returns the sum. So a proposal that is lost, repeated or reordered shows in every later result.
type counters struct {
	mu    sync.RWMutex
	db    *pebble.DB
	loads int
	slow  atomic.Bool
	most  atomic.Int64 // proposals in one Apply
}

func (c *counters) Load(db *pebble.DB) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.db = db
	c.loads++
	return nil
}

func (c *counters) Unload() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.db = nil
}

func (c *counters) Apply(b *pebble.Batch, proposals [][]byte) ([]any, error) {
	if c.slow.Load() {
		pass(2 * time.Second)
	}
	c.most.Store(max(c.most.Load(), int64(len(proposals))))
	results := make([]any, len(proposals))
	for i, proposal := range proposals {
		name, padding, _ := bytes.Cut(proposal, []byte(" "))
		count, err := readCounter(b, name)
		if err != nil {
			return nil, err
		}
		if err := b.Set(name, fmt.Appendf(nil, "%d %s", count+1, padding), nil); err != nil {
			return nil, err
		}
		results[i] = count + 1
	}
	return results, b.Commit(pebble.NoSync)
}

func readCounter(from pebble.Reader, name []byte) (int, error) {
	value, closer, err := from.Get(name)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer closer.Close()
	count, _, _ := bytes.Cut(value, []byte(" "))
	return strconv.Atoi(string(count))
}

// A life is one replica from its start to its end.
type life struct {
	*Replica
	machine   *counters
	server    *grpc.Server
	leave     context.CancelFunc
	ended     chan struct{}
	err       error // Run's, once ended
	full      atomic.Bool
	syncTakes atomic.Int64 // a time.Duration
}

func (l *life) add(name string) (int, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	result, err := l.Propose(ctx, []byte(name))
	if err != nil {
		return 0, err
	}
	return result.(int), nil
}

func (l *life) read(name string) (int, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	if err := l.Barrier(ctx); err != nil {
		return 0, err
	}
	l.machine.mu.RLock()
	defer l.machine.mu.RUnlock()
	if l.machine.db == nil {
		return 0, errors.New("the machine is unloaded")
	}
	return readCounter(l.machine.db, []byte(name))
}

// A group is real replicas and real gRPC, on disks and wires that are in memory so that they can be made to fail.
type group struct {
	*testing.T
	network *network
	disks   []*vfs.MemFS
	lives   []atomic.Pointer[life] // nil while down
}

// withGroup runs a test on a founded group, in virtual time.
func withGroup(t *testing.T, members int, test func(*group)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		g := &group{T: t, network: newNetwork(), disks: make([]*vfs.MemFS, members), lives: make([]atomic.Pointer[life], members)}
		defer func() {
			for member := range members {
				g.crash(member)
			}
			g.network.heal()
			pass(time.Minute) // for the wires to drain
		}()
		for member := range members {
			g.wipe(member)
			g.start(member, found)
		}
		g.awaitReady(g.all()...)
		test(g)
	})
}

// found is an operator who founds before a start, and starts the replica even if that is refused.
func found(c *Config) { _ = foundDisk(c.FS, c.Dir) }

func (g *group) all() (members []int) {
	for member := range g.disks {
		members = append(members, member)
	}
	return members
}

func (g *group) at(member int) *life { return g.lives[member].Load() }

func (g *group) start(member int, options ...func(*Config)) {
	g.Helper()
	if err := g.tryStart(member, options...); err != nil {
		g.Fatal(err)
	}
}

func (g *group) tryStart(member int, options ...func(*Config)) error {
	l := &life{machine: new(counters), server: grpc.NewServer(), ended: make(chan struct{})}
	config := Config{
		Dir: "/data", Self: member, Members: len(g.disks), Machine: l.machine, KeepLogBytes: keepLogBytes,
		FS: errorfs.Wrap(g.disks[member], errorfs.InjectorFunc(func(op errorfs.Op) error {
			if l.full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.ENOSPC
			}
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				pass(time.Duration(l.syncTakes.Load()))
			}
			return nil
		})),
		Log: slog.New(slog.NewTextHandler(g.Output(), nil)).With("replica", member),
		Dial: func(to int) (*grpc.ClientConn, error) {
			return dialAs(member, "passthrough:///"+strconv.Itoa(to),
				grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return g.network.dial(member, to) }))
		},
		Authorize: authorize,
	}
	for _, option := range options {
		option(&config)
	}
	var err error
	if l.Replica, err = Open(config); err != nil {
		return err
	}
	l.run(g.network.listen(member))
	g.lives[member].Store(l)
	return nil
}

func (l *life) run(listener net.Listener) {
	l.Register(l.server)
	go l.server.Serve(listener)
	var ctx context.Context
	ctx, l.leave = context.WithCancel(context.Background())
	go func() {
		l.err = l.Run(ctx)
		l.server.Stop()
		close(l.ended)
	}()
}

// callerName stands in for a certificate.
type callerName int

func (c callerName) RequireTransportSecurity() bool { return false }
func (c callerName) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"member": strconv.Itoa(int(c))}, nil
}

func dialAs(member int, target string, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return grpc.NewClient(target, append(options,
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithPerRPCCredentials(callerName(member)))...)
}

func authorize(ctx context.Context) (int, error) {
	return strconv.Atoi(metadata.ValueFromIncomingContext(ctx, "member")[0])
}

// stop shuts a replica down gracefully.
func (g *group) stop(member int) {
	g.Helper()
	l := g.lives[member].Swap(nil)
	l.leave()
	if <-l.ended; l.err != nil {
		g.Errorf("replica %d: %v", member, l.err)
	}
}

var errPowerCut = errors.New("power cut")

// crash cuts a replica's power: it says nothing more, and its disk keeps only what was synced.
func (g *group) crash(member int) {
	g.Helper()
	l := g.lives[member].Swap(nil)
	if l == nil {
		return
	}
	l.disk.fuse.Blow(errPowerCut)
	g.disks[member] = g.copyDisk(member)
	if <-l.ended; !errors.Is(l.err, errPowerCut) {
		g.Errorf("replica %d had failed: %v", member, l.err)
	}
}

// awaitFailure returns the error with which a replica stops by itself.
func (g *group) awaitFailure(member int) error {
	g.Helper()
	l := g.lives[member].Swap(nil)
	select {
	case <-l.ended:
	case <-time.After(time.Minute):
		g.Errorf("replica %d carries on", member)
		l.leave()
		<-l.ended
	}
	return l.err
}

func (g *group) copyDisk(member int) *vfs.MemFS {
	return g.disks[member].CrashClone(vfs.CrashCloneCfg{})
}

func (g *group) wipe(member int) { g.disks[member] = vfs.NewCrashableMem() }

// pause holds a replica's loop, and so its clock, until resume is called.
func (g *group) pause(member int) (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	if g.at(member).post(context.Background(), func() { close(paused); <-resumed }) == nil {
		<-paused
	}
	return func() { close(resumed) }
}

// pass lets virtual time go by.
func pass(d time.Duration) { time.Sleep(d) }

func (g *group) await(what string, holds func() bool) {
	g.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); pass(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for member := range g.disks {
				if l := g.at(member); l != nil {
					g.Logf("replica %d: %+v", member, l.Status())
				}
			}
			g.Fatalf("waited a minute until %s", what)
		}
	}
}

func (g *group) awaitReady(members ...int) {
	g.Helper()
	for _, member := range members {
		g.await(fmt.Sprintf("replica %d serves", member), func() bool {
			_, err := g.at(member).read("any")
			return err == nil
		})
	}
}

// cast returns the leader, and then the others.
func (g *group) cast() (leader int, others []int) {
	g.Helper()
	g.await("there is one leader", func() bool {
		leader, others = -1, nil
		for member := range g.disks {
			if l := g.at(member); l != nil && l.Status().Role == Leader && l.Status().Ready {
				leader = member
			} else {
				others = append(others, member)
			}
		}
		return len(others) == len(g.disks)-1
	})
	return leader, others
}

// add proposes at a replica several times, and each must succeed.
func (g *group) add(member int, name string, times int) {
	g.Helper()
	for range times {
		if _, err := g.at(member).add(name); err != nil {
			g.Fatalf("propose at replica %d: %v", member, err)
		}
	}
}

// expect waits for replicas to serve, and checks what they then read.
func (g *group) expect(name string, want int, members ...int) {
	g.Helper()
	for _, member := range members {
		var got int
		g.await(fmt.Sprintf("replica %d serves", member), func() bool {
			var err error
			got, err = g.at(member).read(name)
			return err == nil
		})
		if got != want {
			g.Fatalf("replica %d reads %s = %d, want %d", member, name, got, want)
		}
	}
}

// expectSilence checks that, for many election timeouts, replicas neither read nor acknowledge.
func (g *group) expectSilence(members ...int) {
	g.Helper()
	for range 5 {
		pass(time.Second)
		for _, member := range members {
			if got, err := g.at(member).read("orders"); err == nil {
				g.Fatalf("replica %d read %d", member, got)
			}
			if got, err := g.at(member).add("silence"); err == nil {
				g.Fatalf("replica %d acknowledged %d", member, got)
			}
		}
	}
}
