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
