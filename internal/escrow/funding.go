package escrow

import (
	"cmp"
	"crypto/ed25519"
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

// DraftLoan is Draft for a deed that asks to have back what is not used.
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
		// A satellite may hear of this debit from the receiver first. The deed then
		// has to bring along the credits that the giver's own orders stand on.
		for _, credit := range p.funding(id.Giver, Bundle{gift.Time, Plus(claimed, gift.Budget)}) {
			record.FundedBy = append(record.FundedBy, credit.ID.record())
		}
	}
	return b.parse(record, &msg.Signed{Body: msg.Encode(record)})
}

// Proof returns the deeds that show a nation to hold a bundle, each after those
// that it rests on. Quota from the charter needs none.
func (b *Book) Proof(nation int, slot Slot, held Bundle) (proof []*Deed) {
	p := b.pages[slot]
	if p == nil {
		return nil
	}
	needed := map[DeedID]bool{}
	for _, credit := range p.funding(nation, held) {
		needed[credit.ID] = true
	}
	for _, d := range slices.Backward(p.applied) {
		if needed[d.ID] {
			proof, needed[d.After] = append(proof, d), true
			for _, id := range d.FundedBy {
				needed[id] = true
			}
		}
	}
	slices.Reverse(proof)
	return proof
}

// ProofFits reports whether a Proof would take at most so many bytes of a
// segment. It costs next to nothing while all the slot's deeds would.
func (b *Book) ProofFits(nation int, slot Slot, held Bundle, roomBytes int) bool {
	if p := b.pages[slot]; p == nil || p.bytes <= roomBytes {
		return true
	}
	for _, d := range b.Proof(nation, slot, held) {
		roomBytes -= d.uplinkBytes()
	}
	return roomBytes >= 0
}

// uplinkBytes is the same before and after a deed is signed.
func (d *Deed) uplinkBytes() int {
	const framingBytes = 8
	return len(d.Signed.Body) + ed25519.SignatureSize + framingBytes
}

// funding picks credits that are enough for a nation to hold a bundle after all
// its debits. It picks the largest first: whatever rests on a credit falls
// with it, and anyone can shower a nation with tiny gifts.
func (p *page) funding(nation int, held Bundle) (credits []*Deed) {
	lacking := Minus(Plus(held.Budget, p.accounts[nation].debits), p.book.charter.Share(p.slot.Satellite, nation))
	pick := func(credit *Deed) {
		if !slices.Contains(credits, credit) {
			credits, lacking = append(credits, credit), Minus(lacking, credit.Budget)
		}
	}
	for _, run := range held.Time {
		for _, t := range p.overlapping(run) {
			if t.via != nil && t.Holder == nation {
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
		useful := slices.DeleteFunc(slices.Clone(p.applied), func(d *Deed) bool {
			return d.Receiver != nation || d.Standing != Honoured || amount(d.Budget) == 0
		})
		slices.SortStableFunc(useful, func(a, b *Deed) int { return cmp.Compare(amount(b.Budget), amount(a.Budget)) })
		for i := 0; i < len(useful) && amount(lacking) > 0; i++ {
			pick(useful[i])
		}
	}
	return credits
}
