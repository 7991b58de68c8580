package ledger

// Orders that must go into the copy again do so a few at each tick. All at once would hold up every answer until the stations had them.

// planRecopy is the migration that has all ended orders copied. No record says which of them beginCopy left out.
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
