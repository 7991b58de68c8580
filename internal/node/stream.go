package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"accord.example/boreal/internal/node/offsite"
	"accord.example/boreal/internal/node/peers"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	redialAfter = 100 * time.Millisecond
	// messagesPerSecond is far above what a station has to say to one owner.
	messagesPerSecond = 500
	// waitingBytes bounds the reports of one station that have yet to be taken in.
	waitingBytes = 2 * wire.MaxAnswerBytes
)

// A stationStream is the leader's stream to one station.
type stationStream struct {
	node     *Node
	stations *stations
	station  int
	awake    clock.Bell
	due      clock.Bell // rings for each heartbeat
	overdue  clock.Bell // rings at each of the detector's ticks while the station is not Up
	replies  chan *wire.Reply
	reports  chan arrival
	room     *semaphore.Weighted // in bytes, for reports
	replans  uint64              // the ledger's OwnReplans at the last heartbeat

	// These are guarded by the mu of stations.
	news  stationNews
	beats streamBeat

	streamBookings
}

// stationNews is what a station last said.
type stationNews struct {
	at     time.Time
	inflow *wire.Inflow // of the stream that said it, while that lasts
	// These are as in its last heartbeat.
	unheard   time.Duration
	blank     bool
	lastStart int64
	blankFrom time.Time
}

func newLine(s *stations, station int) *stationStream {
	return &stationStream{
		node: s.node, stations: s, station: station, awake: clock.NewBell(), due: clock.NewBell(), overdue: clock.NewBell(), streamBookings: newStreamBookings(),
		replies: make(chan *wire.Reply, 64), reports: make(chan arrival, 64), room: semaphore.NewWeighted(waitingBytes),
	}
}

func (ln *stationStream) hear(message *wire.FromStation, inflow *wire.Inflow) {
	s := ln.stations
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, beat := message.About.(*wire.FromStation_Heartbeat); beat {
		if !ln.news.blank {
			ln.news.blankFrom = time.Now()
		}
		ln.news.blank, ln.news.lastStart = message.Blank, message.LastStart
		ln.news.unheard = min(time.Duration(message.UnheardMs)*time.Millisecond, health.HangUpAfter)
	}
	ln.news.at, ln.news.inflow = time.Now(), inflow
	ln.beats.hear(message)
	s.detector.Heard(s.now(), ln.station, ln.news.unheard)
}

func (ln *stationStream) up() bool {
	s := ln.stations
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.detector.State(s.now(), ln.station) == health.Up
}

func (ln *stationStream) expect() {
	s := ln.stations
	s.mu.Lock()
	defer s.mu.Unlock()
	s.detector.Expect(s.now(), ln.station)
}

// run keeps the line open until ctx ends. A connection that has fallen silent is left only for one that
// works, since what it holds may yet arrive.
func (ln *stationStream) run(ctx context.Context) {
	n := ln.node
	defer n.peers.Stations.Use(ln.station)()
	conn, err := n.peers.Stations.Conn(ln.station)
	if err != nil {
		n.log.Error("a station cannot be called", "station", ln.station, "error", err)
		return
	}
	var downlinking sync.WaitGroup
	defer downlinking.Wait()
	downlinking.Go(func() { ln.downlink(ctx) })
	defer n.lineConns.Delete(ln.station)
	for conn != nil {
		n.lineConns.Store(ln.station, conn)
		attached, detach := context.WithCancel(ctx)
		var attaching sync.WaitGroup
		attaching.Go(func() {
			clock.Every(attached, redialAfter, func() {
				err := ln.attach(attached, conn)
				n.log.Debug("the line to a station ended", "station", ln.station, "error", err)
			})
		})
		better := ln.awaitBetter(ctx, conn)
		detach()
		attaching.Wait()
		n.peers.Stations.Switch(ln.station, conn, better)
		conn = better
	}
}

// awaitBetter looks for another connection whenever the station is not Up. It returns one, or nil once ctx has ended.
// From a detour it also goes back to this replica's own link, though not so soon that a bad link could make it flap.
func (ln *stationStream) awaitBetter(ctx context.Context, conn *peers.StationConn) (better *peers.StationConn) {
	var own *peers.StationConn
	if conn.Detour {
		own, _ = ln.node.peers.DialStation(ln.station)
		ln.node.metrics.stationDetours.Inc()
		defer ln.node.metrics.stationDetours.Dec()
	}
	defer func() {
		if own != nil && own != better {
			own.Close()
		}
	}()
	began := time.Now()
	for wait := 2 * health.StationBeat; better == nil && clock.Pause(ctx, wait); wait = clock.UntilBeat(health.TickEvery, 0) {
		if own != nil && time.Since(began) > health.HangUpAfter {
			if own.Connect(); own.GetState() == connectivity.Ready {
				return own
			}
		}
		if own == nil {
			select {
			case <-ln.overdue:
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil || ln.up() || conn.Greeting() {
			continue
		}
		silent, stop := context.WithCancel(ctx)
		var answered atomic.Bool
		go clock.Every(silent, health.TickEvery, func() {
			if ln.up() {
				stop()
			} else if answered.Load() {
				ln.expect()
			}
		})
		better = ln.node.peers.FindStation(silent, ln.station, func() { answered.Store(true); ln.expect() })
		stop()
	}
	return better
}

// attach runs one stream until it breaks.
func (ln *stationStream) attach(ctx context.Context, conn *peers.StationConn) error {
	both, ctx := errgroup.WithContext(ctx)
	stream, err := wire.NewStationClient(conn).Attach(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	ctx = stream.Context() // which also keeps gRPC from moving the stream to a new connection unseen
	hold, timetables, safe := ln.node.machine.gate.Hold(), &mailbox[*wire.ToStation]{bell: ln.awake}, make(chan []*wire.ToStation)
	defer ln.detached()
	both.Go(func() error { return ln.release(ctx, hold, timetables, safe) })
	both.Go(func() error { return ln.send(ctx, stream, timetables, safe) })
	both.Go(func() error { return ln.receive(ctx, stream, &conn.Inflow) })
	return both.Wait()
}

func (ln *stationStream) detached() {
	ln.closeStream()
	ln.stations.mu.Lock()
	defer ln.stations.mu.Unlock()
	ln.news.inflow = nil // the next bytes may be only a handshake
	ln.beats.asking, ln.beats.resting = false, false
}

// release passes timetables, bookings and replies on once they are safe. If the ledger halts first, it ends the stream.
func (ln *stationStream) release(ctx context.Context, hold offsite.Hold, timetables *mailbox[*wire.ToStation], safe chan<- []*wire.ToStation) error {
	for {
		var held []*wire.ToStation
		select {
		case <-ln.awake:
		case <-ctx.Done():
			return nil
		}
		for range len(ln.replies) {
			held = append(held, &wire.ToStation{About: &wire.ToStation_Reply{Reply: <-ln.replies}})
		}
		if held = slices.Concat(held, timetables.take(), ln.bookings()); len(held) == 0 {
			continue
		}
		if err := hold.Await(ctx); err != nil {
			return err
		}
		select {
		case safe <- held:
		case <-ctx.Done():
		}
	}
}

func (ln *stationStream) send(ctx context.Context, stream wire.Station_AttachClient, timetables *mailbox[*wire.ToStation], safe <-chan []*wire.ToStation) error {
	sent := timetablesSent{}
	beat := func() []*wire.ToStation {
		outgoing := ln.beat(sent)
		for _, timetable := range outgoing[1:] {
			timetables.put(timetable)
		}
		return outgoing[:1]
	}
	for outgoing := beat(); ; {
		for _, message := range outgoing {
			ln.sending(message)
			if err := stream.Send(ln.shorten(message)); err != nil {
				return err
			}
		}
		select {
		case <-ln.due:
			outgoing = beat()
		case outgoing = <-safe:
		case <-ctx.Done():
			return nil
		}
	}
}

// timetablesSent has the hours, of those that are near, whose timetables one stream has had. After
// the time is set back, an earlier hour may be planned after a later one.
type timetablesSent map[int64]bool

// beat returns a heartbeat. For one of the nation's own stations it adds that station's part of the
// timetables, those that have yet to be sent. It is told as much as partners are, since they count on it while we are down.
func (ln *stationStream) beat(sent timetablesSent) (outgoing []*wire.ToStation) {
	n := ln.node
	now, _ := n.GuessNow()
	ln.forgetBookings(now)
	outgoing = append(outgoing, &wire.ToStation{About: &wire.ToStation_Heartbeat{Heartbeat: now}})
	first, last := now/escrow.HourS-1, now/escrow.HourS+ledger.ScheduleHours
	if replans := n.machine.ownReplans.Load(); replans != ln.replans {
		ln.replans = replans
		clear(sent)
	}
	maps.DeleteFunc(sent, func(hour int64, _ bool) bool { return hour < first || hour > last })
	if n.charter.Station(ln.station).Nation != n.Nation() || int64(len(sent)) > last-first {
		return outgoing
	}
	n.machine.view(func(r store.Reader) {
		for hour := first; hour <= last; hour++ {
			if sent[hour] {
				continue
			}
			if timetable := flight.Flown(r, n.Nation(), hour); timetable != nil {
				timetable.Contacts = slices.DeleteFunc(timetable.Contacts, func(c *msg.Contact) bool { return int(c.Station) != ln.station })
				outgoing = append(outgoing, &wire.ToStation{About: &wire.ToStation_Timetable{Timetable: timetable}})
				sent[hour] = true
			}
		}
	})
	return outgoing
}

func (ln *stationStream) receive(ctx context.Context, stream wire.Station_AttachClient, inflow *wire.Inflow) error {
	limiter := rate.NewLimiter(messagesPerSecond, messagesPerSecond)
	for first := true; limiter.Wait(ctx) == nil; first = false {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if ln.hear(message, inflow); first {
			ln.openStream(message.Holdings)
		}
		switch about := message.About.(type) {
		case *wire.FromStation_Heartbeat:
			ln.hearClock(about.Heartbeat)
		case *wire.FromStation_Plan:
			ln.takePlan(about.Plan)
		case *wire.FromStation_Lacks:
			ln.bookAgain(about.Lacks)
		case *wire.FromStation_Passed:
			ln.stations.passes.add(ln.station, about.Passed)
		case *wire.FromStation_Downlinked:
			ln.queue(about.Downlinked)
		}
	}
	return nil
}
