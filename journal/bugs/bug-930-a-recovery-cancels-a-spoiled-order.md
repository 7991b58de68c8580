# Bug 930: after a loss of disks, an order that a blackout had spoiled ends `cancelled`

**Found by** a model that tested the fixes of bugs 844 and 890, in 2 runs of 2.

**How it shows.** A blackout spoils an order that is on board, and the stations get its withdrawal. The nation then loses its replicas' disks. The halted ledger reads the order back as `accepted`,
takes the satellite's receipt, and ends it `cancelled`, though nobody cancelled it. With the disks kept, it expires as `blackout`. It does so too if the new life begins before the receipt and the window.

**Cause.** `copier.flush` in `ledger/copy.go` copies a sealed order that is `Cancelling`, but not one that is `Spoiled`. A satellite reports both withdrawals as cancellations, and `believe` goes by that.

**Script.** `bench/bugs/930-recovery-cancels-a-spoiled-order/run`.

**Fix.** A spoiled order is copied too. `TestAnOrderThatABlackoutSpoiledIsNotCalledCancelledAfterALossOfDisks` fails without that. Its first form passed, since it read the whole copy only afterwards.

## A check of the rewritten test
The fix of bug 934 rewrote it. A second model, which wrote neither form, ran both, and took the fixes out one at a time.

`TestAnOrderThatABlackoutSpoiledIsNotCalledCancelledAfterALossOfDisks` makes the same demand, now with the receipt both before and after the copy is read. It fails without the fix of 930, and without that of 934.
**As strict in its demand, on other disks:** its old disks now have the sealed order, where they were from before it. So it no longer reads back an order that the disks lack, as in the bug's story.
The old form still passes, and still fails without the fix of 930.
So the test now has that case again, beside the two new ones.
