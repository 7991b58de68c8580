package web

import (
	"reflect"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
)

// Nation 0 lends to 1, which gives a part back and lends a part on to 2. Then 2 makes 0 a gift.
func TestABalanceCountsOnlyLoansThatAreOut(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 1})
	succeed(t, err)
	book, slot := escrow.NewBook(c, escrow.NewMandates(c)), escrow.Slot{Hour: c.Start.Unix()/escrow.HourS + 5}
	var deeds []*escrow.Deed
	nextID := func(giver int) escrow.DeedID {
		return escrow.DeedID{Giver: giver, Mandate: 1, Number: uint64(len(deeds) + 1)}
	}
	add := func(d *escrow.Deed, err error) {
		t.Helper()
		succeed(t, err)
		saved, err := book.Parse(d.Signed)
		succeed(t, err)
		deeds = append(deeds, saved)
		_, err = book.Add(d)
		succeed(t, err)
	}
	start := book.Dealt(slot, 0)[1].Start
	part := func(fromS, toS, energyJ int64) escrow.Bundle {
		return escrow.Bundle{Time: escrow.Runs{{Start: start + fromS, End: start + toS}}, Budget: charter.Budget{EnergyJ: energyJ}}
	}
	var none charter.Budget
	add(book.DraftLoan(nextID(0), 1, slot, part(0, 10, 1000), none))
	add(book.DraftLoan(nextID(1), 0, slot, part(0, 3, 300), none))
	add(book.DraftOnward(nextID(1), 2, slot, part(3, 5, 200), none, charter.Budget{EnergyJ: 200}))
	add(book.Draft(nextID(2), 0, slot, escrow.Bundle{Budget: charter.Budget{StorageMB: 40}}, none))

	sum := tally{Balance: client.Balance{Nations: make([]client.Account, 3)}, debts: map[[2]int]client.Debt{}}
	sum.addSlot(c, deeds)
	amount := func(seconds, energyJ int64) client.Amounts { return client.Amounts{Seconds: seconds, EnergyJ: energyJ} }
	want := client.Balance{
		Nations: []client.Account{
			{Lent: amount(7, 700), Net: amount(-7, -700), Gifts: client.Amounts{StorageMB: 40}},
			{Borrowed: amount(5, 500), Net: amount(5, 500)},
			{Borrowed: amount(2, 200), Net: amount(2, 200), Gifts: client.Amounts{StorageMB: -40}},
		},
		// Budget is owed to its lender, and a second to its owner.
		Debts: []client.Debt{
			{Debtor: 1, Creditor: 0, Amounts: amount(5, 700), Deeds: 2},
			{Debtor: 2, Creditor: 0, Amounts: amount(2, 0), Deeds: 1},
			{Debtor: 2, Creditor: 1, Amounts: amount(0, 200), Deeds: 1},
		},
	}
	if got := sum.close(); !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v,\nwant %+v", got, want)
	}
}

func TestABalanceGivesASmallShareWhatEachHourDealsIt(t *testing.T) {
	c, _, err := charter.Reference(charter.Size{Nations: 2, Shares: []int64{399, 1}, Stations: 2, Satellites: 1})
	succeed(t, err)
	book, shares := escrow.NewBook(c, escrow.NewMandates(c)), map[client.Amounts]bool{}
	for hour := range int64(12) {
		slot := escrow.Slot{Hour: c.Start.Unix()/escrow.HourS + hour}
		got := tally{Balance: client.Balance{Nations: make([]client.Account, 2)}, span: escrow.Hour(slot.Hour), deadline: time.Now().Add(time.Hour)}
		succeed(t, got.addShares(c))
		for nation, account := range got.Nations {
			if want := amounts(book.Dealt(slot, nation).Len(), book.Position(slot, nation).Own); account.Share != want {
				t.Errorf("in hour %d nation %d has the share %+v, and holds %+v", hour, nation, account.Share, want)
			}
		}
		shares[got.Nations[1].Share] = true
	}
	if len(shares) < 2 {
		t.Error("the small share is the same in every hour")
	}
}
