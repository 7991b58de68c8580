# Bug 986: an order that fits the nation's own quota waits for a loan (open)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** A `now` order whose own quota lies later in its range may wait for one loan, for up to 2 s if the lender has just been cut off. If it gets the loan, a lying lender can spoil it.

**Cause.** Such an order borrows, so that its lane doesn't move past partners' idle quota.

**Why it is no limit.** The brief lets an owner spend its quota with no coordination. The wait buys an earlier window and a fuller fleet, but the desk didn't choose it.

**Tried, and not kept.** We had `sooner` ask no lender. The bug's test then passes. But a lane never moves back, so each such order strands the partners' idle quota before it, and later orders are refused for good.
That trades a wait of 2 s for false scarcity in the brief's own crisis, and fails both tests of delayed orders. Simulated with `bench/lending`, one run each:

| fill: overall, hot, worst nation | as it is | with no wait |
|---|---|---|
| `crisis` 1 | 99.4, 99.0, 98.9 | 99.1, 98.2, 97.9 |
| `region` 1 | 99.5, 99.1, 99.1 | 94.6, 96.4, 81.1 |
| `random` 9305 | 89.8, 90.6, 89.1 | 86.0, 85.5, 84.4 |

One drill of `turns` each showed no loss (98.4% and 98.6%). The try left in the rule that takes a loan which has already come, so a liar could still spoil such an order. Dropping that too [once left `crisis` 81% full](bug-53-a-partner-spoils-anothers-orders.md#review).

**Left to try.** A shorter wait would not do: the test allows 100 ms, and a loan takes 120 at the usual round trip. The desk could choose, by a new field of the order. With `in_turn` it never waits for such a loan.

**Expected to fail.** `TestAnOrderThatFitsTheOwnQuotaWaitsForNoPartner`.
