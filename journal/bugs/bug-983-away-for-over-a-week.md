# Bug 983: after a week away, partners' old orders never come, and deeds stay in transit (open)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** A nation that was away for over a week never gets partners' orders with windows over four days old, and its lists say `partial`. Deeds to it for those hours stay `in_transit`.

**Cause.** Logs are kept for the horizon and four days, and a reader who is further behind [starts at a checkpoint](bug-101-away-for-over-a-week.md). It never sees what it skips, so it reports no arrival.

**Why it is no limit.** The owner keeps those orders and deeds for its retention, 30 days by default.

**Left to try.** No fix was tried. Keep the logs for the retention, which needs larger rooms, or have the checkpoint carry the orders. A giver could fetch or end a deed that its receiver has skipped.

**Expected to fail.** `TestANationThatWasLongAwayGetsEveryOrderThatItsPartnerKeeps`, `TestADeedToANationThatWasLongAwayEndsItsTransit`.
