package ledger

// The nation keeps a copy of its own records elsewhere: its orders, campaigns, timetables, votes and settings. Partners' logs and
// witnesses hold the rest. The ledger only keeps a hash-chained log of what has changed. The leader sends the records
// after the commit, each piece under a signed head of that log. So a keeper's newest head also shows a ledger that it is old.

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger/access"
	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/rules/ledger/governance"
	"accord.example/boreal/internal/world/msg"
)

// ordersPerChange keeps the records of one entry small enough for a thin link. Only an all-or-nothing batch may add more.
const ordersPerChange = 32

// sealedPerChange does so for the orders that an entry only names.
const sealedPerChange = 1024

// ChangeLog is a nation's log of changes.
func ChangeLog(nation int) chain.Log { return logOf(nation, msg.Log_CHANGES) }

// A copier gathers a batch's changes, and remembers how far the keepers are.
type copier struct {
	pending  *Changes // nil if there are none
	progress *CopyProgress
	keepers  keeperset.State
	nonce    uint64 // of the batch that is being applied
}

func loadCopier(r store.Reader) copier {
	value, _ := r.Get(key(copyPrefix))
	return copier{progress: decode(value, new(CopyProgress)), keepers: keeperset.Load(r)}
}

// Keepers says which stations count.
func (l *Ledger) Keepers() keeperset.State { return l.copier.keepers }

// changeKeepers notes each change in the audit trail, which also gives it an entry in the log of changes.
func (l *Ledger) changeKeepers(change *keeperset.Change, by string) error {
	if l.halted() { // its set may be old, and says whom to read
		return ErrHalted
	}
	did, err := l.copier.keepers.Apply(l.store, l.charter, l.self, l.Revision(), change)
	if did != "" {
		l.note(by, "keepers", "%s", did)
	} else if _, notice := change.Does.(*keeperset.Change_Notice); notice {
		l.copier.changes() // which its proposer awaits
	}
	return err
}

// changes returns the batch's entry. Even an empty one moves the head on, which shows an old disk to be old.
func (c *copier) changes() *Changes {
	if c.pending == nil {
		c.pending = new(Changes)
	}
	return c.pending
}

func (c *copier) noteTimetable(hour int64) {
	c.changes().Timetables = append(c.changes().Timetables, hour)
}
func (c *copier) noteVote(v *msg.Signed) { c.changes().Votes = append(c.changes().Votes, v) }

func (c *copier) noteToken(t *access.Token) {
	if changes := c.changes(); t.Revoked {
		changes.Revoked = append(changes.Revoked, t)
	}
}

// flush ends a batch. Of an order's way to its satellite it notes only the sealing, since a new life takes every open order for sealed.
func (c *copier) flush(s store.Store, totals *Totals, changed []*Order) {
	var entries [][]uint64
	var sealed []uint64
	entryOf := map[uint64]int{} // by all-or-nothing batch, since a keeper may get one entry and not the next
	for _, o := range changed {
		if o.sealed() && !o.Cancelling && o.Spoiled == msg.Reason_NO_REASON && !o.justNumbered() {
			if o.State == msg.State_SEALED {
				sealed = append(sealed, o.Filed()) // a ledger from before that could cancel or expire an order that is on board
			}
			continue
		}
		batch := o.Request.GetBatch()
		answersBatch := batch != 0 && len(o.History) == 1
		i, begun := entryOf[batch]
		if !answersBatch || !begun {
			if len(entries) == 0 || len(entries[len(entries)-1]) >= ordersPerChange {
				entries = append(entries, nil)
			}
			i = len(entries) - 1
		}
		if entries[i] = append(entries[i], o.Filed()); answersBatch {
			entryOf[batch] = i
		}
	}
	for len(entries) == 0 && c.pending != nil || len(entries)*sealedPerChange < len(sealed) {
		entries = append(entries, nil)
	}
	for _, serials := range entries {
		entry := c.changes()
		entry.Revision, entry.At, entry.Nonce, entry.Orders = totals.Revision, totals.Now, c.nonce, serials
		some := min(len(sealed), sealedPerChange)
		entry.Sealed, sealed = sealed[:some], sealed[some:]
		ChangeLog(int(totals.Nation)).Append(s, msg.Encode(entry))
		c.pending = nil
	}
}

// justNumbered reports whether an order's last step gave it a lane number, its first or a new one.
func (o *Order) justNumbered() bool {
	last := o.History[len(o.History)-1]
	return last.Acknowledges() || last.Kind == Event_PASSED
}

func (c *copier) noteProgress(s store.Store, said *CopyProgress) {
	next := &CopyProgress{Position: said.GetPosition(), Reached: said.GetReached(), Unread: said.GetUnread(), Missing: said.GetMissing()}
	if next.Furthest = max(next.Position, c.progress.Position, c.progress.Furthest); next.Position == 0 {
		next.Position = c.progress.Position
	}
	if len(next.Missing) > 0 && len(c.progress.Missing) == 0 {
		c.changes() // which stops reads too, since the keepers may be serving another site
	}
	if next.Position != c.progress.Position || next.Reached != c.progress.Reached || next.Unread != c.progress.Unread || !slices.Equal(next.Missing, c.progress.Missing) {
		c.progress = next
		s.Set(key(copyPrefix), msg.Encode(next))
	}
}

// MissingStations lists the nation's stations that don't take its copy, by the leader's last word, if the others make no quorum.
// A halted ledger sends none. The caller must not change the list.
func (l *Ledger) MissingStations() []int32 {
	if l.halted() {
		return nil
	}
	return l.copier.progress.Missing
}

// beginCopy is the migration that gives the copy what is still of use from before there was one.
func beginCopy(l *Ledger) {
	var c copier
	for hour := range flight.Hours(l.store, l.self, l.hour()) {
		c.noteTimetable(hour)
		c.flush(l.store, l.totals, nil)
	}
	for signed := range governance.StoredVotes(l.store, l.self) {
		c.noteVote(signed)
		c.flush(l.store, l.totals, nil)
	}
	var open []*Order
	for k := range scan(l.store, livePrefix) {
		open = append(open, &Order{Serial: keyNumber(k, 0)})
	}
	c.flush(l.store, l.totals, open)
}

// CopyLag says how many keepers answer, how many entries of the log of changes most stations lack, and when the first of those was made.
func (a Archive) CopyLag(nation int) (reached int, unsent uint64, since int64) {
	progress := loadCopier(a.Reader).progress
	end, _ := ChangeLog(nation).End(a.Reader)
	ChangeLog(nation).Excerpt(a.Reader, progress.Position, func(entry []byte) bool {
		since = decode(entry, new(Changes)).At
		return false
	})
	return int(progress.Reached), end - min(end, progress.Position), since
}

// Piece returns the records of some entries after a position, or of as many as come to enoughBytes, and the head that they
// reach. That is nil if nothing has changed.
func (a Archive) Piece(nation int, after, entries uint64, enoughBytes int) (*Records, *msg.Head) {
	piece, has := new(Records), map[uint64]bool{}
	head := ChangeLog(nation).Excerpt(a.Reader, after, func(entry []byte) bool {
		if enoughBytes <= 0 || entries == 0 {
			return false
		}
		entries--
		changes := decode(entry, new(Changes))
		piece.Votes, piece.Revoked = append(piece.Votes, changes.Votes...), append(piece.Revoked, changes.Revoked...)
		piece.Closures, piece.Orbits = append(piece.Closures, changes.Closures...), append(piece.Orbits, changes.Orbits...)
		piece.Fleet, piece.Revision = append(piece.Fleet, changes.Fleet...), changes.Revision
		piece.Policy, piece.Bootstraps = cmp.Or(changes.Policy, piece.Policy), cmp.Or(changes.Bootstraps, piece.Bootstraps)
		piece.Writes, piece.LossBefore = append(piece.Writes, changes.Writes...), max(piece.LossBefore, changes.LossBefore)
		piece.Spared, piece.Sealed = append(piece.Spared, changes.Spared...), append(piece.Sealed, changes.Sealed...)
		enoughBytes -= len(entry)
		for _, serial := range changes.Orders {
			if has[serial] {
				continue
			}
			has[serial] = true
			if o := a.Order(serial); o != nil {
				o.Sightings = nil
				piece.Orders, enoughBytes = append(piece.Orders, o), enoughBytes-o.SizeVT()
			}
		}
		if changes.Roster && piece.Roster == nil {
			value, _ := a.Reader.Get(key(rosterPrefix, uint64(nation)))
			piece.Roster, enoughBytes = decode(value, new(msg.RosterChain)), enoughBytes-len(value)
		}
		for _, serial := range changes.Campaigns {
			if c := a.Campaigns().Copy(serial); c != nil {
				piece.Campaigns, enoughBytes = append(piece.Campaigns, c), enoughBytes-c.SizeVT()
			}
		}
		for _, hour := range changes.Timetables {
			if t := a.Timetable(nation, hour); t != nil {
				piece.Timetables, enoughBytes = append(piece.Timetables, t), enoughBytes-t.SizeVT()
			}
		}
		return true
	})
	if head != nil {
		life := loadLife(a.Reader)
		head.Life, head.Site, piece.Keepers = life.Mandate, life.Site, keeperset.SetIn(a.Reader)
	}
	return piece, head
}

// CopiedThrough is the furthest position in the log of changes that a leader has said a majority of the stations had.
func (a Archive) CopiedThrough() uint64 {
	progress := loadCopier(a.Reader).progress
	return max(progress.Position, progress.Furthest)
}

// takeRecords adds what the ledger lacks of a piece. A new life takes only a former life's orders. Pieces may come in any order, and any number of times.
func (l *Ledger) takeRecords(piece *Records) {
	_ = l.changeFleet(piece.Fleet...) // it fails only for a thief's
	if piece.Roster != nil {
		_ = l.takeRoster(piece.Roster, "") // likewise, or for one that is outranked
	}
	if l.halted() {
		l.copier.keepers.Recover(l.store, l.charter, l.self, piece.Keepers)
	}
	orders := slices.DeleteFunc(slices.Clone(piece.Orders), func(o *Order) bool {
		return !l.wellFormed(o) || !l.halted() && o.Serial > l.life.formerSerials()
	})
	for _, o := range orders {
		// Ledger 42 could queue an order for a satellite that is not in the fleet (phantoms.go), and so has no queue.
		if o.Sightings = nil; o.State == msg.State_QUEUED && uint(o.Satellite) >= uint(len(l.lanes)) {
			o.endUnsaved(msg.Reason_NO_RECORD, l.Now())
		}
	}
	for _, live := range []bool{false, true} { // an ending may have freed the seconds of a grant
		for _, o := range orders {
			if l.live(o) == live {
				l.takeOrder(o)
			}
		}
	}
	for _, filed := range piece.Sealed {
		if o := l.archive().Order(filed); l.halted() && (o.GetState() == msg.State_HELD || o.GetState() == msg.State_ACCEPTED) {
			l.inherit(l.order(filed))
		}
	}
	for _, t := range piece.Timetables {
		if !l.halted() || l.archive().Timetable(l.self, t.Hour) != nil || l.addTimetable(l.self, t) != nil {
			continue
		}
		if t.Hour >= l.hour()-1 {
			l.publish(&msg.Notice{About: &msg.Notice_Timetable{Timetable: t}})
		}
		if t.Hour <= l.hour() { // the hours before it need no plan, since later ones follow from this
			l.totals.ScheduledTo = max(l.totals.ScheduledTo, t.Hour)
		}
		l.totals.ScheduledTo = l.firstUnscheduled(l.totals.ScheduledTo)
	}
	clock := l.totals.clock()
	clock.CountLostEras(piece.Revision)
	l.totals.setClock(clock)
	l.life.LossBefore = max(l.life.LossBefore, piece.LossBefore)
	l.noteSpared(piece.Spared...)
	l.restoreFlight(piece)
	l.restoreCampaigns(piece)
	for _, vote := range piece.Votes {
		if m, _ := l.Governance().Tally(l.store, l.self, vote); m != nil { // it fails only for one that no longer counts
			l.copier.noteVote(vote)
		}
	}
	for _, t := range piece.Revoked {
		l.noteTokens("", l.access.RestoreRevocation(l.store, t, l.Now()))
	}
	for _, write := range piece.Writes {
		l.saveWrite(write)
	}
	l.restoreBootstraps(piece.Bootstraps)
	l.restorePolicy(piece.Policy)
}

// wellFormed keeps out what only the thief of an old key would have sealed, and no ledger could hold.
func (l *Ledger) wellFormed(o *Order) bool {
	if o.Serial == 0 || o.Request == nil || len(o.History) == 0 || len(o.History) > maxHistory {
		return false
	}
	if o.Start == 0 {
		return o.State == msg.State_QUEUED || o.State.Ended() && o.State != msg.State_EXECUTED
	}
	return o.State > msg.State_QUEUED && o.Satellite >= 0 && int(o.Satellite) < len(l.lanes) &&
		o.Start > 0 && o.Start < maxTime && o.Request.DurationS > 0 && o.Request.DurationS <= MaxDurationS
}
