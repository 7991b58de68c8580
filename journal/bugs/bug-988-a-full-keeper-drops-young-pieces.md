# Bug 988: a full keeper drops pieces that it has just confirmed (open)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** A keeper that is full drops its oldest pieces, however young they are. So a recovery can lack ended orders that are within the retention, and a thief of a replica's key can push out the whole copy.

**Cause.** A keeper's spool is a ring of 1 GiB, or 256 MiB at a partner. It knows neither a piece's age nor the retention. Open orders and settings are sent again every day, so plain use costs only ended orders. How many days the ring holds at the reference load was not measured.

**Why it is no limit.** A disk is finite, but a full keeper could refuse new pieces, which costs time and no data.

**Left to try.** No fix was tried. The keeper could keep each file for a least time by its own clock. A busy nation, or the thief, would then stop the nation's answers, so the room must follow the load.

**Expected to fail.** `TestAFullKeeperDropsNoPieceThatItHasJustConfirmed`. The test gives the keeper a room of 64 KiB.
