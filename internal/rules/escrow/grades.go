package escrow

import (
	"slices"

	"accord.example/boreal/internal/world/charter"
)

// Whoever gives quota can kill the orders that rest on it, by showing the satellite another deed under the same
// number. And anyone can give without being asked. So a book's keeper grades what it holds, and grants each order
// from the best grade that has room for it.

// A Grade says how far a book's keeper relies on some of its quota. Quota is one grade worse if the keeper neither
// asked for it nor was dealt it by the charter, and one grade worse if the keeper distrusts the giver.
type Grade int

const (
	Firm       Grade = iota
	LastResort       // for an order that fits nowhere else
	Unusable
)

// Trust is what a keeper thinks of the givers of its quota in one slot. In the zero value, all of
// that quota is firm.
type Trust struct{ unasked, distrusted nationSet }

type nationSet [charter.MaxNations / 64]uint64

func (s *nationSet) add(nation int)     { s[nation/64] |= 1 << (nation % 64) }
func (s nationSet) has(nation int) bool { return s[nation/64]&(1<<(nation%64)) != 0 }

func (t Trust) grade(giver int, own bool) (grade Grade) {
	if t.unasked.has(giver) && !own {
		grade++
	}
	if t.distrusted.has(giver) {
		grade++
	}
	return grade
}

// An exchange sums the deeds between the keeper and one partner in a slot.
type exchange struct {
	partner   int
	got, gave charter.Budget
	giver     bool // the partner has given the keeper something, if only seconds
}

// grade counts the partner's energy and storage as the keeper's own, returned, if it is no more than the keeper had
// given that partner.
func (d exchange) grade(t Trust) Grade { return t.grade(d.partner, Covers(d.gave, d.got)) }

// GradeBy sets the function that says what the keeper thinks of each giver. Without one, all quota is firm.
func (b *Book) GradeBy(opinion func(slot Slot, giver int) (asked, distrusted bool)) {
	b.opinion = opinion
}

// Trust returns what the keeper now thinks of its givers in a slot.
func (b *Book) Trust(slot Slot) (t Trust) {
	p := b.pages[slot]
	if p == nil || b.opinion == nil {
		return t
	}
	for _, d := range p.exchanges {
		if !d.giver {
			continue
		}
		asked, distrusted := b.opinion(slot, d.partner)
		if !asked {
			t.unasked.add(d.partner)
		}
		if distrusted {
			t.distrusted.add(d.partner)
		}
	}
	return t
}

// BudgetBelow returns the energy and storage that the keeper was given in a slot, and whose grade is worse than
// worst.
func (b *Book) BudgetBelow(slot Slot, t Trust, worst Grade) (below charter.Budget) {
	if t == (Trust{}) {
		return below
	}
	for _, d := range b.pages[slot].exchanges {
		if d.grade(t) > worst {
			below = Plus(below, d.got)
		}
	}
	return below
}

// TimeBelow is BudgetBelow for the seconds that the keeper holds.
func (b *Book) TimeBelow(slot Slot, t Trust, worst Grade) (below Runs) {
	if t == (Trust{}) {
		return nil
	}
	for _, held := range b.pages[slot].moved {
		if held.Holder != b.keeper || t.grade(held.via.ID.Giver, false) <= worst {
			continue
		}
		for block := range b.charter.Deal(slot.Satellite, held.Start, held.End) {
			if t.grade(held.via.ID.Giver, block.Nation == b.keeper) > worst {
				below.Add(Run{block.Start, block.End})
			}
		}
	}
	return below
}

// noteExchange counts an honoured deed, if it is to or from the keeper.
func (p *page) noteExchange(d *Deed) {
	switch p.book.keeper {
	case d.Receiver:
		with := p.exchangeWith(d.ID.Giver)
		with.got, with.giver = Plus(with.got, d.Budget), true
	case d.ID.Giver:
		with := p.exchangeWith(d.Receiver)
		with.gave = Plus(with.gave, d.Budget)
	}
}

func (p *page) exchangeWith(partner int) *exchange {
	i := slices.IndexFunc(p.exchanges, func(d exchange) bool { return d.partner == partner })
	if i < 0 {
		i, p.exchanges = len(p.exchanges), append(p.exchanges, exchange{partner: partner})
	}
	return &p.exchanges[i]
}

// giversBelow returns, for each grade, the givers whose energy and storage the nation grades worse than that.
func (p *page) giversBelow(nation int) (below [Unusable + 1]nationSet) {
	if nation != p.book.keeper {
		return below
	}
	trust := p.book.Trust(p.slot)
	for _, d := range p.exchanges {
		for better := range d.grade(trust) {
			below[better].add(d.partner)
		}
	}
	return below
}
