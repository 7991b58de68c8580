package ledger

import (
	"maps"
	"slices"

	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/world/msg"
)

const (
	// tickOrders bounds the orders that one tick changes, since new orders wait
	// behind it. A tick may ask for fewer of those that must be read from the store, or for more beside a flood.
	tickOrders = 512
	// pressingOrders bounds the further orders that a tick changes because they can't wait for the
	// next one. It is more than a nation's replicas let into the log between two ticks, so that no
	// flood of grants can outrun sealing.
	pressingOrders = 32_768
	// ownChances is how many contacts over the nation's own stations each command should be sealed
	// in time for. A cut can't take those stations away, and the second contact is for when the
	// first station is down.
	ownChances = 2
	// giveUpAfterS is how long after its window a sealed order waits for its satellite's word.
	giveUpAfterS = 7 * dayS
)

// tick seals, acknowledges and forgets the orders whose time for that has come. It does a bounded
// amount of work, taking the lanes in turn, and reports whether it left some undone. Once its usual
// bound is reached, it goes on with only the orders that can't wait.
func (l *Ledger) tick(t *Tick) (more bool) {
	if t.NoticeS != l.totals.NoticeS {
		l.contactsChanged()
		l.widenLeeways(t.NoticeS)
	}
	l.totals.NoticeS, l.totals.Keys, l.totals.MissingKeys = t.NoticeS, t.Keys, t.MissingKeys
	l.totals.Behind = t.Behind
	l.copier.noteProgress(l.store, t.Copy)
	l.tendLife()
	l.recopySome()
	l.archive().backfill(&l.skipIndex, l.store, l.charter.HorizonS)
	if l.life.FormerVoice != nil && !t.MayBeOld {
		l.life.FormerVoice = nil
		l.life.save(l.store)
	}
	l.showVoice()
	if t.Probed {
		if l.totals.UnknownStations = t.UnknownStations; !slices.Equal(t.Unreachable, l.totals.Unreachable) {
			l.noteUnreachable(t.Unreachable)
		}
	}
	if !slices.Equal(t.LastStarts, l.totals.LastStarts) { // probed or not, since a new leader keeps only those that are fresh
		l.totals.LastStarts = t.LastStarts
		l.contactsChanged()
	}
	for _, s := range t.Sealings {
		l.store.Set(key(sealingPrefix, uint64(s.Start), uint64(s.Satellite), uint64(s.Station)), msg.Encode(s))
	}
	l.notePasses(t.Passes)
	if t.MayBeOld && !l.halted() { // it would expire orders that its lost entries had sent up
		l.outcome.Ticked = true
		return false
	}
	l.markAsStandIn()
	for i := range l.lanes {
		tendHandover(l, &l.lanes[i])
	}
	moreSpoiled := l.tendSpoilage()
	l.tendQueue()
	work, pressing, first, basis := max(tickOrders, min(int(t.Orders), pressingOrders)), pressingOrders, int(l.totals.NextLane), l.restBasis()
	each := 1 // the work of an order that is read
	if t.Orders > 0 {
		each = max(tickOrders/int(t.Orders), 1)
	}
	canWait := rest{basis: basis, looksTo: maxTime, unpressed: moment{l.Now(), l.delayS}}
	for i := 0; i < len(l.lanes) && pressing > 0; i++ {
		ln := &l.lanes[(first+i)%len(l.lanes)]
		if l.Now() < ln.rest.until && ln.rest.basis == basis {
			continue
		}
		if work == 0 && ln.rest == canWait {
			continue
		}
		if ln.bookedFrom >= l.hour()*escrow.HourS { // most lanes that wake have nothing to do
			if ln.rest = l.restOf(ln); l.Now() < ln.rest.until {
				continue
			}
		}
		if work > 0 {
			work = max(work-each*l.seal(ln, maxTime, (work+each-1)/each), 0)
			work = max(work-each*l.acknowledgeDue(ln, (work+each-1)/each), 0)
			work -= l.retire(ln, work)
			if work > 0 {
				ln.rest = l.restOf(ln)
				continue
			}
			l.totals.NextLane = int32((ln.satellite + 1) % len(l.lanes))
		}
		before := l.pressing(ln)
		if nearsOwnContact(l, ln) { // it is one of the two that a cut can't take away
			before = maxTime
		}
		if ln.unsealedFrom >= before && ln.heldFrom >= l.Earliest(ln.satellite) {
			ln.rest = canWait
			continue
		}
		pressing -= l.seal(ln, before, pressing)
		pressing -= l.acknowledgeDue(ln, pressing)
	}
	l.outcome.Ticked, l.outcome.Behind = true, work == 0
	return work == 0 || moreSpoiled || l.sweep(work) == work
}

// pressing returns the time before which windows can't wait for another tick. They can go up only
// through contacts whose cutoffs are close.
func (l *Ledger) pressing(ln *lane) int64 { return l.firstEnd(ln, l.near()+l.delayS+1) }

// nearsOwnContact reports whether the cutoff of a contact over one of the nation's own stations is close.
func nearsOwnContact(l *Ledger, ln *lane) bool {
	for c := range l.usable(ln) {
		if c.Start > l.near()+l.delayS || l.owns(c) {
			return c.Start <= l.near()+l.delayS
		}
	}
	return false
}

// seal commits the nation to sending the orders that start before both the given time and the
// lane's reach. It expires any whose window came before it could be sealed. It returns how many
// orders it changed.
func (l *Ledger) seal(ln *lane, before int64, limit int) int {
	if l.halted() { // its lost entries may have sent any of them up, so they wait for a receipt or the new life
		return 0
	}
	reach := l.Now() + 1
	if ln.unsealedFrom < before && !l.LacksKey(ln.satellite) {
		reach = min(l.reach(ln), before)
	}
	if ln.unsealedFrom >= reach {
		return 0
	}
	due := ln.serials(escrow.Run{Start: ln.unsealedFrom, End: reach}, limit, func(b booking) bool {
		return b.unsealed() && (b.Start <= l.Now() || !l.promises.awaits(b.serial))
	})
	first := l.nextPass(ln)
	readAhead(l.store, due)
	for _, serial := range due {
		switch o := l.order(serial); {
		case o.Start > l.Now():
			l.move(o, msg.State_SEALED, &Event{Pass: first})
		case o.Awaits != nil:
			l.expire(o, msg.Reason_LOAN_UNCONFIRMED)
		case l.LacksKey(ln.satellite):
			l.expire(o, msg.Reason_NO_KEY)
		default: // the nation was down, whatever passes there were
			l.expire(o, msg.Reason_MISSED)
		}
	}
	ln.unsealedFrom = ln.firstStart(ln.unsealedFrom, booking.unsealed)
	return len(due)
}

// nextPass is the first contact that a new command could make, or nil.
func (l *Ledger) nextPass(ln *lane) *Pass {
	for c := range l.usable(ln) {
		return &Pass{Station: int32(c.Station), Start: c.Start}
	}
	return nil
}

// acknowledgeDue acknowledges the held orders whose last cutoff has come. No new order could be
// placed before them any more, so moving the lane's end past them costs nothing. That can't be undone,
// so it counts on silent or closed stations, awaited timetables and slow commits to mend.
func (l *Ledger) acknowledgeDue(ln *lane, limit int) int {
	if l.halted() {
		return 0
	}
	before := l.Now() + escrow.HourS
	if ln.heldFrom < before {
		before = min(before, l.hoping(hopeStations|hopeTimetables|hopeCommits|hopeOutages).Earliest(ln.satellite))
	}
	if ln.heldFrom >= before {
		return 0
	}
	acknowledged := l.acknowledgeHeld(ln, before, limit)
	ln.heldFrom = ln.firstStart(ln.end, anyBooking)
	return acknowledged
}

// retire drops the bookings that have ended, and whose hour is over. It gives up the sealed ones
// that their satellite has long been silent about.
func (l *Ledger) retire(ln *lane, limit int) int {
	if ln.bookedFrom >= l.hour()*escrow.HourS {
		return 0
	}
	var over []booking
	for b := range ln.from(0) {
		if b.End > l.hour()*escrow.HourS || len(over) == limit {
			break
		}
		if b.state.Ended() || (!b.unsealed() || l.halted()) && b.End+giveUpAfterS < l.Settled() {
			over = append(over, b)
		}
	}
	for _, b := range over {
		if !b.state.Ended() {
			l.giveUp(l.order(b.serial))
		}
		l.store.Delete(key(livePrefix, b.serial))
		ln.drop(b.serial, b.Start)
	}
	ln.bookedFrom = ln.firstStart(0, anyBooking)
	return len(over)
}

// turnHour forgets what the new hour has made useless, and once a day repeats in the log whatever
// is still in force.
func (l *Ledger) turnHour(was int64) {
	oldest := l.hour() - 1
	l.hearsay.settle(l, oldest)
	l.arriveLate(oldest)
	l.book.Forget(oldest)
	l.forgetAsked()
	for i := range l.lanes {
		ln := &l.lanes[i]
		maps.DeleteFunc(ln.uses, func(hour int64, _ *use) bool { return hour < oldest })
		maps.DeleteFunc(ln.aboard, func(hour int64, _ escrow.Aboard) bool { return hour < oldest })
		for len(ln.contacts) > 0 && ln.contacts[0].Start/escrow.HourS < oldest {
			ln.contacts = ln.contacts[1:]
		}
		l.prune(ln)
		l.boundSuspicion(ln)
		// A segment is written anew if it must ask after an overdue order, and otherwise once a day,
		// to renew its date. The lanes take turns, or every nation would sign and send all its
		// segments in one moment.
		if l.anyOverdue(ln) || int64(i%24) == l.hour()%24 {
			l.touch(ln)
		}
	}
	l.store.DeleteRange(key(floorPrefix), key(floorPrefix, uint64(l.hour())))
	l.store.DeleteRange(key(aboardPrefix), key(aboardPrefix, uint64(max(oldest, 0))))

	kept := uint64(max(l.Settled()-l.totals.Policy.RetentionS, 0) / escrow.HourS)
	if l.mayLackPolicy() {
		kept = min(kept, uint64(l.totals.KeptFromHour))
	}
	l.totals.KeptFromHour = max(l.totals.KeptFromHour, int64(kept))
	l.forgetDeeds(kept)
	campaign.Forget(l.store, int64(kept)*escrow.HourS)
	l.forgetArrivals(kept)
	l.repeatArrivals(was)
	l.forgetUsage()
	forgetNews(l.store, l.totals.clock().LeastVersion(l.Era(), l.Settled()-dayS))
	plannedFrom := min(kept, uint64(max(l.NextToSchedule()-ScheduleHours, 0)))
	flight.ForgetBefore(l.store, plannedFrom)
	l.store.DeleteRange(key(replaceablePrefix), key(replaceablePrefix, kept))
	l.store.DeleteRange(key(shelvedPrefix), key(shelvedPrefix, plannedFrom))
	l.store.DeleteRange(key(rivalPrefix), key(rivalPrefix, kept))
	l.store.DeleteRange(key(sealingPrefix), key(sealingPrefix, kept*escrow.HourS))
	feedRetentionS := chain.KeepS(l.charter) + l.totals.LeaptS
	logOf(l.self, msg.Log_CLAIMS).Retain(l.store, l.Now(), feedRetentionS)
	ChangeLog(l.self).Retain(l.store, l.Now(), feedRetentionS)
	for nation := range l.charter.Nations {
		logOf(nation, msg.Log_AUTHORITY).Retain(l.store, l.Now(), feedRetentionS)
	}
	l.lapseVotes()
	l.forgetLapsed()
	l.governance.FindOpposition()
	l.countAgain()
	if was/24 != l.hour()/24 {
		l.republishFleet()
		l.republishMotions()
		l.republishTerms()
		l.republishFlight()
		l.recopySettings()
		l.planRecopyOfOpen()
		l.planRecopyOfEnded()
		l.testifyAgain()
		l.republishLastDeed()
		sayWire(l.store, l.self)
		l.forgetDays(int64(kept) * escrow.HourS)
	}
}

// republishTerms publishes the nation's lending terms again. The log keeps only its last week, and
// a partner that has been away for longer must still find them in it.
func (l *Ledger) republishTerms() {
	if value, ok := l.store.Get(key(termsPrefix, uint64(l.self))); ok {
		l.publish(&msg.Notice{About: &msg.Notice_Terms{Terms: decode(value, new(msg.Terms))}})
	}
}
