# Bugs 1160 and 1161: what counts as a loss before a life

**Found by** a model that tested the second fix of [bug 1132](bug-1132-a-folder-loses-its-last-confirmed-writes.md) on real processes.

## Bug 1160

A restore from a folder drops its last confirmed writes, if the dead stations that had them are removed during a halt. The build before the fixes of bug 1132 does so too (4 runs of 5).

**How it shows.** One station of three is down while a blackout and an order are confirmed. The other two are lost with the replicas. The nation is restored from a folder that has both writes.
The operator removes the dead stations while it is halted, and the life then begins with no `--accept-loss`. The order gets 409 and the blackout is gone (3 runs of 3).
So they are if that life began on empty disks, and the next is restored from the folder (2 of 2). If the loss is accepted first and the stations removed afterwards, which is the runbook's order, both stay (3 of 3).

**Cause,** from reading. `readBack` (`offsite/read.go`) calls the copy whole on a majority of the present stations, here one of one. So `settleUnproven` drops the folder's end, and `beginLife` sets no `LossBefore`.

**Script.** `bench/bugs/1160-a-removal-in-a-halt-drops-a-folders-writes/run`, with `LIFE_BETWEEN=1` for the second form, and `BEFORE_HALT=1` for a third.

**Fixed** in ledger 45. [Dead stations](../dead-stations.md#bug-1160) has the rule, its cases and the designs that lost.

## Bug 1161

A restore from a folder applies a write that was never committed, if a life between accepted a loss and lost nothing. It came with the second fix, which names that cost for a copy that was lost. The build before holds (3 runs of 3).

**How it shows.** A leader whose siblings are dead logs a blackout's lift, and answers 503. Life 2 begins with `--accept-loss` while two stations are down. They return with their disks, and life 2 keeps the blackout.
Life 3 is restored from that leader's folder with all stations up, and lists no blackout (2 runs of 2). It shows too if the flag is given while all stations are up (2 of 2). Without the flag, the blackout stays.

**Cause,** from reading. An accepted loss clears `ReadWhole` whatever has been read, so `beginLife` (`ledger/life.go`) sets `LossBefore`. Nothing takes that back when the life goes on to read the stations whole.

**Script.** `bench/bugs/1161-an-accepted-loss-revives-a-lift/run`, which now holds, with `DOWN=0` for the second form.

**Options.** The life that accepted the loss could take its word back, once it had read its stations whole. But it refills them as it reads, and its word would be one more record to copy and merge.

**Fix.** The restored ledger looks for itself. If most of the folder's keepers were whole at the last piece that the folder's own life sent them, no life since has lost any of that. Such pieces age out after 40 days, and the log's end is then taken as before.
`spec/removals.pml` has the rule, with `ANY_LOSS` for the bug. Its first form could not fail `ANY_PIECE`, since no life at a loss ever made its stations whole there. It now can, and it then broke our first fix: a life at a loss removes the two stations that had the write, and the third is a majority. So the rule holds only if no station has been removed.

**Tests.** The last three cases of `TestAFoldersLastOrderIsDroppedOnlyIfNoLifeSinceBeganAtALoss`, and `TestALossThatLostNothingRevivesNoLiftOfAFolder`.
