package escrow

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A Bundle is quota within one slot.
type Bundle struct {
	Time   Runs
	Budget charter.Budget
}

// Empty reports whether there is nothing in the bundle.
func (b Bundle) Empty() bool { return len(b.Time) == 0 && b.Budget == charter.Budget{} }

// Draft writes the deed that gives a bundle away, unsigned and not yet added.
// The giver must hold the bundle on top of what its orders have claimed.
func (b *Book) Draft(id DeedID, receiver int, slot Slot, gift Bundle, claimed charter.Budget) (*Deed, error) {
	return b.draft(id, receiver, slot, gift, claimed, false, charter.Budget{})
}

// DraftLoan is Draft for a loan: a deed whose receiver should give back what it doesn't use.
func (b *Book) DraftLoan(id DeedID, receiver int, slot Slot, gift Bundle, claimed charter.Budget) (*Deed, error) {
	return b.draft(id, receiver, slot, gift, claimed, true, charter.Budget{})
}

// DraftOnward is DraftLoan, but takes at least some of the budget from the giver's credits, and not from its share.
func (b *Book) DraftOnward(id DeedID, receiver int, slot Slot, gift Bundle, claimed, onward charter.Budget) (*Deed, error) {
	return b.draft(id, receiver, slot, gift, claimed, true, onward)
}

func (b *Book) draft(id DeedID, receiver int, slot Slot, gift Bundle, claimed charter.Budget, loan bool, onward charter.Budget) (*Deed, error) {
	record := &msg.Deed{
		Id: id.record(), Receiver: int32(receiver), Satellite: int32(slot.Satellite), Hour: slot.Hour,
		EnergyJ: gift.Budget.EnergyJ, StorageMb: gift.Budget.StorageMB, Loan: loan,
	}
	for _, run := range gift.Time {
		for t := range b.Tenures(slot.Satellite, run) {
			offsetS := uint32(t.Start - slot.Hour*HourS)
			if n := len(record.Time); n > 0 {
				if last := record.Time[n-1]; last.OffsetS+last.LengthS == offsetS && last.Epoch == t.Epoch+1 {
					last.LengthS += uint32(t.Len())
					continue
				}
			}
			record.Time = append(record.Time, &msg.Seconds{OffsetS: offsetS, LengthS: uint32(t.Len()), Epoch: t.Epoch + 1})
		}
	}
	if p := b.pages[slot]; p != nil {
		if last := p.accounts.of(id.Giver).last; last != (DeedID{}) {
			record.After = last.record()
		}
		funds := funding{page: p, nation: id.Giver, worth: func(d *Deed) charter.Budget { return d.unspent }}
		if loan {
			funds.pickRepayment(receiver, gift.Budget)
		}
		funds.pickSeconds(gift.Time)
		funds.pickBudget(p.applied, onward)
		// The deed names enough credits to cover the giver's own orders as well as this gift. A
		// satellite may hear of the deed from its receiver first. If it applied the debit
		// without those credits, it would find the giver's orders over budget.
		funds.pickBudget(p.applied, Minus(Plus(Plus(claimed, gift.Budget), p.accounts.of(id.Giver).fromShare), b.charter.DealtBudget(slot.Satellite, id.Giver, slot.Hour)))
		for _, credit := range funds.credits {
			record.FundedBy = append(record.FundedBy, credit.ID.record())
		}
		passedOn := Least(funds.total, gift.Budget)
		record.PassedOnJ, record.PassedOnMb = passedOn.EnergyJ, passedOn.StorageMB
	}
	return b.parse(record, &msg.Signed{Body: msg.Encode(record)})
}

// A Backing says how much borrowed energy and storage a nation needed in a slot at one moment,
// such as when an order was granted. It decides which deeds go up with that order. It need not
// be worked out again later, because each later order or debit brings the satellite enough
// credits for itself and for all before it.
type Backing struct {
	Credit charter.Budget // what its charter share did not cover
	Deeds  int            // how many the slot had
}

// Backing returns how much a nation needs beyond its charter share, now, to cover its debits
// and the given claims. While what it has left of its share covers those, it needs nothing: a debit
// that passed credits on names them, so a satellite that has the one has the others.
func (b *Book) Backing(nation int, slot Slot, claimed charter.Budget) Backing {
	p := b.pages[slot]
	if p == nil {
		return Backing{}
	}
	account, share := p.accounts.of(nation), b.charter.DealtBudget(slot.Satellite, nation, slot.Hour)
	credit, borrowed := Excess(Plus(claimed, account.debits), share), Excess(Plus(claimed, account.fromShare), share)
	if borrowed.EnergyJ == 0 {
		credit.EnergyJ = 0
	}
	if borrowed.StorageMB == 0 {
		credit.StorageMB = 0
	}
	if credit == (charter.Budget{}) {
		return Backing{}
	}
	return Backing{credit, len(p.applied)}
}

// Join returns a backing that is enough for both.
func (b Backing) Join(other Backing) Backing {
	return Backing{Most(b.Credit, other.Credit), max(b.Deeds, other.Deeds)}
}

// A funding is a choice among a nation's credits. Each must go up to the satellite with whatever
// rests on it, so it has as few as it can.
type funding struct {
	page   *page
	nation int
	worth  func(*Deed) charter.Budget // how much of a credit's budget counts

	credits []*Deed
	total   charter.Budget
}

func (f *funding) pick(credit *Deed) {
	if !slices.Contains(f.credits, credit) {
		f.credits, f.total = append(f.credits, credit), Plus(f.total, f.worth(credit))
	}
}

// pickSeconds picks the credits that brought some seconds.
func (f *funding) pickSeconds(time Runs) {
	for _, run := range time {
		for _, t := range f.page.movedIn(run) {
			if t.Holder == f.nation {
				f.pick(t.via)
			}
		}
	}
}

// pickBudget picks credits until they total some budget. It picks the largest first, since anyone
// can send a nation many tiny gifts.
func (f *funding) pickBudget(from []*Deed, need charter.Budget) {
	for _, amount := range amounts {
		if amount(f.total) >= amount(need) {
			continue
		}
		ranked := f.largestFirst(from, amount)
		for i := 0; i < len(ranked) && amount(f.total) < amount(need); i++ {
			f.pick(from[ranked[i]])
		}
	}
}

// amounts are the two parts of a budget.
var amounts = []func(charter.Budget) int64{func(b charter.Budget) int64 { return b.EnergyJ }, func(b charter.Budget) int64 { return b.StorageMB }}

// largestFirst returns the indexes of the credits that have any of some amount.
func (f *funding) largestFirst(from []*Deed, amount func(charter.Budget) int64) (ranked []int) {
	for i, d := range from {
		if d.Receiver == f.nation && amount(f.worth(d)) > 0 {
			ranked = append(ranked, i)
		}
	}
	slices.SortStableFunc(ranked, func(i, j int) int { return cmp.Compare(amount(f.worth(from[j])), amount(f.worth(from[i]))) })
	return ranked
}

// pickRepayment picks credits for as much of a budget as the nation owes to a lender: that lender's
// own loans, and others if it has lent those on. If it paid from its share, its own orders
// would have to rest on those loans.
func (f *funding) pickRepayment(lender int, budget charter.Budget) {
	var owed charter.Budget
	var loans []*Deed
	for _, d := range f.page.applied {
		switch {
		case !d.Loan:
		case d.ID.Giver == lender && d.Receiver == f.nation:
			owed, loans = Plus(owed, d.Budget), append(loans, d)
		case d.ID.Giver == f.nation && d.Receiver == lender:
			owed = Minus(owed, d.Budget)
		}
	}
	f.pickBudget(loans, Least(owed, budget))
	f.pickBudget(f.page.applied, Least(owed, budget))
}
