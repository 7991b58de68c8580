package escrow

import (
	"bytes"
	"maps"
	"slices"
)

// A deed's grounds are its giver's earlier deeds in the slot, the credits that it names, and their grounds in turn.
// Its standing depends only on those and on the rulings. So a book that has just some deeds, with their grounds,
// judges them the same as a book that has every deed.

// WithGrounds returns the wanted deeds of a list, and those of their grounds that are in it. The deeds must be of one
// slot, each after those that it rests on. The result keeps that order.
func WithGrounds(deeds []*Deed, wanted func(*Deed) bool) (picked []*Deed) {
	needed := map[DeedID]bool{}
	for _, d := range slices.Backward(deeds) {
		if needed[d.ID] || wanted(d) {
			picked, needed[d.After] = append(picked, d), true
			for _, id := range d.FundedBy {
				needed[id] = true
			}
		}
	}
	slices.Reverse(picked)
	return picked
}

// Newest returns, by giver, the number of its newest honoured deed in a slot. The book has that
// giver's earlier ones too. It returns nil for a slot without deeds.
func (b *Book) Newest(slot Slot) (numbers []uint64) {
	if p := b.pages[slot]; p != nil {
		for _, account := range p.accounts {
			numbers = append(numbers, account.lastHonoured.Number)
		}
	}
	return numbers
}

func (b *Book) withSameID(d *Deed) *Deed {
	if p := b.pages[d.Slot()]; p != nil {
		return p.byID[d.ID]
	}
	return nil
}

// Holds reports whether the book has this very deed, applied or waiting.
func (b *Book) Holds(d *Deed) bool {
	held := b.withSameID(d)
	return held != nil && bytes.Equal(held.Signed.Body, d.Signed.Body)
}

// Lacks reports whether the book has applied no deed with this one's id.
func (b *Book) Lacks(d *Deed) bool {
	held := b.withSameID(d)
	return held == nil || held.Standing == Waiting
}

// Restore is Add for a deed that the keeper had saved. A later ruling may make the book refuse one of the deed's
// grounds. The keeper's own deed is then applied as Fallen instead of waiting for ever, because a debit is never
// refunded.
func (b *Book) Restore(d *Deed) {
	if !b.IsOwn(d) {
		_, _ = b.Add(d) // one that is refused was reported when it came
		return
	}
	if b.Ready(d) {
		if _, err := b.Add(d); err == nil {
			return
		}
	}
	p := b.pages[d.Slot()]
	if p == nil {
		p = newPage(b, d.Slot())
		b.pages[d.Slot()] = p
	}
	d.verdict, d.index, d.restsOn = b.mandates.verdict(d), len(p.applied), nil
	for _, id := range append(slices.Clone(d.FundedBy), d.After) {
		if ground := p.byID[id]; ground != nil && ground.Standing != Waiting {
			d.restsOn.add(ground)
		}
	}
	p.byID[d.ID], p.applied, p.bytes = d, append(p.applied, d), p.bytes+d.uplinkBytes()
	p.apply(d, Fallen)
	b.weigh(d, +1)
}

// WaitingIn returns the slots in which deeds wait, by hour and then satellite.
func (b *Book) WaitingIn() []Slot { return slices.SortedFunc(maps.Keys(b.waitsIn), Slot.Compare) }

// Awaited returns, for each deed that waits in a slot, one that it waits for.
func (b *Book) Awaited(slot Slot) (ids []DeedID) {
	if p := b.pages[slot]; p != nil {
		for _, d := range p.waiting {
			ids = append(ids, *d.awaits)
		}
	}
	return ids
}
