package ledger

// A partner's deed that restsOnUnpublished never enters a book. But its giver may be honest, and have had the quota
// from a thief. So it is saved for the record, and arrives once its hour is surely over.

import "accord.example/boreal/internal/rules/escrow"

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
}
