# Bug 986: an order that fits the nation's own quota waits for a loan (open)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** A `now` order whose own quota lies later in its range may wait for one loan, for up to 2 s if the lender has just been cut off. If it gets the loan, a lying lender can spoil it.

**Cause.** Such an order borrows, so that its lane doesn't move past partners' idle quota.

**Why it is no limit.** The brief lets an owner spend its quota with no coordination. The wait buys an earlier window and a fuller fleet, but the desk didn't choose it.

**Left to try.** No fix was tried. Taking own quota first is simple, but [once left `crisis` 81% full](bug-53-a-partner-spoils-anothers-orders.md#review).

**Expected to fail.** `TestAnOrderThatFitsTheOwnQuotaWaitsForNoPartner`.
