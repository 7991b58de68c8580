package escrow

import (
	"fmt"

	"accord.example/boreal/internal/world/msg"
)

// A deed stays in a ledger's memory until its hour has passed, whether it is applied or waits for its funding. The
// limits on one slot don't bound that well enough, since there are tens of thousands of slots. So each giver has a
// memory budget for all its deeds in a book.
//
// An honest giver stays within it, because Draft refuses first. Book.Add doesn't enforce it: which deeds were dropped
// would depend on the order of arrival, and books would disagree. Instead the keeper stops taking deeds from a giver
// that is Overfull, until enough hours have passed.

// WeightBudget is each giver's budget, in bytes. For the reference fleet it is about 280,000 ordinary deeds.
func (b *Book) WeightBudget() int { return 32<<20 + len(b.charter.Satellites)*512<<10 }

const deedBytes, creditBytes, runBytes = 450, 24, 96

// Weight is roughly the bytes of memory that a deed takes in a book.
func (d *Deed) Weight() int {
	return deedBytes + d.uplinkBytes() + creditBytes*len(d.FundedBy) + runBytes*len(d.Time)
}

// MinWeight is a lower bound on the Weight of a deed that has not been parsed yet.
func MinWeight(signed *msg.Signed) int { return deedBytes + len(signed.Body) + len(signed.Signature) }

// A flow is the deeds from one giver to one receiver, or to all if that is Nobody.
type flow struct{ giver, receiver int }

// weigh counts a deed into the book, or out of it if sign is -1.
func (b *Book) weigh(d *Deed, sign int) {
	b.weights[flow{d.ID.Giver, d.Receiver}] += sign * d.Weight()
	b.weights[flow{d.ID.Giver, Nobody}] += sign * d.Weight()
}

// Overfull reports whether a giver's deeds take more memory than an honest giver's ever do.
func (b *Book) Overfull(giver int) bool { return b.weights[flow{giver, Nobody}] > b.WeightBudget() }

// HasRoomFor reports whether a deed may be taken from someone other than its giver. A deed that a ruling has
// cancelled may be forged with a stolen old key, so such deeds get only a quarter of the budget. The rest is left for
// the next mandate.
func (b *Book) HasRoomFor(d *Deed) bool {
	if b.Struck(d) {
		return b.weights[flow{d.ID.Giver, Nobody}]+d.Weight() <= b.WeightBudget()/4
	}
	return !b.Overfull(d.ID.Giver)
}

// checkWeight refuses a new deed if its receiver would then have more of the giver's budget than is left unused. So
// one borrower can't take more than half, and the others can still be lent to.
func (b *Book) checkWeight(d *Deed) error {
	taken, left := b.weights[flow{d.ID.Giver, d.Receiver}], b.WeightBudget()-b.weights[flow{d.ID.Giver, Nobody}]
	if taken+d.Weight() > left-d.Weight() {
		return fmt.Errorf("%w, or for that receiver in all hours to come", ErrTooManyDeeds)
	}
	return nil
}
