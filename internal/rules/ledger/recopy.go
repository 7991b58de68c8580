package ledger

// Orders that must go into the copy again do so a few at each tick. All at once would hold up every answer until the stations had them.

// planRecopy is the migration that has all ended orders copied. No record says which of them beginCopy left out, or stations dropped for room.
func planRecopy(l *Ledger) {
	life := loadLife(l.store)
	life.Ended = &Recopy{Through: l.totals.Orders}
	life.save(l.store)
}

// planRecopyOfOpen comes every day, since keepers drop their oldest pieces, and an order may stay open for days.
func (l *Ledger) planRecopyOfOpen() {
	l.life.Open = &Recopy{Through: l.totals.Orders}
	l.life.save(l.store)
}

// planRecopyOfEnded comes every day too. Stations keep a piece only for a week beyond the horizon and the default retention,
// so under a longer one the ended orders are sent again, as often as the default has passed.
func (l *Ledger) planRecopyOfEnded() {
	life, everyS := l.life, DefaultPolicy().RetentionS
	isDue := l.Now() >= life.EndedPlannedAt+everyS || l.Now() < life.EndedPlannedAt
	if isDue && life.Ended == nil && l.totals.Policy.RetentionS > everyS {
		life.Ended, life.EndedPlannedAt = &Recopy{Through: l.totals.Orders}, l.Now()
		life.save(l.store)
	}
}

// planRecopyOfAll is for a station that is new, emptied or long away, since the log of changes holds only a week.
func (l *Ledger) planRecopyOfAll() {
	l.life.Ended = &Recopy{Through: l.totals.Orders}
	l.planRecopyOfOpen()
}

// recopySome does nothing while the stations are behind.
func (l *Ledger) recopySome() {
	const behindBy = 16
	life := l.life
	if life.Ended == nil && life.Open == nil || l.halted() {
		return
	}
	if end, _ := ChangeLog(l.self).End(l.store); end <= l.copier.progress.Position+behindBy {
		life.Ended, life.Open = l.recopy(endedPrefix, life.Ended), l.recopy(livePrefix, life.Open)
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
