package escrow

import (
	"slices"
	"sort"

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

// Plus returns both bundles together. Like the methods below, it changes neither.
func (b Bundle) Plus(other Bundle) Bundle {
	return Bundle{b.Time.Union(other.Time), Plus(b.Budget, other.Budget)}
}

// Minus returns what is left without another bundle. Its budget may be negative.
func (b Bundle) Minus(other Bundle) Bundle {
	return Bundle{b.Time.Minus(other.Time), Minus(b.Budget, other.Budget)}
}

// Remove is Minus in place.
func (b *Bundle) Remove(other Bundle) {
	b.Budget = Minus(b.Budget, other.Budget)
	for _, run := range other.Time {
		b.Time.Remove(run)
	}
}

// Intersect returns as much as both bundles have.
func (b Bundle) Intersect(other Bundle) Bundle {
	return Bundle{b.Time.Intersect(other.Time), NotNegative(Min(b.Budget, other.Budget))}
}

// Covers reports whether the bundle has all of another.
func (b Bundle) Covers(other Bundle) bool {
	return Covers(NotNegative(b.Budget), other.Budget) && !slices.ContainsFunc(other.Time, func(run Run) bool { return !b.Time.Covers(run) })
}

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
	if within(record.Receiver, len(b.charter.Nations)) {
		record.ReceiverLife = b.charter.Nations[receiver].Life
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
		if last := p.accounts[id.Giver].last; last != (DeedID{}) && !b.charter.Nations[id.Giver].OfFormerLife(last.Number) {
			record.After = last.record()
		}
		// The deed names enough credits to cover the giver's own orders as well as this gift. A satellite may hear of
		// the deed from its receiver first, and if it applied the debit without those credits, it would find the
		// giver's orders over budget. A gift of seconds alone debits no budget, so it names no such credits: it would
		// be cancelled with any of them.
		var backing Backing
		if gift.Budget != (charter.Budget{}) {
			backing = b.Backing(id.Giver, slot, Plus(claimed, gift.Budget))
		}
		for _, credit := range p.funding(id.Giver, gift.Time, backing) {
			record.FundedBy = append(record.FundedBy, credit.ID.record())
		}
	}
	d, err := b.parse(record, &msg.Signed{Body: msg.Encode(record)})
	if err != nil {
		return nil, err
	}
	return d, b.checkWeight(d)
}

// A Backing says how much borrowed energy and storage a nation needed in a slot at one moment, such as when an order
// was granted. It decides which deeds go up with that order. It never needs updating, because each later order or
// debit brings the satellite enough credits for itself and for all before it.
type Backing struct {
	Credit charter.Budget // what its charter share did not cover
	Deeds  int            // how many deeds the slot had then
}

// Backing returns how much a nation needs beyond its charter share, now, to cover its debits
// and the given claims.
func (b *Book) Backing(nation int, slot Slot, claimed charter.Budget) Backing {
	p := b.pages[slot]
	if p == nil {
		return Backing{}
	}
	credit := Excess(Plus(claimed, p.accounts[nation].debits), b.charter.Share(slot.Satellite, nation, slot.Hour))
	if b.frozenFor(nation, slot) {
		credit = claimed
	}
	if credit == (charter.Budget{}) {
		return Backing{}
	}
	return Backing{credit, len(p.applied)}
}

// Join returns a backing that is enough for both.
func (b Backing) Join(other Backing) Backing {
	return Backing{Max(b.Credit, other.Credit), max(b.Deeds, other.Deeds)}
}

// amounts are the two parts of a budget.
var amounts = [...]func(charter.Budget) int64{
	func(b charter.Budget) int64 { return b.EnergyJ },
	func(b charter.Budget) int64 { return b.StorageMB },
}

// indexCredit puts an honoured deed into p.largest, after those that are as large.
func (p *page) indexCredit(d *Deed) {
	for part, amount := range amounts {
		if list := p.largest[part]; amount(d.Budget) > 0 {
			p.largest[part] = slices.Insert(list, sort.Search(len(list), func(i int) bool {
				return list[i].Receiver > d.Receiver || list[i].Receiver == d.Receiver && amount(list[i].Budget) < amount(d.Budget)
			}), d)
		}
	}
}

// funding picks the credits that brought a nation some seconds, and enough more to cover a backing. It prefers the
// best grade, and then the largest, so as to name as few as it can. Every credit named is a risk, since what rests on
// it is cancelled if it is, and anyone can send a nation many tiny gifts.
func (p *page) funding(nation int, time Runs, backing Backing) (credits []*Deed) {
	lacking := backing.Credit
	var picked deedSet
	pick := func(credit *Deed) {
		if !picked.has(credit) {
			picked.add(credit)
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
	if Covers(charter.Budget{}, lacking) {
		return credits
	}
	frozen := p.book.frozenFor(nation, p.slot)
	for _, worse := range p.giversBelow(nation) {
		for part, amount := range amounts {
			list := p.largest[part]
			for _, credit := range list[sort.Search(len(list), func(i int) bool { return list[i].Receiver >= nation }):] {
				if credit.Receiver != nation || amount(lacking) <= 0 {
					break
				}
				if credit.index < backing.Deeds && !worse.has(credit.ID.Giver) && (!frozen || p.book.ForThisLife(credit)) {
					pick(credit)
				}
			}
		}
	}
	return credits
}
