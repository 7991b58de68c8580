package ledger

// Orders that must go into the copy again do so a few at each tick. All at once would hold up every answer until the stations had them.

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/rules/ledger/access"
)

// planRecopy is the migration that has all ended orders copied. No record says which of them beginCopy left out, or stations dropped for room.
func planRecopy(l *Ledger) {
	life := loadLife(l.store)
	life.planHistory(l.totals)
	life.save(l.store)
}

// planHistory has all that is kept for the retention copied: ended orders, campaigns, and the ids of other writes.
func (life *LifeState) planHistory(t *Totals) {
	life.Ended, life.Writes = &Recopy{Through: t.Orders}, &Recopy{From: 1, Through: maxTime}
	life.Campaigns = new(Recopy)
}

// planRecopyOfOpen comes every day, since keepers drop their oldest pieces, and an order may stay open for days and a campaign for a year.
// A new life needs it too, since the sealed orders that it reads don't enter its log of changes.
func (l *Ledger) planRecopyOfOpen() {
	l.life.Open, l.life.ActiveCampaigns = &Recopy{Through: l.totals.Orders}, new(Recopy)
	l.life.save(l.store)
}

// planRecopyOfEnded comes every day too. Stations keep a piece only for a week beyond the horizon and the default retention,
// so under a longer one the ended orders are sent again, as often as the default has passed.
func (l *Ledger) planRecopyOfEnded() {
	life, everyS := l.life, DefaultPolicy().RetentionS
	isDue := l.Now() >= life.EndedPlannedAt+everyS || l.Now() < life.EndedPlannedAt
	if isDue && life.Ended == nil && l.totals.Policy.RetentionS > everyS {
		life.planHistory(l.totals)
		life.EndedPlannedAt = l.Now()
		life.save(l.store)
	}
}

// planRecopyOfAll is for a station that is new, emptied or long away, since the log of changes holds only a week.
func (l *Ledger) planRecopyOfAll() {
	l.life.planHistory(l.totals)
	l.planRecopyOfOpen()
}

// RecopiesHistory reports whether ended orders are being sent again, which a station that is new or emptied lacks till then.
func (a Archive) RecopiesHistory() bool { return loadLife(a.Reader).Ended != nil }

// recopySome does nothing while the stations are behind.
func (l *Ledger) recopySome() {
	const behindBy = 16
	life := l.life
	if cmp.Or(life.Ended, life.Open, life.Writes, life.Campaigns, life.ActiveCampaigns) == nil || l.halted() {
		return
	}
	if end, _ := ChangeLog(l.self).End(l.store); end <= l.copier.progress.Position+behindBy {
		life.Ended, life.Open = l.recopy(endedPrefix, life.Ended), l.recopy(livePrefix, life.Open)
		life.Writes = l.recopyWrites(life.Writes)
		life.Campaigns, life.ActiveCampaigns = l.recopyCampaign(life.Campaigns, false), l.recopyCampaign(life.ActiveCampaigns, true)
		life.save(l.store)
	}
}

// recopy adds the first of some orders under a prefix to the copy, and returns the rest, or nil.
func (l *Ledger) recopy(prefix byte, orders *Recopy) (rest *Recopy) {
	if orders == nil {
		return nil
	}
	var next []*Order
	for k := range l.store.Scan(key(prefix, orders.From), key(prefix, orders.Through+1)) {
		if len(next) == ordersPerChange {
			rest = &Recopy{From: keyNumber(k, 0), Through: orders.Through}
			break
		}
		next = append(next, &Order{Serial: keyNumber(k, 0)})
	}
	l.copier.flush(l.store, l.totals, next)
	return rest
}

// recopyWrites is recopy for the ids of writes. It stops only between two seconds.
func (l *Ledger) recopyWrites(times *Recopy) (rest *Recopy) {
	if times == nil {
		return nil
	}
	var next []*EndedWrite
	last := times.From
	for ended, id := range access.EndedBetween(l.store, times.From, times.Through) {
		if len(next) >= ordersPerChange && ended > last {
			rest = &Recopy{From: ended, Through: times.Through}
			break
		}
		written := access.Ended(l.store, id)
		next, last = append(next, &EndedWrite{Id: id, Digest: written.GetDigest(), Refusal: written.GetRefusal()}), ended
	}
	for some := range slices.Chunk(next, ordersPerChange) {
		l.copier.changes().Writes = append(l.copier.changes().Writes, some...)
		l.copier.flush(l.store, l.totals, nil)
	}
	return rest
}
