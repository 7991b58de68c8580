package node

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

const (
	// refreshBytesPerSecond paces the resending of a segment that keeps changing
	// while its cutoff is far. A small one still goes at every tick.
	refreshBytesPerSecond = 10_000
	// A segment is rushed, whatever that pace, if a cut would leave a new order in it with no way up. All
	// that are rushed share one budget, or a flood would resend whole segments at every tick.
	rushBytesPerSecond, rushBytesAtOnce = 250_000, 1_000_000
)

// A courier keeps every station supplied with the nation's segments, for one
// term of leadership. It remembers nothing that the next leader can't work out.
type courier struct {
	node  *Node
	lines []*line // by station
	began time.Time
	awake clock.Bell

	passes passOutcomes

	redialled atomic.Bool // a station may have lost what it was sent
	// Ticks in a row with no station heard, and with the siblings' answer awaited. Only survey uses them.
	deafTicks, unsureTicks int
	// By nation, how much longer its stations may be in doubt, and when that was last worked out. Only doubt uses them.
	patience  []time.Duration
	doubtedAt time.Time
	// resumedAt is when the ticks last went on after a long stop. Any station may have come back in that, or been told its contacts.
	resumedAt time.Time
	// When the leader last ticked without being starved, and the last long spell in which it was. Only uncalled uses them.
	wellAt, starvedFrom, starvedTo time.Time
	// unbeaten is the portion of the stations that the leader reached when it last found that no sibling
	// would take over. It is nil until then, and again once the leader reaches enough.
	unbeaten atomic.Pointer[portion]
	// missingKeys are those that it lacked then.
	missingKeys atomic.Pointer[[][]byte]

	mu       sync.Mutex
	sealings []*ledger.Sealing

	// Only run's goroutine uses these.
	letters  []letter // by satellite
	supplied []uint64 // by satellite: 1 + the revision that all its open contacts had, or 0
	opensAt  []int64  // by satellite: the mission time at which it may have another open
	contacts uint64   // the revision of the ledger's contacts at the last look at all satellites
	sweptAt  time.Time
	warnedAt time.Time
	rushPaid time.Time // when the budget will have paid for all that was rushed
	rushed   int       // the satellite that last drew on it
}

// A letter is a signed segment. It is kept, so that further contacts can have it without another
// signature, until the lane changes or it doesn't fit.
type letter struct {
	revision, version    uint64
	draft, larger        ledger.Draft
	signed, signedLarger *msg.Signed
}

func newCourier(n *Node) *courier {
	c := &courier{node: n, began: time.Now(), awake: clock.NewBell(), letters: make([]letter, len(n.charter.Satellites))}
	c.supplied, c.opensAt = make([]uint64, len(c.letters)), make([]int64, len(c.letters))
	c.patience, c.doubtedAt, c.wellAt = slices.Repeat([]time.Duration{mostPatience}, len(n.charter.Nations)), c.began, c.began
	for station := range n.charter.Stations {
		c.lines = append(c.lines, newLine(c, station))
	}
	return c
}

// inherit notes the stations that earlier leaders had given up on. An election is no reason to doubt those again, but an outage is.
// It also keeps the last contacts that stations had named, until it hears them. After an outage those may be days old.
func (c *courier) inherit(l *ledger.Ledger) {
	for station, line := range c.lines {
		line.lostBefore = l.Lost(station) && c.followsAtOnce(l)
		if last := l.LastStart(station); last != 0 && c.followsAtOnce(l) {
			line.lastStart = last
		}
	}
}

// followsAtOnce reports whether only an election has passed since the ledger's last batch.
func (c *courier) followsAtOnce(l *ledger.Ledger) bool {
	gapS := c.node.config.Clock.Now() - l.Now()
	return max(gapS, -gapS) <= c.node.freshS()
}

func (c *courier) run(ctx context.Context) {
	var lines sync.WaitGroup
	defer lines.Wait()
	for _, line := range c.lines {
		lines.Go(func() { line.run(ctx) })
	}
	for ctx.Err() == nil {
		c.node.watchdog.cameRound(supplying)
		select {
		case <-c.awake:
		case <-time.After(2 * tickInterval): // the tick is slow, and grants may have been sealed without it
		case <-ctx.Done():
			return
		}
		for _, satellite := range c.round() {
			if ctx.Err() == nil {
				c.node.watchdog.cameRound(supplying)
				c.supply(satellite)
			}
		}
	}
}

// round returns the satellites to look at after a tick. In a large fleet most can be skipped, since
// their segments are unchanged and no further contact has opened for booking.
//
// A new timetable or a lost station may concern any satellite, so all are looked at then, but at
// most twice in a notice. That is often enough, because contacts open three notices before their
// cutoffs.
func (c *courier) round() (satellites []int) {
	c.node.look(func(l *ledger.Ledger) {
		all := c.redialled.Swap(false) || c.contacts != l.ContactsRevision() && time.Since(c.sweptAt) > notice/2
		if all {
			c.contacts, c.sweptAt = l.ContactsRevision(), time.Now()
		}
		for i := range c.supplied {
			satellite := (c.rushed + 1 + i) % len(c.supplied) // they take turns at the budget
			if all || c.supplied[satellite] != 1+l.Revision(satellite) || c.opensAt[satellite] <= l.Now() {
				satellites = append(satellites, satellite)
			}
		}
	})
	return satellites
}

// survey starts a tick, with the stations that can't be reached and the plans that stations have
// sealed since the last one.
func (c *courier) survey() *ledger.Tick {
	tick, stalled := new(ledger.Tick), c.node.vigil.stalled()
	if stalled && time.Since(c.doubtedAt) > freshFor { // a slow log alone stops no line
		c.resumedAt = time.Now()
	}
	for station, line := range c.lines {
		last := line.fliesTo()
		old := last != 0 && c.resuming() // even if it was read just now, since heartbeats wait in the socket
		if !line.reachable(stalled) || old {
			tick.Unreachable = append(tick.Unreachable, int32(station))
		}
		if last != 0 && !old {
			tick.LastStarts = append(tick.LastStarts, make([]int64, station+1-len(tick.LastStarts))...)
			tick.LastStarts[station] = last
		}
	}
	tick.Doubted = slices.Compact(slices.Sorted(slices.Values(append(c.doubt(tick.Unreachable), c.uncalled(tick.Unreachable)...))))
	// A new leader has yet to call them all, and keeps its predecessor's view till then.
	tick.Surveyed = len(tick.Unreachable) == 0 || time.Since(c.began) > 2*unreachableAfter
	// A cut leaves a nation its own stations. When all fall silent at once, the fault is probably this
	// replica's, and no order is refused for it until a sibling has had time to take over.
	lively := c.heardWithin(unreachableAfter / 2)
	if lively > 0 {
		c.deafTicks = 0
	} else if c.deafTicks++; c.deafTicks <= int(makeWayWithin/tickInterval) {
		tick.Surveyed = false
	}
	// When only most do, it may be a cut. So no grant counts on them, and no refusal either, until the siblings have answered.
	own, unbeaten := portionOf(lively, len(c.lines)), c.unbeaten.Load()
	if len(tick.Unreachable) > 0 && own < enough && (unbeaten == nil || own < *unbeaten) {
		if c.unsureTicks++; c.unsureTicks <= int(answeredWithin/tickInterval) {
			tick.Doubted = tick.Unreachable
		}
	} else {
		c.unsureTicks = 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	tick.Sealings, c.sealings = c.sealings, nil
	tick.Passes = c.passes.take()
	return tick
}

// resuming reports whether the leader has yet to have time to call the stations anew, after it stood still.
func (c *courier) resuming() bool { return time.Since(c.resumedAt) < hearAgainWithin }

// doubt returns those of the unreachable stations that fell silent only just now. A refusal is final, so they get as long as a
// lender does, and the same patience. That is by nation, or one partner's stations could take turns to use it.
func (c *courier) doubt(unreachable []int32) (doubted []int32) {
	passed, stations, starved := time.Since(c.doubtedAt), c.node.charter.Stations, c.node.vigil.starved()
	c.doubtedAt = time.Now()
	for station, line := range c.lines {
		silence := min(line.absence(), time.Since(c.resumedAt))
		if !line.lostBefore {
			silence = min(silence, time.Since(c.began))
		}
		if silence < unreachableAfter {
			line.excused = 0
		} else if starved { // this replica may be too slow to hear it
			line.excused += passed
		}
		patient := c.patience[stations[station].Nation] > 0 || c.resuming() // the leader's own stops are no partner's doing
		if silence-line.excused < unreachableAfter+hearAgainWithin && patient && slices.Contains(unreachable, int32(station)) {
			doubted = append(doubted, int32(station))
		}
	}
	passed = min(passed, hearAgainWithin) // no order has waited through a pause
	for nation := range c.patience {
		if slices.ContainsFunc(doubted, func(station int32) bool { return stations[station].Nation == nation }) {
			c.patience[nation] -= passed
		}
		c.patience[nation] = min(c.patience[nation]+passed/patiencePart, mostPatience)
	}
	return doubted
}

// uncalled returns those of the unreachable stations that were silent before the leader was starved for long. They may be back,
// since a call takes several round trips and it may not have finished one. That is no partner's doing, so it takes no patience.
func (c *courier) uncalled(unreachable []int32) (stations []int32) {
	if !c.node.vigil.starved() {
		c.wellAt = time.Now()
	} else if time.Since(c.wellAt) > hearAgainWithin {
		c.starvedFrom, c.starvedTo = c.wellAt, time.Now()
	}
	for _, station := range unreachable {
		if time.Since(c.starvedTo) < hearAgainWithin && c.lines[station].absence() > time.Since(c.starvedFrom) {
			stations = append(stations, station)
		}
	}
	return stations
}

func (c *courier) heardWithin(d time.Duration) (stations int) {
	for _, line := range c.lines {
		if line.silence() < d {
			stations++
		}
	}
	return stations
}

// sealed keeps a station's plan for the next tick to save. It is only for the record, so one that
// finds no room is dropped.
func (c *courier) sealed(station int, plan *wire.Plan) {
	const most = 4096
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.sealings) < most && len(plan.Nations) <= len(c.node.charter.Nations) {
		c.sealings = append(c.sealings, &ledger.Sealing{
			Station: int32(station), Satellite: plan.Satellite, Start: plan.ContactStart, Nations: plan.Nations,
		})
	}
}

// supply books the nation's newest segment on each of a satellite's open contacts.
func (c *courier) supply(satellite int) {
	due, needed := c.due(satellite)
	for i, contact := range append(due, needed...) {
		rush := i >= len(due)
		if rush && !c.mayRush() {
			return
		}
		letter, err := c.write(satellite, contact)
		if err != nil {
			c.warn(err)
			return
		}
		booking := &wire.Booking{Satellite: int32(satellite), ContactStart: contact.Start, Version: letter.version, Segment: letter.signed, Larger: letter.signedLarger}
		c.lines[contact.Station].book(booking, contact, letter.revision)
		if rush {
			owed := max(time.Until(c.rushPaid), 0) + time.Duration(bookingBytes(booking))*time.Second/rushBytesPerSecond
			c.rushPaid, c.rushed = time.Now().Add(owed), satellite
		}
	}
}

func (c *courier) mayRush() bool {
	return time.Until(c.rushPaid) < rushBytesAtOnce*time.Second/rushBytesPerSecond
}

// due returns the open contacts that should be sent a segment now, and those that it should be rushed to.
// It notes when to look again.
func (c *courier) due(satellite int) (contacts, needed []ledger.Contact) {
	n := c.node
	n.look(func(l *ledger.Ledger) {
		revision, noticeS := l.Revision(satellite), n.noticeS()
		c.supplied[satellite], c.opensAt[satellite] = 1+revision, l.OpensMore(satellite)
		for _, contact := range l.Open(satellite) {
			leftS := contact.Start - n.charter.CutoffS - l.Now()
			line := c.lines[contact.Station]
			lacks, due := line.lacks(satellite, contact, revision, leftS, noticeS)
			if lacks {
				c.supplied[satellite] = 0
			}
			if due {
				contacts = append(contacts, contact)
			} else if lacks && line.behind(satellite, contact, l.Needed(satellite, contact)) {
				needed = append(needed, contact)
			}
		}
	})
	return contacts, needed
}

// write returns a signed letter for a contact: the last one, if that will do. A crowded
// segment takes milliseconds to draft, so orders get the ledger between one and the next.
func (c *courier) write(satellite int, contact ledger.Contact) (*letter, error) {
	n, kept := c.node, c.letters[satellite]
	err := n.Peek(func(l *ledger.Ledger) error {
		if revision := l.Revision(satellite); kept.revision != revision || kept.signed == nil || !l.Fits(kept.draft, contact) {
			kept = letter{revision: revision, version: l.Version(), draft: l.Draft(satellite, contact)}
			if !kept.draft.Whole {
				kept.larger = l.Larger(satellite, contact)
			}
		}
		return nil
	})
	if err == nil && kept.signed == nil {
		if kept.signed, err = n.sign(kept.draft); err == nil && kept.larger.Segment != nil {
			kept.signedLarger, err = n.sign(kept.larger)
		}
	}
	if err != nil {
		return nil, err
	}
	c.letters[satellite] = kept
	return &c.letters[satellite], nil
}

func (c *courier) warn(err error) {
	if time.Since(c.warnedAt) > 10*time.Second {
		c.warnedAt = time.Now()
		c.node.log.Error("no segment can be sent", "error", err)
	}
}
