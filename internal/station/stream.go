package station

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

const (
	// What one owner may ask of the station in a wall second. Each message
	// counts for at least leastMessageBytes.
	ownerBytesS       = 32 << 20
	leastMessageBytes = 4 << 10
	// maxOutbox is what may wait for an owner that doesn't read.
	maxOutbox = 256
)

var (
	errReplaced   = errors.New("the owner has a newer line")
	errSilent     = errors.New("the line fell silent")
	errClockMoved = errors.New("the station's clock was wrong; send everything again")
)

// An ownerStream is the stream between the station and one nation's leader.
type ownerStream struct {
	nation int
	outbox chan *wire.FromStation
	hangUp context.CancelCauseFunc
	inflow *wire.Inflow

	// These are guarded by the station's mu.
	heardAt     time.Time           // its last whole message
	away        bool                // it has been silent for so long that its owner counts as absent
	echoedAt    time.Time           // when its heartbeat was last answered
	restsUntil  time.Time           // no heartbeat is sent or expected before then; see rest.go
	restsBeside bool                // the station's own nation was present when that was agreed
	later       []*wire.FromStation // these go with the next message
	turnedDown  bool                // a message, which may have been too far ahead only by the station's own clock, or for a satellite that it had yet to hear of
}

// Attach serves one owner until its line fails or is replaced.
func (s *Station) Attach(stream wire.Station_AttachServer) error {
	caller, _ := wire.Caller(stream.Context())
	if caller.Role != wire.Replica {
		return status.Error(codes.PermissionDenied, "only a control node may attach to a station")
	}
	ctx, hangUp := context.WithCancelCause(stream.Context())
	defer hangUp(nil)
	l := &ownerStream{nation: caller.Nation, outbox: make(chan *wire.FromStation, maxOutbox), hangUp: hangUp, inflow: wire.CallerInflow(ctx), heardAt: time.Now()}

	s.mu.Lock()
	if old := s.lines[l.nation]; old != nil {
		old.hangUp(errReplaced)
	}
	s.lines[l.nation] = l
	s.noteReplacedKeys(l.nation)
	greeting := s.heartbeat()
	greeting.Holdings = s.planner.Holdings(l.nation)
	s.tell(l.nation, greeting)
	for nation := range s.lines {
		if nation != l.nation && l.nation == s.endpoint.Self().Nation { // the station may have been blank until now
			s.tell(nation, s.heartbeat())
		}
	}
	s.mu.Unlock()

	// Both may block in the stream, which only returning from here ends.
	go func() { hangUp(s.listen(ctx, l, stream)) }()
	go func() { hangUp(l.speak(ctx, stream)) }()
	<-ctx.Done()

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines[l.nation] == l {
		delete(s.lines, l.nation)
		s.clock.Dismiss(l.nation)
	}
	return status.Error(codes.Aborted, context.Cause(ctx).Error())
}

func (l *ownerStream) speak(ctx context.Context, stream wire.Station_AttachServer) error {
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

func (s *Station) listen(ctx context.Context, l *ownerStream, stream wire.Station_AttachServer) error {
	warned := false
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := s.limits[l.nation].WaitN(ctx, max(message.SizeVT(), message.GetPatch().RebuiltBytes(), leastMessageBytes)); err != nil {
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

func (s *Station) take(l *ownerStream, message *wire.ToStation) (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lines[l.nation] != l {
		return errReplaced
	}
	defer func() { l.turnedDown = l.turnedDown || errors.Is(err, ErrMalformed) }()
	l.heardAt, l.away, l.restsUntil = time.Now(), false, time.Time{}
	s.followFleet()
	now := s.clock.Now()
	switch about := message.About.(type) {
	case *wire.ToStation_Heartbeat:
		if s.noteReplacedKeys(l.nation) {
			l.hangUp(errKeyReplaced)
		}
		s.steer(l.nation, about.Heartbeat)
		if message.RestNumber != 0 || time.Since(l.echoedAt) > health.StationBeat/2 { // an answer at once shows the owner soonest that it is heard
			l.echoedAt = time.Now()
			s.answer(l, message)
		}
	case *wire.ToStation_Timetable:
		if l.nation != s.endpoint.Self().Nation {
			return fmt.Errorf("%w timetable: only a station's own nation schedules it", ErrMalformed)
		}
		defer s.wake.Ring()
		return s.planner.Timetable(now, about.Timetable)
	case *wire.ToStation_Booking:
		return s.booked(now, l, about.Booking, s.planner.Book(now, l.nation, about.Booking))
	case *wire.ToStation_Patch:
		return s.booked(now, l, about.Patch.GetBooking(), s.planner.Patch(now, l.nation, about.Patch))
	case *wire.ToStation_Reply:
		return s.reply(now, l.nation, about.Reply)
	}
	return nil
}

// booked acts on the planner's answer to a booking, and passes it on.
func (s *Station) booked(now int64, l *ownerStream, b *wire.Booking, err error) error {
	if errors.Is(err, wire.ErrLacksBase) {
		l.askForWhole(b)
	} else if err == nil && s.planner.Due(now, b) {
		s.wake.Ring()
	}
	return err
}

func (s *Station) reply(now int64, nation int, reply *wire.Reply) error {
	for key, p := range s.passes {
		if key.satellite != reply.Satellite {
			continue
		}
		err := s.planner.Reply(now, p.plan.Contact, nation, reply.Segment, reply.Shorter[:min(len(reply.Shorter), 2)]...)
		if err == nil {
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
	present := 0
	for nation := range s.lines {
		if s.present(nation) {
			present++
		}
	}
	quorum := present/2 + 1
	if !s.present(s.endpoint.Self().Nation) {
		quorum = max(quorum, 2)
	}
	before := s.clock.Now()
	if !s.clock.Hear(nation, mission*1000, quorum) {
		return
	}
	slog.Warn("the station has set its clock by the owners'", "by_s", s.clock.Now()-before)
	s.excuse()
	setBack := s.clock.Now() < before // it may have sealed or dropped contacts that are still to come
	if setBack {
		s.planner.SetBack(s.clock.Now())
		s.wake.Ring()
	}
	for _, l := range s.lines {
		if setBack || l.turnedDown {
			l.hangUp(errClockMoved)
		}
	}
}

// beat sends a heartbeat to each owner that has not just had one in answer, and ends lines that have long been silent. One timer
// serves them all, which saves wake-ups.
func (s *Station) beat(ctx context.Context) {
	ticks := time.NewTicker(health.StationBeat)
	defer ticks.Stop()
	for last := time.Now(); ; last = time.Now() {
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
		}
		s.mu.Lock()
		if time.Since(last) > health.StationBeat+health.PauseAfter { // the process was paused
			s.excuse()
		}
		for nation, l := range s.lines {
			if s.rests(l) {
				continue
			}
			silence := l.silence()
			if l.away = silence > health.DownAfter; silence > health.HangUpAfter {
				l.hangUp(errSilent)
			} else if time.Since(l.owedFrom(l.heardAt)) > health.DownAfter { // its heartbeats wait behind a booking, and will be old
				s.clock.Dismiss(nation)
			}
			if time.Since(l.echoedAt) > health.StationBeat {
				beat := s.heartbeat()
				beat.UnheardMs = silence.Milliseconds()
				s.tell(nation, beat)
			}
		}
		s.mu.Unlock()
	}
}

// present reports whether an owner has a line, and has been heard on it lately. It needs mu.
func (s *Station) present(nation int) bool { return s.lines[nation] != nil && !s.lines[nation].away }

// heartbeat needs mu.
func (s *Station) heartbeat() *wire.FromStation {
	now := s.clock.Now()
	beat := &wire.FromStation{About: &wire.FromStation_Heartbeat{Heartbeat: now}}
	if !s.present(s.endpoint.Self().Nation) {
		last := s.planner.LastStart(now)
		beat.Blank = last == 0
		if time.Since(s.opened) > comeBackWithin { // a refusal is final, and its nation may be about to call
			beat.LastStart = last
		}
	}
	return beat
}

// tell queues a message for an owner. It drops the message if the owner has no line or isn't
// reading, which is safe because satellites repeat their reports. It needs mu.
func (s *Station) tell(nation int, message *wire.FromStation) {
	l := s.lines[nation]
	if l == nil {
		return
	}
	l.wake()
	for _, message := range append(l.later, message) {
		select {
		case l.outbox <- message:
		default:
		}
	}
	l.later = nil
}

// tellLater is tell, for news that can wait for the next heartbeat and share its packet. It needs mu.
func (s *Station) tellLater(nation int, message *wire.FromStation) {
	if l := s.lines[nation]; l != nil {
		l.later = append(l.later, message)
	}
}
