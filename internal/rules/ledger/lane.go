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
// follow them. Only LaneState and the FlightRecord are saved as they are. The rest is rebuilt from the store at a start.
type lane struct {
	*LaneState
	satellite int
	slewS     int64
	flight    flight

	bookings *btree.BTreeG[booking]  // by start
	end      int64                   // of the last acknowledged booking
	uses     map[int64]*hourUse      // by hour
	queued   []uint64                // rising ranks; some may have left the queue
	contacts []Contact               // every nation's, by start
	aboard   map[int64]escrow.Aboard // by hour: the deeds that the satellite's present boot says it has

	former btree.Map[uint64, *msg.Command] // by serial: a backup's open orders; see former.go

	lacking     int // waiting orders that may need a loan here
	unconfirmed int // bookings that are not on board yet
	// These bounds save a tick from walking all the bookings. No booking starts before bookedFrom, no held one before
	// heldFrom, and no unsealed one before unsealedFrom. No sealed one ends after sealedTo. They need not be tight.
	bookedFrom, heldFrom, unsealedFrom, sealedTo int64
	// revision is the ledger's version when the lane's segment last changed.
	revision uint64
}

// A booking is the part of a granted order that stays in memory. It has no pointers, so that a
// million of them cost the garbage collector nothing.
type booking struct {
	escrow.Run                // its window
	serial, number            uint64
	budget                    charter.Budget
	backing                   escrow.Backing
	lonDeg, latDeg            float64
	minSunDeg, maxOffNadirDeg float32
	mandate                   uint32
	aheadS                    int32
	state                     msg.State
	spoiled                   msg.Reason
	aimed                     bool // it has a target
	moved                     bool // some of its seconds had changed hands when it was granted
	cancelling                bool
	setBack                   bool // the ledger's time was set back after it was sealed
}

func (b booking) unsealed() bool { return b.state == msg.State_HELD || b.state == msg.State_ACCEPTED }

// unconfirmed reports whether the satellite has yet to say that it has the order.
func (b booking) unconfirmed() bool { return b.unsealed() || b.state == msg.State_SEALED }

// An hourUse is what the bookings take of one hour.
type hourUse struct {
	budget charter.Budget
	asked  []int     // the lenders: see Ledger.Asked
	free   *freeTime // nil until it is worked out
}

// freeTime caches the nation's unclaimed seconds of an hour, by grade. It holds only as long as trust is unchanged.
type freeTime struct {
	trust  escrow.Trust
	usable escrow.Runs
	firm   *escrow.Runs // nil if all that the nation holds is firm
}

func (f *freeTime) remove(window escrow.Run) {
	if f == nil {
		return
	}
	if f.usable.Remove(window); f.firm != nil {
		f.firm.Remove(window)
	}
}

func newLanes(satellites []charter.Satellite) []lane {
	lanes := make([]lane, len(satellites))
	for i := range lanes {
		lanes[i] = lane{
			LaneState: new(LaneState), flight: flight{FlightRecord: new(FlightRecord)},
			satellite: i, slewS: satellites[i].SlewS, uses: map[int64]*hourUse{}, aboard: map[int64]escrow.Aboard{},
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
		Run: o.Window(), serial: o.Serial, number: o.LaneNumber, budget: o.Request.Budget(),
		mandate: o.Mandate, aheadS: int32(o.aheadS()), state: o.State, spoiled: o.Spoiled, cancelling: o.Cancelling, moved: len(o.Epochs) > 0, setBack: o.SetBackTo != 0,
		backing: escrow.Backing{Credit: charter.Budget{EnergyJ: o.BackingJ, StorageMB: o.BackingMb}, Deeds: int(o.BackingDeeds)},
	}
	if o.Request.Target != nil {
		aim := o.Request.Aim()
		b.aimed, b.lonDeg, b.latDeg = true, aim.LonDeg, aim.LatDeg
		b.minSunDeg, b.maxOffNadirDeg = float32(aim.MinSunDeg), float32(aim.MaxOffNadirDeg)
	}
	was, existed := ln.bookings.Load(b) // Set, but quicker at the end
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
	ln.bookedFrom = min(ln.bookedFrom, b.Start)
	if b.number != 0 {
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

// charge takes a new booking's quota: energy and storage from the hour in which its window starts,
// and seconds from each hour that its claim touches.
func (ln *lane) charge(b booking) {
	first := ln.use(b.Start / escrow.HourS)
	first.budget = escrow.Plus(first.budget, b.budget)
	claim := ln.claim(b.Run)
	for hour := claim.Start / escrow.HourS; hour*escrow.HourS < claim.End; hour++ {
		if u := ln.uses[hour]; u != nil {
			u.free.remove(claim)
		}
	}
}

// drop frees an order's booking, if it has one.
func (ln *lane) drop(serial uint64, start int64) {
	ln.former.Delete(serial)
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
	for hour := ln.claim(b.Run).Start / escrow.HourS; hour*escrow.HourS < b.End; hour++ {
		ln.forgetFree(hour)
	}
	if b.End == ln.end {
		ln.end = ln.last().End
	}
}

// last returns the newest acknowledged booking, or the zero one.
func (ln *lane) last() booking {
	for b := range ln.before(ln.end) {
		return b
	}
	return booking{}
}

func (ln *lane) use(hour int64) *hourUse {
	if ln.uses[hour] == nil {
		ln.uses[hour] = new(hourUse)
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
func (ln *lane) claimed(hour int64) (claimed escrow.Runs) {
	bounds := escrow.Hour(hour)
	for b := range ln.before(bounds.Start) {
		claimed.Add(b.Clip(bounds))
		break
	}
	for b := range ln.from(bounds.Start) {
		claim := ln.claim(b.Run)
		if claim.Start >= bounds.End {
			break
		}
		claimed.Add(claim.Clip(bounds))
	}
	return claimed
}

func (ln *lane) forgetFree(hour int64) {
	if u := ln.uses[hour]; u != nil {
		u.free = nil
	}
}

// touch notes that a lane's segment has changed.
func (l *Ledger) touch(ln *lane) { ln.revision = l.totals.Batches }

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

// Free returns what the nation holds of one hour of a satellite, and its orders have not claimed.
// Seconds that have passed are left out, and so is quota that is escrow.Unusable.
func (l *Ledger) Free(satellite int, hour int64) escrow.Bundle {
	return escrow.Bundle{
		Time:   l.freeTime(&windowSearch{worst: escrow.LastResort}, &l.lanes[satellite], hour).Within(escrow.Run{Start: l.Now(), End: maxTime}),
		Budget: l.FreeBudget(satellite, hour),
	}
}

// FreeBudget is Free without the seconds, and much cheaper.
func (l *Ledger) FreeBudget(satellite int, hour int64) charter.Budget {
	return escrow.NotNegative(l.freeBudget(&windowSearch{worst: escrow.LastResort}, &l.lanes[satellite], hour))
}

func (l *Ledger) freeBudget(q *windowSearch, ln *lane, hour int64) charter.Budget {
	slot := escrow.Slot{Satellite: ln.satellite, Hour: hour}
	below := l.book.BudgetBelow(slot, l.book.Trust(slot), q.worst)
	q.passedOver = q.passedOver || below != charter.Budget{}
	return escrow.Minus(l.book.OwnBudget(slot), escrow.Plus(ln.used(hour), below))
}

// freeTime returns the seconds of an hour that are open, and that the nation holds and has not booked. The result is
// good only until the lane next changes. It is cached only during Apply, because at other times
// several readers may share the ledger.
func (l *Ledger) freeTime(q *windowSearch, ln *lane, hour int64) escrow.Runs {
	slot := escrow.Slot{Satellite: ln.satellite, Hour: hour}
	trust := l.book.Trust(slot)
	var free *freeTime
	if u := ln.uses[hour]; u != nil {
		free = u.free
	}
	if free == nil || free.trust != trust {
		free = &freeTime{trust: trust, usable: l.book.OwnTime(slot).Minus(ln.claimed(hour))}
		if closed := l.Closed(ln.satellite); len(closed) > 0 {
			free.usable = free.usable.Minus(closed)
		}
		if doubtful := l.book.TimeBelow(slot, trust, escrow.Firm); len(doubtful) > 0 {
			free.firm = new(free.usable.Minus(doubtful))
			free.usable = free.usable.Minus(l.book.TimeBelow(slot, trust, escrow.LastResort))
		}
		if applying := l.store != nil; applying {
			ln.use(hour).free = free
		}
	}
	if q.worst == escrow.Firm && free.firm != nil {
		q.passedOver = true
		return *free.firm
	}
	return free.usable
}
