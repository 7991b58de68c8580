package ledger

// The last entries in a replica's log may never have been committed, and no disk says which were. A restore from such a folder
// therefore applies only those that the leader had reported to be at most stations, and sets the records of the others aside.
// Any of those that was confirmed is in the copy too. So a new life takes them only if it can't read the whole copy,
// or if a life since the folder's could not: the stations are whole again once that has filled them, but lack what it lacked.
// That life lost nothing if no station has been removed, and most of the folder's keepers still have all that the folder's own life sent them.
//
// The stations that are read need not be those that confirmed the folder's writes. A removal loses nothing if the ledger that made it
// was current, and its copy reached the keepers that are left. The copy then names the station as spared. After any other
// removal since the folder, the copy doesn't count as whole. spec/removals.pml is the model.

import (
	"fmt"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

var errRemovalInHalt = fmt.Errorf(`%w, and removes no station, since that may hold its last confirmed writes: remove it once the halt is over. `+
	`If most stations are gone for good, begin the new life with "boreal recover --accept-loss --keys FOLDER"`, ErrHalted)

// SetAside saves the records of such entries.
func SetAside(s store.Store, unproven *Records) {
	s.Set(key(unprovenPrefix, unproven.Revision), msg.Encode(unproven))
}

// Unproven returns the records that are set aside.
func (a Archive) Unproven() []*Records {
	return slices.Collect(records[Records](scan(a.Reader, unprovenPrefix)))
}

// settleUnproven is the last step before a life begins.
func (l *Ledger) settleUnproven() {
	unspared := func(station int32) bool { return !slices.Contains(l.life.Spared, station) }
	keptOwn := func(station int32) bool { return slices.Contains(l.life.KeptOwn, station) }
	for _, piece := range l.archive().Unproven() {
		lostSince := l.life.LossBefore > l.life.Mandate && (len(l.life.Removed) > 0 || !piece.Keepers.Quorum(l.charter, l.self).MetBy(keptOwn))
		if !l.life.ReadWhole || lostSince || slices.ContainsFunc(l.life.Removed, unspared) {
			l.takeRecords(piece)
		} else {
			republishOver(l, piece)
		}
	}
	l.store.DeleteRange(key(unprovenPrefix), key(unprovenPrefix+1))
}

// noteRemovals follows a change of the nation's roster. A restored ledger is halted from the start, so it notes each removal since its folder.
func (l *Ledger) noteRemovals(before *charter.Charter) {
	if !l.halted() {
		return
	}
	for i, station := range before.Sites() {
		if station.Nation == l.self && l.charter.Station(i).OutOfService {
			l.life.Removed = append(l.life.Removed, int32(i))
			l.life.save(l.store)
		}
	}
}

func (l *Ledger) noteSpared(stations ...int32) {
	for _, station := range stations {
		if l.charter.Station(int(station)).Nation == l.self && !slices.Contains(l.life.Spared, station) {
			l.life.Spared = append(l.life.Spared, station)
			l.life.save(l.store)
		}
	}
}
