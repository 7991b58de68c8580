package ledger

import (
	"sort"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/world/msg"
)

// actRetentionS is the least time for which the audit trail is kept, so that an
// administrator can't erase it by shortening the retention.
const actRetentionS = 366 * dayS

// sweep deletes the ended orders that are past retention, oldest first. It passes those that are
// still open. They are noted as stragglers when they end, and swept from that list.
func (l *Ledger) sweep(limit int) (swept int) {
	if l.Now() < l.totals.SweepAfter || l.mayLackPolicy() {
		return 0
	}
	for k := range scan(l.store, stragglerPrefix) {
		if swept == limit || !l.forgetIfDue(l.order(keyNumber(k, 0))) {
			break
		}
		l.store.Delete(k)
		swept++
	}
	for o := range records[Order](scan(l.store, endedPrefix, l.totals.SweptThrough+1)) {
		if swept == limit || !l.forgetIfDue(o) {
			break
		}
		l.totals.SweptThrough = o.Filed()
		swept++
	}
	swept += access.ForgetWrites(l.store, l.Settled()-l.keptS(likeRecords), limit-swept) // kept as long as an order's id
	l.totals.SweepAfter = l.Now() + escrow.HourS/60
	if swept == limit {
		l.totals.SweepAfter = 0
	}
	return swept
}

// forgetIfDue deletes an ended order if it is past retention, and reports whether it was.
// Only its line in the audit trail stays.
func (l *Ledger) forgetIfDue(o *Order) bool {
	// Most orders end within a horizon of coming, but one that was queued or overdue may end at any time.
	came, ended := l.totals.clock().NoLaterThan(o.History[0].At), l.totals.clock().NoLaterThan(o.History[len(o.History)-1].At)
	if max(came+l.charter.HorizonS, ended)+l.totals.Policy.RetentionS > l.Settled() {
		return false
	}
	if l.live(o) {
		return false // its satellite's word could bring it back, after another order had taken its id
	}
	l.forget(o)
	return true
}

func (l *Ledger) forget(o *Order) {
	l.store.Set(key(submittedPrefix, o.Filed()), msg.Encode(o.submission()))
	l.store.Delete(key(endedPrefix, o.Filed()))
	l.endEnquiry(o)
	l.skipIndex.Removed(o.Filed())
	l.allowances.Drop(l.store, o.Filed())
	byID(o.Request.Id).remove(l.store, o.Filed())
	if o.Filed() != o.Serial {
		displacedFrom(o.Serial).remove(l.store, o.Filed())
	}
	for k := range glanceAt(o, l.charter.HorizonS).days() {
		l.store.Delete(k)
	}
}

// forgetDays deletes what is past retention of the gifts, the index of attempts and the audit trail.
func (l *Ledger) forgetDays(keptFrom int64) {
	for k, value := range scan(l.store, giftPrefix) {
		if (decode(value, new(Gift)).Give.Hour+1)*escrow.HourS <= keptFrom {
			l.store.Delete(k) // its hour has passed, so a late retry can't give again
		}
	}
	for k := range l.store.Scan(key(retriedPrefix), key(retriedPrefix, l.totals.SweptThrough+1)) {
		l.store.Delete(k)
	}
	young := func(act *Act) bool {
		return l.totals.clock().NoLaterThan(act.At) >= min(keptFrom, l.Settled()-actRetentionS)
	}
	var lastOld uint64
	for act := range records[Act](scan(l.store, actPrefix)) {
		if young(act) {
			break
		}
		lastOld = act.Number
	}
	if lastOld > 0 {
		l.store.DeleteRange(key(actPrefix), key(actPrefix, lastOld+1))
	}
	// A day's orders are too many to read. They came in the order of their serials, so all before an old one are old.
	firstYoung := sort.Search(int(l.totals.SweptThrough)+1, func(serial int) bool {
		for act := range records[Act](scan(l.store, submittedPrefix, uint64(serial))) {
			return young(act)
		}
		return true
	})
	if firstYoung > 0 {
		l.store.DeleteRange(key(submittedPrefix), key(submittedPrefix, uint64(firstYoung)))
	}
}
