# Bugs 1530 and 1531: what the outside check found in recoveries

A model that wrote none of the product found both in [the check of promises at ledger 45](../promises-at-ledger-45.md). Neither loses an order or gives a wrong answer.

## Bug 1530

**Orders that are on board are missed after a change of key.**

**How it shows.** In `amid-changes`, seed 45101, a nation changed its key at 10.5 s, lost its disks at 12.1 s, and was recovered by 19.2 s. 174 of its orders ended `missed`, where the other recoveries lost at most 4.
On the four satellites that we traced, 153 had been loaded in time, by the first segment under the new key. Every order that had been on board before the change ran. No check broke, since any fault of a replica excused an expiry.

**Cause.** A satellite starts an order only if its owner has vouched for the time, and keeps that word for each mandate apart (`onboard/time.go`). A station had held the new key's first segment for 4 to 25 mission minutes, so it vouched for too early a time, and its owner was not there to answer the satellite's report.
[An order that was already on board](../orders-through-a-change-of-key.md) goes by the old key's word meanwhile. One that comes up for the first time has no such word. Under one key an old segment costs nothing, since the earlier word stands.

It needs no recovery. A cut between the owner and that station does the same, until the next contact at which the owner answers.

**Fix.** An order that its own key's word puts too early may go by the keys that the present one has adopted (`reachedByFormerKeys`). That word counts only as far as a majority of the owners has got, and with the leeway of the order's own key.
So a thief of an old key can't make an order start early without partners that lie too. Such a run can end `time_unsure`.

| tried | result |
|---|---|
| Go by the former key's word alone | A thief's word starts the new key's order 300 s early on a clock that is ahead, so it could run twice (`TestAThiefOfTheOldKeyMakesNoOrderOfTheNewOneRunEarly`) |
| Copy that time into the new key's lane at its first segment | The satellite no longer asked the new key for the time, and preferred the copy to a fresh word, so `TestANewKeyGivesTheTimeForWhatTheOldOneLoaded` ended `time_unsure`. The pinned seed of bug 1376 also played another run, which granted nothing in its faults. The fix keeps no state |

**Tests.** `TestAnOrderRunsThoughItsNewKeysOnlySegmentIsOld` passes unchanged, and `TestAnOrderRunsThoughItsSegmentIsOld` is its control. We did not play `amid-changes` again.

## Bug 1531

**Lenders debit loans that a witness in a new life will not sign.**

**How it shows.** In `life-of-three`, seed 45102, 176 deeds of 5,354 s in all were debited and credited nobody. Seven orders waited up to 5.7 s for `witnesses_unreachable`, where 2 s are promised.

**Cause.** A nation in a new life signs no deed for four days' hours, and among three a deed needs both witnesses. The ruling says that it is a new life, but a lender counts only the witnesses that have voted against it (`VotedOut`) or are silent.
So it learns of each hour of each satellite by debiting a loan there, and waiting until that stalls.

**Fix.** A lender counts such a witness out too (`LacksWitnesses`), up to the hour that the earliest of the ruling's votes allows. `TestANationMakesNoLoanWhileANewLifeLeavesItNoQuorum` shows it.
With it, seed 45103 had 6 such deeds, of 160 s, and a longest wait of 0.8 s. An administrator's gift for such an hour is refused too.
A ruling among four nations or more carries no date. There it takes two new lives to leave no quorum, and a lender still finds that out by a loan.
