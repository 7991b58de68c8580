# Bug 1132: a folder loses its last confirmed writes, if a life between had lost them

**Found by** a model that tested the fix of bug 955 on real processes. Unlike its sibling, [bug 1130](bug-1130-what-a-new-life-undoes.md), it is in ledger 43 too.

**How it shows.** A replica's folder is copied just after a blackout and a grant are confirmed. The nation loses all its disks and its copy, and a life runs without that folder. The next life is restored from it.
It lacked the blackout in 4 runs of 4, and the order got 409 in three of those. If the folder is copied 5 s later, both stay.

**Cause,** from reading. The restore sets aside the entries that the leader had not yet reported to be at the stations. `settleUnproven` (`ledger/unproven.go`) drops those if the copy was read whole.
But stations that the life between has refilled are whole, and have only what that life had.

**Script.** `bench/bugs/1132-a-folder-loses-its-last-confirmed-writes/run`.
