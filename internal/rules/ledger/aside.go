package ledger

// A partner's deed that restsOnUnpublished stays out of the book. But its giver may be honest. Witnesses may have delivered
// to it a deed that is still pending here, and its own then comes in once that is published. Or it may have had the quota
// from a thief. Its deed is then saved only for the record, and arrives once its hour is surely over.

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
)

// asideMark ends the key of a saved deed that no book may be given.
const asideMark = '!'

func isAside(deedKey []byte) bool { return len(deedKey)%8 != len(key(deedPrefix)) }

// setAside saves such a deed, unless it is a repeat or its giver has too many. The command must end with creditLate.
func (l *Ledger) setAside(d *escrow.Deed) {
	if _, repeat := l.store.Get(keptKey(d)); repeat || !l.countPast(d) {
		return
	}
	l.store.Set(keptKey(d), l.saveDeed(d, asideMark))
	l.comeLate(d)
	if slices.ContainsFunc(d.FundedBy, l.isPending) {
		l.store.Set(awaitedKey(d.Slot()), []byte{})
	}
}

func awaitedKey(slot escrow.Slot) []byte {
	return key(awaitedPrefix, uint64(slot.Hour), uint64(slot.Satellite))
}

// isPending reports whether the nation has a pending deed under an id's number, in any hour.
func (l *Ledger) isPending(id escrow.DeedID) (pending bool) {
	if id.Giver == l.self {
		_, pending = l.store.Get(key(unsignedPrefix, id.Number))
	}
	return pending
}

// takeFromAside takes in the deeds that have waited for some of the nation's own to be published.
// One that the book refuses stays aside.
func (l *Ledger) takeFromAside(published []*escrow.Deed) {
	for _, own := range published {
		if _, awaited := l.store.Get(awaitedKey(own.Slot())); !awaited {
			continue
		}
		_, aside := l.savedDeeds(l.store, own.Slot())
		for _, d := range aside {
			if d.ID.Giver != l.self && slices.Contains(d.FundedBy, own.ID) {
				_ = l.keepWhereItBelongs(d)
			}
		}
	}
	l.creditLate()
	l.tellArrivals()
}
