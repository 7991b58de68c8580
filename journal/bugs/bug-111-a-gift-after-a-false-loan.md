# Bug 111: a lender that spends what it has lent can spoil its borrower's gift to a third nation

## How it showed
In the review of [bug 105](bug-105-a-gift-after-a-fallen-loan.md), whose harm it does by another way. A gives B all its energy for an hour, and orders on a loan from C. C has already spent that energy on board.
A's order runs, and B's expires as `over_budget`, though B had no dealings with C. The report is true, and the battery is safe.

## Cause
The satellite refuses C's deed. It has not seen A's gift, so it charges A's order to A's share. When B brings the gift, the energy is gone. Witnesses can't help, since they see no orders.

While fixing that we found a second way. A gives the false loan back, and then gives B some of its share. The return rests on the deed that was refused, and the gift comes after the return
in A's chain, so the satellite applies neither.

## Fix
- **A segment says what its owner had given away** in each hour in which its commands need more than the share, as of the grant, since that is what the proof covers. The satellite saves that, and sets it aside
  (`escrow/given.go`). It is counted by source: the share, and each lender. One sum would count a false loan that was given back, and let the liar spoil orders on the share or on true loans.
  Sending the gifts themselves would not do, since they may be pending.
- **A satellite no longer refuses a deed whose giver has spent what it gives.** It applies the deed, and the part that was spent is *unpaid*: it debits and credits nobody. A deed that passes
  that part on is unpaid by as much. So no chain is broken, and nobody spends more than it really has.

Whoever ends up with the liar's quota can still lose an order. That energy is gone, so some order must be lost, and any other choice would take it from a nation that never had it or had passed it on.

## Tests
`TestAGiftIsGoodThoughItsGiverBorrowedFromALiar`, `TestALoanThatWasGivenBackIsNotSpentInPlaceOfAFalseOne` and `TestAGiftIsSetAsideFromOrdersThatComeLater` fail without the first rule.
`TestAGiftIsGoodThoughItsGiverHadGivenBackAFalseLoan` and `TestAFalseLoanThatIsPassedOnPaysForNoOrder` fail without the second, and `TestGivingBackAFalseLoanCostsNoneOfATrueOne` with one sum.
In the story `over-budget` a spent gift is now applied, and the order on it is refused as before.

## Cost
About 20 bytes of a segment for each source, in each hour in which a nation has both given and granted on credit. A grant counts those against its contact. The satellite writes a small record when they change.
The wire and the satellite's disk have new versions, and so has the ledger.

## Review
Nothing broke. With real processes, four honest nations made 255 gifts and 578 orders on tight budgets, and cancelled many, while satellites and replicas were killed.
No deed was unpaid, and no order was `over_budget`. A liar was tried only by reading and in these tests.

The two tests of the second rule fail without it. The three of the first rule now fail only if [bug 114's rule](bug-114-an-order-on-a-false-loan.md) is taken out too, since that refuses the same orders sooner.
Other tests need what a segment says of gifts, but none of those on false loans needs `Book.Kept` to set it aside. We found no case that does, so that part may be spare.

The changed tests are as strict. The planted bug follows its line, and the story `over-budget` still wants the order refused.
