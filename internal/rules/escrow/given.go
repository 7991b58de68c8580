package escrow

import (
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Given is the energy and storage that a nation's deeds in a slot have taken, by the nation that it had them from.
// What came out of its share is under its own number.
//
// A satellite hears of a deed only when its receiver needs it. Until then it would let the giver spend the gift
// in place of a loan that is unpaid. So an owner says what it has given, and the satellite sets that aside.
// It is counted by source so that giving back a false loan sets aside nothing else.
type Given map[int]charter.Budget

// givenBytes is the most that a msg.Given takes of a segment.
const givenBytes = 40

// A draw is a part of one of the keeper's deeds.
type draw struct {
	deed, source int // an index into the page's applied deeds, and a nation
	budget       charter.Budget
}

func (p *page) noteDraw(d *Deed, source int, budget charter.Budget) {
	if d.ID.Giver == p.book.keeper && budget != (charter.Budget{}) {
		p.draws = append(p.draws, draw{len(p.applied) - 1, source, budget})
	}
}

// Given returns what the book's keeper had given at the moment of a backing, whose proof covers that too.
func (b *Book) Given(slot Slot, backing Backing) (records []*msg.Given) {
	p := b.pages[slot]
	if p == nil || backing.Deeds == 0 {
		return nil
	}
	given := Given{}
	for _, d := range p.draws {
		if d.deed < backing.Deeds {
			given[d.source] = Plus(given[d.source], d.budget)
		}
	}
	for source := range b.charter.Nations {
		if budget, ok := given[source]; ok {
			records = append(records, &msg.Given{Hour: slot.Hour, Source: int32(source), EnergyJ: budget.EnergyJ, StorageMb: budget.StorageMB})
		}
	}
	return records
}

// Learn adds what an owner has said, and reports whether it was new. Its words may come in any order.
func (g Given) Learn(record *msg.Given) (news bool) {
	was := g[int(record.Source)]
	g[int(record.Source)] = Most(was, charter.Budget{EnergyJ: record.EnergyJ, StorageMB: record.StorageMb})
	return g[int(record.Source)] != was
}

// Kept is a nation's Balance without what it says that it has given, whether or not the book has those deeds.
func (b *Book) Kept(slot Slot, nation int, given Given) charter.Budget {
	balance := b.Balance(slot.Satellite, slot.Hour, nation)
	if len(given) == 0 {
		return balance
	}
	var kept charter.Budget
	for source, budget := range b.had(slot, nation) {
		kept = Plus(kept, Excess(budget, given[source]))
	}
	return Least(balance, kept)
}

// Credit is what the book has towards a nation's Backing. An unpaid credit counts as far as the nation has
// given it away, since the backing counts that debit too.
func (b *Book) Credit(slot Slot, nation int, given Given) (credit charter.Budget) {
	for source, budget := range b.had(slot, nation) {
		if source != nation {
			credit = Plus(credit, Most(budget, given[source]))
		}
	}
	return credit
}

// had returns what a nation has been paid in a slot, by giver. Its share is under its own number.
func (b *Book) had(slot Slot, nation int) []charter.Budget {
	had := make([]charter.Budget, len(b.charter.Nations))
	had[nation] = b.charter.DealtBudget(slot.Satellite, nation, slot.Hour)
	if p := b.pages[slot]; p != nil {
		for _, d := range p.applied {
			if d.Receiver == nation {
				had[d.ID.Giver] = Plus(had[d.ID.Giver], d.paid())
			}
		}
	}
	return had
}
