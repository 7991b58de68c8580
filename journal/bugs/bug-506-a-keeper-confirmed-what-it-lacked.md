# Bug 506: a keeper confirmed what it had not flushed, and took a read error for the end

A model found it by reading `spool.go`, and one that tested disks showed it on real processes.

## How it showed
- One EIO as a station opened its copy cut the file to 0 bytes, and 40 acknowledged orders were gone.
- With reads failing during a recovery, the keeper counted as read to the end.
- With every fsync failing, the status said that nothing was unsent.
- One damaged byte hid the rest of its file, up to 16 MiB, and in the newest file erased it.

## Cause
`readAt` returned nil alike for the end, for damage and for an error. The sync came from a timer, 2 s after the confirmation, and its error was dropped.

## Fix
- `Append` syncs before it returns. After a failure it cuts the record off, since Linux goes on showing pages that it will never write. `Open` syncs the newest file, whose writer may have been killed first.
- A read error is an error. The keeper logs it, the leader tries again, and the status counts the keeper as out of reach, or unread.
- After damage, the reader looks byte by byte for the next record with a sound length and checksum. The files' format is the same. The gap goes out as an empty piece, which no release can open, so the keeper stays `unread`.
- The folders' part of bug 508: `durable.MkdirAll` syncs the name of each new folder, for spools, logbooks, owners' logs and new keys. A first log's name is synced too.

Skipping damage, and no more, would have lost something: cutting the newest file had made the leader send the rest again.
So a keeper still answers with the head from before the damage, and begins a new file. It names its newest head too, or an empty ledger would not halt on it.

## Cost
One fsync for each piece, so two a second at each keeper, where there was one in 2 s. No order waits for it. A station that can't sync doesn't count among those that a starting replica must hear.

## Left
Nothing scrubs a keeper's older files, so damage there shows only in a recovery. Damage to the very last record can't be told from a torn write, and is cut off.

## Tests
In `spool`: `TestARecordThatWasNotSyncedIsNeitherConfirmedNorKept`, `TestAReadThatFailsIsNotTheEnd` and `TestDamageToAnyByteCostsOnlyItsRecordAndShows`.
In `offsite`: `TestADamagedPieceHidesNoLaterOneAndItsKeeperStaysUnread` and `TestAKeeperIsSentADamagedPieceAgain`. In `logbook`: `TestTheNamesOfNewFoldersAndOfAFirstLogAreSynced`.
