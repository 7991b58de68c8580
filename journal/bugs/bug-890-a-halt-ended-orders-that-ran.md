# Bug 890: a halted nation ended an order `no_record`, which then became `executed`

A model that judged the recovery scenarios with `literal_check.py` found it: three of four had `went_backwards`.

**Cause.** A ledger expires an order whose window comes before it is sealed. A halted one did so too, as `no_record`, since its lost entries may have sealed it. But the receipt, or the copy, was often moments away.

**Fix.** A halted ledger leaves such an order open, and takes a receipt for it. The new life asks the satellite, as for every open order. A queued order stays open too, since the copy may hold its grant.

**Cost.** An order that never went up ends only in the new life, or after a week.

**Left.** After that week the order ends `no_record`, like one whose satellite is [silent for so long](bug-24-an-order-that-never-ends.md), and a receipt still corrects that. So it does where two branches gave out one serial or window.

**Test.** `TestAHaltedNationEndsNoOrderThatMayRun`, which [used to demand the first step](../replaced-tests.md).
A second model saw it fail with the fix undone, and with each of its three parts undone alone: sealing, the queue and receipts.
It passed without the rule that gives up a held order after a week, so that has its own test now: `TestAHaltedNationGivesUpAHeldOrderAfterAWeekAndALateReceiptCorrectsThat`.
