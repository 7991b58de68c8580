package lending

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

// Two nations that want the same quota at once each lend the other what they have, and are both still short.
// They could swap like that for ever. So on each satellite the nations have ranks, and the junior one
// leaves a pause before it asks again. A different nation is the most senior on each satellite in turn.

// A Bid is what a round has asked for.
type Bid struct {
	lastDeed uint64 // the nation's own, before the first ask
	slots    map[escrow.Slot]bool
}

// NoteAsk adds an ask to a bid, before it is sent.
func (v View) NoteAsk(b *Bid, ask *msg.Ask) {
	if b.slots == nil {
		*b = Bid{v.Ledger.LastDeed(v.Ledger.Nation()), map[escrow.Slot]bool{}}
	}
	for _, want := range ask.Wants {
		b.slots[slotOf(want)] = true
	}
}

// Outbid reports whether the nation has since lent to a senior one, where it had asked for an order's sake.
func (v View) Outbid(b *Bid, shortfalls []ledger.Demand) bool {
	self, nations := v.Ledger.Nation(), len(v.Ledger.Charter().Nations)
	for slot := range b.slots {
		rank := func(nation int) int { return (nation + slot.Satellite) % nations }
		if slices.ContainsFunc(shortfalls, func(d ledger.Demand) bool {
			return d.Satellite == slot.Satellite && d.Range.Clip(escrow.Hour(slot.Hour)).Len() > 0
		}) && slices.ContainsFunc(v.Ledger.Book().Deeds(slot.Satellite, slot.Hour), func(d *escrow.Deed) bool {
			return d.ID.Giver == self && d.ID.Number > b.lastDeed && rank(d.Receiver) < rank(self)
		}) {
			return true
		}
	}
	return false
}
