# Bug 945: old disks gave a final no to the repeat of a saved order

A model that tested the fixes of bugs 856 and 860 found it on real processes, in 3 runs of 3.

**How it showed.** A nation on old disks had heard no station. A repeat of an order on a satellite that was added after the snapshot got 422, and one with a token that was made after it got 401.

**Cause.** Both answers waited only for a barrier, which doesn't show that the ledger is current.

**Fix.** Until the ledger has heard most of its stations, or has halted and read its copy, an unknown token gets 503. So does an invalid order, batch or watch. Other routes waited for the stations already, or are needed to get them back.

**Test.** `TestALedgerThatMayBeOldDeniesNoSatelliteAndNoToken`.

**Cost.** Meanwhile a mistyped token or satellite gets 503 too, whose detail names the mistake.

The script is `bench/bugs/945-old-disks-deny-a-satellite-and-a-token`.
