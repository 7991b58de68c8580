# Bug 121: after a restore, stations kept the lost ledger's bookings

## How it showed
A tester of the operator's tools restored an idle nation from a backup that was a minute old, and rightly overruled the halt. Three of the next eight orders were `missed`.

## Cause
A station keeps the booking with the highest version, and that was the ledger's count of batches. Ticks raise the count though nothing is published,
so a restore set it back, and stations silently kept the lost ledger's empty segments.

## Fix
The version is now at least the era and the mission time, with 16 bits below them for a count (`Ledger.Version`). So it passes the lost ledger's with the first timed batch.
A count of restores would not do: one backup can be restored twice, and disks can go back without a restore.

It still needs the lost ledger's clock not to have been ahead of the restored one's, nor set, after the backup.

## Tests
`TestVersionsDoNotGoBackWithTheDisks`.

## Cost
A new version of the ledger's format. A booking is about five bytes longer.

## Review
With real processes, an idle nation's backup was restored and overruled twice over. All of the next 4 orders went up, and all 16 in a second run.
They also went up when the lost ledger's time had been set after the backup, but no station's log showed a plan from that era, so those runs prove nothing.
That case was worse than is said above, and is [bug 151](bug-151-a-lost-setting-of-the-time.md).
