# Bug 110: giving a loan back took a nation below its reserve

## How it showed
The outside check broke P56 in `chaos` with seed 811. A nation with a reserve of 216 s in an hour was left holding 213.

## Cause
Borrowed quota counts as free, so a nation that had borrowed could lend nearly all of its own share. Giving the loans back then ignored the reserve.
That is right for a nation whose own orders have used its reserve, and was wrong here.

## Fix
No loan or return may leave the nation *holding* less than its reserve, claimed or not (`ledger.LeavingReserve`). The ledger applies that as it makes the debit.

## Tests
`TestGivingALoanBackLeavesTheReserveWhole`.

## Cost
Such a nation keeps the last part of a loan until its own loans come back. Nothing changes for one without a reserve, which is the default.

## Review
A second reader found nothing against it, by reading alone.
