package satellite

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/truth"
)

const (
	// leastFrameBytes is what even an empty segment costs, so that a flood of
	// them is held to the bit rate too.
	leastFrameBytes = 128
	// margin is for a station whose clock is a little ahead, and for the last
	// reports to land before the station hangs up.
	margin       = 500 * time.Millisecond
	leastMarginS = 5
	// waitingSegments bounds the segments of one link whose answers wait for the disk.
	waitingSegments = 32
)

var errSignOff = errors.New("the contact is about to end")

// A link is one station's radio link. Each station has one at a time.
type link struct {
	station int
	stream  wire.Satellite_PassServer
	sending sync.Mutex
	uplinks chan *wire.Uplink // closed if the stream fails
	hangUp  context.CancelFunc
	// confirms says that the station will confirm what it has received. One of an earlier release doesn't.
	confirms bool
}

// Pass serves a station for one contact.
func (s *Satellite) Pass(stream wire.Satellite_PassServer) error {
	caller, _ := wire.Caller(stream.Context())
	if caller.Role != wire.Station {
		return status.Error(codes.PermissionDenied, "a satellite speaks only to stations")
	}
	ctx, hangUp := context.WithCancel(stream.Context())
	defer hangUp()
	l := &link{station: caller.Index, stream: stream, uplinks: make(chan *wire.Uplink), hangUp: hangUp}
	defer s.register(caller.Index, l)()

	// Both may block in the stream, which only returning from here ends.
	served := make(chan error, 1)
	go l.listen(ctx)
	go func() { served <- s.serve(ctx, caller, l) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
		return status.Error(codes.Aborted, "the station hung up, or has a newer link")
	}
}

func (s *Satellite) serve(ctx context.Context, caller wire.Identity, l *link) error {
	// The station reads its clock only after it has our header. So the time from sending the
	// header until the answer comes bounds how old that reading is.
	asked := time.Now()
	if err := l.stream.SendHeader(nil); err != nil {
		return err
	}
	first, ok := <-l.uplinks
	fresh := time.Since(asked) < margin/2
	if !ok {
		return status.Error(codes.Aborted, "the link ended before it named a contact")
	}
	l.confirms = first.Confirms
	contact, err := s.inView(caller.Index, first.GetContact())
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	// The station is a witness to the time. All of one nation's stations count as one witness.
	if fresh && s.clock.Hear(caller.Nation, first.MissionMs, s.config.Charter.Majority()) {
		slog.Warn("the satellite has set its clock by the stations'", "satellite", s.config.Satellite)
		s.apply((*onboard.Computer).Advance) // or the next window would be awaited by a clock that the owners held back
	}
	marginS := max(leastMarginS, s.clock.Seconds(margin))
	switch now, claimed := s.clock.Now(), first.GetContact(); {
	case now < claimed.Start-marginS || now >= claimed.End:
		return status.Errorf(codes.FailedPrecondition, "the contact is from %d to %d, and it is %d on board", claimed.Start, claimed.End, now)
	case now < contact.Start-marginS || now >= contact.End:
		return status.Errorf(codes.InvalidArgument, "station %d sees this satellite only from %d to %d, and it is %d on board", caller.Index, contact.Start, contact.End, now)
	}
	if !s.clock.SleepUntil(ctx, contact.Start*1000, nil) {
		return ctx.Err()
	}
	if l.confirms {
		go func() { // a station that wakes after the contact must confirm nothing
			if s.clock.SleepUntil(ctx, (contact.End+marginS)*1000, nil) {
				l.hangUp()
			}
		}()
	}
	if err := s.talk(ctx, l, contact.End-min(marginS, charter.SignOffS(contact.End-contact.Start))); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

func (s *Satellite) register(station int, l *link) (unregister func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.links[station]; old != nil {
		old.hangUp()
	}
	s.links[station] = l
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.links[station] == l {
			delete(s.links, station)
		}
	}
}

func (l *link) listen(ctx context.Context) {
	defer close(l.uplinks)
	for {
		uplink, err := l.stream.Recv()
		if err != nil {
			return
		}
		select {
		case l.uplinks <- uplink:
		case <-ctx.Done():
			return
		}
	}
}

// inView stands in for physics, and cuts a contact down to the true pass. No station can reach a
// satellite that is below its horizon, whatever it claims.
func (s *Satellite) inView(station int, contact *msg.Contact) (*msg.Contact, error) {
	const lastStart = 1 << 38 // far from overflow
	if contact == nil || int(contact.Station) != station || int(contact.Satellite) != s.config.Satellite ||
		contact.Start < 0 || contact.Start > lastStart || contact.End <= contact.Start {
		return nil, errors.New("a link must begin with a contact between this station and this satellite")
	}
	if start, end := truth.Audible(s.flight(contact.Start), s.endpoint.Charter().Station(station), contact.Start, contact.End); start < end {
		return &msg.Contact{Start: start, End: end}, nil
	}
	return nil, fmt.Errorf("station %d can't see this satellite from %d to %d", station, contact.Start, contact.End)
}

// talk takes segments and answers them until it is time to sign off. A slow disk delays only the answers.
func (s *Satellite) talk(ctx context.Context, l *link, signOff int64) error {
	opened := s.clock.NowMilli()
	if err := l.stream.Send(new(wire.Downlink)); err != nil {
		return err
	}
	open, closeLink := context.WithCancelCause(ctx)
	defer closeLink(nil)
	go func() {
		s.clock.SleepUntil(open, signOff*1000, nil)
		closeLink(errSignOff)
	}()
	answers, sent := make(chan answer, waitingSegments), make(chan error)
	go func() {
		var err error
		for a := range answers {
			if err = cmp.Or(err, l.send(ctx, a)); err != nil {
				closeLink(err)
			}
		}
		sent <- err
	}()

	answers <- s.hail()
	err := s.receive(open, l, opened, answers)
	if err == nil && context.Cause(open) == errSignOff && l.confirmed() && ctx.Err() == nil {
		answers <- s.apply(func(c *onboard.Computer, m onboard.Moment) onboard.Output {
			return c.SignOff(m, l.station, signOff-opened/1000)
		})
	}
	close(answers)
	return cmp.Or(<-sent, ctx.Err(), err)
}

// confirmed asks the station whether it has had all that was sent. A link to one that is paused or cut off
// doesn't break, and the recorder would give up data that nobody has.
func (l *link) confirmed() bool {
	if !l.confirms {
		return true
	}
	if l.transmit(&wire.Downlink{Confirm: true}) != nil {
		return false
	}
	for uplink := range l.uplinks {
		if uplink.GetConfirmation() {
			return true
		}
	}
	return false
}

func (l *link) transmit(down *wire.Downlink) error {
	l.sending.Lock()
	defer l.sending.Unlock()
	return l.stream.Send(down)
}

// receive loads each segment when its last bit would have come, until the link closes.
func (s *Satellite) receive(open context.Context, l *link, openedMs int64, answers chan<- answer) error {
	for bits := int64(0); open.Err() == nil; {
		select {
		case <-open.Done():
		case uplink, ok := <-l.uplinks:
			if !ok {
				return errors.New("the station hung up")
			}
			if s.backedUp() {
				return errors.New("the satellite's disk is too far behind")
			}
			segment := uplink.GetSegment()
			bits += 8 * int64(max(segment.WireBytes(), leastFrameBytes))
			if s.clock.SleepUntil(open, openedMs+bits*1000/s.config.Charter.UplinkBitS, nil) {
				answers <- s.apply(load(segment))
			}
		}
	}
	return nil
}

func load(segment *msg.Signed) event {
	return func(c *onboard.Computer, m onboard.Moment) onboard.Output { return c.Receive(m, segment) }
}

func (l *link) send(ctx context.Context, a answer) error {
	reports, err := a.await(ctx)
	if err != nil {
		return err
	}
	for _, report := range reports {
		if err := l.transmit(&wire.Downlink{Nation: int32(report.Nation), Report: report.Signed}); err != nil {
			return err
		}
	}
	return nil
}
