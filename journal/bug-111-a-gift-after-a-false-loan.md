# Bug 111: a lender that spends what it has lent can spoil its borrower's gift to a third nation

## How it showed
In the review of [bug 105](bug-105-a-gift-after-a-fallen-loan.md), whose harm it does by another way. A gives B all its energy for an hour, and orders on a loan from C. C has already spent that energy on board.
A's order runs, and B's expires as `over_budget`, though B had no dealings with C. The report is true, and the battery is safe.

## Cause
The satellite refuses C's deed. It has not seen A's gift, so it charges A's order to A's share. When B brings the gift, the energy is gone. Witnesses can't help, since they see no orders.

## Fix
None yet. A command could say how much credit it was granted on, and be refused without that. But it must not count a false loan that was given back, or the liar could spoil orders within A's own share
(`TestGivingBackAFalseLoanCostsNoneOfTheShareOnBoard`). We have not tried that.

## Tests
`TestAGiftIsGoodThoughItsGiverBorrowedFromALiar` is expected to fail.

## Cost
None.
