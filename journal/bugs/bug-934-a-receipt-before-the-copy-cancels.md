# Bug 934: a receipt that comes before the copy ends a spoiled order `cancelled`

**Found by** a model that tested the fix of [bug 930](bug-930-a-recovery-cancels-a-spoiled-order.md), in 3 runs of 3.

**How it shows.** A nation is restored from a backup of before a blackout spoiled its order. Its keepers are down, and a partner's station brings the satellite's receipt. The order ends `cancelled`, though nobody cancelled it.
Old disks did the same. If the copy is read first, the order expires as `blackout`.

**Cause.** `believe` takes a cancellation's receipt for an order that the ledger has not withdrawn. `takeOrder` then ranks that ending above the copy's version, which is open and has the reason.

**Script.** `bench/bugs/934-receipt-before-the-copy-cancels/run`.

**Fix.** A ledger that has not withdrawn an order leaves such a receipt aside until it has read its copy. The satellite repeats it, or the new life asks. `TestAnOrderThatABlackoutSpoiledIsNotCalledCancelledAfterALossOfDisks` fails without that.
