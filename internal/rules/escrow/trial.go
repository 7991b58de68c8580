package escrow

import (
	"fmt"
	"maps"
	"slices"
)

// A Trial is some pages of a book as they would be, if some deeds counted that don't yet.
type Trial struct {
	book  *Book
	pages map[Slot]*page
}

// Trial begins one. Nothing that is added to it changes the book, or the deed.
func (b *Book) Trial() *Trial { return &Trial{b, map[Slot]*page{}} }

// Add fails unless the deed is honoured, and rests on no deed that the book's keeper has yet to publish.
func (t *Trial) Add(d *Deed) error {
	p := t.page(d.Slot())
	for _, id := range d.FundedBy {
		if credit := p.byID[id]; id.Giver == t.book.keeper && (credit == nil || credit.Pending()) {
			return fmt.Errorf("deed %s: %w", d.ID, ErrNotYet)
		}
	}
	if _, _, err := p.add(d.clone()); err != nil {
		return fmt.Errorf("deed %s: %w", d.ID, err)
	}
	return nil
}

// During lets the trial's pages stand in for the book's. The caller must have the book to itself, and add no deed meanwhile.
func (t *Trial) During(do func()) {
	for slot, p := range t.pages {
		kept := t.book.pages[slot]
		t.book.pages[slot] = p
		defer func() {
			if t.book.pages[slot] = kept; kept == nil {
				delete(t.book.pages, slot)
			}
		}()
	}
	do()
}

// page copies the book's, without the deeds that wait.
func (t *Trial) page(slot Slot) *page {
	if p := t.pages[slot]; p != nil {
		return p
	}
	p := newPage(t.book, slot)
	t.pages[slot] = p
	kept := t.book.pages[slot]
	if kept == nil {
		return p
	}
	for _, d := range kept.applied {
		copied := *d // a later deed lowers its unspent part
		p.byID[d.ID], p.applied = &copied, append(p.applied, &copied)
	}
	p.bytes, p.loads, p.draws = kept.bytes, maps.Clone(kept.loads), slices.Clone(kept.draws)
	p.moved, p.accounts = slices.Clone(kept.moved), slices.Clone(kept.accounts)
	for i := range p.moved {
		p.moved[i].via = p.byID[p.moved[i].via.ID]
	}
	return p
}

func (d *Deed) clone() *Deed {
	c := *d
	c.Time = slices.Clone(d.Time)
	for i := range c.Time {
		c.Time[i].via = &c
	}
	return &c
}
