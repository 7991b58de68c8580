package ledger

// The last entries in a replica's log may never have been committed, and no disk says which were. A restore from such a folder
// therefore applies only those that the leader had reported to be at most stations, and sets the records of the others aside.
// Any of those that was confirmed is in the copy too. So a new life takes them only if it can't read the whole copy,
// or if a life since the folder's could not: the stations are whole again once that has filled them, but lack what it lacked.

import (
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/msg"
)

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
	if !l.life.ReadWhole || l.life.LossBefore > l.life.Mandate {
		for _, piece := range l.archive().Unproven() {
			l.takeRecords(piece)
		}
	}
	l.store.DeleteRange(key(unprovenPrefix), key(unprovenPrefix+1))
}
