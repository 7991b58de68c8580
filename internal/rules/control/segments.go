package control

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

const (
	// timetableHours is how far ahead the nation's own stations are told their contacts.
	timetableHours = 6
	warnEvery      = 10 * time.Second
)

// A segmentSender keeps every station supplied with the nation's segments, and the nation's own stations with their
// timetables. After each tick it makes a round of the satellites, one at a step.
type segmentSender struct {
	*Leader
	inRound bool
	round   []int // the satellites that are still to be looked at
	beganAt time.Duration

	segments []signedSegment // by satellite
	supplied []uint64        // by satellite: 1 + the lane's revision if all its open contacts have that, or else 0
	opensAt  []int64         // by satellite: the mission time at which another contact may open for booking
	contacts uint64          // the revision of the ledger's contacts at the last look at all satellites

	sweepAt, warnAt time.Duration // the earliest times for the next look at all satellites, and the next warning
	hour            int64         // of the last round
	revisedAt       uint64        // as the ledger said at the last round
	toldTo          int64         // the first hour whose timetable no station has been sent
}

// A signedSegment is cached so that further contacts can have it without another signature. It is replaced when the
// lane changes, or when it doesn't fit a contact.
type signedSegment struct {
	revision, version    uint64
	draft, larger        ledger.Draft
	signed, signedLarger *msg.Signed
}

func (c *segmentSender) Step(now time.Duration, _ ledger.Result) (step ChoreStep) {
	switch {
	case !c.inRound:
		c.inRound, step.Send = true, c.beginRound(now)
	case len(c.round) == 0:
		// The next tick wakes this chore. If that is slow to come, go round anyway: a grant may have been sealed
		// without it.
		c.inRound, step.Rest = false, 2*tickEvery
	case now > c.beganAt+leadTime/2:
		step.Send = c.hurry(now)
	default:
		var err error
		step.Send, err = c.supply(now, c.round[0])
		if c.round = c.round[1:]; err != nil && now >= c.warnAt {
			c.warnAt, step.Err = now+warnEvery, fmt.Errorf("no segment can be sent: %w", err)
		}
	}
	return step
}

// beginRound chooses the satellites to look at, and returns the timetables that are due. In a large fleet most can be
// skipped, since their segments are unchanged and no further contact has opened for booking.
//
// A new timetable or a lost station may concern any satellite, so all are looked at then, but at most twice per
// leadTime. That is often enough, because contacts open for booking three times that long before their cutoffs.
func (c *segmentSender) beginRound(now time.Duration) []StationMessage {
	var redialled, revised bool
	c.beganAt = now
	hour, tellTo := c.hour, c.toldTo
	c.config.Look(func(l *ledger.Ledger) {
		satellites := len(l.Charter().Satellites)
		c.segments, c.supplied, c.opensAt = grown(c.segments, satellites), grown(c.supplied, satellites), grown(c.opensAt, satellites)
		redialled = c.streams.takeRedialled()
		all := redialled || c.contacts != l.ContactsRevision() && now >= c.sweepAt
		if all {
			c.contacts, c.sweepAt = l.ContactsRevision(), now+leadTime/2
		}
		for satellite, supplied := range c.supplied {
			if all || supplied != 1+l.Revision(satellite) || c.opensAt[satellite] <= l.Now() {
				c.round = append(c.round, satellite)
			}
		}
		revised, c.revisedAt = c.revisedAt != l.RevisedAt(), l.RevisedAt()
		hour = l.Now() / escrow.HourS
		tellTo = min(hour+timetableHours+1, l.ScheduledTo())
	})
	if hour != c.hour {
		c.hour = hour
		c.streams.forget(hour * escrow.HourS)
	}
	if revised {
		c.streams.resendTimetables()
	} else if !redialled && tellTo == c.toldTo {
		return nil
	}
	return c.timetables(tellTo)
}

// hurry restarts a round that is taking too long, with the soonest cutoffs first. In a flood of grants every segment
// is large and keeps changing, so a whole round can take longer than leadTime.
func (c *segmentSender) hurry(now time.Duration) []StationMessage {
	for _, satellite := range c.round {
		c.supplied[satellite] = 0
	}
	c.round = nil
	messages := c.beginRound(now)
	cutoffs := make([]int64, len(c.supplied))
	c.config.Look(func(l *ledger.Ledger) {
		for _, satellite := range c.round {
			cutoffs[satellite] = math.MaxInt64
			for _, contact := range l.OpenContacts(satellite) {
				if cutoff := contact.Start - c.config.Charter.CutoffS; cutoff >= l.Now() {
					cutoffs[satellite] = min(cutoffs[satellite], cutoff)
				}
			}
		}
	})
	slices.SortStableFunc(c.round, func(a, b int) int { return cmp.Compare(cutoffs[a], cutoffs[b]) })
	return messages
}

// timetables returns, for each of the nation's own stations, its contacts in the hours before to that it has not been
// sent.
func (c *segmentSender) timetables(to int64) (messages []StationMessage) {
	c.toldTo = 0 // so that the next round tries again, if the archive can't be read
	c.config.Browse(func(a ledger.Archive) {
		c.toldTo = to
		for i, station := range c.charter().Stations {
			if station.Nation != c.config.Nation {
				continue
			}
			for hour := c.streams.markTimetablesSent(i, c.hour-1, to); hour < to; hour++ {
				if t := a.Timetable(c.config.Nation, hour); t != nil {
					t.Contacts = slices.DeleteFunc(t.Contacts, func(contact *msg.Contact) bool { return int(contact.Station) != i })
					messages = append(messages, StationMessage{Station: i, Timetable: t})
				}
			}
		}
	})
	return messages
}

// supply books the nation's newest segment on each of a satellite's open contacts.
func (c *segmentSender) supply(now time.Duration, satellite int) (messages []StationMessage, _ error) {
	contacts, mission := c.due(now, satellite)
	for _, contact := range contacts {
		segment, err := c.write(satellite, contact)
		if segment == nil {
			return messages, err
		}
		bytes := len(segment.signed.Body) + len(segment.signedLarger.GetBody())
		if c.streams.book(contact.Station, bookingKey{satellite, contact.Start}, booked{
			revision: segment.revision, cutShort: !segment.draft.Whole, end: contact.End, slackS: contact.Start - c.config.Charter.CutoffS - mission,
			refreshAt: now + time.Duration(bytes)*time.Second/time.Duration(c.config.RefreshBytesPerSecond),
		}) {
			messages = append(messages, StationMessage{Station: contact.Station, Booking: &Booking{
				Satellite: satellite, ContactStart: contact.Start, Version: segment.version,
				Segment: segment.signed, CutShort: !segment.draft.Whole, Larger: segment.signedLarger,
			}})
		}
	}
	return messages, nil
}

// due returns the open contacts that should be sent a segment now, and the ledger's time. It notes
// when to look again.
func (c *segmentSender) due(now time.Duration, satellite int) (contacts []ledger.Contact, mission int64) {
	noticeS := c.noticeS()
	c.config.Look(func(l *ledger.Ledger) {
		revision := l.Revision(satellite)
		mission, c.supplied[satellite], c.opensAt[satellite] = l.Now(), 1+revision, l.OpensMore(satellite)
		c.streams.mu.Lock()
		defer c.streams.mu.Unlock()
		var leftBehind uint64
		for _, contact := range l.OpenContacts(satellite) {
			leftS := contact.Start - c.config.Charter.CutoffS - mission
			to, key := &c.streams.to[contact.Station], bookingKey{satellite, contact.Start}
			lacks, due := to.lacks(now, key, revision, leftBehind, leftS, noticeS)
			if was := to.booked[key]; was.cutShort && leftS < 0 {
				leftBehind = max(leftBehind, was.revision)
			}
			if lacks {
				c.supplied[satellite] = 0
			}
			if due {
				contacts = append(contacts, contact)
			}
		}
	})
	return contacts, mission
}

// write returns a signed segment for a contact, from the cache if possible, or nil if there is none. A large segment
// takes milliseconds to draft, so the ledger is released between one contact and the next.
func (c *segmentSender) write(satellite int, contact ledger.Contact) (_ *signedSegment, err error) {
	var next signedSegment
	c.config.Look(func(l *ledger.Ledger) {
		next = c.segments[satellite]
		if revision := l.Revision(satellite); next.revision != revision || next.signed == nil || !l.Fits(next.draft, contact) {
			next = signedSegment{revision: revision, version: l.Version(), draft: l.Draft(satellite, contact)}
			if !next.draft.Whole {
				next.larger = l.Larger(satellite, contact)
			}
		}
	})
	if next.draft.Segment == nil {
		return nil, nil
	}
	if next.signed == nil {
		if next.signed, err = c.sign(next.draft); err == nil && next.larger.Segment != nil {
			next.signedLarger, err = c.sign(next.larger)
		}
		if err != nil {
			return nil, err
		}
	}
	c.segments[satellite] = next
	return &c.segments[satellite], nil
}
