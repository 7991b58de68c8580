# Bugs 830 and 831: stand-ins' blackouts across an upgrade

A model that tested the fix of bug 810 found both on real processes, each in 2 runs of 2. They came with that fix, which marks the lists that outlast a reinstatement. Their scripts are in `bench/bugs`.

| bug | how it showed, and why | fix | test |
|---|---|---|---|
| 830 | A former stand-in lifted a blackout of ledger 42 that no longer counted. Partners then refused orders for good, awaiting the satellite's word on a list that it never reports. | Only the lifts of a list that counts are awaited. That also frees a lane that ledger 43 left closed. | `TestLiftingADeadBlackoutOfLedger42ClosesNothing` |
| 831 | An order ran in a stand-in's blackout after a reinstatement. A satellite or a partner had stored the list under ledger 42, without its mark, and the satellite ignored repeats of that version. | A satellite takes the mark from a repeat, and a former stand-in repeats its list at the ruling. A stand-in that upgrades during its term marks its list. | `TestAStandInsBlackoutOutlastsUpgradesAndAReinstatement` |

**The same mistake elsewhere.** A list that joined two branches of a rollback lost the mark too: `TestAListThatJoinsTwoBranchesWouldOutlastAReinstatement`.

**Cost.** One more notice for each list, at each later ruling on its satellite.

**What an upgrade can't mend.** Ledger 42 kept nothing that tells a live list from the dead one of bug 810, so only its author can mark it.
The blackouts of a stand-in that still runs 42 end with the reinstatement, as that release documents. A satellite that took the list under 42 gets the mark at the stand-in's first contact after its own upgrade.

**Not taken.** A satellite or a partner could mark the present pilot's list by itself. But a former stand-in of ledger 42 can't lift its list, so that would close the satellite until it had upgraded.

The fixes were first written in commit 07dbc7e0, with one for [bug 885](bug-885-a-former-stand-in-closes.md).
