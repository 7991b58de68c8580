package ledger

import (
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
)

// opinion returns the two facts that the grade of a partner's quota in a slot depends on; see escrow.Grade.
func (l *Ledger) opinion(slot escrow.Slot, giver int) (asked, distrusted bool) {
	_, live := l.mandates.Current(giver, slot.Satellite)
	barred := slices.Contains(l.totals.Policy.RefusedPartners, int32(giver))
	return l.Asked(slot, giver), !live || barred || l.Opposes(giver, slot.Satellite)
}

// Asked reports whether a partner has lent the nation something in a slot because it was asked to.
func (l *Ledger) Asked(slot escrow.Slot, lender int) bool {
	u := l.lanes[slot.Satellite].uses[slot.Hour]
	return u != nil && slices.Contains(u.asked, lender)
}

// Shuns reports whether Free leaves out a partner's quota in a slot, until the nation has Asked for it.
func (l *Ledger) Shuns(slot escrow.Slot, giver int) bool {
	asked, distrusted := l.opinion(slot, giver)
	return distrusted && !asked
}

// noteAsked records the asks that lenders have answered with deeds. The deed itself can't show that it was asked for:
// its giver writes it, and the log may bring it before the answer does.
func (l *Ledger) noteAsked(asks []*Asked) {
	for _, a := range asks {
		if slot := (escrow.Slot{Satellite: int(a.Satellite), Hour: a.Hour}); a.Hour >= l.hour() && !l.Asked(slot, int(a.Lender)) {
			l.store.Set(key(askedPrefix, uint64(a.Hour), uint64(a.Satellite), uint64(a.Lender)), []byte{})
			l.lanes[a.Satellite].noteAsked(a.Hour, int(a.Lender))
			l.markFreed(slot.Satellite)
		}
	}
}

func (ln *lane) noteAsked(hour int64, lender int) {
	u := ln.use(hour)
	u.asked = append(u.asked, lender)
}

func (l *Ledger) loadAsked(r store.Reader) {
	for k := range scan(r, askedPrefix, uint64(max(l.hour()-1, 0))) {
		l.lanes[keyNumber(k, 1)].noteAsked(int64(keyNumber(k, 0)), int(keyNumber(k, 2)))
	}
}
