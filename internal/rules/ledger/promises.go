package ledger

// No order is granted before the deeds that it rests on count. But ledger 42 granted on promised deeds, which only their lenders
// had signed, and such an order may still be open. It awaits its deed and all the promised ones before that. It is not
// sealed until they count, and expires if its window comes first. Meanwhile its hour's use may exceed the nation's balance.

import (
	"bytes"
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/witness"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// promises is an index of the open orders that await deeds.
type promises struct {
	awaiting btree.Map[uint64, awaiting] // by serial
}

type awaiting struct {
	satellite int
	deeds     []*Awaited
}

func (a awaiting) slot(d *Awaited) escrow.Slot {
	return escrow.Slot{Satellite: a.satellite, Hour: d.Hour}
}

func (p *promises) index(o *Order) {
	if len(o.Awaits) > 0 && !o.State.Ended() {
		p.awaiting.Set(o.Filed(), awaiting{int(o.Satellite), o.Awaits})
	} else {
		p.awaiting.Delete(o.Filed())
	}
}

func (p *promises) awaits(serial uint64) bool {
	_, does := p.awaiting.Get(serial)
	return does
}

// Awaited yields the deeds that open orders await and that don't count yet, once for each order. The caller must not change them.
func (l *Ledger) Awaited() iter.Seq2[escrow.Slot, *Awaited] {
	return func(yield func(escrow.Slot, *Awaited) bool) {
		l.promises.awaiting.Scan(func(_ uint64, a awaiting) bool {
			return !slices.ContainsFunc(a.deeds, func(d *Awaited) bool { return !l.honours(a.slot(d), d.ID(), d.Digest) && !yield(a.slot(d), d) })
		})
	}
}

// OrdersOnPromises counts the open orders that await deeds.
func (l *Ledger) OrdersOnPromises() int { return l.promises.awaiting.Len() }

// Overdrawn is how much more the nation's orders take of a slot than it holds. They await the rest.
func (l *Ledger) Overdrawn(slot escrow.Slot) charter.Budget {
	return escrow.Excess(l.lanes[slot.Satellite].used(slot.Hour), l.book.Balance(slot.Satellite, slot.Hour, l.self))
}

// awaitedBytes is the most that awaited deeds can add to the proof of a lane's orders in some span, with all that those deeds rest on.
func (l *Ledger) awaitedBytes(ln *lane, span escrow.Run) (most int) {
	const chainBytes = 4 << 10 // ledger 42 granted on no more than this of one lender's deeds in a slot
	type source struct {
		lender int
		slot   escrow.Slot
	}
	var counted []source
	for slot, d := range l.Awaited() {
		if slot.Satellite != ln.satellite || span.Clip(escrow.Hour(slot.Hour)).Len() <= 0 {
			continue
		}
		most += l.leastDeedBytes() + escrow.MaxRollBytes
		if from := (source{int(d.Lender), slot}); !slices.Contains(counted, from) {
			counted, most = append(counted, from), most+chainBytes+l.book.MostProofBytes(slot)
		}
	}
	return most
}

// honours reports whether the book honours the deed with some digest.
func (l *Ledger) honours(slot escrow.Slot, id escrow.DeedID, digest []byte) bool {
	d := l.book.Find(slot, id)
	return d != nil && d.Standing == escrow.Honoured && bytes.Equal(witness.DigestOf(d), digest)
}

// ID names the deed.
func (a *Awaited) ID() escrow.DeedID {
	return escrow.DeedID{Giver: int(a.Lender), Mandate: a.Mandate, Number: a.Number}
}

// AwaitedLenders returns those whose promised deeds an order awaits, or did when it ended.
func (o *Order) AwaitedLenders() (lenders []int) {
	for _, d := range o.Awaits {
		lenders = append(lenders, int(d.Lender))
	}
	slices.Sort(lenders)
	return slices.Compact(lenders)
}

// redeemPromises ends a batch. It frees the orders whose deeds all count now.
func (l *Ledger) redeemPromises() {
	var freed []uint64
	l.promises.awaiting.Scan(func(serial uint64, a awaiting) bool {
		if !slices.ContainsFunc(a.deeds, func(d *Awaited) bool { return !l.honours(a.slot(d), d.ID(), d.Digest) }) {
			freed = append(freed, serial)
		}
		return true
	})
	for _, serial := range freed {
		o := l.order(serial)
		ln := &l.lanes[o.Satellite]
		// Its backing named places on the trial's page. The new one leaves out what other orders still await.
		o.Awaits = nil
		o.back(l.backing(ln, o.Start/escrow.HourS, charter.Budget{}))
		l.store.Set(key(livePrefix, serial), msg.Encode(o))
		l.outcome.Changed = append(l.outcome.Changed, o)
		if l.index(o); l.timed {
			l.seal(ln, l.pressing(ln), pressingOrders)
		}
	}
}

// dropEarmarks is a migration. An earmark was a witness's undertaking to countersign a lender's deeds in one slot only to one
// borrower, on which ledger 42 granted. An order that rested on one is safe without it, since it awaits its deeds.
func dropEarmarks(l *Ledger) {
	for _, prefix := range []byte{'1', '2'} { // a witness's earmarks, and the number under which a borrower released its own
		l.store.DeleteRange(key(prefix), key(prefix+1))
	}
}
