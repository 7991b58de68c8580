# Bug 982: in a flood, grants are sealed only for their last contacts (fixed)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** In a flood of grants, an order may be sealed only in time for its last contacts. A cut or a station's failure can then leave it no way up, and it ends `missed`.

**Cause.** A tick seals 512 orders, and beyond that only those whose last contacts are close: see [sealing in a flood](../sealing-in-a-flood.md).

**Why it is no limit.** A nation could seal more in a tick, or slow its desks.

**Fix.** When the cutoff of one of the nation's own contacts is close, a tick seals all that is within that lane's reach, whatever its usual bound. See [bulk work](../bulk-work-goes-last.md).

**Test.** `TestAGrantInAFloodIsSealedInTimeForTwoOwnContacts`, which is unchanged but for its mark. It has 1,500 grants between ticks, which is far beyond the brief's 40,000 an hour.
