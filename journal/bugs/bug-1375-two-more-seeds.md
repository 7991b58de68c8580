# Bugs 1375 and 1376: two more seeds of 20,000

The rules of `944b1113` were played on 20,000 ordinary seeds from 71000000 on, and 2,000 treacherous ones from 1000071000000 on. Two of the ordinary ones failed.
Both are pinned. If a change makes a seed play another run, replay it at that commit with `boreal simulate --story --seed N`.

## Bug 1375: a log that lags for ever keeps an order in a blackout

In seed 71002420, order 18 of nation 0 was sealed for t=7726 on satellite 2. At t=6890 that satellite's pilot closed it from 6889 to 9391. The order ended `missed`, and not `blackout`.

**Cause.** The first guess was the satellite's retirement, and was wrong. Nation 0 heard of the blackout at once. But its link to the pilot was cut one way, so it counted as behind with that log, while a few entries came every two or three seconds through a third nation.
The fix of [bug 770](bug-770-a-lifted-blackout-in-a-backlog.md) spoils nothing while a backlog is coming in, and each entry made that last ten notices more. So the wait had no end.
That is worse than the seed showed: an order that was on board would have run, though its owner knew of the blackout and had a contact. A retirement's orders waited too.

**Fix.** The wait ends two notices before the next cutoff of that satellite, or before the order's window. A retirement can't be lifted, so it waits for nothing.

| not taken | why |
|---|---|
| A wait of ten notices from when the list came | A true backlog can take longer on a thin link, which would bring bug 770 back |
| To wait until the last contact before the window | That one may fail, and the promise is for the first |
| To tell a backlog from a trickle by the chunk's head | A relay passes on heads that were the end once |

**Cost.** If a cutoff falls between a closing and its lift in a backlog, the orders in that blackout are withdrawn.

**Test.** `TestALogThatLagsForEverKeepsNoOrderInItsBlackout`.

## Bug 1376: a run grants nothing

Seed 71008666 has shares of 1, 100 and 1. The large nation gives much away, and is revoked for good at t=1317. None of the 149 orders was granted, so `enough_happened` broke.

**No answer was wrong.** With every order scored, the auditor's own search found a window for none of them, and none was stranded behind a lane. 53 were refused with their batch or for what they would replace, 27 for want of a mandate or key, and 30 in a cut.
The check was right too: the run tried too little. So the fault was in the simulator's desks.

**Fix.** The auditor is unchanged. If a run has had no grant once all is mended, each desk asks for one second of each satellite. Such a run now also fails for any needless refusal. Other runs are as they were.

**Test.** `TestARunWhoseOrdersWereAllRightlyRefusedStillShowsAGrant`.
