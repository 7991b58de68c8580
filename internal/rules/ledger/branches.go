package ledger

// If all the disks go back in time unnoticed, the nation's history forks. The two branches can give one serial, one id or
// one window to different orders, and end one order in different ways. A halted ledger, and then its new life, takes both in:
//
//   - An order whose serial or window another has is displaced. It keeps its serial, is stored under a spare number if need be,
//     and holds no quota, since a new life grants nothing where a former one's order may run. An enquiry brings its ending.
//   - Two grants under one id are both kept, and the id shows the one that has run, or may have.
//   - An id may also have been used again, after its retention. Both orders are kept, and the id shows the later.
//   - Of two versions of one order, the one that has got further counts.

import (
	"cmp"
	"encoding/binary"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// Filed is the number under which an order is stored and listed. It is the serial, unless another order had that.
func (o *Order) Filed() uint64 { return cmp.Or(o.DisplacedTo, o.Serial) }

// An index is the key of a list of Filed numbers: those with one id, or those that were displaced from one serial.
type index []byte

func byID(id string) index              { return nameKey(idPrefix, id) }
func displacedFrom(serial uint64) index { return key(displacedPrefix, serial) }

func (k index) numbers(r store.Reader) (numbers []uint64) {
	for value, _ := r.Get(k); len(value) > 0; {
		number, size := binary.Uvarint(value)
		numbers, value = append(numbers, number), value[max(size, 1):]
	}
	return numbers
}

func (k index) orders(r store.Reader) (orders []*Order) {
	for _, number := range k.numbers(r) {
		if o := (Archive{r}).Order(number); o != nil {
			orders = append(orders, o)
		}
	}
	return orders
}

func (k index) add(s store.Store, number uint64) {
	value, _ := s.Get(k)
	s.Set(k, binary.AppendUvarint(slices.Clip(value), number))
}

func (k index) remove(s store.Store, number uint64) {
	others := slices.DeleteFunc(k.numbers(s), func(n uint64) bool { return n == number })
	s.Delete(k)
	for _, other := range others {
		k.add(s, other)
	}
}

// takeOrder saves an order from the copy, unless the ledger knows as much of it.
func (l *Ledger) takeOrder(o *Order) {
	namesakes := slices.DeleteFunc(byID(o.Request.Id).orders(l.store), func(n *Order) bool {
		sentAgain := !l.halted() && n.Serial > l.life.formerSerials() // to a life that lacked o, and had not forgotten it
		return o.reusesIDOf(n) || n.reusesIDOf(o) && !sentAgain
	})
	var mine *Order
	if i := slices.IndexFunc(namesakes, o.isSameOrderAs); i >= 0 {
		mine = namesakes[i]
	}
	if !l.halted() && mine.GetStart() == 0 {
		l.endIfFenced(o)
	}
	further := cmp.Compare(o.stage(), mine.stage())
	if l.halted() { // a new life has added to the history
		further = cmp.Or(further, cmp.Compare(len(o.History), len(mine.GetHistory())))
	}
	l.bearOut(mine, o, further > 0)
	switch {
	case mine == nil && o.Serial <= l.totals.SweptThrough:
		return
	case mine == nil && o.Start == 0 && slices.ContainsFunc(namesakes, func(n *Order) bool { return !n.yieldsID(o) }):
		return
	case further <= 0:
		if (mine.LaneNumber != 0 || o.LaneNumber == 0) && o.Passed.GetTimes() <= mine.Passed.GetTimes() {
			return
		}
		numbered := decode(msg.Encode(mine), new(Order))
		numbered.LaneNumber, numbered.Passed, o = o.LaneNumber, o.Passed, numbered
	}
	for _, n := range namesakes {
		if n == mine || n.Start == 0 && (n.State == msg.State_REFUSED || lifeOf(n.Serial) <= lifeOf(o.Serial)) {
			l.unfile(n)
		}
	}
	l.findPlace(o, mine)
	byID(o.Request.Id).add(l.store, o.Filed())
	l.totals.Orders = max(l.totals.Orders, o.Serial)
	if o.Start != 0 {
		ln := &l.lanes[o.Satellite]
		ln.LastNumber = max(ln.LastNumber, o.LaneNumber)
		l.saveLane(ln)
		if mine.GetStart() == 0 {
			l.totals.Granted++
		}
		if o.GivenUp {
			l.enquire(o)
		}
	}
	was := mine.GetState()
	if mine.GetStart() == 0 {
		was = msg.State_STATE_UNKNOWN // to its lane, and to the partners
	}
	if l.save(o, was); !l.halted() {
		if l.inherit(o); !o.State.Ended() {
			l.planRecopyOfOpen()
		}
	}
}

// isSameOrderAs reports whether two records with one id are of one order, which a satellite would run at most once.
func (o *Order) isSameOrderAs(other *Order) bool {
	return o.Serial == other.Serial &&
		(o.Start == 0 || other.Start == 0 || o.Start == other.Start && o.Satellite == other.Satellite && o.aheadS() == other.aheadS())
}

// reusesIDOf reports whether an order came so long after a namesake's last step that this can have been forgotten. No retention is under a day.
func (o *Order) reusesIDOf(earlier *Order) bool {
	return o.Serial > earlier.Serial && o.History[0].At >= earlier.History[len(earlier.History)-1].At+dayS
}

// yieldsID reports whether an order gives up its id to another that has no window.
func (o *Order) yieldsID(to *Order) bool {
	return o.State == msg.State_REFUSED && o.Serial < to.Serial
}

// lifeOf tells apart the lives that can have used serials.
func lifeOf(serial uint64) uint64 { return (serial - 1) / serialsPerMandate }

// stage orders the records of one order, which may be nil. An ending for want of news yields to any other, and all yield to a run.
func (o *Order) stage() int {
	const granted = 10
	if o == nil {
		return 0
	}
	stage := 1
	switch {
	case o.State == msg.State_EXECUTED:
		stage = 6
	case o.Reason == msg.Reason_CUT_SHORT:
		stage = 5
	case o.GivenUp:
		stage = 2
	case o.Reason.MayHaveRun():
		stage = 3
	case o.State.Ended():
		stage = 4
	}
	if o.Start != 0 {
		stage += granted
	}
	return stage
}

// YieldsTo reports whether their common id stands for another order rather than this one.
func (o *Order) YieldsTo(namesake *Order) bool {
	return o.Serial != namesake.Serial && compareNamesakes(o, namesake) < 0
}

// compareNamesakes ranks the orders under one id: the latest life's first, then the latest use of the id, and then by how surely each has run.
func compareNamesakes(a, b *Order) int {
	ran := func(o *Order) int {
		return slices.Index([]string{"no", "unknown", "", "partly", "yes"}, msg.Ran(o.State, o.Reason.Doubt()))
	}
	switch {
	case a.reusesIDOf(b):
		return 1
	case b.reusesIDOf(a):
		return -1
	}
	return cmp.Or(cmp.Compare(lifeOf(a.Serial), lifeOf(b.Serial)), cmp.Compare(ran(a), ran(b)))
}

// unfile deletes an order that another record is to replace.
func (l *Ledger) unfile(o *Order) {
	l.forget(o)
	l.store.Delete(key(livePrefix, o.Filed()))
	l.store.Delete(key(stragglerPrefix, o.Filed()))
	l.dequeue(o)
	l.promises.awaiting.Delete(o.Filed())
}

// findPlace displaces an order if its serial or its window is taken. former is the record that it replaces, or nil.
func (l *Ledger) findPlace(o, former *Order) {
	holder := l.archive().Order(o.Serial)
	if o.DisplacedTo = 0; former != nil && former.Filed() != o.Serial {
		o.DisplacedTo = former.Filed()
	} else if holder.GetState() == msg.State_REFUSED && o.Start != 0 {
		l.unfile(holder)
	} else if holder != nil {
		o.DisplacedTo = l.spareNumber(o.Serial)
	}
	if o.DisplacedTo != 0 {
		displacedFrom(o.Serial).add(l.store, o.DisplacedTo)
	} else if o.Start != 0 && l.live(o) && l.lanes[o.Satellite].clashes(o) {
		o.DisplacedTo = o.Serial
	}
	if l.store.Delete(key(submittedPrefix, o.Filed())); o.DisplacedTo != 0 && !o.State.Ended() {
		o.endUnsaved(msg.Reason_NO_RECORD, l.Now())
	}
}

// spareNumber counts down from the last serial of the life that used a serial, which no branch will have reached.
func (l *Ledger) spareNumber(serial uint64) (number uint64) {
	for ; number == 0 || l.archive().Order(number) != nil; l.life.Displaced++ {
		number = (lifeOf(serial)+1)*serialsPerMandate - l.life.Displaced
	}
	return number
}

// endUnsaved expires an order that has been read from the copy.
func (o *Order) endUnsaved(why msg.Reason, now int64) {
	o.State, o.Reason, o.Cancelling, o.GivenUp, o.Missing = msg.State_EXPIRED, why, false, why == msg.Reason_NO_RECORD, nil
	o.History = append(o.History[:min(len(o.History), maxHistory-1)], &Event{State: o.State, At: now})
}

// clashes reports whether another order has some of an order's window.
func (ln *lane) clashes(o *Order) bool {
	for b := range ln.before(o.Window().End + ln.slewS) {
		return b.serial != o.Serial && b.End > o.Start-ln.slewS
	}
	return false
}

// withSerial returns the orders that a satellite knows by a serial. Only a fork makes more than one.
func (l *Ledger) withSerial(serial uint64) (orders []*Order) {
	if o := l.archive().Order(serial); o != nil && o.Serial == serial {
		orders = append(orders, o)
	}
	if l.life.Displaced > 0 {
		orders = append(orders, displacedFrom(serial).orders(l.store)...)
	}
	return orders
}
