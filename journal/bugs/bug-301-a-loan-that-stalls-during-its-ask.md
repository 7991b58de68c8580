# Bug 301: a final no for seconds that had just been lent to that borrower

It was found on real processes at `e97ad22c`, with a borrower of the last release. Its ask was debited, and held for its deed. A dead nation's earmark then stalled the slot.
A stalled slot names no deed to wait for, so the quote was firm, and lacked the debited seconds. The order was refused `no_time`, and its deed came later.

The lender now looks for a stall as it answers, and not only as it serves. `TestNoRefusalIsFinalForSecondsWhoseLoanHasJustStalled` fails without that.
