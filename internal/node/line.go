package node

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	heartbeatEvery = 500 * time.Millisecond
	// No order is granted on the strength of a station that has been silent for
	// unreachableAfter. After hangUpAfter we call it anew.
	unreachableAfter = 1200 * time.Millisecond
	hangUpAfter      = 2500 * time.Millisecond
	redialAfter      = 100 * time.Millisecond
	// messagesPerSecond is far above what a station has to say to one owner.
	messagesPerSecond = 500
	// waitingBytes bounds the reports of one station that have yet to be taken in.
	waitingBytes = 2 * wire.MaxAnswerBytes
)

// A line is the leader's stream to one station.
type line struct {
	courier *courier
	station int
	awake   clock.Bell
	replies chan *wire.Reply
	reports chan arrival
	room    *semaphore.Weighted // in bytes, for reports
	inflow  wire.Inflow

	ticksLeft  int           // only reachable uses it
	excused    time.Duration // how much of its silence does not count; only doubt uses it
	lostBefore bool          // this term began

	mu        sync.Mutex
	lastHeard time.Time
	answered  bool                  // on the present stream; until then, bytes may be only a handshake
	blankFrom *time.Time            // when it was last heard before it said that it flies nothing; nil if it does fly
	lastStart int64                 // as in its last heartbeat
	booked    map[bookingKey]booked // on the present stream; nil while there is none
	unsent    map[bookingKey]*wire.Booking
}

type bookingKey struct {
	satellite int
	start     int64
}

type booked struct {
	revision  uint64
	refreshAt time.Time
	end       int64
	slackS    int64 // from sending it until the cutoff
}

func newLine(c *courier, station int) *line {
	return &line{
		courier: c, station: station, awake: clock.NewBell(),
		replies: make(chan *wire.Reply, 64), reports: make(chan arrival, 64), room: semaphore.NewWeighted(waitingBytes),
	}
}

func (ln *line) silence() time.Duration {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	return time.Since(ln.heardAt())
}

// heardAt counts a report that is still on its way. It needs mu.
func (ln *line) heardAt() time.Time {
	if !ln.answered {
		return ln.lastHeard
	}
	return ln.inflow.HeardAt(ln.lastHeard)
}

// absence is how long the station has been of no use: silent, or without a contact to fly, as after the loss of its disk.
func (ln *line) absence() time.Duration {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	return time.Since(*cmp.Or(ln.blankFrom, new(ln.heardAt())))
}

func (ln *line) hear(message *wire.FromStation) {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	if !message.Blank {
		ln.blankFrom = nil
	} else if ln.blankFrom == nil {
		ln.blankFrom = new(ln.lastHeard)
	}
	if _, beat := message.About.(*wire.FromStation_Heartbeat); beat {
		ln.lastStart = message.LastStart
	}
	ln.lastHeard, ln.answered = time.Now(), true
}

// fliesTo is the start of the last contact that the station will fly, or 0 if it has named none.
func (ln *line) fliesTo() int64 {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	return ln.lastStart
}

// reachable reports whether orders may count on the station, and must be called once a tick. If the
// leader itself has stalled, the silence may be its own fault. A station that was reachable before
// the stall then gets some ticks in which to be heard again.
func (ln *line) reachable(stalled bool) bool {
	switch {
	case ln.absence() < unreachableAfter:
		ln.ticksLeft = int(hearAgainWithin / tickInterval)
	case stalled:
		ln.ticksLeft = max(ln.ticksLeft-1, 0)
	default:
		ln.ticksLeft = 0
	}
	return ln.ticksLeft > 0
}

// lacks reports whether the station has yet to be sent a revision of the segment for a contact, and
// whether to send it now. A changed segment waits for its refresh time, unless the cutoff, which is
// leftS away, is close. After the cutoff it is sent only on a new stream, in case the station has
// lost its plan.
func (ln *line) lacks(satellite int, c ledger.Contact, revision uint64, leftS, noticeS int64) (lacks, due bool) {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	was, ever := ln.booked[bookingKey{satellite, c.Start}]
	if !ever {
		return true, ln.booked != nil
	}
	lacks = was.revision != revision && leftS >= 0
	return lacks, lacks && (leftS <= 2*noticeS || time.Now().After(was.refreshAt))
}

// behind reports whether the station has been sent a segment for a contact, but only one from before a revision.
func (ln *line) behind(satellite int, c ledger.Contact, revision uint64) bool {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	was, ever := ln.booked[bookingKey{satellite, c.Start}]
	return ever && was.revision < revision
}

func bookingBytes(b *wire.Booking) int { return len(b.Segment.Body) + len(b.Larger.GetBody()) }

func (ln *line) book(b *wire.Booking, c ledger.Contact, revision uint64) {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	if ln.booked == nil {
		return
	}
	n, key := ln.courier.node, bookingKey{int(b.Satellite), c.Start}
	rest := time.Duration(bookingBytes(b)) * time.Second / refreshBytesPerSecond
	ln.booked[key] = booked{revision: revision, refreshAt: time.Now().Add(rest), end: c.End, slackS: c.Start - n.charter.CutoffS - n.Now()}
	ln.unsent[key] = b
	ln.awake.Ring()
}

func (ln *line) run(ctx context.Context) {
	n := ln.courier.node
	station := wire.Identity{Role: wire.Station, Index: ln.station}
	conn, err := n.endpoint.DialOver(n.endpoint.Path(station), station, &ln.inflow)
	if err != nil {
		n.log.Error("a station cannot be called", "station", ln.station, "error", err)
		return
	}
	defer conn.Close()
	var downlinking sync.WaitGroup
	defer downlinking.Wait()
	downlinking.Go(func() { ln.downlink(ctx) })
	clock.Every(ctx, redialAfter, func() {
		err := ln.attach(ctx, wire.NewStationClient(conn))
		n.log.Debug("the line to a station ended", "station", ln.station, "error", err)
	})
}

var errSilent = errors.New("the station has gone silent")

// attach runs one stream until it breaks.
func (ln *line) attach(ctx context.Context, station wire.StationClient) error {
	both, ctx := errgroup.WithContext(ctx)
	stream, err := station.Attach(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	ln.reset(map[bookingKey]booked{})
	defer ln.reset(nil)
	both.Go(func() error { return ln.send(ctx, stream) })
	both.Go(func() error { return ln.receive(ctx, stream) })
	both.Go(func() error {
		for wait := hangUpAfter; wait > 0; wait = hangUpAfter - ln.silence() {
			select {
			case <-time.After(wait):
			case <-ctx.Done():
				return nil
			}
		}
		return errSilent
	})
	return both.Wait()
}

func (ln *line) reset(to map[bookingKey]booked) {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	ln.lastHeard, ln.answered = ln.heardAt(), false
	ln.booked, ln.unsent = to, map[bookingKey]*wire.Booking{}
	if to != nil {
		ln.courier.redialled.Store(true)
	}
}

func (ln *line) send(ctx context.Context, stream wire.Station_AttachClient) error {
	// The lines send their heartbeats in a few groups. Waking for each line alone costs too much
	// processor time, and sending them all at once holds orders up.
	const groups = 5
	untilBeat := func() time.Duration {
		return clock.UntilBeat(heartbeatEvery, time.Duration(ln.station%groups)*heartbeatEvery/groups)
	}
	heartbeat := time.NewTimer(untilBeat())
	defer heartbeat.Stop()
	sent := timetablesSent{}
	for outgoing := ln.beat(sent); ; {
		for _, message := range outgoing {
			if err := stream.Send(message); err != nil {
				return err
			}
		}
		select {
		case <-heartbeat.C:
			heartbeat.Reset(untilBeat())
			outgoing = ln.beat(sent)
		case <-ln.awake:
			outgoing = ln.bookings()
		case reply := <-ln.replies:
			outgoing = []*wire.ToStation{{About: &wire.ToStation_Reply{Reply: reply}}}
		case <-ctx.Done():
			return nil
		}
	}
}

// bookings takes those that wait to be sent, the nearest cutoff first.
func (ln *line) bookings() (outgoing []*wire.ToStation) {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	for _, b := range slices.SortedFunc(maps.Values(ln.unsent), func(a, b *wire.Booking) int { return int(a.ContactStart - b.ContactStart) }) {
		outgoing = append(outgoing, &wire.ToStation{About: &wire.ToStation_Booking{Booking: b}})
	}
	clear(ln.unsent)
	return outgoing
}

// timetablesSent has the hours, of those that are near, whose timetables one stream has had. After
// the time is set back, an earlier hour may be planned after a later one.
type timetablesSent map[int64]bool

// beat returns a heartbeat. For one of the nation's own stations it adds that station's part of the
// timetables, those that have yet to be sent. It is told as much as partners are, since they count on it while we are down.
func (ln *line) beat(sent timetablesSent) (outgoing []*wire.ToStation) {
	n := ln.courier.node
	now, _ := n.GuessNow()
	ln.mu.Lock()
	maps.DeleteFunc(ln.booked, func(_ bookingKey, b booked) bool { return b.end+escrow.HourS < now })
	ln.mu.Unlock()

	outgoing = append(outgoing, &wire.ToStation{About: &wire.ToStation_Heartbeat{Heartbeat: now}})
	first, last := now/escrow.HourS-1, now/escrow.HourS+ledger.ScheduleHours
	maps.DeleteFunc(sent, func(hour int64, _ bool) bool { return hour < first || hour > last })
	if n.charter.Stations[ln.station].Nation != n.Nation() || int64(len(sent)) > last-first {
		return outgoing
	}
	n.machine.view(func(r store.Reader) {
		for hour := first; hour <= last; hour++ {
			if sent[hour] {
				continue
			}
			if timetable := (ledger.Archive{Reader: r}).Timetable(n.Nation(), hour); timetable != nil {
				timetable.Contacts = slices.DeleteFunc(timetable.Contacts, func(c *msg.Contact) bool { return int(c.Station) != ln.station })
				outgoing = append(outgoing, &wire.ToStation{About: &wire.ToStation_Timetable{Timetable: timetable}})
				sent[hour] = true
			}
		}
	})
	return outgoing
}

func (ln *line) receive(ctx context.Context, stream wire.Station_AttachClient) error {
	limiter := rate.NewLimiter(messagesPerSecond, messagesPerSecond)
	for limiter.Wait(ctx) == nil {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		ln.hear(message)
		switch about := message.About.(type) {
		case *wire.FromStation_Plan:
			ln.takePlan(about.Plan)
		case *wire.FromStation_Passed:
			ln.courier.passes.add(ln.station, about.Passed)
		case *wire.FromStation_Downlinked:
			ln.queue(about.Downlinked)
		}
	}
	return nil
}

// takePlan notes how the nation's segment fared at a cutoff. The station may lie, and what
// is noted gets saved. So the plan must be for a contact that we booked, and name real nations.
func (ln *line) takePlan(plan *wire.Plan) {
	n := ln.courier.node
	ln.mu.Lock()
	b, ours := ln.booked[bookingKey{int(plan.Satellite), plan.ContactStart}]
	ln.mu.Unlock()
	unknown := func(nation int32) bool { return nation < 0 || int(nation) >= len(n.charter.Nations) }
	if !ours || slices.ContainsFunc(plan.Nations, unknown) {
		return
	}
	ln.courier.sealed(ln.station, plan)
	n.metrics.planned(slices.Contains(plan.Nations, int32(n.Nation())), b.slackS)
}
