# Bug 988: a full keeper drops pieces that it has just confirmed (open at partners)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. On real stations whose spools were filled beforehand, ledger 43 dropped a file that was seconds old, and this fix keeps it.

**How it showed.** A keeper that was full dropped its oldest pieces, however young. So a recovery could lack ended orders that were within the retention, and a thief of a replica's key could push out the whole copy.

**Cause.** A keeper's spool was a ring of 1 GiB, or 256 MiB at a partner.

**Measured.** In `boreal drill calm --speed 1`, the 60 stations' copies grew by 500 bytes a second each, some 310 an order, in the third minute. So 1 GiB holds 25 days at best, where the default retention needs 33.
Few orders had ended by then, and the cores were too busy to go on. With a piece more for each sealing and ending, it is about 8 days by calculation.

**Fixed at stations.**
- A station drops no file before the horizon and 37 days, and grows instead. With too little disk it refuses, and logs why. Ages are the sums of the steps between the files' dates, and one jump of the clock counts as two days (bug 1020).
- It can't read the policy, and the retention may be ten years. So a ledger with more than 30 days sends its ended orders and its writes' ids again every 30. The upgrade does that once, for what stations have already dropped.
- A recovery stopped after a keeper's oldest 2 GiB, which would now have lost the newest pieces. It reads a station to the end. No test has that much.

**Left.**
- A partner keeps its ring. To grow would let one nation fill another's disk. To refuse would lose the newest pieces in place of the oldest, since no answer waits for a partner. It would take a room that the nations agree on, and so a change of protocol.
- A pass over the ended orders must take under the ten days to spare: some 270 million, or five years of the reference load.

**Tests.** `TestAFullKeeperDropsNoPieceThatItHasJustConfirmed`, `TestOnlyOldRecordsMakeRoom`, `TestAFullDiskRefusesRecordsAndDropsNone` and `TestEndedOrdersOutliveThePiecesThatFirstHeldThemUnderALongRetention`.

**Expected to fail.** `TestAFullPartnerDropsNoPieceThatItHasJustConfirmed`. It gives the partner a room of 64 KiB.
