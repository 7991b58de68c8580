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

**Script.** `bench/bugs/1161-an-accepted-loss-revives-a-lift/run`, with `DOWN=0` for the second form.

## Open

Bug 1161 is open. No fix was tried, since two fixes in this place had just brought new bugs. The fix of 1132 stays: 1161 needs a loss to be accepted needlessly, and 1132 lost confirmed writes when the runbook was followed.
A life that goes on to read the stations whole could take its word of a loss back.

**Expected to fail.** `TestALossThatLostNothingRevivesNoLiftOfAFolder`.
