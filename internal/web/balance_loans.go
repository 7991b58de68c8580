package web

// A balance keeps no account of loans of its own. It puts each slot's deeds into a book again, and asks that what the lending rules ask.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
)

func (s *server) addDeeds(ctx context.Context, t *tally) error {
	next := ledger.DeedPlace{Hour: t.span.Start / escrow.HourS}
	return s.inSteps(ctx, t, func(archive ledger.Archive) bool {
		var ofSlot []*escrow.Deed
		defer func() { t.addSlot(s.node.Edition(), ofSlot) }()
		looks := 0
		for place, d := range s.deeds(archive, next, t.span.End) {
			if looks++; place.Hour != next.Hour || place.Satellite != next.Satellite {
				if next = place; looks > maxLooks { // a step ends only between slots
					return true
				}
				t.addSlot(s.node.Edition(), ofSlot)
				ofSlot = nil
			}
			if t.covers(d.Satellite) && !place.Aside {
				ofSlot = append(ofSlot, d)
			}
		}
		return false
	})
}

// addSlot takes all the deeds of one hour of one satellite, in the order in which they came.
func (t *tally) addSlot(c *charter.Charter, deeds []*escrow.Deed) {
	if len(deeds) == 0 {
		return
	}
	book, slot, parties := escrow.NewBook(c, escrow.NewMandates(c)), deeds[0].Slot(), map[int]bool{}
	for _, d := range deeds {
		book.Restore(d)
		parties[d.ID.Giver], parties[d.Receiver] = true, true
		t.addDebt(d.Receiver, d.ID.Giver, client.Amounts{}, 1)
	}
	for nation := range parties {
		account, position, owned := &t.Nations[nation], book.Position(slot, nation), book.Owned(slot, nation)
		addTo(&account.Gifts, 1, amounts(owned.Time.Len(), owned.Budget))
		addTo(&account.Gifts, -1, amounts(book.Dealt(slot, nation).Len(), c.DealtBudget(slot.Satellite, nation, slot.Hour)))
		addTo(&account.Lent, 1, amounts(0, position.Lent))
		for partner := range parties {
			if partner != nation {
				owed := book.Owed(slot, nation, partner)
				addTo(&account.Borrowed, 1, amounts(owed.Time.Len(), position.Borrowed[partner]))
				t.Nations[partner].Lent.Seconds += owed.Time.Len()
				t.addDebt(nation, partner, amounts(owed.Time.Len(), owed.Budget), 0)
			}
		}
	}
}

func (t *tally) addDebt(debtor, creditor int, owed client.Amounts, deeds int) {
	pair := [2]int{min(debtor, creditor), max(debtor, creditor)}
	debt := t.debts[pair]
	debt.Debtor, debt.Creditor, debt.Deeds = pair[0], pair[1], debt.Deeds+deeds
	addTo(&debt.Amounts, int64(cmp.Compare(creditor, debtor)), owed)
	t.debts[pair] = debt
}

// close nets the accounts, and turns each debt the right way round.
func (t *tally) close() client.Balance {
	for i := range t.Nations {
		account := &t.Nations[i]
		account.Net = account.Borrowed
		addTo(&account.Net, -1, account.Lent)
	}
	t.Debts = slices.DeleteFunc(slices.Collect(maps.Values(t.debts)), func(debt client.Debt) bool { return debt.Amounts == client.Amounts{} })
	for i, debt := range t.Debts {
		if cmp.Or(debt.Seconds, debt.EnergyJ, debt.StorageMB) < 0 {
			t.Debts[i] = client.Debt{Debtor: debt.Creditor, Creditor: debt.Debtor, Deeds: debt.Deeds}
			addTo(&t.Debts[i].Amounts, -1, debt.Amounts)
		}
	}
	slices.SortFunc(t.Debts, func(a, b client.Debt) int { return cmp.Or(a.Debtor-b.Debtor, a.Creditor-b.Creditor) })
	return t.Balance
}

func addTo(sum *client.Amounts, sign int64, more client.Amounts) {
	sum.Seconds += sign * more.Seconds
	sum.EnergyJ += sign * more.EnergyJ
	sum.StorageMB += sign * more.StorageMB
}
