package station

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/wire"
)

const (
	// What one owner may ask of the station in a wall second. Each message
	// counts for at least minMessageBytes.
	ownerBytesS     = 32 << 20
	minMessageBytes = 4 << 10
	// maxOutbox is what may wait for an owner that doesn't read.
	maxOutbox = 256
)

var (
	errReplaced   = errors.New("the owner has a newer stream")
	errSilent     = errors.New("the stream fell silent")
	errClockMoved = errors.New("the station's clock was wrong; send everything again")
)

// An ownerStream is the stream between the station and one nation's leader.
type ownerStream struct {
	nation  int
	limit   *rate.Limiter
	outbox  chan *wire.FromStation
	hangUp  context.CancelCauseFunc
	heardAt time.Time // guarded by the station's mu
}

// Attach serves one owner until its stream fails or is replaced.
func (s *Station) Attach(stream wire.Station_AttachServer) error {
	caller, _ := wire.Caller(stream.Context())
	ctx, hangUp := context.WithCancelCause(stream.Context())
	defer hangUp(nil)
	l := &ownerStream{nation: caller.Nation, outbox: make(chan *wire.FromStation, maxOutbox), hangUp: hangUp, heardAt: time.Now()}

	s.mu.Lock()
	s.followCharter() // the caller's nation may be new
	l.limit = s.limits[l.nation]
	if old := s.streams[l.nation]; old != nil {
		old.hangUp(errReplaced)
	}
	s.streams[l.nation] = l
	s.send(l.nation, s.heartbeat())
	if l.nation == s.endpoint.Self().Nation {
		s.send(l.nation, &wire.FromStation{About: &wire.FromStation_Expected{Expected: &wire.Expected{Contacts: s.planner.Expected()}}})
	}
	s.mu.Unlock()

	// Both may block in the stream, which only returning from here ends.
	go func() { hangUp(s.receiveAll(ctx, l, stream)) }()
	go func() { hangUp(l.sendAll(ctx, stream)) }()
	<-ctx.Done()

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams[l.nation] == l {
		delete(s.streams, l.nation)
		s.clock.ForgetWitness(l.nation)
	}
	return status.Error(codes.Aborted, context.Cause(ctx).Error())
}

func (l *ownerStream) sendAll(ctx context.Context, stream wire.Station_AttachServer) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case message := <-l.outbox:
			if err := stream.Send(message); err != nil {
				return err
			}
		}
	}
}

func (s *Station) receiveAll(ctx context.Context, l *ownerStream, stream wire.Station_AttachServer) error {
	warned := false
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := l.limit.WaitN(ctx, max(message.SizeVT(), minMessageBytes)); err != nil {
			return err
		}
		// One bad message mustn't cost the owner the good ones behind it, and
		// being too late is an everyday thing.
		err = s.take(l, message)
		if !warned && (errors.Is(err, ErrMalformed) || errors.Is(err, ErrNoRoom)) {
			slog.Warn("the station turned an owner's message down", "nation", l.nation, "error", err)
			warned = true
		}
	}
}

func (s *Station) take(l *ownerStream, message *wire.ToStation) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.streams[l.nation] != l {
		return errReplaced
	}
	l.heardAt = time.Now()
	now := s.clock.Now()
	switch about := message.About.(type) {
	case *wire.ToStation_Heartbeat:
		if l.nation == s.endpoint.Self().Nation {
			s.ownHeardAt.Store(new(l.heardAt))
		}
		s.steer(l.nation, about.Heartbeat)
	case *wire.ToStation_Timetable:
		if l.nation != s.endpoint.Self().Nation {
			return fmt.Errorf("%w timetable: only a station's own nation schedules it", ErrMalformed)
		}
		defer s.wake.Ring()
		return s.planner.Timetable(now, about.Timetable)
	case *wire.ToStation_Booking:
		if about.Booking.ContactStart <= now+s.config.Charter.CutoffS {
			defer s.wake.Ring()
		}
		return s.planner.Book(now, l.nation, about.Booking)
	case *wire.ToStation_Reply:
		return s.reply(now, l.nation, about.Reply)
	}
	return nil
}

func (s *Station) reply(now int64, nation int, reply *wire.Reply) error {
	for key, p := range s.passes {
		if key.satellite != reply.Satellite {
			continue
		}
		err := s.planner.Reply(now, p.plan.Contact, nation, reply.Segment)
		if err == nil {
			p.replies = append(p.replies, reply.Segment.Bare())
			p.more.Ring()
		}
		if !errors.Is(err, ErrNoContact) {
			return err
		}
	}
	return ErrNoContact
}

// steer takes an owner's heartbeat as a witness to the time. A majority of the attached owners
// can correct the station's clock. If only one is attached, it can do so only if it is the
// station's own nation.
func (s *Station) steer(nation int, mission int64) {
	quorum := len(s.streams)/2 + 1
	if s.streams[s.endpoint.Self().Nation] == nil {
		quorum = max(quorum, 2)
	}
	before := s.clock.Now()
	if !s.clock.Hear(nation, mission*1000, quorum) {
		return
	}
	slog.Warn("the station has set its clock by the owners'", "by_s", s.clock.Now()-before)
	s.allowLateBookings()
	if s.clock.Now() < before { // it may have sealed or dropped contacts that are still to come
		s.wake.Ring()
		for _, l := range s.streams {
			l.hangUp(errClockMoved)
		}
	}
}

// sendHeartbeats sends every stream its heartbeat, and ends the streams that have fallen silent. One
// timer serves them all, which saves wake-ups.
func (s *Station) sendHeartbeats(ctx context.Context) {
	for last := time.Now(); clock.Pause(ctx, wire.UntilStationHeartbeat(s.config.Station)); last = time.Now() {
		s.mu.Lock()
		if time.Since(last) > 2*wire.StationHeartbeatEvery { // the process was paused
			s.allowLateBookings()
		}
		for nation, l := range s.streams {
			if time.Since(l.heardAt) > silenceTimeout {
				l.hangUp(errSilent)
			}
			s.send(nation, s.heartbeat())
		}
		s.mu.Unlock()
	}
}

func (s *Station) heartbeat() *wire.FromStation {
	return &wire.FromStation{About: &wire.FromStation_Heartbeat{Heartbeat: s.clock.Now()}}
}

// send queues a message for an owner. It drops the message if the owner has no stream or isn't reading,
// which is safe because satellites repeat their reports. It needs mu.
func (s *Station) send(nation int, message *wire.FromStation) {
	if l := s.streams[nation]; l != nil {
		select {
		case l.outbox <- message:
		default:
		}
	}
}
