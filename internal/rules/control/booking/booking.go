// Package booking decides which of a nation's segments to send to which station, and when.
//
// A Booker is a synchronous machine, as the rest of control is, so the node and the simulator run the same code. It has a
// driver of its own, because a crowded segment takes milliseconds to draft and sign, and no loan should wait for that.
// It lasts for one term of leadership, and remembers nothing that the next leader can't work out.
package booking

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

const (
	// refreshBytesPerSecond paces the rewriting of a segment that keeps changing
	// while its cutoff is far. A small one still goes at every tick.
	refreshBytesPerSecond = 10_000
	// A segment is rushed, whatever that pace, if a cut would leave a new order in it with no way up. All that are rushed share one budget
	// of time. It pays for drafting, which holds the ledger, and for the bytes that can't go as a patch to a station or satellite of wire 13.
	draftBytesPerSecond, unpatchedBytesPerSecond = 20_000_000, 250_000
	rushAtOnce                                   = 4 * time.Second
	// A segment that must leave orders out is found by bisection, which costs so many times as much.
	bisectionCosts = 8
	// sweepEvery is half of a notice. That is often enough, because contacts open three notices before their cutoffs.
	sweepEvery = 500 * time.Millisecond
	// looksAtOnce is how many satellites with nothing due a step may pass. Each step waits for the ledger, behind a batch of orders.
	looksAtOnce = 128
	// A round of fewSatellites is over in a moment, whatever its order.
	fewSatellites = 8
)

// A View is what the leader knows at one moment. It must not change during a step.
type View struct {
	Ledger *ledger.Ledger
	// Streams names the open stream to each station, or is 0. A stream delivers all that is sent on it, or else ends.
	Streams []uint64
	// Held has what each station held as its stream began. It is nil for one that doesn't say, and takes no patches.
	Held []map[Holding]bool
}

// A Holding names a segment that a station has for a contact.
type Holding struct {
	Satellite int
	Contact   ledger.Contact
	Revision  uint64 // of the lane
}

// A Label is a station's word for a booking that it holds.
type Label interface {
	GetSatellite() int32
	GetContactStart() int64
	GetContactEnd() int64
	GetRevision() uint64
}

// HeldAt returns a station's part of View.Held.
func HeldAt[L Label](station int, labels []L) map[Holding]bool {
	held := make(map[Holding]bool, len(labels))
	for _, b := range labels {
		held[Holding{int(b.GetSatellite()), ledger.Contact{Station: station, Start: b.GetContactStart(), End: b.GetContactEnd()}, b.GetRevision()}] = true
	}
	return held
}

// An Event is a Tick or a Signed.
type Event interface{ event() }

type (
	// Tick says that the view may have changed.
	Tick struct{}
	// Signed ends a Sign. Segment is nil if that failed.
	Signed struct{ Segment, Larger *msg.Signed }
)

// An Action is a Book, a Found, a Sign or an Again. Only the last of a step can be one of the last two.
type Action interface{ action() }

type (
	// Book sends a segment to a contact's station. Larger, if any, goes up in its place if other owners leave room.
	Book struct {
		Holding
		Version uint64
		Signed
	}
	// Found says that a station already has what would have been booked.
	Found struct{ Holding }
	// Sign asks for a Signed as the next event. Larger may have no Segment.
	Sign struct{ Draft, Larger ledger.Draft }
	// Again asks for another Tick at once.
	Again struct{}
)

func (Tick) event()   {}
func (Signed) event() {}
func (Book) action()  {}
func (Found) action() {}
func (Sign) action()  {}
func (Again) action() {}

// Do signs both drafts, or neither.
func (s Sign) Do(sign func(ledger.Draft) (*msg.Signed, error)) (signed Signed, err error) {
	if signed.Segment, err = sign(s.Draft); err == nil && s.Larger.Segment != nil {
		signed.Larger, err = sign(s.Larger)
	}
	if err != nil {
		return Signed{}, err
	}
	return signed, nil
}

func (s Signed) bytes() int { return len(s.Segment.Body) + len(s.Larger.GetBody()) }

// A Booker keeps every station supplied. The zero value is that of a new leader.
type Booker struct {
	streams []uint64 // as in the view when the last round began
	lanes   []lane   // by satellite

	contactsRevision uint64 // the ledger's, at the last sweep of all satellites
	nextSweep        time.Duration
	rushPaid         time.Duration // when the budget will have paid for all that was rushed
	rushed           int           // the satellite that last drew on it

	// The round that is under way: the satellites still to look at, and the present one with its contacts.
	round     []int
	satellite int
	due       []dueContact
}

type dueContact struct {
	ledger.Contact
	rush    bool
	patches bool // its station takes them
}

// A lane is what has been sent for one satellite.
type lane struct {
	supplied uint64 // 1 + the revision that all its open contacts had, or 0
	opensAt  int64  // the mission time at which it may have another open
	sent     map[ledger.Contact]sent

	// The last segment is kept, so that further contacts can have it without another signature.
	revision, version uint64
	draft             ledger.Draft
	signed            Signed
	sealers           [2]*msg.Sealer
	unblockedBytes    int // of its targets, those that change with any command
}

type sent struct {
	stream, revision uint64
	refreshAt        time.Duration
}

// Step takes in one event, and returns what to do. It books for one satellite, and drafts at most one segment.
func (b *Booker) Step(now time.Duration, event Event, view View) (actions []Action) {
	l := view.Ledger
	if signed, ok := event.(Signed); !ok {
		if len(b.round) == 0 {
			b.startRound(now, view)
		}
		if len(b.round) == 0 {
			return nil
		}
		b.due = nil
		for looks := min(len(b.round), looksAtOnce); looks > 0 && len(b.due) == 0; looks-- {
			b.satellite, b.round = b.round[0], b.round[1:]
			b.due, actions = b.findDue(now, view, actions)
		}
	} else if b.lanes[b.satellite].signed = signed; signed.Segment == nil {
		b.due = nil
	} else { // it goes even if the lane has changed again, or a busy lane would never be sent
		if rush := b.due[0].rush; rush && b.lanes[b.satellite].draft.Whole {
			b.spend(now, signed.bytes(), draftBytesPerSecond)
		} else if rush {
			b.spend(now, signed.bytes(), draftBytesPerSecond/bisectionCosts)
		}
		actions = append(actions, b.book(now))
	}
	for ln := &b.lanes[b.satellite]; len(b.due) > 0; actions = append(actions, b.book(now)) {
		contact, revision := b.due[0].Contact, l.LaneRevision(b.satellite)
		if b.due[0].rush && b.spent(now) {
			break
		}
		if ln.revision != revision || ln.signed.Segment == nil || !l.Fits(ln.draft, contact) {
			ln.revision, ln.version, ln.draft, ln.signed = revision, l.Revision(), l.Draft(b.satellite, contact), Signed{}
			sign := Sign{Draft: ln.draft}
			if !ln.draft.Whole {
				sign.Larger = l.Larger(b.satellite, contact)
			}
			ln.sealInBlocks(&sign)
			return append(actions, sign)
		}
	}
	if len(b.round) > 0 {
		actions = append(actions, Again{})
	}
	return actions
}

// sealInBlocks gives each of the lane's two segments a Sealer of its own, since each keeps only its last blocks.
func (ln *lane) sealInBlocks(sign *Sign) {
	ln.unblockedBytes = 0
	for i, draft := range []*ledger.Draft{&sign.Draft, &sign.Larger} {
		if !draft.TakesBlocks {
			ln.sealers[i], ln.unblockedBytes = nil, ln.unblockedBytes+draft.Targets.SizeVT()
		} else if ln.sealers[i] == nil {
			ln.sealers[i] = new(msg.Sealer)
		}
		draft.Sealer = ln.sealers[i]
	}
}

func (b *Booker) spent(now time.Duration) bool { return b.rushPaid-now >= rushAtOnce }

func (b *Booker) spend(now time.Duration, bytes, perSecond int) {
	b.rushPaid, b.rushed = max(b.rushPaid, now)+time.Duration(bytes)*time.Second/time.Duration(perSecond), b.satellite
}

// startRound lists the satellites to look at. In a large fleet most can be skipped, since their segments are unchanged
// and no further contact has opened. But a new stream, a new timetable or a lost station may concern any.
func (b *Booker) startRound(now time.Duration, view View) {
	l := view.Ledger
	if b.lanes == nil {
		b.streams = make([]uint64, len(view.Streams))
	}
	b.lanes = append(b.lanes, make([]lane, len(l.Charter().Satellites)-len(b.lanes))...) // the fleet can grow
	newStream := false
	for station, stream := range view.Streams {
		newStream = newStream || stream != 0 && stream != b.streams[station]
	}
	sweep := newStream || b.contactsRevision != l.ContactsRevision() && now >= b.nextSweep
	if copy(b.streams, view.Streams); sweep {
		b.contactsRevision, b.nextSweep = l.ContactsRevision(), now+sweepEvery
	}
	for i := range b.lanes {
		satellite := (b.rushed + 1 + i) % len(b.lanes) // they take turns at the budget
		if ln := &b.lanes[satellite]; sweep || ln.supplied != 1+l.LaneRevision(satellite) || ln.opensAt <= l.Now() {
			b.round = append(b.round, satellite)
		}
	}
	if newStream && len(b.round) > fewSatellites {
		b.nearestCutoffFirst(l)
	}
}

// nearestCutoffFirst sorts a round in which any satellite may be due, as a new leader's first is. That can outlast a notice.
func (b *Booker) nearestCutoffFirst(l *ledger.Ledger) {
	next := make([]int64, len(b.lanes))
	for satellite := range next {
		next[satellite] = math.MaxInt64
		for _, contact := range l.Open(satellite) {
			if contact.Start-l.Charter().CutoffS >= l.Now() {
				next[satellite] = min(next[satellite], contact.Start)
			}
		}
	}
	slices.SortStableFunc(b.round, func(x, y int) int { return cmp.Compare(next[x], next[y]) })
}

// findDue returns the present satellite's contacts that should be sent a segment now, those to be rushed last.
// A changed segment waits for its refresh time, unless the cutoff is close. After the cutoff it is sent only on
// a new stream, in case the station has lost its plan. It adds to actions what stations turn out to have.
func (b *Booker) findDue(now time.Duration, view View, actions []Action) ([]dueContact, []Action) {
	l, ln := view.Ledger, &b.lanes[b.satellite]
	revision := l.LaneRevision(b.satellite)
	ln.supplied, ln.opensAt = 1+revision, l.OpensMore(b.satellite)
	maps.DeleteFunc(ln.sent, func(c ledger.Contact, _ sent) bool { return c.End <= l.Now() })
	var due, rushed []dueContact
	for _, contact := range l.Open(b.satellite) {
		was, stream := ln.sent[contact], b.streams[contact.Station]
		holding, held := Holding{b.satellite, contact, revision}, view.Held[contact.Station]
		switch leftS := contact.Start - l.Charter().CutoffS - l.Now(); {
		case stream == 0: // a new one brings a sweep
			continue
		case was.stream == stream && (was.revision == revision || leftS < 0):
			continue
		case was.stream != stream && held[holding]:
			ln.note(contact, sent{stream: stream, revision: revision})
			actions = append(actions, Found{holding})
			continue
		case was.stream != stream || leftS <= 2*l.NoticeS() || now > was.refreshAt:
			due = append(due, dueContact{Contact: contact})
		case was.revision < l.Needed(b.satellite, contact):
			rushed = append(rushed, dueContact{Contact: contact, rush: true, patches: held != nil})
		}
		ln.supplied = 0
	}
	return append(due, rushed...), actions
}

// book sends the kept segment to the first contact that is due.
func (b *Booker) book(now time.Duration) Book {
	ln, to := &b.lanes[b.satellite], b.due[0]
	b.due = b.due[1:]
	ln.note(to.Contact, sent{b.streams[to.Station], ln.revision, now + time.Duration(ln.signed.bytes())*time.Second/refreshBytesPerSecond})
	if to.rush && !to.patches {
		b.spend(now, ln.signed.bytes(), unpatchedBytesPerSecond)
	} else if to.rush {
		b.spend(now, ln.unblockedBytes, unpatchedBytesPerSecond)
	}
	return Book{Holding{b.satellite, to.Contact, ln.revision}, ln.version, ln.signed}
}

func (ln *lane) note(contact ledger.Contact, s sent) {
	if ln.sent == nil {
		ln.sent = map[ledger.Contact]sent{}
	}
	ln.sent[contact] = s
}
