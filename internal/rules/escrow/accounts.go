package escrow

import (
	"slices"
	"sort"

	"accord.example/boreal/internal/world/charter"
)

// An account is what the deeds of one page have done to one nation's budget.
type account struct {
	nation          int
	credits, debits charter.Budget
	fromShare       charter.Budget // the part of the debits that passed no credit on
	last            DeedID         // the nation's newest deed on this page
}

// accounts has those of the nations that are party to a page's deeds, in order. Most pages have two, however large the Accord.
type accounts []account

func (all accounts) find(nation int) (i int, found bool) {
	i = sort.Search(len(all), func(i int) bool { return all[i].nation >= nation })
	return i, i < len(all) && all[i].nation == nation
}

func (all accounts) of(nation int) account {
	if i, found := all.find(nation); found {
		return all[i]
	}
	return account{nation: nation}
}

func (all *accounts) set(a account) {
	if i, found := all.find(a.nation); found {
		(*all)[i] = a
	} else {
		*all = slices.Insert(*all, i, a)
	}
}
