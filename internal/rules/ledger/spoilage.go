package ledger

// A granted order is spoiled if a blackout, an outage, a fresh orbit or a retirement means that it can't run. One that is not sealed
// then expires. A sealed one is withdrawn as a cancelled one is, and its satellite has the last word. Either way that is
// final, so a pilot that keeps changing its mind changes each order only once.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// One tick looks at about so many bookings, and spoils at most so many orders, since new orders wait behind it.
const spoilageLooks, spoilageOrders = 8192, 256

// replansEveryS is how often the orders that await replans are looked at.
const replansEveryS = 60

// spoilage has the lanes that may have spoiled orders, each with the start of the first contact that a replan took from it, or maxTime.
type spoilage struct{ lanes btree.Map[int, int64] }

func loadSpoilage(r store.Reader) *spoilage {
	all := new(spoilage)
	for k, value := range scan(r, spoilagePrefix) {
		all.lanes.Set(int(keyNumber(k, 0)), int64(binary.BigEndian.Uint64(value)))
	}
	return all
}

func (all *spoilage) suspect(s store.Store, ln *lane, lostAt int64) {
	if had, suspected := all.lanes.Get(ln.satellite); ln.bookings.Len() > 0 && (!suspected || lostAt < had) {
		all.lanes.Set(ln.satellite, lostAt)
		s.Set(key(spoilagePrefix, uint64(ln.satellite)), binary.BigEndian.AppendUint64(nil, uint64(lostAt)))
	}
}

// next returns the first lane from a satellite on, going round.
func (all *spoilage) next(from int) (satellite int, lostAt int64) {
	satellite, lostAt, _ = all.lanes.Min()
	all.lanes.Ascend(from, func(later int, at int64) bool {
		satellite, lostAt = later, at
		return false
	})
	return satellite, lostAt
}

// tendSpoilage goes through some of those lanes, and reports whether any are left. Each tick begins at another, so none waits for ever.
func (l *Ledger) tendSpoilage() (more bool) {
	if l.halted() || !l.timed {
		return false
	}
	for i := range l.lanes {
		if ln := &l.lanes[i]; ln.SpoilageDue != 0 && ln.SpoilageDue <= l.Now() {
			l.spoilage.suspect(l.store, ln, ln.LostAt)
			ln.SpoilageDue, ln.LostAt = 0, 0
			l.saveLane(ln)
		}
	}
	for looks, orders := spoilageLooks, spoilageOrders; looks > 0 && orders > 0 && l.spoilage.lanes.Len() > 0; {
		satellite, lostAt := l.spoilage.next(int(l.Revision() % uint64(len(l.lanes))))
		ln := &l.lanes[satellite]
		looks -= ln.bookings.Len()
		if orders -= l.spoilSome(ln, lostAt, orders); orders > 0 {
			l.spoilage.lanes.Delete(satellite)
			l.store.Delete(key(spoilagePrefix, uint64(satellite)))
		}
	}
	return l.spoilage.lanes.Len() > 0
}

// spoilSome returns how many of a lane's orders it spoiled.
func (l *Ledger) spoilSome(ln *lane, lostAt int64, limit int) int {
	// A backlog may go on to lift what would spoil an order. But a log can lag for ever, so the wait ends
	// before it costs a contact in which to withdraw the order, or the window opens.
	marginS := 2 * l.totals.NoticeS
	mayBeLifted := slices.ContainsFunc(l.closers(ln.satellite), l.catchingUp) && !slices.ContainsFunc(ln.contacts, func(c Contact) bool {
		return l.soonest() <= c.Start && c.Start <= l.soonest()+marginS && !l.closures.CallOff(c)
	})
	anyBacklog := slices.ContainsFunc(l.totals.Behind, func(partner int32) bool { return l.catchingUp(int(partner)) })
	next, calledOff := l.nextChance(ln)
	_, known, _ := l.blackoutsOf(ln)
	closed := pilot.Seconds(known)
	replannedEnd := l.replannedEnd(ln)
	var serials []uint64
	var reasons []msg.Reason
	for b := range ln.from(l.Now() + 1) {
		stranded := b.unconfirmed() && b.Start <= next
		blackedOut, canWait := len(closed.Within(ln.claim(b.Run))) > 0, b.Start > l.Now()+marginS
		switch {
		case b.state.Ended() || b.cancelling:
			continue
		case b.End > l.charter.Satellites[ln.satellite].ServesUntil():
			reasons = append(reasons, msg.Reason_RETIRED)
		case blackedOut && !(mayBeLifted && canWait):
			reasons = append(reasons, msg.Reason_BLACKOUT)
		case blackedOut, stranded && anyBacklog && canWait && min(calledOff, lostAt) < b.Start:
			l.suspectLater(ln, lostAt, l.totals.NoticeS)
			continue
		case stranded && calledOff < b.Start:
			reasons = append(reasons, msg.Reason_STATION_OUTAGE)
		case stranded && lostAt < b.Start && b.Start >= replannedEnd:
			l.suspectLater(ln, lostAt, min(b.Start-replannedEnd+1, replansEveryS))
			continue
		case stranded && lostAt < b.Start:
			reasons = append(reasons, msg.Reason_NEW_ORBIT)
		default:
			continue
		}
		if serials = append(serials, b.serial); len(serials) == limit {
			break
		}
	}
	for i, serial := range serials {
		l.spoil(l.order(serial), reasons[i])
	}
	return len(serials)
}

// replannedEnd is the soonest that a command could start, through a contact that an awaited replan may bring, or maxTime.
func (l *Ledger) replannedEnd(ln *lane) int64 {
	end := int64(maxTime)
	for nation := range l.charter.Nations {
		if l.replanning(ln, nation) {
			end = min(end, l.unpublishedEnd(ln, nation))
		}
	}
	return end
}

// suspectLater has a lane suspected again within some seconds.
func (l *Ledger) suspectLater(ln *lane, lostAt, withinS int64) {
	due := min(cmp.Or(ln.SpoilageDue, maxTime), l.Now()+withinS)
	if lostAt = min(cmp.Or(ln.LostAt, maxTime), lostAt); due != ln.SpoilageDue || lostAt != ln.LostAt {
		ln.SpoilageDue, ln.LostAt = due, lostAt
		l.saveLane(ln)
	}
}

// nextChance returns the start of the first contact that may yet take an order up, or else the end of the timetables.
// It also returns the start of the first contact before that which an outage has called off, or maxTime.
func (l *Ledger) nextChance(ln *lane) (next, calledOff int64) {
	calledOff = maxTime
	for _, c := range ln.contacts {
		switch {
		case c.End <= l.Now():
		case l.closures.CallOff(c):
			calledOff = min(calledOff, c.Start)
		default: // a silent station too, which may be back by then
			return c.Start, calledOff
		}
	}
	return l.totals.ScheduledTo * escrow.HourS, calledOff
}

// spoil ends or withdraws a granted order, unless that has been done.
func (l *Ledger) spoil(o *Order, why msg.Reason) {
	switch {
	case o.State.Ended() || o.Cancelling || o.Spoiled != msg.Reason_NO_REASON:
	case o.sealed():
		o.Spoiled = why
		l.move(o, o.State, &Event{Kind: Event_SPOILED})
	default:
		l.expire(o, why)
	}
}

// settleSpoiled is called as a sealed order enters a state, and returns the state to enter instead. A spoiled order that
// its satellite has dropped or missed expires for what spoiled it.
func (o *Order) settleSpoiled(to msg.State) msg.State {
	why := o.Spoiled
	if why == msg.Reason_NO_REASON || !to.Ended() {
		return to
	}
	if to == msg.State_CANCELLED || o.Reason == msg.Reason_MISSED || o.Reason == msg.Reason_OUT_OF_VIEW && why == msg.Reason_NEW_ORBIT {
		to, o.Reason = msg.State_EXPIRED, why
	}
	return to
}

// blameOutage returns STATION_OUTAGE if one has called off a contact that ends by a time, and otherwise NO_PASS.
func (l *Ledger) blameOutage(ln *lane, by int64) msg.Reason {
	if l.closures.Any() && slices.ContainsFunc(ln.contacts, func(c Contact) bool { return c.Start >= l.soonest() && c.End <= by && l.closures.CallOff(c) }) {
		return msg.Reason_STATION_OUTAGE
	}
	return msg.Reason_NO_PASS
}
