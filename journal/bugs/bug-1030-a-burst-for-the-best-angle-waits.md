# Bug 1030: a burst of orders for the best angle waits four times as long

A model that tested the fix of [bug 980](bug-980-the-edge-of-a-pass.md) found it on real processes, in 4 runs of 4. It costs time, and no answer was wrong.

**How it showed.** The pilots had closed all but two of 200 imagers, and one nation sent 300 orders for `best_angle` at 70° north at once. All processes shared five cores.

| program | longest wait, with repeats after each 503 | ended `search_incomplete` |
|---|---|---|
| ledger 43, four runs | 3.5 to 6.8 s | none |
| with the fix of bug 980, four runs | 20 to 26 s | 2, in one run |
| with the fix, and every imager open, one run | 1.2 s | none |

A burst of 100 took 2.8 s, where it had taken 1.1 s. The fix does its job: that burst's mean angle fell from 20° to 8°.

**Cause.** Once a whole pass has room, `search.advance` starts again with every pass divided. It then judges each part of the passes that it has just found to have no room at all.

**The fix.** The search judges whole passes until 64 may have room, or there are no more. It names the others to the worker, which divides none of them.
A pass that only a silent partner could open is still divided, so that the order can name that partner.

That passed the test below, but the script still gave 16 and 18 s on three busy cores. Each order still ranked three days of every closed imager's passes, which took 76 ms of the workers and 25 ms of the controller.
So a search that meets a blackout now finds the imagers that are closed for all of its range, whoever answers, and the workers leave those out. The script then gave 3.9 s there.
If imagers are full and not closed, a search for the best angle still ranks all their passes, once for each look at the sky.

The script is `bench/bugs/1030-best-angle-burst-waits`.

**The test.** `TestASearchForTheBestAngleDividesNoPassThatItHasFoundFull` counts the sightings that one search is given. Before the fix that was 17,978 if the last of 1,001 passes has room, and 1,833 if none has.
