package replica

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var chaosSeeds = flag.Int("chaos-seeds", 1, "how many seeds TestChaos tries for each size of group")

// A call is what a client asked: to add one to a counter, or to read it.
type call struct {
	name string
	add  bool
}

const unknown = -1

// counterModel judges each counter by itself. An addition with an unknown result never returns, so it may take effect
// at any time, or after everything else.
var counterModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) (parts [][]porcupine.Operation) {
		byName := map[string][]porcupine.Operation{}
		for _, op := range history {
			name := op.Input.(call).name
			byName[name] = append(byName[name], op)
		}
		for _, part := range byName {
			parts = append(parts, part)
		}
		return parts
	},
	Init: func() any { return 0 },
	Step: func(state, input, output any) (bool, any) {
		count := state.(int)
		if input.(call).add {
			return output == unknown || output == count+1, count + 1
		}
		return output == count, count
	},
}

// A record is what clients sent and got back. Its clock counts events, since virtual time has many ties.
type record struct {
	mu         sync.Mutex
	clock      int64
	operations []porcupine.Operation
	answered   int
}

func (r *record) try(l *life, c call) {
	r.mu.Lock()
	r.clock++
	op := porcupine.Operation{Input: c, Call: r.clock}
	r.mu.Unlock()
	var err error
	if c.add {
		op.Output, err = l.add(c.name)
	} else {
		op.Output, err = l.read(c.name)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clock++
	switch {
	case err == nil:
		op.Return = r.clock
		r.answered++
	case errors.Is(err, ErrUnknownOutcome):
		op.Output, op.Return = unknown, math.MaxInt64
	default:
		return // promised to have no effect, ever
	}
	r.operations = append(r.operations, op)
}

// A saboteur does anything but have more than a minority of disks forgetful at once.
type saboteur struct {
	*group
	random    *rand.Rand
	copies    []*vfs.MemFS
	forgetful map[int]bool
}

// outlast keeps a minority away for so long that the rest pair up, or have just begun to.
func (s *saboteur) outlast() {
	s.mend()
	pass(time.Second)
	for _, member := range s.random.Perm(len(s.disks))[:len(s.disks)/2] {
		[]func(int){s.crash, s.isolate}[s.random.IntN(2)](member)
	}
	pass(15*time.Second + time.Duration(s.random.IntN(2500))*time.Millisecond)
}

func (s *saboteur) strike() {
	for member := range s.forgetful {
		if l := s.at(member); l != nil && l.Status().Role != Starting {
			delete(s.forgetful, member)
		}
	}
	member, other := s.random.IntN(len(s.disks)), s.random.IntN(len(s.disks))
	if l := s.at(other); l != nil && l.Status().Leader >= 0 && s.random.IntN(3) == 0 {
		member = l.Status().Leader
	}
	switch fault := s.random.IntN(12); {
	case fault < 2:
		s.mend()
		pass(time.Second)
	case s.at(member) == nil:
		s.start(member)
	case fault == 2:
		s.network.cut(member, s.all()...)
	case fault == 3:
		s.network.set(member, other, true)
	case fault == 4:
		resume := s.pause(member)
		pass(time.Duration(s.random.IntN(1500)) * time.Millisecond)
		resume()
	case fault == 5:
		s.stop(member)
	case fault == 6:
		s.copies[member] = s.copyDisk(member)
		s.crash(member)
	case fault == 7:
		for member := range s.disks {
			s.crash(member)
		}
		s.startAll()
	case s.forgetful[member] || len(s.forgetful) < len(s.disks)/2:
		s.forgetful[member] = true
		s.crash(member)
		if s.wipe(member); fault > 8 && s.copies[member] != nil {
			s.disks[member] = s.copies[member].CrashClone(vfs.CrashCloneCfg{})
		}
		s.start(member)
	}
}

func (s *saboteur) startAll() {
	for member := range s.disks {
		if s.at(member) == nil {
			s.start(member)
		}
	}
}

func (s *saboteur) mend() {
	s.network.heal()
	s.startAll()
}

// The seed picks the faults and the calls; goroutines and Raft's own timeouts still vary from run to run.
func TestChaos(t *testing.T) {
	seeds := *chaosSeeds
	if os.Getenv("BOREAL_LONG") == "1" {
		seeds = max(seeds, 10)
	}
	for seed := range uint64(seeds) {
		for _, members := range []int{3, 5} {
			t.Run(fmt.Sprintf("%d replicas, seed %d", members, seed), func(t *testing.T) {
				withGroup(t, members, func(g *group) { runChaos(g, seed, 0) })
			})
		}
	}
}

func TestChaosWithPairs(t *testing.T) {
	if os.Getenv("BOREAL_LONG") != "1" {
		t.Skip("set BOREAL_LONG=1 to run it")
	}
	for seed := range uint64(max(*chaosSeeds, 2)) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			withEachSize(t, func(g *group) { runChaos(g, seed, 12) })
		})
	}
}

// runChaos has a minority stay away before every so many faults, unless that is 0.
func runChaos(g *group, seed uint64, outlastEvery int) {
	var history record
	var clients sync.WaitGroup
	ctx, stopClients := context.WithCancel(g.Context())
	// Clients move on to a new counter now and then, which keeps the search for an order short.
	began := time.Now()
	counter := func() int { return int(time.Since(began) / (2 * time.Second)) }
	for client := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, client+1))
		clients.Go(func() {
			for ; ctx.Err() == nil; pass(time.Duration(random.IntN(60)) * time.Millisecond) {
				if l := g.at(random.IntN(len(g.disks))); l != nil {
					history.try(l, call{fmt.Sprint("counter", counter()), random.IntN(3) > 0})
				}
			}
		})
	}
	s := saboteur{g, rand.New(rand.NewPCG(seed, 0)), make([]*vfs.MemFS, len(g.disks)), map[int]bool{}}
	for fault := range 60 {
		if outlastEvery > 0 && fault%outlastEvery == 0 {
			s.outlast()
		}
		s.strike()
		pass(time.Duration(s.random.ExpFloat64()*200) * time.Millisecond)
	}
	stopClients()
	clients.Wait()
	s.mend()

	duringFaults, counters := history.answered, counter()+1
	for member := range g.disks {
		for i := range counters {
			g.await("a last read is answered", func() bool {
				before := history.answered
				history.try(g.at(member), call{name: fmt.Sprint("counter", i)})
				return history.answered > before
			})
		}
	}
	g.Logf("%d calls were answered during the faults, and %d ended unknown", duringFaults, len(history.operations)-history.answered)
	if duringFaults < 200 {
		g.Error("that is too few to show anything")
	}
	if !porcupine.CheckOperations(counterModel, history.operations) {
		g.Error("no single order explains what the clients saw")
	}
}
