package sim

import (
	"slices"

	"accord.example/boreal/internal/rules/escrow"
)

// checkCommitsItsOwn checks that a ledger has only the deeds that its nation gives or receives, and their grounds. It
// skips runs with a vote or a restored nation, which rightly leave a few more.
func (n *nation) checkCommitsItsOwn(slot escrow.Slot) {
	if n.restored != nil || len(n.record.Votes) > 0 {
		return
	}
	deeds := n.ledger.Book().Deeds(slot.Satellite, slot.Hour)
	needed := escrow.WithGrounds(deeds, func(d *escrow.Deed) bool { return d.ID.Giver == n.index || d.Receiver == n.index })
	for _, d := range deeds {
		if !slices.Contains(needed, d) {
			n.fail("commits_its_own", "nation %d has committed deed %s to nation %d, and rests on nothing of it", n.index, d.ID, d.Receiver)
		}
	}
}

// checkKnowsHoldings checks that what a nation works out from its mirror is what each partner's own ledger says, once
// all deeds have arrived. It skips revoked nations, which keep debits that their partners have voided.
func (n *nation) checkKnowsHoldings(slot escrow.Slot) {
	if n.restored != nil {
		return
	}
	n.borrowing.holdings.Read(n.ledger, n.mirror, slot, func(believed *escrow.Book) {
		if n.hasFormerDeed(believed, slot) || slices.ContainsFunc(n.nations, func(other *nation) bool { return n.hasFormerDeed(other.ledger.Book(), slot) }) {
			return // a lost ledger's last deeds reach only some mirrors
		}
		for _, holder := range n.nations {
			if holder != n && len(n.ledger.Mandates().Concerning(holder.index)) > 0 {
				continue
			}
			own, s, h, i := holder.ledger.Book(), slot.Satellite, slot.Hour, holder.index
			if believed.Balance(s, h, i) != own.Balance(s, h, i) || !slices.Equal(believed.Held(s, h, i), own.Held(s, h, i)) {
				n.fail("holdings_are_known", "nation %d believes that nation %d has %+v and %d s of %+v, but it has %+v and %d s", n.index, i,
					believed.Balance(s, h, i), believed.Held(s, h, i).Len(), slot, own.Balance(s, h, i), own.Held(s, h, i).Len())
			}
		}
	})
}

func (w *world) hasFormerDeed(book *escrow.Book, slot escrow.Slot) bool {
	return slices.ContainsFunc(book.Deeds(slot.Satellite, slot.Hour), func(d *escrow.Deed) bool { return w.nations[d.ID.Giver].former(d.ID.Number) })
}
