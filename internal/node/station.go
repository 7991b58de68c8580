package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
)

const (
	// After hangUpAfter without a message from a station, its stream is closed and opened again.
	hangUpAfter = 2500 * time.Millisecond
	redialAfter = 100 * time.Millisecond
	// messagesPerSecond is far above what a station has to say to one owner.
	messagesPerSecond = 500
	// reportBytes bounds one station's reports that wait to be checked and committed.
	reportBytes = 4 << 20
)

// A stationStream is the leader's stream to one station.
type stationStream struct {
	loop    *leaderLoop
	station int
	awake   clock.Bell
	replies chan *wire.Reply
	reports chan *wire.Downlinked
	// queuedBytes is the size of what is in reports.
	queuedBytes atomic.Int64

	mu         sync.Mutex
	lastHeard  time.Time
	timetables []*wire.ToStation
	unsent     map[bookingKey]*wire.Booking
}

type bookingKey struct {
	satellite int
	start     int64
}

func newStationStream(o *leaderLoop, station int) *stationStream {
	return &stationStream{
		loop: o, station: station, awake: clock.NewBell(), unsent: map[bookingKey]*wire.Booking{},
		replies: make(chan *wire.Reply, 64), reports: make(chan *wire.Downlinked, 64),
	}
}

func (s *stationStream) silence() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.lastHeard)
}

// enqueue queues a booking, a timetable or a reply for the stream to send. It never blocks.
func (s *stationStream) enqueue(p control.StationMessage) {
	if r := p.Reply; r != nil {
		select {
		case s.replies <- &wire.Reply{Satellite: int32(r.Satellite), Segment: r.Segment}:
		default:
		}
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := p.Booking; b != nil {
		s.unsent[bookingKey{b.Satellite, b.ContactStart}] = &wire.Booking{
			Satellite: int32(b.Satellite), ContactStart: b.ContactStart, Version: b.Version, Segment: b.Segment, Larger: b.Larger,
		}
	} else {
		s.timetables = append(s.timetables, &wire.ToStation{About: &wire.ToStation_Timetable{Timetable: p.Timetable}})
	}
	s.awake.Ring()
}

func (s *stationStream) run(ctx context.Context) {
	n := s.loop.node
	conn, err := n.endpoint.Dial(wire.Identity{Role: wire.Station, Index: s.station})
	if err != nil {
		n.log.Error("a station cannot be called", "station", s.station, "error", err)
		return
	}
	defer conn.Close()
	var downlinking sync.WaitGroup
	defer downlinking.Wait()
	downlinking.Go(func() { s.commitReports(ctx) })
	clock.Every(ctx, redialAfter, func() {
		if n.machine.dormant.Load() {
			return
		}
		err := s.attach(ctx, wire.NewStationClient(conn))
		n.log.Debug("the stream to a station ended", "station", s.station, "error", err)
	})
}

var (
	errSilent = errors.New("the station has gone silent")
	// A station keeps one stream for each nation. A dormant ledger must not take that from the one in
	// use.
	errDormant = errors.New("the ledger is dormant")
)

// attach runs one stream until it breaks.
func (s *stationStream) attach(ctx context.Context, station wire.StationClient) error {
	both, ctx := errgroup.WithContext(ctx)
	stream, err := station.Attach(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	s.takeUnsent() // drops what was meant for the last stream
	s.loop.leader.Attached(s.station)
	defer s.loop.leader.Detached(s.station)
	both.Go(func() error { return s.send(ctx, stream) })
	both.Go(func() error { return s.receive(ctx, stream) })
	both.Go(func() error {
		for wait := hangUpAfter; wait > 0; wait = hangUpAfter - s.silence() {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				return nil
			}
			if s.loop.node.machine.dormant.Load() {
				return errDormant
			}
		}
		return errSilent
	})
	return both.Wait()
}

func (s *stationStream) send(ctx context.Context, stream wire.Station_AttachClient) error {
	heartbeat := time.NewTimer(wire.UntilStationHeartbeat(s.station))
	defer heartbeat.Stop()
	for outgoing := s.heartbeat(); ; {
		for _, message := range outgoing {
			if err := stream.Send(message); err != nil {
				return err
			}
		}
		select {
		case <-heartbeat.C:
			heartbeat.Reset(wire.UntilStationHeartbeat(s.station))
			outgoing = s.heartbeat()
		case <-s.awake:
			outgoing = s.takeUnsent()
		case reply := <-s.replies:
			outgoing = []*wire.ToStation{{About: &wire.ToStation_Reply{Reply: reply}}}
		case <-ctx.Done():
			return nil
		}
	}
}

// takeUnsent takes what waits to be sent: timetables, and then bookings with the nearest cutoff first.
func (s *stationStream) takeUnsent() (outgoing []*wire.ToStation) {
	s.mu.Lock()
	defer s.mu.Unlock()
	outgoing, s.timetables = s.timetables, nil
	for _, b := range slices.SortedFunc(maps.Values(s.unsent), func(a, b *wire.Booking) int { return int(a.ContactStart - b.ContactStart) }) {
		outgoing = append(outgoing, &wire.ToStation{About: &wire.ToStation_Booking{Booking: b}})
	}
	clear(s.unsent)
	return outgoing
}

func (s *stationStream) heartbeat() []*wire.ToStation {
	return []*wire.ToStation{{About: &wire.ToStation_Heartbeat{Heartbeat: s.loop.node.Now()}}}
}

func (s *stationStream) receive(ctx context.Context, stream wire.Station_AttachClient) error {
	limiter := rate.NewLimiter(messagesPerSecond, messagesPerSecond)
	for limiter.Wait(ctx) == nil {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		s.mu.Lock()
		s.lastHeard = time.Now()
		s.mu.Unlock()
		s.loop.leader.Heard(s.loop.now(), s.station)
		switch about := message.About.(type) {
		case *wire.FromStation_Plan:
			s.takePlan(about.Plan)
		case *wire.FromStation_Expected:
			s.loop.leader.Expects(s.station, about.Expected.GetContacts())
		case *wire.FromStation_Downlinked:
			s.queueReport(about.Downlinked)
		}
	}
	return nil
}

// takePlan notes how the nation's segment fared at a cutoff.
func (s *stationStream) takePlan(plan *wire.Plan) {
	n := s.loop.node
	sealing := &ledger.Sealing{Station: int32(s.station), Satellite: plan.Satellite, Start: plan.ContactStart, Nations: plan.Nations}
	if slackS, counts := s.loop.leader.Sealed(sealing); counts {
		n.metrics.planned(slices.Contains(plan.Nations, int32(n.Nation())), slackS)
	}
}
