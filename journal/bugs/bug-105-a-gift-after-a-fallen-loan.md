# Bug 105: a satellite refused an honest gift, once its giver had spent a loan that fell

## How it showed
In simulated seed 1401010, and in [the work that did not land](../work-that-did-not-land.md). A gives B all its energy for an hour, and runs an order on a loan
from C. C is revoked, and the loan falls. B's order on the gift then expires, though B had no dealings with C. The report is true, and the battery is safe.

## Cause
The satellite had not seen the gift when it ran A's order, so it charged that to A's share. When B brings the deed, the energy is gone.

## Fix
Loans no longer fall. One that was [countersigned](../countersigning.md) stands whatever is ruled, so the satellite has it with A's order. One that was not never credits A, which refuses the order.

## Tests
`TestAGiftIsGoodThoughItsGiverBorrowedFromANationThatIsRevoked`, with the loan before the votes and after them.

## Cost
See [countersigning](../countersigning.md#what-it-costs), which the five bugs share.

## Review
The fix holds. A lender that lies can still do the same harm, which is [bug 111](bug-111-a-gift-after-a-false-loan.md). See [the rules as built](../countersigning.md#the-rules-as-built), also for the tests that changed.
