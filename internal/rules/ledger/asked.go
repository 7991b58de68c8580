package ledger

import (
	"maps"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

// A lane never moves back. So if a hungry nation's orders took its own quota in later hours first, they would leave
// behind all that it has borrowed, and all that it still could. The ledger therefore notes whom the nation has asked
// for which hour. No partner's word goes into that, and a deed's word that it is a loan counts for nothing.

// orOnLoans returns own, the first window on the nation's own quota, unless an order that moves the lane could run
// earlier on what the nation has asked for, and either own is delayed or the nation is hungry in that hour.
func (l *Ledger) orOnLoans(r *Request, first, own Placement, spent *effort) Placement {
	if r.Target != nil || r.Holds() || !first.OnDeeds {
		return own
	}
	ln := l.laneFor(r, own.Satellite)
	p := l.placeOn(ln, r, escrow.Run{Start: first.Start, End: own.Start + r.DurationS - 1}, askedQuota, spent)
	if p.Reason != msg.Reason_NO_REASON || own.Start < l.DelayedFrom(r, nil) && !l.hungry(ln, p.Start/escrow.HourS) {
		return own
	}
	p.Range, p.OnDeeds = own.Range, l.restsOnDeeds(r, p)
	return p
}

// hungry reports whether the nation has asked several lenders for an hour, or has used half of its share of it.
func (l *Ledger) hungry(ln *lane, hour int64) bool {
	half := escrow.Scale(l.charter.DealtBudget(ln.satellite, l.self, hour), 1, 2)
	return len(l.asked[escrow.Slot{Satellite: ln.satellite, Hour: hour}]) > 1 || !escrow.Covers(half, ln.used(hour))
}

// Asking returns the command that notes an ask, or nil if that would add nothing.
func (l *Ledger) Asking(lender int, ask *msg.Ask) *Command {
	asked := &Asked{Lender: int32(lender)}
	for _, want := range ask.Wants {
		if !slices.Contains(l.asked[escrow.Slot{Satellite: int(want.Satellite), Hour: want.Hour}], lender) {
			asked.Wants = append(asked.Wants, &msg.Want{Satellite: want.Satellite, Hour: want.Hour})
		}
	}
	if asked.Wants == nil {
		return nil
	}
	return &Command{Does: &Command_Asked{Asked: asked}}
}

func (l *Ledger) noteAsked(a *Asked) {
	for _, want := range a.Wants {
		slot, lender := escrow.Slot{Satellite: int(want.Satellite), Hour: want.Hour}, int(a.Lender)
		if slot.Hour >= l.hour() && !slices.Contains(l.asked[slot], lender) {
			l.asked[slot] = append(l.asked[slot], lender)
			l.store.Set(key(askedPrefix, uint64(slot.Hour), uint64(slot.Satellite), uint64(lender)), []byte{})
		}
	}
}

func (l *Ledger) loadAsked(r store.Reader) {
	l.asked = map[escrow.Slot][]int{}
	for k := range scan(r, askedPrefix) {
		slot := escrow.Slot{Satellite: int(keyNumber(k, 1)), Hour: int64(keyNumber(k, 0))}
		l.asked[slot] = append(l.asked[slot], int(keyNumber(k, 2)))
	}
}

func (l *Ledger) forgetAsked() {
	maps.DeleteFunc(l.asked, func(slot escrow.Slot, _ []int) bool { return slot.Hour < l.hour() })
	l.store.DeleteRange(key(askedPrefix), key(askedPrefix, uint64(l.hour())))
}
