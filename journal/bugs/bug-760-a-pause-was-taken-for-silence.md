# Bugs 760 and 761: a replica's own pause was taken for its keepers' silence

A model that checked the promises found both, on a machine that ran in fits and starts. Each took old disks, stations that had missed the last changes, and a pause of 2.5 s.

| bug | the pause came | and then |
|---|---|---|
| 760 | as a rolled-back lender started | It granted what it had lent, though its borrower was within reach. |
| 761 | just after a halt | It showed a cancelled order as accepted, and a revoked token set the policy. |

**Cause.** The 2 s that a silent keeper is given ran on the wall clock.

**Fix.** Both waits count only running time. And no right answer rests on them any more: all that is confirmed is at a majority of the stations ([bug 502](bug-502-the-last-second.md)), and a halted ledger now answers only once it has read such a majority, however long that takes.
A cold start's wait for the time had the same mistake (`TestAColdStartTakesItsOwnPauseForNoStationsSilence`).

**Cost.** A halted nation with most of its stations down shows no order, until they are back or `boreal recover --accept-loss` is run.

**Tests.** `TestAPauseOfTheReplicaIsNoKeepersSilence`, `TestANewLifeWaitsForAMajorityThatHasKeptItsDisks` and `TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete`.
