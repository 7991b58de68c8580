package ledger

import "accord.example/boreal/internal/rules/escrow"

// Ended orders are forgotten in two ways. Nearly all end within a horizon of coming, so the sweep
// goes through them by serial, and they need no index. One that was long queued or overdue can end
// at any time, even after the sweep has passed its serial. Those few are indexed by when they ended.

// sweep deletes the ended orders that are past retention, and returns how many it looked at.
func (l *Ledger) sweep(limit int) (swept int) {
	if l.Now() < l.totals.SweepAfter {
		return 0
	}
	swept = l.sweepCampaigns(limit)
	swept += l.sweepLate(limit - swept)
	swept += l.sweepChanges(limit - swept)
	if swept += l.sweepBySerial(limit - swept); swept < limit {
		l.totals.SweepAfter = l.Now() + escrow.HourS/60
	}
	return swept
}

func (l *Ledger) sweepBySerial(limit int) (swept int) {
	for o := range records[Order](scan(l.store, endedPrefix, l.totals.SweptThrough+1)) {
		// An order dated in the future came before the time was set back. Waiting for it to age would stop the sweep.
		came := o.History[0].At
		if swept == limit || came <= l.Now() && !l.pastRetention(came+l.charter.HorizonS) {
			break
		}
		if came <= l.Now() && !l.endedLate(o) {
			l.forget(o)
		}
		l.totals.SweptThrough = o.Serial
		if came > l.Now() {
			l.indexIfLate(o)
		}
		swept++
	}
	return swept
}

func (l *Ledger) sweepLate(limit int) (swept int) {
	for k := range scan(l.store, latePrefix) {
		ended := int64(keyNumber(k, 0))
		if swept == limit || !l.pastRetention(ended) {
			break
		}
		// A late receipt can end an order a second time, and it then has a later entry too.
		if o := l.archive().stored(endedPrefix, keyNumber(k, 1)); o != nil && o.changedAt() == ended {
			l.forget(o)
		}
		l.store.Delete(k)
		swept++
	}
	return swept
}

// indexIfLate is called for each order that ends.
func (l *Ledger) indexIfLate(o *Order) {
	if l.endedLate(o) {
		l.store.Set(key(latePrefix, uint64(o.changedAt()), o.Serial), []byte{})
	}
}

func (l *Ledger) endedLate(o *Order) bool {
	return o.changedAt() > o.History[0].At+l.charter.HorizonS || o.Serial <= l.totals.SweptThrough
}

func (l *Ledger) pastRetention(since int64) bool {
	return since+l.totals.Policy.RetentionS <= l.Settled()
}

func (l *Ledger) forget(o *Order) {
	l.store.Delete(key(endedPrefix, o.Serial))
	l.store.Delete(nameKey(idPrefix, o.Request.Id))
	if o.recorded() && o.Data == nil {
		l.store.Delete(o.recorderKey())
	}
}

func (o *Order) changedAt() int64 { return o.History[len(o.History)-1].At }
