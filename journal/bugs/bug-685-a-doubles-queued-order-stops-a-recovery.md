# Bug 685: a queued order for a doubled satellite stopped a later recovery

**Found by** a model that tested restores, in 3 runs of 3. Under ledger 42 it queued an order for the double of bug 651, upgraded, and lost the disks. The replica then panicked at every start.

**Cause.** The migration ended the order, but the keepers still had it as queued. The reading checked the satellite only of an order with a window.

**Fix.** A queued order in the copy whose satellite is not in the fleet ends as `no_record`, as a new life ends every queued order. The migration also gives the copy its own ending, which outranks that. It costs nothing.
An order that had a window on a double is left out of a recovery, as before. It can't have run, and its id gets 409 `unknown`.

**Test.** `TestAQueuedOrderInTheCopyEndsIfItsSatelliteIsNotInTheFleet`.
