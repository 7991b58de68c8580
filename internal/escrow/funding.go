package escrow

import (
	"cmp"
	"slices"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/msg"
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
	return b.draft(id, receiver, slot, gift, claimed, false)
}

// DraftLoan is Draft for a loan: a deed whose receiver should give back what it doesn't use.
func (b *Book) DraftLoan(id DeedID, receiver int, slot Slot, gift Bundle, claimed charter.Budget) (*Deed, error) {
	return b.draft(id, receiver, slot, gift, claimed, true)
}

func (b *Book) draft(id DeedID, receiver int, slot Slot, gift Bundle, claimed charter.Budget, loan bool) (*Deed, error) {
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
		if last := p.accounts[id.Giver].last; last != (DeedID{}) {
			record.After = last.record()
		}
		// The deed names enough credits to cover the giver's own orders as well as this gift. A
		// satellite may hear of the deed from its receiver first. If it applied the debit
		// without those credits, it would find the giver's orders over budget.
		for _, credit := range p.funding(id.Giver, gift.Time, b.Backing(id.Giver, slot, Plus(claimed, gift.Budget))) {
			record.FundedBy = append(record.FundedBy, credit.ID.record())
		}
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
// and the given claims.
func (b *Book) Backing(nation int, slot Slot, claimed charter.Budget) Backing {
	p := b.pages[slot]
	if p == nil {
		return Backing{}
	}
	credit := Excess(Plus(claimed, p.accounts[nation].debits), b.charter.Share(slot.Satellite, nation))
	if credit == (charter.Budget{}) {
		return Backing{}
	}
	return Backing{credit, len(p.applied)}
}

// Join returns a backing that is enough for both.
func (b Backing) Join(other Backing) Backing {
	return Backing{Most(b.Credit, other.Credit), max(b.Deeds, other.Deeds)}
}

// funding picks the credits that brought a nation some seconds, and enough more to cover a
// backing. It picks the largest first, to name as few as it can. Whatever rests on a credit
// falls if that credit does, and anyone can send a nation many tiny gifts.
func (p *page) funding(nation int, time Runs, backing Backing) (credits []*Deed) {
	lacking := backing.Credit
	pick := func(credit *Deed) {
		if !slices.Contains(credits, credit) {
			credits, lacking = append(credits, credit), Minus(lacking, credit.Budget)
		}
	}
	for _, run := range time {
		for _, t := range p.movedIn(run) {
			if t.Holder == nation {
				pick(t.via)
			}
		}
	}
	energy := func(b charter.Budget) int64 { return b.EnergyJ }
	storage := func(b charter.Budget) int64 { return b.StorageMB }
	for _, amount := range []func(charter.Budget) int64{energy, storage} {
		if amount(lacking) <= 0 {
			continue
		}
		useful := slices.DeleteFunc(slices.Clone(p.applied[:min(backing.Deeds, len(p.applied))]), func(d *Deed) bool {
			return d.Receiver != nation || d.Standing != Honoured || amount(d.Budget) == 0
		})
		slices.SortStableFunc(useful, func(a, b *Deed) int { return cmp.Compare(amount(b.Budget), amount(a.Budget)) })
		for i := 0; i < len(useful) && amount(lacking) > 0; i++ {
			pick(useful[i])
		}
	}
	return credits
}
