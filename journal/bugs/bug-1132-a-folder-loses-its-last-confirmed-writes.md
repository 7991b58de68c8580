# Bug 1132: a folder loses its last confirmed writes, if a life between had lost them

**Found by** a model that tested the fix of bug 955 on real processes. Unlike its sibling, [bug 1130](bug-1130-what-a-new-life-undoes.md), it is in ledger 43 too.

**How it shows.** A replica's folder is copied just after a blackout and a grant are confirmed. The nation loses all its disks and its copy, and a life runs without that folder. The next life is restored from it.
It lacked the blackout in 4 runs of 4, and the order got 409 in three of those. If the folder is copied 5 s later, both stay.

**Cause,** from reading. The restore sets aside the entries that the leader had not yet reported to be at the stations. `settleUnproven` (`ledger/unproven.go`) drops those if the copy was read whole.
But stations that the life between has refilled are whole, and have only what that life had.

**Fix.** A station that has pieces of a later life, and none of the folder's own, says nothing of what that life confirmed. Unless a majority of the others is read whole, the new life takes the entries that were set aside. No format changed.
To take them after any life between was simpler, but would have revived unconfirmed writes where the copy is intact.
**Cost:** after such a loss nothing can tell whether those entries were confirmed, so one that got 503 may take effect, as in [bug 955](bug-955-a-backup-revives-a-lift.md). The same holds if the stations' disks were replaced during the life between, or the first majority that is read includes such a station.

**Test.** `TestAFoldersLastOrderIsDroppedOnlyOnTheWordOfStationsThatKeptItsLife` fails without it, with two or three of three stations wiped. The script now holds.

**Script.** `bench/bugs/1132-a-folder-loses-its-last-confirmed-writes/run`.
