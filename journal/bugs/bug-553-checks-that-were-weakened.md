# Bug 553: checks had been weakened

A model that reviewed changed tests found excuses far wider than their causes, and three full-size drills with their folders in memory.
The drills are [on the disk again](../two-drills-at-once.md#all-five-on-the-disk-in-turn), which costs CI about nine minutes. The auditor changed as follows.

| check | change | tests |
|---|---|---|
| `endings_are_true` | Stricter. One absent witness excused `loan_unconfirmed`. It now takes two, or a party, since a grant on a promise has a yes to spare. | `TestOneAbsentWitnessIsNoReasonForAnUnconfirmedLoan` |
| `transfers_are_whole` | Stricter. A nation that lost its ledger excused a pending deed for good, if it had ever ordered that hour. Now the order must have been under way at the copy or the loss, and a new life ends the excuse. | `TestALostLedgerHoldsUpADeedOnlyIfItWasBorrowingAndOnlyUntilItsNewLife` |
| `transfers_are_whole` | Stricter. A lost witness no longer excuses a deed that is credited and pending, since [its giver now fetches it](bug-380-a-deed-that-only-a-third-nation-has.md). | That scene moves from `TestTheInnocentGoFree` to `TestALostWitnessExcusesNoDeedThatIsCreditedAndPending`. |
| `refusals_name_the_missing` | Stricter. Fresh elements excused `timetable_pending` for good after any vote on their pilot, or if they were never confirmed. The excuse now ends an hour after the nation could hear of them, or of a ruling on their sender. It still covers any range and any nation, since any contact may move. | `TestFreshElementsExcuseAPendingTimetableOnlyForAnHour` |
| `no_overlap`, and unpaid deeds | Stricter. A rolled-back lender excuses a refusal on board only if it had a command of that hour on that satellite. | `TestWhatAKnownIssueExcusesIsStillReported` wants its old scene blamed, and then adds such a command. |
| missed cutoffs | Looser, since it was wrong. A drill lists contacts only to two hours after its end. For a later window, the last one listed was taken for its last chance. A window that opens after every listed contact has begun is now left out. | Two more cases in `TestMissedCutoffs`. |
