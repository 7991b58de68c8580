# Bug 988: a full keeper drops pieces that it has just confirmed

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. On real stations whose spools were filled beforehand, ledger 43 dropped a file that was seconds old, and this fix keeps it.

**How it showed.** A keeper that was full dropped its oldest pieces, however young. So a recovery could lack ended orders that were within the retention, and a thief of a replica's key could push out the whole copy.

**Cause.** A keeper's spool was a ring of 1 GiB, or 256 MiB at a partner.

**Measured.** In `boreal drill calm --speed 1`, the 60 stations' copies grew by 500 bytes a second each, some 310 an order, in the third minute. So 1 GiB holds 25 days at best, where the default retention needs 33.
Few orders had ended by then, and the cores were too busy to go on. With a piece more for each sealing and ending, it is about 8 days by calculation.

**Fixed at stations.**
- A station drops no file before the horizon and 37 days, and grows instead. With too little disk it refuses, and logs why. Ages are the sums of the steps between the files' dates, and one jump of the clock counts as two days (bug 1020).
- It can't read the policy, and the retention may be ten years. So a ledger with more than 30 days sends its ended orders and its writes' ids again every 30. The upgrade does that once, for what stations have already dropped.
- A recovery stopped after a keeper's oldest 2 GiB, which would now have lost the newest pieces. It reads a station to the end. No test has that much.

**Fixed at partners.** A partner now keeps pieces as long as a station does, in up to 16 GiB, and up to a quarter of what is left free on its disk. By the figure above, 40 days of the reference load need about 5 GiB.
The earlier view was that growing needs a room that the nations agree on. It needs only a bound that the partner sets by itself. The two copies that it may keep take a third of its free space at most.

A first bound was an eighth of the disk's size, while a quarter of that was free. On a volume with a quota, whose size is that of the whole disk, it allowed nothing. Free space alone is one rule, and the spool shrinks as the disk fills, if pieces still come.

**Left.**
- A nation of wire 13 reads only a partner's oldest 2 GiB.
- A pass over the ended orders must take under the ten days to spare: some 270 million, or five years of the reference load.

**Tests.** `TestAFullKeeperDropsNoPieceThatItHasJustConfirmed`, `TestOnlyOldRecordsMakeRoom`, `TestAFullDiskRefusesRecordsAndDropsNone` and `TestEndedOrdersOutliveThePiecesThatFirstHeldThemUnderALongRetention`.

`TestAFullPartnerDropsNoPieceThatItHasJustConfirmed` was expected to fail, and now passes unchanged.

## What no design can keep
A partner must bound what another nation can put on its disk, say at B bytes. A nation must take orders without asking its partners, and their notes can't be compressed.
So it can confirm more than B bytes within its retention. Then two different histories leave the partner with the same disk, and a recovery from that alone gives the same answer for both.
The ways out are to refuse orders when a partner is full, which lets a partner stop the nation, or to lose some. The oldest ended orders are the least loss, and a new life answers `unknown` for an id that it lacks.
