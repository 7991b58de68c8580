package ledger

import (
	"iter"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A lane is all that the nation has on one satellite: its orders there, and what it knows of the
// satellite and its contacts.
//
// In order of time, the acknowledged bookings come first, with rising numbers, and the held ones
// follow them. Only LaneState is saved as it is. The rest is rebuilt from the store at a start.
type lane struct {
	*LaneState
	satellite    int
	slewS        int64
	commandBytes int // what a command is allowed on the uplink

	bookings       *btree.BTreeG[booking]  // by start
	lastPut        btree.PathHint          // which is where the next mostly goes
	end            int64                   // of the last acknowledged booking
	ranTo          int64                   // the end of the last of those that may have run, which no order can pass
	uses           map[int64]*use          // by hour
	queued         []uint64                // rising serials; some may have left the queue
	contacts       []Contact               // every nation's, by start
	aboard         map[int64]escrow.Aboard // by hour: the deeds that the satellite's present boot says it has
	enquiries      []booking               // the oldest, by start
	announced      escrow.Runs             // the blackouts in its pilot's log
	closed         escrow.Runs             // those, and any others that the satellite may heed
	unseen         []Contact               // those that its orbit rules out, by start
	recheckVersion uint64                  // see Ledger.RecheckVersion
	supposed       []Supposition           // only in a copy; see rehearsal.go

	unconfirmed int // bookings that are not on board yet
	// These bounds spare a tick from walking all the bookings. No booking starts before bookedFrom,
	// no held one before heldFrom, and no unsealed one before unsealedFrom. No sealed one ends
	// after sealedTo. They need not be tight.
	bookedFrom, heldFrom, unsealedFrom, sealedTo int64
	// revision is the ledger's revision when the lane's segment last changed.
	revision uint64
	// exposedIn is the revision that last sealed an order which only partners' stations can take up,
	// and exposedTo the latest start of such an order. They bear only on when segments are sent.
	exposedIn uint64
	exposedTo int64
	rest      rest
}

// A booking is the part of a granted order that stays in memory. It has no pointers, so that a
// million of them cost the garbage collector nothing.
type booking struct {
	escrow.Run
	serial         uint64
	number         uint64 // in its command
	budget         charter.Budget
	backing        escrow.Backing
	lonDeg, latDeg float64
	minSunDeg      float32
	maxOffNadirDeg float32
	mandate        uint32
	aheadS         int32
	state          msg.State
	acknowledged   bool
	aimed          bool // it has a target
	cancelling     bool // or spoiled
	setBack        bool // the ledger's time was set back after it was sealed
}

func (b booking) unsealed() bool { return b.state == msg.State_HELD || b.state == msg.State_ACCEPTED }

// inLine reports whether the order has an acknowledgment, and has yet to end.
func (b booking) inLine() bool { return b.acknowledged && !b.state.Ended() }

// mayHaveRun reports whether the order may have had its turn, even if its window is still to come by the ledger's time.
func (b booking) mayHaveRun() bool { return b.acknowledged && (b.state.Ended() || b.setBack) }

// unconfirmed reports whether the satellite has yet to say that it has the order.
func (b booking) unconfirmed() bool { return b.unsealed() || b.state == msg.State_SEALED }

// use is what the bookings take of one hour.
type use struct {
	budget charter.Budget
	// free is the nation's unclaimed seconds, if freeKnown.
	free      escrow.Runs
	freeKnown bool
	count     *cachedCount // towards the floor, if known
}

func newLanes(satellites []charter.Satellite) []lane {
	lanes := make([]lane, len(satellites))
	for i := range lanes {
		lanes[i] = lane{
			LaneState: new(LaneState), satellite: i, uses: map[int64]*use{}, aboard: map[int64]escrow.Aboard{},
			slewS: satellites[i].SlewS, commandBytes: commandBytes(&satellites[i]),
			bookedFrom: maxTime, heldFrom: maxTime, unsealedFrom: maxTime,
			bookings: btree.NewBTreeGOptions(
				func(a, b booking) bool { return a.Start < b.Start }, btree.Options{NoLocks: true, Degree: 16}),
		}
	}
	return lanes
}

// at makes a key for searching the bookings.
func at(start int64) booking { return booking{Run: escrow.Run{Start: start}} }

// from yields the bookings that start at t or later. The lane must not change meanwhile.
func (ln *lane) from(t int64) iter.Seq[booking] {
	return func(yield func(booking) bool) { ln.bookings.Ascend(at(t), yield) }
}

// before yields the bookings that start before t, latest first.
func (ln *lane) before(t int64) iter.Seq[booking] {
	return func(yield func(booking) bool) { ln.bookings.Descend(at(t-1), yield) }
}

// serials returns the orders that start within a run and pass a test, up to a limit.
func (ln *lane) serials(within escrow.Run, limit int, wanted func(booking) bool) (serials []uint64) {
	if within.End <= within.Start {
		return nil
	}
	for b := range ln.from(within.Start) {
		if b.Start >= within.End || len(serials) >= limit {
			break
		}
		if wanted(b) {
			serials = append(serials, b.serial)
		}
	}
	return serials
}

// firstStart returns the start of the first booking from a time on that passes a test, or maxTime
// if there is none.
func (ln *lane) firstStart(from int64, wanted func(booking) bool) int64 {
	for b := range ln.from(from) {
		if wanted(b) {
			return b.Start
		}
	}
	return maxTime
}

func anyBooking(booking) bool { return true }

// put books an order's window, or brings its booking up to date.
func (ln *lane) put(o *Order) {
	b := booking{
		Run: o.Window(), serial: o.Serial, number: o.commandNumber(), acknowledged: o.LaneNumber != 0, budget: o.Request.Budget(),
		mandate: o.Mandate, aheadS: int32(o.aheadS()), state: o.State, cancelling: o.Cancelling || o.Spoiled != 0, setBack: o.SetBackTo != 0,
		backing: escrow.Backing{Credit: charter.Budget{EnergyJ: o.BackingJ, StorageMB: o.BackingMb}, Deeds: int(o.BackingDeeds)},
	}
	if o.Request.Target != nil {
		aim := o.Request.Aim()
		b.aimed, b.lonDeg, b.latDeg = true, aim.LonDeg, aim.LatDeg
		b.minSunDeg, b.maxOffNadirDeg = float32(aim.MinSunDeg), float32(aim.MaxOffNadirDeg)
	}
	was, existed := ln.bookings.SetHint(b, &ln.lastPut)
	switch {
	case !existed:
		ln.charge(b)
	case was.serial != b.serial:
		panic("two orders were granted the same second")
	case was.unconfirmed():
		ln.unconfirmed--
	}
	if b.unconfirmed() {
		ln.unconfirmed++
	}
	ln.bookedFrom, ln.rest = min(ln.bookedFrom, b.Start), rest{}
	if b.mayHaveRun() {
		ln.ranTo = max(ln.ranTo, b.End)
	}
	if b.acknowledged {
		ln.end = max(ln.end, b.End)
	} else {
		ln.heldFrom = min(ln.heldFrom, b.Start)
	}
	if b.unsealed() {
		ln.unsealedFrom = min(ln.unsealedFrom, b.Start)
	} else {
		ln.sealedTo = max(ln.sealedTo, b.End)
	}
}

// charge takes a new booking's quota: energy and storage from the hour in which it starts, and
// seconds from every hour that its claim touches.
func (ln *lane) charge(b booking) {
	first := ln.use(b.Start / escrow.HourS)
	first.budget = escrow.Plus(first.budget, b.budget)
	for hour := range ln.claim(b.Run).Hours() {
		if u := ln.uses[hour]; u != nil {
			u.free.Remove(ln.claim(b.Run))
			u.count = nil
		}
	}
}

// drop frees an order's booking, if it has one.
func (ln *lane) drop(serial uint64, start int64) {
	b, ok := ln.bookings.Get(at(start))
	if !ok || b.serial != serial {
		return
	}
	ln.bookings.Delete(b)
	if b.unconfirmed() {
		ln.unconfirmed--
	}
	if first := ln.uses[b.Start/escrow.HourS]; first != nil {
		first.budget = escrow.Minus(first.budget, b.budget)
	}
	for hour := range ln.claim(b.Run).Hours() {
		ln.forgetFree(hour)
	}
	if b.End == ln.end {
		ln.end = ln.last().End
	}
	if b.End == ln.ranTo {
		ln.ranTo = 0
		for earlier := range ln.before(b.Start) {
			if earlier.mayHaveRun() {
				ln.ranTo = earlier.End
				break
			}
		}
	}
}

// last returns the newest acknowledged booking, or the zero one.
func (ln *lane) last() booking {
	for b := range ln.before(ln.end) {
		return b
	}
	return booking{}
}

func (ln *lane) use(hour int64) *use {
	if ln.uses[hour] == nil {
		ln.uses[hour] = new(use)
	}
	return ln.uses[hour]
}

// used is the energy and storage that the bookings take of an hour.
func (ln *lane) used(hour int64) charter.Budget {
	if u := ln.uses[hour]; u != nil {
		return u.budget
	}
	return charter.Budget{}
}

// claimed is the seconds that the bookings take of an hour.
func (ln *lane) claimed(hour int64) escrow.Runs { return ln.claimedWithin(escrow.Hour(hour)) }

func (ln *lane) claimedWithin(bounds escrow.Run) (claimed escrow.Runs) {
	for b := range ln.before(bounds.Start) {
		claimed.Add(b.Clip(bounds))
		break
	}
	for b := range ln.from(bounds.Start) {
		if ln.claim(b.Run).Start >= bounds.End {
			break
		}
		claimed.Add(ln.claim(b.Run).Clip(bounds))
	}
	return claimed
}

func (ln *lane) forgetFree(hour int64) {
	if u := ln.uses[hour]; u != nil {
		u.free, u.freeKnown, u.count = nil, false, nil
	}
}

// touch notes that a lane's segment has changed.
func (l *Ledger) touch(ln *lane) { ln.revision = l.totals.Revision }

func (l *Ledger) touchAll() {
	for i := range l.lanes {
		l.touch(&l.lanes[i])
	}
}

func (l *Ledger) saveLane(ln *lane) {
	l.store.Set(key(lanePrefix, uint64(ln.satellite)), msg.Encode(ln.LaneState))
}

// LaneEnd is the end of the nation's last acknowledged window on a satellite.
func (l *Ledger) LaneEnd(satellite int) int64 { return l.lanes[satellite].end }

// Claimed returns what the nation's orders take of one hour of a satellite.
func (l *Ledger) Claimed(satellite int, hour int64) escrow.Bundle {
	ln := &l.lanes[satellite]
	return escrow.Bundle{Time: ln.claimed(hour), Budget: ln.used(hour)}
}

// Free returns what the nation holds of one hour of a satellite, and its orders
// have not claimed. Seconds that have passed are left out.
func (l *Ledger) Free(satellite int, hour int64) escrow.Bundle {
	ln := &l.lanes[satellite]
	return escrow.Bundle{
		Time:   l.freeTime(ln, hour).Within(escrow.Run{Start: l.Now(), End: maxTime}),
		Budget: l.FreeBudget(satellite, hour),
	}
}

// FreeBudget is Free without the seconds, and much cheaper.
func (l *Ledger) FreeBudget(satellite int, hour int64) charter.Budget {
	return l.freeBudget(&l.lanes[satellite], hour)
}

// freeBudget is never negative, so a resource that is overdrawn bars no order that needs none of it.
func (l *Ledger) freeBudget(ln *lane, hour int64) charter.Budget {
	if l.barred(ln, hour) {
		return charter.Budget{}
	}
	return escrow.Excess(l.book.Balance(ln.satellite, hour, l.self), ln.used(hour))
}

// freeTime returns the seconds of an hour that the nation holds and has not booked. The result is
// good only until the lane next changes. It is cached only during Apply, because at other times
// several readers may share the ledger.
func (l *Ledger) freeTime(ln *lane, hour int64) escrow.Runs {
	return l.freeTimeAround(ln, hour, escrow.Hour(hour))
}

// freeTimeAround is freeTime, but may leave out the seconds beyond those that matter. A sighting is a thirtieth of an hour.
func (l *Ledger) freeTimeAround(ln *lane, hour int64, matter escrow.Run) escrow.Runs {
	if l.barred(ln, hour) {
		return nil
	}
	usual := !l.hopes.has(hopeSatellite | hopeNews)
	if u := ln.uses[hour]; u != nil && u.freeKnown && usual {
		return u.free.Meeting(matter)
	}
	caches, read := l.store != nil && usual, escrow.Hour(hour)
	if !caches {
		read = read.Clip(matter)
	}
	free := l.book.HeldWithin(escrow.Slot{Satellite: ln.satellite, Hour: hour}, l.self, read)
	if len(free) > 0 {
		free = free.Minus(ln.claimedWithin(read))
	}
	for _, blackout := range l.closedFor(ln) {
		free.Remove(blackout)
	}
	if caches {
		u := ln.use(hour)
		u.free, u.freeKnown = free, true
	}
	return free.Meeting(matter)
}
