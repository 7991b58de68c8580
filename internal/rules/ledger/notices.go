package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// A ledger keeps one flight notice for each satellite, the one that ranks highest. Partners poll for those that have
// changed since they last asked, whoever signed them. So notices need no log, reach a partner however long it was
// away, and cost one message however many a pilot signs.
//
// Taking a notice is cheap, and the work is done later. blackouts.go finds the orders that it spoils, a few at each
// tick. Its elements wait for the leader to judge them: see orbits.go.

// NewsAtOnce bounds the satellites that one poll brings news of.
const NewsAtOnce = 256

var (
	// ErrNotPilot means that only another nation can close or open a satellite.
	ErrNotPilot = errors.New("this nation is not the satellite's pilot")
	// ErrLied is the incident of a pilot that has signed two notices with one number.
	ErrLied = errors.New("two different flight notices have one number")
)

// A flight is a lane's FlightRecord, and what follows from it.
type flight struct {
	*FlightRecord
	notice   *pilot.Notice // nil if there is none
	unjudged bool

	// The ledger's versions when the contacts and the aims last needed a survey. The leader watches these.
	contactsAt, aimsAt uint64
	refitted           bool // some contact was planned by other elements than the charter's
}

// signed returns the notice, unless it can't be shown to anyone yet.
func (f *flight) signed() *msg.Signed {
	if len(f.Notice.GetSignature()) == 0 {
		return nil
	}
	return f.Notice
}

func (l *Ledger) loadFlights(r store.Reader) {
	fresh := map[int]orbit.Elements{}
	for k, value := range scan(r, flightPrefix) {
		satellite := int(keyNumber(k, 0))
		f := &l.lanes[satellite].flight
		if f.FlightRecord = decode(value, new(FlightRecord)); f.Notice != nil {
			f.notice = l.parseNotice(f.Notice)
		}
		if f.Orbit != nil {
			fresh[satellite] = pilot.Unpack(f.Orbit.Elements)
		}
		f.aimsAt = l.totals.Batches
		f.noteUnjudged()
	}
	if l.flightsAt = l.totals.Batches; len(fresh) > 0 {
		l.sky = l.sky.With(fresh)
	}
}

// parseNotice reads one that has been checked before.
func (l *Ledger) parseNotice(signed *msg.Signed) *pilot.Notice {
	n, err := pilot.Parse(l.charter, signed)
	if err != nil {
		damaged(err)
	}
	return n
}

func (l *Ledger) saveFlight(ln *lane) {
	ln.flight.noteUnjudged()
	l.store.Set(key(flightPrefix, uint64(ln.satellite)), msg.Encode(ln.flight.FlightRecord))
}

// announce saves a change that partners should fetch.
func (l *Ledger) announce(ln *lane) {
	l.totals.NoticeChanges++
	ln.flight.Change, l.flightsAt = l.totals.NoticeChanges, l.totals.Batches
	l.saveFlight(ln)
}

func (l *Ledger) doFlight(c *FlightCommand, by string) error {
	switch does := c.Does.(type) {
	case *FlightCommand_Close:
		return l.closeSatellite(does.Close, by)
	case *FlightCommand_Open:
		return l.openSatellite(does.Open, by)
	case *FlightCommand_Refits:
		return l.refit(does.Refits, by)
	case *FlightCommand_Survey:
		l.takeSurvey(does.Survey)
	case *FlightCommand_Sign:
		for _, news := range does.Sign.News {
			l.takeSignature(l.parseNotice(news.Notice))
		}
	case *FlightCommand_Take:
		for _, news := range does.Take.News {
			if len(news.Lie) == 2 {
				l.takeLie(l.parseNotice(news.Lie[0]), l.parseNotice(news.Lie[1]))
			}
			l.takeNotice(l.parseNotice(news.Notice))
		}
	default:
		panic("the log has a command that this program does not know; upgrade it")
	}
	return nil
}

// takeReported takes in the notice that a report brings, if any. The satellite has verified it.
func (l *Ledger) takeReported(report *msg.Report) {
	if report.Notice == nil {
		return
	}
	if n, err := pilot.Parse(l.charter, report.Notice); err == nil && n.Satellite == report.Satellite {
		l.takeNotice(n)
	}
}

func (l *Ledger) takeNotice(n *pilot.Notice) {
	ln := &l.lanes[n.Satellite]
	if ln.flight.signed() != nil {
		l.takeLie(ln.flight.notice, n)
	}
	if n.Outranks(ln.flight.notice) {
		l.adopt(ln, n)
	}
}

// takeLie keeps two notices if they prove that their pilot lied. One proof for each appointment is enough.
func (l *Ledger) takeLie(a, b *pilot.Notice) {
	if ln := &l.lanes[a.Satellite]; a.Contradicts(b) && a.Appointment > l.liedIn(ln) {
		ln.flight.Lie = []*msg.Signed{a.Signed, b.Signed}
		l.announce(ln)
		err := fmt.Errorf("%w: number %d for %s", ErrLied, a.Number, l.charter.Satellites[a.Satellite].Name)
		l.outcome.Incidents = append(l.outcome.Incidents, Incident{int(a.Pilot), err})
		l.note("", "incident", "%s has lied as a pilot: %v", l.charter.Nations[a.Pilot].Name, err)
	}
}

// liedIn is the newest appointment that is known to have lied, or 0.
func (l *Ledger) liedIn(ln *lane) uint32 {
	if len(ln.flight.Lie) == 0 {
		return 0
	}
	return decode(ln.flight.Lie[0].Body, new(msg.FlightNotice)).Appointment
}

func (l *Ledger) adopt(ln *lane, n *pilot.Notice) {
	f, was := &ln.flight, ln.flight.notice.Closed()
	f.Notice, f.notice = n.Signed, n
	f.Costs = slices.DeleteFunc(f.Costs, func(cost *Cost) bool {
		return !slices.ContainsFunc(n.Blackouts, func(b *msg.Blackout) bool { return b.Start == cost.BlackoutStart })
	})
	l.announce(ln)
	l.touch(ln)
	if !slices.Equal(was, n.Closed()) {
		for hour := range ln.uses {
			ln.forgetFree(hour)
		}
		l.startReview(ln)
		l.markFreed(ln.satellite)
	}
}

// mayIssue says why the nation can't write a satellite's next notice, if it can't.
func (l *Ledger) mayIssue(ln *lane) error {
	switch nation, appointment := l.mandates.Pilot(ln.satellite); {
	case nation != l.self:
		return fmt.Errorf("%w: ask %s, or have a majority appoint another", ErrNotPilot, l.charter.Nations[nation].Name)
	case l.totals.Halted != "": // it may have used the next number in the entries that it has lost
		return fmt.Errorf("%w: %s", ErrHalted, l.totals.Halted)
	case ln.flight.notice != nil && ln.flight.notice.Appointment == appointment && ln.flight.notice.Number == math.MaxUint64:
		return fmt.Errorf("%w: a thief of its key has used the last number, so it must be appointed again", ErrNotPilot)
	}
	return nil
}

// nextNotice drafts a pilot's next notice. It has the last one's blackouts that are not over, and the elements that
// the nation itself last published or loaded.
func (l *Ledger) nextNotice(ln *lane) *msg.FlightNotice {
	f := &ln.flight
	_, appointment := l.mandates.Pilot(ln.satellite)
	next := &msg.FlightNotice{Satellite: int32(ln.satellite), Pilot: int32(l.self), Appointment: appointment, Number: 1}
	if last := f.notice; last != nil {
		next.Blackouts = slices.DeleteFunc(slices.Clone(last.Blackouts), func(b *msg.Blackout) bool { return b.End <= l.Settled() })
		if last.Appointment == appointment && int(last.Pilot) == l.self {
			next.Number, next.Elements = last.Number+1, last.Elements
		}
	}
	if f.Orbit.GetOwn() {
		next.Elements = f.Orbit.Elements
	}
	return next
}

// issue puts one of the nation's own notices in force. Nobody else sees it until it is signed.
func (l *Ledger) issue(ln *lane, next *msg.FlightNotice) {
	slices.SortStableFunc(next.Blackouts, func(a, b *msg.Blackout) int { return cmp.Compare(a.Start, b.Start) })
	if f := &ln.flight; f.Orbit.GetOwn() {
		f.Orbit.Own, f.Orbit.Appointment = false, next.Appointment
		f.Judged, f.Refused = elementsID(next.Elements, next.Appointment), ""
	}
	l.adopt(ln, l.parseNotice(&msg.Signed{Body: msg.Encode(next)}))
}

// takeOver issues a new pilot's first notice, which outranks all of its predecessor's. It keeps their blackouts,
// since the satellite may really be unwell, and an administrator can lift them.
func (l *Ledger) takeOver(ln *lane) {
	if l.mayIssue(ln) == nil {
		if next := l.nextNotice(ln); next.Number == 1 {
			l.issue(ln, next)
		}
	}
}

func (l *Ledger) takeSignature(n *pilot.Notice) {
	if ln := &l.lanes[n.Satellite]; ln.flight.signed() == nil && bytes.Equal(n.ID(), ln.flight.notice.ID()) {
		l.adopt(ln, n)
	}
}

// UnsignedNotice returns the body of a notice of the nation's own that waits for its signature, or nil.
func (l *Ledger) UnsignedNotice(satellite int) []byte {
	if f := &l.lanes[satellite].flight; f.signed() == nil {
		return f.Notice.GetBody()
	}
	return nil
}

// FlightsRevision changes whenever the leader may have something to sign, judge or survey.
func (l *Ledger) FlightsRevision() uint64 { return l.flightsAt }

// NewsAfter returns the notices that have changed since some change number, and the number to pass next time. A
// number that this ledger never gave counts as 0.
func (l *Ledger) NewsAfter(after uint64) (news []*msg.FlightNews, through uint64) {
	if through = l.totals.NoticeChanges; after == through {
		return nil, through
	} else if after > through {
		after = 0
	}
	var changed []*flight
	for i := range l.lanes {
		if f := &l.lanes[i].flight; f.Change > after && f.signed() != nil {
			changed = append(changed, f)
		}
	}
	slices.SortFunc(changed, func(a, b *flight) int { return cmp.Compare(a.Change, b.Change) })
	if len(changed) > NewsAtOnce {
		changed, through = changed[:NewsAtOnce], changed[NewsAtOnce-1].Change
	}
	for _, f := range changed {
		news = append(news, &msg.FlightNews{Notice: f.Notice, Lie: f.Lie})
	}
	return news, through
}

// Wants reports whether a notice would replace the one that is held, or would show that the pilot has lied.
func (l *Ledger) Wants(n *pilot.Notice) bool {
	held := l.lanes[n.Satellite].flight.notice
	return n.Outranks(held) || n.Contradicts(held) && l.WantsLie(n)
}

// WantsLie reports whether the ledger lacks proof against a notice's appointment.
func (l *Ledger) WantsLie(n *pilot.Notice) bool {
	return n.Appointment > l.liedIn(&l.lanes[n.Satellite])
}
