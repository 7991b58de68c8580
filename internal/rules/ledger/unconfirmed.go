package ledger

// A ledger that halts may have decided orders that its stations never took, and that no desk was told of. Another ledger of the
// nation may have granted their windows, or sent up what this one has cancelled. So it vouches for no such order, unless the copy bears it out.

import (
	"github.com/tidwall/btree"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

// Unconfirmed is a set of such orders.
type Unconfirmed struct{ filed btree.Set[uint64] }

// Has reports whether an order is one of them. A satellite's word that it ran needs no confirming.
func (u *Unconfirmed) Has(o *Order) bool {
	return o != nil && u.filed.Contains(o.Filed()) && o.State != msg.State_EXECUTED
}

// Unconfirmed returns a set that later batches leave as it is. Like Apply, it needs the ledger to itself.
func (l *Ledger) Unconfirmed() *Unconfirmed { return &Unconfirmed{*l.unconfirmed.filed.Copy()} }

func (l *Ledger) loadUnconfirmed(r store.Reader) {
	for k := range scan(r, unconfirmedPrefix) {
		l.unconfirmed.filed.Insert(keyNumber(k, 0))
	}
}

// doubtLastChanges is for the moment of a halt. A ledger that was never copied has no stations to go by.
func (l *Ledger) doubtLastChanges() {
	if l.copier.progress.Position == 0 {
		return
	}
	var all []uint64
	ChangeLog(l.self).Excerpt(l.store, l.copier.progress.Position, func(entry []byte) bool {
		all = append(all, decode(entry, new(Changes)).Orders...)
		return true
	})
	for _, o := range l.outcome.Changed {
		all = append(all, o.Filed())
	}
	for _, filed := range all {
		l.unconfirmed.filed.Insert(filed)
		l.store.Set(key(unconfirmedPrefix, filed), []byte{})
	}
}

// bearOut ends the doubt about an order if the copy has the same window and ending, or a later version.
func (l *Ledger) bearOut(mine, copied *Order, later bool) {
	if !l.unconfirmed.Has(mine) {
		return
	}
	if later || mine.Start == copied.Start && (mine.State == copied.State || !mine.State.Ended()) {
		l.unconfirmed.filed.Delete(mine.Filed())
		l.store.Delete(key(unconfirmedPrefix, mine.Filed()))
	}
}

// settleUnconfirmed is for a life that is about to begin. That takes every open order for sealed, so those end truly.
// But an ending may have been overtaken in the other ledger, whose order has then run.
func (l *Ledger) settleUnconfirmed() {
	all := l.unconfirmed
	l.unconfirmed = Unconfirmed{}
	for _, filed := range all.filed.Keys() {
		l.store.Delete(key(unconfirmedPrefix, filed))
		if o := l.archive().Order(filed); all.Has(o) && o.Start != 0 && o.State.Ended() && !o.Reason.MayHaveRun() {
			l.unfile(o)
			l.totals.Granted--
			o.endUnsaved(msg.Reason_NO_RECORD, l.Now())
			l.takeOrder(o)
		}
	}
}
