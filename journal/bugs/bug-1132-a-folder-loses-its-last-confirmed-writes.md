# Bug 1132: a folder loses its last confirmed writes, if a life between had lost them

**Found by** a model that tested the fix of bug 955 on real processes. Unlike its sibling, [bug 1130](bug-1130-what-a-new-life-undoes.md), it is in ledger 43 too.

**How it shows.** A replica's folder is copied just after a blackout and a grant are confirmed. The nation loses all its disks and its copy, and a life runs without that folder. The next life is restored from it.
It lacked the blackout in 4 runs of 4, and the order got 409 in three of those. If the folder is copied 5 s later, both stay.

**Cause,** from reading. The restore sets aside the entries that the leader had not yet reported to be at the stations. `settleUnproven` (`ledger/unproven.go`) drops those if the copy was read whole.
But stations that the life between has refilled are whole, and have only what that life had.

**A fix that failed.** The reader discounted each station that had pieces of a later life and none of the folder's own. That needed no new field, but it [guessed wrong both ways](bug-1150-whose-word-drops-a-folders-end.md).

**Fix.** A life that begins without the whole copy says so in the copy (`loss_before`), at once and every day, and later lives inherit that. A folder from before such a life keeps the entries that were set aside.
**Cost:** after such a loss nothing can tell whether those entries were confirmed, so one that got 503 may take effect, as it does when the restore itself can't read the whole copy.
A life that began under ledger 43 or earlier left no such word, so after it those entries are still dropped.

**Test.** `TestAFoldersLastOrderIsDroppedOnlyIfNoLifeSinceBeganAtALoss` fails without it, with two or three of three stations lost.

**Script.** `bench/bugs/1132-a-folder-loses-its-last-confirmed-writes/run`.
