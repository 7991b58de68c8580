# The floor

**The problem.** One borrower emptied its lenders of all 72 hours in 4.4 s, and revoking it froze the loot. Every limit that a lender had then
could be lifted by something that the borrower said. A [reserve](the-reserve.md) needs no trust, but holds back part of the very satellite that a crisis wants.

**The rule.** In each hour, on the imagers together and on the relays together, a lender keeps room for a quarter of the typical orders that its
share would hold, and for half beyond six hours. A loan that lowers no count is always allowed.

- **It is counted in orders,** because scraps of seconds, or energy without seconds, are of no use.
- **It is counted on what the nation holds, claimed or not.** So its granted orders count, and nobody's claims need be believed.
- **Only seconds that it could use alone count:** those after its lane, and after a contact over its own stations.
- **The ledger keeps it,** as it makes the debit. A check before the commit could be raced by asks at several replicas.
- **The count is saved, and kept by subtraction** for two mission minutes, because a recount visits every satellite. With 200 imagers a loan
  takes 14 µs, and 130 µs with a recount. Quota that comes back therefore counts only from the next recount.
- **An ask made ahead of need leaves half,** so that guesses can't use up what waiting orders may have. A liar gains nothing by that flag.

## What raids found

We raided a ledger in eleven ways, and then placed orders on it until one fitted nowhere, against a copy that had lent nothing
(`TestNoRaidLeavesANationLessThanItsFloor`). These are the least parts of the floor that were left, on the reference fleet, over six hours of the
horizon, every length of imaging and three of relay.

| raid | first rule, 7 nations | first rule, 32 nations | now, both |
|---|---|---|---|
| everything, in ever smaller bites | 0.88 | 0.67 | 1.00 |
| a little of every satellite, then the rest | 0.95 | 0.47 | 1.00 |
| every other second | 0.70 | 0.53 | 1.00 |
| runs cut to 8 s, and then to 5 s | 0.70 | 0.47 | 1.00 |
| lend it much, take its own, and wait for the loans to come back | 0 | 0 | 1.00 |

- **Three lengths were not enough.** The first rule counted orders of 2, 5 and 8 s, and we took it that the lengths between would follow. But a run
  of 5 s holds no order of 6 s, and a relay's run of 35 s none of 36 s. Every length is now counted: 7 for imagers and 51 for relays.
- **A returned loan was exempt,** since it seemed to be the lender's anyway. But it had been counted, and so had let the nation's own quota go.
  Returns now keep the floor too. [Unasked gifts](unasked-gifts.md) don't count at all, but a lender that is asked for a second can answer with its whole share.
- **Satellites that the nation can't command were counted:** those on which it is revoked, and those with no contact over its own stations in
  the timetables. A station that is down still counts if no other will do, or a raid during an outage would meet no floor.

Orders of mixed lengths got at least 0.99 of the floor with 7 nations, and 0.97 with 32. The test allows them 5% and one order. We added no margin,
since whatever a floor keeps beyond its rule is a needless refusal.

## What it doesn't stop

**A raider can leave what is about to pass out of reach.** We took first the satellites whose next contact was furthest off, and cut the nation off later.
These are its orders of 5 s, as a part of the untouched copy's.

| cut off after | the present hour | the next | the third | the fourth |
|---|---|---|---|---|
| 2 minutes | 17% | 24% | 25% | 25% |
| 10 minutes | 3% | 21% | 25% | 25% |
| 30 minutes | 0% | 21% | 25% | 25% |

A raid in the order of the satellites' numbers left 25%, 21% and 16% of the present hour. Racing the recount gains a raider no more than waiting two minutes
does, so we did not count more often. Keeping a floor for every later moment of a cut would keep far more than a quarter, and we did not build it.

**Quota that has come back counts,** though its borrower could have dealt it twice, or wrapped it in deeds too large for the uplink. We didn't try
either. Counting only quota that never left would stop both, but every honest loan and return would then wear down what a nation can lend.

## What a borrower can make a lender do

- **Scraps.** A remainder under 5 s goes with the loan, so asking for every other second gets whole runs. One second in six is the worst that is left.
  Asked for at three replicas, on 240 satellites and 62 hours, and followed by 149,000 wants of a joule, it took a replica to 445 MiB. Before, scraps
  cost 5.6 GB. What ends it is the [giver's budget of deeds](budgets-for-memory.md).
- **Asks.** Each replica reads 200 a second from a borrower, and 2,000 wants, with large wants counting as several. So a raider gets three times that from a nation
  of three replicas. A slower pace at followers would delay honest orders just when the leader has died.
- **Guesses.** For each want made ahead, the lender rehearsed its own forecast, and one ask held its ledger's lock for 39 ms. The result is now kept for ten mission seconds.
