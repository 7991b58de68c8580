// Package station is a simulated ground station. It carries every owner's
// segments up to satellites and their reports down, and can forge neither.
//
// It promises to seal each contact's plan at the cutoff with whatever it has,
// so that an owner who is late, absent or hostile delays nobody, and that a
// segment within its owner's share of the contact goes up. Nothing that it
// keeps is precious: its disk only spares absent owners a missed pass, and is one of
// several that hold a copy of its nation's records.
//
// Planner holds the rules, and is pure. Station gives it a clock, a disk and sockets.
package station

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/headroom"
	"accord.example/boreal/internal/platform/logbook"
	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/station/logstore"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// comeBackWithin is how long owners are given to attach and book again.
	comeBackWithin = 3 * time.Second
	// saveEvery bounds what a crash loses, and what the disk is asked to do.
	saveEvery = time.Second
	// maxUnlogged bounds the entries that wait for a stalled disk.
	maxUnlogged = 4096
)

// Config says which station to run, and where.
type Config struct {
	Charter *charter.Charter
	Station int
	Key     ed25519.PrivateKey
	Clock   *clock.Clock
	DataDir string
	LogDir  string // may be shared with other stations; empty for no log

	Network socket.Network // nil for TCP
}

// LogPath returns where a station's own log is, in Entry lines.
func LogPath(logDir string, station int) string {
	return filepath.Join(logDir, fmt.Sprintf("station-%d.jsonl", station))
}

// A Station is one process.
type Station struct {
	wire.UnimplementedStationServer
	config   Config
	endpoint *wire.Endpoint
	keeper   *wire.Keeper
	logStore *logstore.Store
	clock    *clock.Steered
	opened   time.Time
	run      uint64          // random, and never 0
	limits   []*rate.Limiter // by owner
	wake     clock.Bell      // the next cutoff may have changed
	unlogged chan func() Entry
	disk     *logbook.Logbook // nil while it has failed; only record uses it

	mu      sync.Mutex
	planner *Planner
	lines   map[int]*ownerStream // by owner
	passes  map[slotKey]*pass
	owners  []charter.Nation // as each was when its bookings were made
}

// Open starts a station from its disk.
func Open(config Config) (*Station, error) {
	endpoint, err := wire.OpenEndpoint(config.Charter, wire.Identity{Role: wire.Station, Index: config.Station}, config.Key, "", config.DataDir)
	if err != nil {
		return nil, err
	}
	endpoint.Use(config.Network)
	s := &Station{
		config: config, endpoint: endpoint, clock: clock.Steer(config.Clock),
		wake: clock.NewBell(), unlogged: make(chan func() Entry, maxUnlogged),
		lines: map[int]*ownerStream{}, passes: map[slotKey]*pass{}, owners: slices.Clone(config.Charter.Nations),
	}
	s.keeper = wire.NewKeeper(endpoint, config.DataDir)
	logDir := filepath.Join(config.DataDir, "copies", fmt.Sprint("log-at-", config.Station)) // stations may share a data folder
	s.logStore = logstore.New(logDir, headroom.Of(logDir))
	s.keeper.Log = s.logStore
	for range config.Charter.Nations {
		s.limits = append(s.limits, rate.NewLimiter(ownerBytesS, ownerBytesS))
	}
	saved, err := s.openDisk()
	if err != nil {
		return nil, err
	}
	s.planner = NewPlanner(endpoint.Charter(), config.Station, s.clock.Now(), saved)
	s.opened, s.run = time.Now(), rand.Uint64()|1
	s.excuse()
	return s, nil
}

func (s *Station) openDisk() (saved map[string][]byte, err error) {
	where := logbook.Config{
		StatePath: filepath.Join(s.config.DataDir, fmt.Sprintf("station-%d.db", s.config.Station)),
		Format:    DiskFormat,
		Earlier:   diskMigrations,
		Accord:    s.config.Charter.Fingerprint(),
	}
	if s.config.LogDir != "" {
		where.LogPath = LogPath(s.config.LogDir, s.config.Station)
	}
	s.disk, saved, err = logbook.Open(where)
	return saved, err
}

// Listen opens an address for Run. An empty one means the charter's.
func (s *Station) Listen(address string) (net.Listener, error) { return s.endpoint.Listen(address) }

// Run serves until ctx ends, and then closes the listener and the disk.
func (s *Station) Run(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	server := s.endpoint.NewServer(grpc.WaitForHandlers(true))
	wire.RegisterStationServer(server, s)
	s.logStore.Register(server, s.endpoint.Self().Nation)
	recorded := make(chan error)
	go func() { recorded <- s.record() }()

	var work sync.WaitGroup
	work.Go(func() { s.seal(ctx, &work) })
	work.Go(func() { s.beat(ctx) })
	work.Go(func() { s.logStore.GiveWay(ctx) })
	work.Go(func() { <-ctx.Done(); server.Stop() })
	err := server.Serve(listener)
	stop()
	work.Wait()
	close(s.unlogged)
	return errors.Join(err, <-recorded, s.keeper.Close(), s.logStore.Close())
}

// seal makes each plan at its cutoff and starts its pass. It sleeps in between, and waits for
// no disk, owner or satellite.
func (s *Station) seal(ctx context.Context, passes *sync.WaitGroup) {
	for ctx.Err() == nil {
		s.mu.Lock()
		now := s.clock.Now()
		for _, plan := range s.planner.Seal(now) {
			s.announce(plan)
			key := slotKey{plan.Contact.Satellite, plan.Contact.Start}
			if p := s.passes[key]; p != nil {
				p.revise(plan)
				continue
			}
			p := newPass(plan)
			s.passes[key] = p
			passes.Go(func() { s.fly(ctx, key, p) })
		}
		next, ok := s.planner.Next()
		s.mu.Unlock()
		if !ok {
			next = now + hourS
		}
		s.clock.SleepUntil(ctx, next*1000, s.wake)
	}
}

// announce tells the log, and the owners who booked, what was sealed.
func (s *Station) announce(plan *Plan) {
	entry := s.entry(Sealed, plan.Contact)
	s.log(func() Entry {
		entry.Late, entry.Plan, entry.LeftOut = plan.Late, describe(plan.In), describe(plan.Out)
		return entry
	})
	sealed := &wire.Plan{Satellite: plan.Contact.Satellite, ContactStart: plan.Contact.Start}
	for _, b := range plan.In {
		sealed.Nations = append(sealed.Nations, int32(b.Nation))
	}
	for _, b := range slices.Concat(plan.In, plan.Out) {
		s.tell(b.Nation, &wire.FromStation{About: &wire.FromStation_Plan{Plan: sealed}})
	}
}

func (s *Station) excuse() { s.planner.Excuse(s.clock.Now() + s.clock.Seconds(comeBackWithin)) }

func (s *Station) entry(event Event, c *msg.Contact) Entry {
	return Entry{
		Event: event, Station: s.config.Station, Satellite: int(c.Satellite), Start: c.Start, End: c.End,
		At: s.clock.Now(), WallMs: time.Now().UnixMilli(),
	}
}

// log queues a line for the station's log. It takes a function because describing a plan means
// decoding its segments, which is left to record so that sealing doesn't wait.
func (s *Station) log(entry func() Entry) {
	select {
	case s.unlogged <- entry:
	default:
		slog.Error("the station's disk is too slow, and a line of its log is lost")
	}
}

// record saves the planner's changes and writes the log, until unlogged is closed. Nothing else
// touches the disk. If the disk fails, the station carries on without it.
func (s *Station) record() error {
	saves := time.NewTicker(saveEvery)
	defer saves.Stop()
	unsaved := map[string][]byte{}
	save := func() {
		s.mu.Lock()
		maps.Copy(unsaved, s.planner.Unsaved())
		s.mu.Unlock()
		if s.disk == nil {
			if _, err := s.openDisk(); err != nil {
				// Bound the memory. What is left on the disk is dropped at the next start.
				maps.DeleteFunc(unsaved, func(_ string, value []byte) bool { return value == nil })
				return
			}
		}
		if s.commit(unsaved) {
			clear(unsaved)
		}
	}
	for {
		select {
		case <-saves.C:
			save()
		case entry, ok := <-s.unlogged:
			if ok {
				s.commit(nil, entry())
				continue
			}
			if save(); s.disk == nil {
				return nil
			}
			return s.disk.Close()
		}
	}
}

func (s *Station) commit(changes map[string][]byte, entries ...Entry) (ok bool) {
	if s.disk == nil {
		return false
	}
	lines, err := logbook.Lines(entries)
	if err == nil {
		err = s.disk.Commit(changes, lines)
	}
	if err != nil {
		slog.Error("the station carries on without its disk", "error", errors.Join(err, s.disk.Close()))
		s.disk = nil
	}
	return err == nil
}
