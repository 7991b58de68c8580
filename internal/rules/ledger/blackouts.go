package ledger

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// A granted order is spoiled by a blackout, by a new orbit, or by losing its last contact. One that
// is not sealed then expires. A sealed one is only flagged, because the satellite may never have
// heard of the blackout, or may fly another orbit than we think, and may run it.

// One tick's reviews look at no more than reviewBookings, and change no more than reviewOrders. So a pilot that keeps
// closing and opening a satellite can't slow down the ledger.
const reviewBookings, reviewOrders = 8192, 256

func (l *Ledger) pilotedLane(satellite int32) (*lane, error) {
	if satellite < 0 || int(satellite) >= len(l.lanes) {
		return nil, invalid("satellite", "give 0 to %d", len(l.lanes)-1)
	}
	return &l.lanes[satellite], l.mayIssue(&l.lanes[satellite])
}

func (l *Ledger) closeSatellite(c *Close, by string) error {
	ln, err := l.pilotedLane(c.Satellite)
	if err != nil {
		return err
	}
	b := &msg.Blackout{Start: cmp.Or(c.Blackout.GetStart(), l.Now()), End: cmp.Or(c.Blackout.GetEnd(), pilot.Forever), Reason: c.Blackout.GetReason()}
	next := l.nextNotice(ln)
	switch err := pilot.CheckBlackout(b); {
	case b.End <= l.Now():
		return invalid("end", "it has passed; the mission time is %s", formatTime(l.Now()))
	case slices.ContainsFunc(next.Blackouts, func(was *msg.Blackout) bool { return Repeats(c.Blackout, was, l.Now()) }):
		return nil
	case len(b.Reason) > 0 && err != nil && pilot.Span(b).Len() >= pilot.MinBlackoutS:
		return invalid("reason", "%v", err)
	case err != nil:
		return invalid("end", "%v", err)
	case len(next.Blackouts) == pilot.MaxBlackouts:
		return invalid("satellite", "it has %d blackouts already; lift one first", pilot.MaxBlackouts)
	}
	next.Blackouts = append(next.Blackouts, b)
	l.issue(ln, next)
	until := "it is opened"
	if b.End != pilot.Forever {
		until = formatTime(b.End)
	}
	l.note(by, "blackout", "closed %s from %s until %s: %q", l.charter.Satellites[ln.satellite].Name, formatTime(b.Start), until, b.Reason)
	return nil
}

// Repeats reports whether a request to close a satellite is a retry of an existing blackout. A request that an
// existing one merely covers is not, since that one may be lifted first.
func Repeats(wanted, was *msg.Blackout, now int64) bool {
	sameStart := was.Start == wanted.GetStart() || wanted.GetStart() == 0 && was.Start <= now
	return sameStart && was.End == cmp.Or(wanted.GetEnd(), pilot.Forever) && was.Reason == wanted.GetReason()
}

func (l *Ledger) openSatellite(o *Open, by string) error {
	ln, err := l.pilotedLane(o.Satellite)
	if err != nil {
		return err
	}
	next := l.nextNotice(ln)
	had := len(next.Blackouts)
	next.Blackouts = slices.DeleteFunc(next.Blackouts, func(b *msg.Blackout) bool { return o.At == 0 || b.Start <= o.At && o.At < b.End })
	if lifted := had - len(next.Blackouts); lifted > 0 {
		l.issue(ln, next)
		l.note(by, "blackout", "lifted %d of the %d on %s", lifted, had, l.charter.Satellites[ln.satellite].Name)
	}
	return nil
}

// Closed returns the seconds in which a satellite is closed, as far as the nation has heard. The
// caller must not change them.
func (l *Ledger) Closed(satellite int) escrow.Runs {
	if l.charter.Satellites[satellite].Retired {
		return escrow.Runs{{End: pilot.Forever}}
	}
	return l.lanes[satellite].flight.notice.Closed()
}

// openPart trims a range to begin and end with stretches that are free of blackouts for at least durationS. The
// result is empty if there is no such stretch.
func (ln *lane) openPart(within escrow.Run, durationS int64) escrow.Run {
	closed := ln.flight.notice.Closed()
	if len(closed) == 0 {
		return within
	}
	open := escrow.Runs{within}
	for _, run := range closed {
		open.Remove(escrow.Run{Start: run.Start, End: run.End + ln.slewS})
	}
	if open = slices.DeleteFunc(open, func(run escrow.Run) bool { return run.Len() < durationS }); len(open) == 0 {
		return escrow.Run{Start: within.Start, End: within.Start}
	}
	return escrow.Run{Start: open[0].Start, End: open[len(open)-1].End}
}

// startReview has the next ticks go through a lane's orders. It goes to the back of the line, so
// that one satellite's news can't keep another's waiting.
func (l *Ledger) startReview(ln *lane) {
	l.totals.Reviews = slices.DeleteFunc(l.totals.Reviews, func(r *Review) bool { return int(r.Satellite) == ln.satellite })
	if ln.bookings.Len() > 0 {
		l.totals.Reviews = append(l.totals.Reviews, &Review{Satellite: int32(ln.satellite)})
	}
}

// tendReviews spoils the orders that blackouts and lost contacts affect, and mends those that are no longer affected.
func (l *Ledger) tendReviews() {
	looks, changes := reviewBookings, reviewOrders
	for len(l.totals.Reviews) > 0 {
		review := l.totals.Reviews[0]
		ln, rest := &l.lanes[review.Satellite], int64(0)
		firstContact := l.firstContact(ln)
		var due []booking
		for b := range ln.from(max(review.From, l.Now()+1)) {
			if looks--; looks < 0 || len(due) == changes {
				rest = b.Start
				break
			}
			if why := l.spoilage(ln, b, firstContact); why != b.spoiled {
				b.spoiled = why
				due = append(due, b)
			}
		}
		for _, b := range due {
			l.spoil(l.order(b.serial), b.spoiled)
		}
		if review.From, changes = rest, changes-len(due); rest != 0 {
			return
		}
		l.totals.Reviews = l.totals.Reviews[1:]
	}
}

// firstContact is the start of the first dependable contact that is not over, or else the end of the timetables.
func (l *Ledger) firstContact(ln *lane) int64 {
	for _, c := range ln.contacts {
		if c.End > l.Now() && l.dependable(ln, c) {
			return c.Start
		}
	}
	return l.totals.ScheduledTo * escrow.HourS
}

func (l *Ledger) spoilage(ln *lane, b booking, firstContact int64) msg.Reason {
	switch {
	case b.state.Ended() || b.spoiled == msg.Reason_NEW_ORBIT: // only a survey can mend that
		return b.spoiled
	case ln.flight.notice.Closes(ln.claim(b.Run)):
		return msg.Reason_BLACKOUT
	case b.unconfirmed() && b.Start <= firstContact:
		return msg.Reason_NO_CONTACT
	}
	return msg.Reason_NO_REASON
}

// spoil ends or flags an order, or with no reason takes its flag away. An order without a contact
// is only flagged even if it is not sealed, since a partner's next revision may bring one.
func (l *Ledger) spoil(o *Order, why msg.Reason) {
	if !o.sealed() && (why == msg.Reason_BLACKOUT || why == msg.Reason_NEW_ORBIT) {
		l.expire(o, why)
		return
	}
	kind := Event_SPOILED
	if o.Spoiled = why; why == msg.Reason_NO_REASON {
		kind = Event_MENDED
	}
	// Only the latest two such events are kept, or a pilot that keeps changing its mind would crowd out the rest of
	// the history.
	flag := func(e *Event) bool { return e.Kind == Event_SPOILED || e.Kind == Event_MENDED }
	if first := slices.IndexFunc(o.History, flag); first >= 0 && slices.ContainsFunc(o.History[first+1:], flag) {
		o.History = slices.Delete(o.History, first, first+1)
	}
	l.move(o, o.State, &Event{Kind: kind})
}

// unflag is called as an order enters a state, and clears Spoiled if that no longer applies. If the order has expired
// and what spoiled it explains why, that becomes its reason.
func (l *Ledger) unflag(o *Order, to msg.State) {
	if to == msg.State_EXPIRED && o.Spoiled != msg.Reason_NO_REASON && explains(o.Spoiled, o.Reason) {
		o.Reason = o.Spoiled
	}
	if to.Ended() || to == msg.State_ON_BOARD && o.Spoiled == msg.Reason_NO_CONTACT {
		o.Spoiled = msg.Reason_NO_REASON
	}
	if to == msg.State_EXPIRED && o.Reason == msg.Reason_BLACKOUT && o.Start != 0 {
		l.countCost(&l.lanes[o.Satellite], o.Window())
	}
}

func explains(spoiled, reason msg.Reason) bool {
	return reason == msg.Reason_MISSED || reason == msg.Reason_NO_PASS ||
		spoiled == msg.Reason_NEW_ORBIT && (reason == msg.Reason_OUT_OF_VIEW || reason == msg.Reason_TOO_DARK)
}

func (l *Ledger) countCost(ln *lane, window escrow.Run) {
	f := &ln.flight
	if f.notice == nil {
		return
	}
	for _, b := range f.notice.Blackouts {
		if pilot.Span(b).Clip(ln.claim(window)).Len() > 0 {
			if f.cost(b) == nil {
				f.Costs = append(f.Costs, &Cost{BlackoutStart: b.Start})
			}
			f.cost(b).Orders++
			l.saveFlight(ln)
			return
		}
	}
}

func (f *flight) cost(b *msg.Blackout) *Cost {
	if i := slices.IndexFunc(f.Costs, func(c *Cost) bool { return c.BlackoutStart == b.Start }); i >= 0 {
		return f.Costs[i]
	}
	return nil
}

// A Blackout is a blackout that is in force, and what it has cost the nation.
type Blackout struct {
	*msg.Blackout
	Pilot            int
	OnBoard          bool // the satellite has reported its notice
	Expired, Spoiled int  // the orders that it has ended, and those that lie in it and have not ended
}

// Blackouts returns those of a satellite that are not over, by start.
func (l *Ledger) Blackouts(satellite int) (blackouts []Blackout) {
	ln := &l.lanes[satellite]
	n := ln.flight.notice
	if n == nil {
		return nil
	}
	for _, b := range n.Blackouts {
		if b.End <= l.Now() {
			continue
		}
		view := Blackout{Blackout: b, Pilot: int(n.Pilot), OnBoard: slices.Equal(ln.NoticeHeld, n.ID()), Expired: int(ln.flight.cost(b).GetOrders())}
		for booked := range ln.from(b.Start - MaxDurationS) {
			claim := ln.claim(booked.Run)
			if claim.Start >= b.End {
				break
			}
			if claim.End > b.Start && !booked.state.Ended() {
				view.Spoiled++
			}
		}
		blackouts = append(blackouts, view)
	}
	return blackouts
}
