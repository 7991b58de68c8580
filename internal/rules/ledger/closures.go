package ledger

// Package flight keeps every nation's lists of blackouts and outages. This file says which lists count, changes the nation's
// own, takes in its partners', and tells the lanes what is closed.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// ErrNotOurs means that only another nation can close or open a satellite or a station.
var ErrNotOurs = errors.New("this nation can't close or open it")

var closureWords = [...]string{msg.Closures_BLACKOUTS: "blackout", msg.Closures_OUTAGES: "outage"}

// A Closure is a blackout or an outage that is in force, and who announced it.
type Closure struct {
	*msg.Closure
	Subject, Nation int
}

// Closures returns those of one kind that count and are not over, by satellite or station and then by start.
func (l *Ledger) Closures(kind msg.Closures_Kind) (found []Closure) {
	for _, k := range l.closures.InUse() {
		for _, c := range l.inForce(k) {
			if k.Kind == kind && c.End > l.Now() && !l.ofRemovedStation(k) {
				found = append(found, Closure{c, k.Subject, k.Nation})
			}
		}
	}
	return found
}

func (l *Ledger) ofRemovedStation(k flight.ListKey) bool {
	return k.Kind == msg.Closures_OUTAGES && l.charter.Station(k.Subject).OutOfService
}

// Pilot returns the nation that speaks for a satellite now.
func (l *Ledger) Pilot(satellite int) int { return pilot.Of(l.charter, l.mandates, satellite) }

func (l *Ledger) closers(satellite int) []int { return pilot.Closers(l.charter, l.mandates, satellite) }

// counts reports whether a list is in force.
func (l *Ledger) counts(k flight.ListKey) bool {
	return k == l.speaker(k.Kind, k.Subject) ||
		k.Kind == msg.Closures_BLACKOUTS && l.closures.List(k).GetLasting() && slices.Contains(l.closers(k.Subject), k.Nation)
}

// Closed returns the seconds of all the blackouts that a satellite may heed. The caller must not change them.
func (l *Ledger) Closed(satellite int) escrow.Runs { return l.lanes[satellite].closed }

// speaker returns the key of the list that may grow for a satellite or a station.
func (l *Ledger) speaker(kind msg.Closures_Kind, subject int) flight.ListKey {
	if kind == msg.Closures_OUTAGES {
		return flight.ListKey{Kind: kind, Subject: subject, Nation: l.charter.Station(subject).Nation}
	}
	if subject < 0 || subject >= len(l.lanes) {
		return flight.ListKey{Kind: kind, Subject: subject, Nation: escrow.Nobody}
	}
	return flight.ListKey{Kind: kind, Subject: subject, Nation: l.Pilot(subject)}
}

// ownList returns the key of a list that an administrator wants to change, if the nation may.
func (l *Ledger) ownList(kind msg.Closures_Kind, subject int32) (flight.ListKey, error) {
	k := l.speaker(kind, int(subject))
	switch {
	case l.ofRemovedStation(k):
		return k, invalid("station", "there is no station %d in service", subject)
	case k.Nation == escrow.Nobody:
		return k, invalid("satellite", "there is no satellite %d; give 0 to %d", subject, len(l.lanes)-1)
	case k.Nation != l.self:
		return k, fmt.Errorf("%s speaks for %s, so %w", l.charter.Nations[k.Nation].Name, k.Name(l.charter), ErrNotOurs)
	}
	return k, l.mayPublishFlight()
}

func (l *Ledger) close(c *flight.Close, by string) error {
	k, err := l.ownList(c.Kind, c.Subject)
	if err != nil {
		return err
	}
	added := &msg.Closure{Start: cmp.Or(c.Start, l.Now()), End: cmp.Or(c.End, pilot.Forever), Reason: c.Reason}
	if k.Kind == msg.Closures_OUTAGES {
		added.SparesBefore = l.soonest()
	}
	standing := l.closures.After(k, l.Settled())
	switch err := pilot.Check(added); {
	case errors.Is(err, pilot.ErrReason):
		return invalid("reason", "%v", err)
	case added.End <= l.Now():
		return invalid("end", "it has passed; the mission time is %s", stamp(l.Now()))
	case slices.ContainsFunc(standing, func(was *msg.Closure) bool { return c.Matches(was, l.Now()) }):
		return nil
	case err != nil:
		return invalid("end", "%v", err)
	case len(standing) == pilot.MaxClosures:
		return invalid("start", "%s has %d %ss already; lift one first, such as that at %s", k.Name(l.charter), pilot.MaxClosures, closureWords[k.Kind], stamp(standing[0].Start))
	}
	standing = append(standing, added)
	slices.SortStableFunc(standing, func(a, b *msg.Closure) int { return cmp.Compare(a.Start, b.Start) })
	l.changeClosures(k, standing, l.closures.List(k).GetHandover())
	until := "it is opened"
	if c.End != 0 {
		until = stamp(c.End)
	}
	l.note(by, closureWords[k.Kind], "closed %s from %s until %s: %q", k.Name(l.charter), stamp(added.Start), until, c.Reason)
	return nil
}

func (l *Ledger) reopen(r *flight.Reopen, by string) error {
	k, err := l.ownList(r.Kind, r.Subject)
	if k.Nation = l.self; errors.Is(err, ErrNotOurs) && len(l.closures.After(k, l.Settled())) > 0 { // it announced those while it was the pilot
		err = l.mayPublishFlight()
	}
	if err != nil {
		return err
	}
	had := l.closures.After(k, l.Settled())
	left := slices.DeleteFunc(slices.Clone(had), func(c *msg.Closure) bool {
		named := r.Only == nil || c.Start == r.Only.Start && c.End == r.Only.End && c.Reason == r.Only.Reason
		return named && (r.At == 0 || c.Start <= r.At && r.At < c.End)
	})
	if len(left) < len(had) {
		l.changeClosures(k, left, l.closures.List(k).GetHandover())
		l.note(by, closureWords[k.Kind], "lifted %d of the %d on %s", len(had)-len(left), len(had), k.Name(l.charter))
	}
	return nil
}

// changeClosures replaces one of the nation's own lists. It keeps a former life's, for restoreClosures.
func (l *Ledger) changeClosures(k flight.ListKey, to []*msg.Closure, handover *msg.Handover) {
	if had := l.closures.List(k); had != nil && had.Life < l.life.Mandate {
		l.store.Set(formerKey(had), msg.Encode(had))
	}
	list := l.changedList(k, to)
	list.Lasting, list.Handover = k.Kind == msg.Closures_BLACKOUTS && l.counts(k), handover
	l.announceClosures(list)
}

// announceClosures puts one of the nation's own lists in force, tells the partners, and adds it to the copy.
func (l *Ledger) announceClosures(list *msg.Closures) {
	l.setClosures(l.self, list)
	l.publish(&msg.Notice{About: &msg.Notice_Closures{Closures: flight.Bare(list)}})
	l.copyClosures(list)
}

func (l *Ledger) copyClosures(list *msg.Closures) {
	l.copier.changes().Closures = append(l.copier.changes().Closures, list)
	l.copier.flush(l.store, l.totals, nil)
}

func (l *Ledger) checkClosures(nation int, list *msg.Closures) error {
	switch speaker := l.speaker(list.Kind, int(list.Subject)).Nation; {
	case uint(list.Kind) >= uint(len(closureWords)) || speaker == escrow.Nobody:
		return errors.New("closures of no satellite or station")
	case list.Kind == msg.Closures_OUTAGES && speaker != nation:
		return errors.New("an outage of a station that is not its nation's")
	}
	if err := pilot.Check(list.Closures...); err != nil {
		return fmt.Errorf("a malformed %s: %w", closureWords[list.Kind], err)
	}
	return nil
}

// takeClosures takes in a partner's list, without any padding.
func (l *Ledger) takeClosures(nation int, list *msg.Closures) error {
	if err := l.checkClosures(nation, list); err != nil {
		return err
	}
	kept := flight.Bare(list)
	kept.Handover = pilot.BareHandover(list.Handover, len(l.charter.Nations))
	had := l.closures.List(flight.KeyOf(nation, list))
	if had.GetLifted() != nil && had.Version <= kept.Version && len(pilot.Seconds(had.Closures).Minus(pilot.Seconds(kept.Closures))) == 0 {
		kept.LiftedIn = cmp.Or(had.LiftedIn, had.Version)
	}
	if kept.Lifted = l.unliftedAboard(had, kept); kept.Lifted == nil || !l.lanes[list.Subject].mayLack(nation, kept) {
		kept.Lifted, kept.LiftedIn = nil, 0
	}
	l.setClosures(nation, kept)
	return nil
}

func (l *Ledger) setClosures(nation int, list *msg.Closures) {
	k := l.closures.Set(l.store, nation, list)
	switch {
	case k.Kind == msg.Closures_BLACKOUTS:
		if l.heedBlackouts(&l.lanes[k.Subject]); nation == l.self {
			l.touch(&l.lanes[k.Subject])
		}
	default:
		if l.contactsChanged(); nation == l.self {
			l.totals.OwnReplans++
		}
	}
}

// indexBlackouts works out what a lane keeps as closed, and reports whether that has changed.
func (l *Ledger) indexBlackouts(ln *lane) (changed bool) {
	announced, _, heeded := l.blackoutsOf(ln)
	wasAnnounced, wasClosed := ln.announced, ln.closed
	ln.announced, ln.closed = pilot.Seconds(announced), pilot.Seconds(heeded)
	return !slices.Equal(ln.announced, wasAnnounced) || !slices.Equal(ln.closed, wasClosed)
}

// heedBlackouts follows a change of a satellite's blackouts, or of its pilot.
func (l *Ledger) heedBlackouts(ln *lane) {
	if !l.indexBlackouts(ln) {
		return
	}
	for hour := range ln.uses {
		ln.forgetFree(hour)
	}
	l.spoilage.suspect(l.store, ln, maxTime)
	l.stir(ln.satellite)
}

// ownBlackouts returns what the nation's segments tell a satellite, or nil if it has never closed that.
func (l *Ledger) ownBlackouts(satellite int) *msg.Closures {
	own := l.closures.List(flight.BlackoutsKey(satellite, l.self))
	if own == nil {
		return nil
	}
	brief := &msg.Closures{Version: own.Version, Lasting: own.Lasting, Handover: own.Handover}
	for _, c := range own.Closures {
		brief.Closures = append(brief.Closures, &msg.Closure{Start: c.Start, End: c.End})
	}
	return brief
}

// openPart trims a range so that it begins and ends with stretches that have room for an order between blackouts.
// It is empty if there is no such stretch.
func (ln *lane) openPart(closed escrow.Runs, within escrow.Run, durationS int64) escrow.Run {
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
