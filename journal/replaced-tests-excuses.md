# Replaced tests: the auditor's excuses

| check | change | tests |
|---|---|---|
| `transfers_are_whole` | Stricter. A lost witness no longer excuses a deed that is credited and pending, since [its giver now fetches it](bugs/bug-380-a-deed-that-only-a-third-nation-has.md). | That scene moves from `TestTheInnocentGoFree` to `TestALostWitnessExcusesNoDeedThatIsCreditedAndPending`. |
| `refusals_name_the_missing` | Stricter. Fresh elements excused `timetable_pending` for good after any vote on their pilot, or if they were never confirmed. The excuse now ends an hour after the nation could hear of them, or of a ruling on their sender. It still covers any range and any nation, since any contact may move. | `TestFreshElementsExcuseAPendingTimetableOnlyForAnHour` |
| `no_overlap`, and unpaid deeds | Stricter. A rolled-back lender excuses a refusal on board only if it had a command of that hour on that satellite. | `TestWhatAKnownIssueExcusesIsStillReported` wants its old scene blamed, and then adds such a command. |
| missed cutoffs | Looser, since it was wrong. A drill lists contacts only to two hours after its end. For a later window, the last one listed was taken for its last chance. A window that opens after every listed contact has begun is now left out. | Two more cases in `TestMissedCutoffs`. |

The two tests that pinned seeds of bugs 380 and 381 are deleted. A seed plays another run after most changes, and three of the four no longer showed their bugs.
Bug 380 has two direct tests instead. [Bug 381](bugs/bug-381-a-late-timetable-in-the-simulator.md) was the simulator's own.

[Bug 60](bugs/bug-60-checks-that-excuse.md) stays open. A record still doesn't show a busy host, so `grants_run` still allows a tenth.

## The simulator's `promises_hold`
Seed 1000000100278 broke it. An order awaited a deed to a third nation, since that came before its own. The lying lender had a rival of that deed countersigned, to the borrower itself.
An earmark lets every deed to its holder pass, so [the order then expires](earmarks-review.md), and nobody else has its quota. The check took any rival for one to another nation.
It now looks at the rival's receiver. That is looser only for a rival to the nation that awaits the deed.
