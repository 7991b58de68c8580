# Bug 303: a lender that is rolled back past a delivered loan grants its seconds again

**It is open.** It was found by reading, and has not been seen on real processes.

## Cause
A borrower gets its deed by [direct delivery](../direct-delivery.md), before any partner has it from the lender's log. The debit moves the head of the lender's copy on, but that goes out only twice a second.
If all the lender's disks go back to before the debit in that time, nobody holds a head that the ledger lacks, so it doesn't halt.

The borrower's log does say that the deed has arrived. The lender notes that, and does nothing with it: `Lacking` asks only for own deeds that are pending, and `takeFetched` passes over an own deed that the book lacks.
So a trace is within reach, unlike in the limit that [bug 284](bug-284-two-branches.md) left.

## Test
`TestALenderThatIsRolledBackGrantsNoSecondsThatItsBorrowerSaysItHas` is expected to fail. On ledgers alone, it demands that the two nations not both accept an order for one window.

## What a fix needs
None has been tried. The borrower's bare word must halt nobody, or a liar could halt any partner. The lender could fetch the deed, and halt on its own signature.
A replica that starts would have to do that before it grants.
