# What the fixes of ledgers 43 and 44 cost

`boreal drill crisis --ends 4200` ran three times at `a16cec8c` and at `116e8736`, in turn, on 32 cores of an AMD EPYC with a quiet host. Every promise held in all six.

| | `a16cec8c` | `116e8736` |
|---|---|---|
| processor seconds | 568, 567, 533 | 667, 589, 648 |
| a grant on own quota, p50, ms | 3.0, 3.2, 3.0 | 7.0, 6.0, 7.2 |
| the same, p99 | 12, 10, 10 | 30, 32, 33 |
| a grant on borrowed quota, p50, ms | 3.4, 3.6, 3.4 | 18, 18, 19 |
| the same, p99 | 91, 92, 91 | 147, 143, 149 |
| a refusal, p50, ms | 3.2, 3.4, 3.1 | 17, 16, 17 |
| fill, % | 98.7, 98.8, 98.7 | 98.6, 98.6, 98.5 |
| deeds | 1,479, 1,476, 1,492 | 1,505, 1,492, 1,509 |

Answers now wait for [the stations](bugs/bug-502-the-last-second.md), and loans for their deeds (bug 584). The drill puts no distance between a nation and its own stations, so real answers will wait for that round trip too.

The same comparison was made with `a7510399`, which has all of ledger 44 but the fix of bug 1041. Every promise held in all six runs, and ledger 44 adds nothing that shows.

| | `a16cec8c` | `a7510399` |
|---|---|---|
| processor seconds | 601, 557, 586 | 651, 646, 637 |
| a grant on quota already held, p99, ms | 11, 11, 12 | 31, 32, 30 |
| the worst p99, ms | 93, 92, 92 | 146, 146, 146 |
| fill, % | 98.7, 98.7, 98.9 | 98.6, 98.6, 98.6 |

An earlier comparison, with `c6f46ec5` and so without those two fixes, showed 5% more processor time, on a noisy host. The program had grown from 62 to 70 MB by then, for the frozen rules of [bug 501](bugs/bug-501-a-killed-ledger-opens-in-no-release.md).

## Elections and lost stations
- For a moment after each election, until the new leader's first tick, a refusal for a blackout is retryable and not final (846).
- Without most stations, a STAPI search gets 503 (856).

## Halts
- A watch at a halted nation gets 503 until the copy is read (860).
- A halted nation answers 503 to a new token, a change of a station and a setting of the time, though they take effect (820, 832).
- An order that a halted nation never sent up stays open until the new life, or for a week (890).
- Disks from over four keys ago answer 503 until a partner is in reach (823).

## Gifts beside loans
- A loan that would dip into its lender's reserve is funded from what that has borrowed, so its proof is longer, and it falls if the first loan does (842).
- A loan that a gift's deed passed on is repaid from the share. If that loan then falls, both the gift and the repayment are lost (843).

## Rosters
- A change of a station gets 503 while neither most stations nor a partner are in reach, and may take 4 s more. An only replica can't be changed without most stations, but by `roster relist` (950).

## Blackouts and safe mode
- If a satellite restarts while a nation knows it to be in safe mode, that nation grants there again one contact later than it could (813).
- A former stand-in repeats its blackouts at each ruling on their satellite (831). A pilot's forced elements overrule newer ones only during that term (886).

## Short stops
- After a second without a commit, refusals that rest on partners' news are retryable for up to half a second (931).

## Doors
- Until a nation has read most of its stations, an unknown token and an invalid order get 503, and so does a retry while it reads its copy back (942, 945).
- A Go program that stops at any error now stops after the last item of a list that may be incomplete (970).

## The keepers
- A station needs 8 GiB for the copy, not 1. With most of their disks full the nation confirms nothing, and a thief of a replica's key can fill them. A recovery reads as much more, at 8 MiB a second (988).
- All ended orders are sent again at the upgrade, and every 30 days under a longer retention. That takes four hours for a month of the reference load (988).
- A satellite that restarts while a halted nation withholds a setting of its time doubts all of that nation's orders up to the time before the setting (987).

## Floors and angles
- While a lender lists satellites as silent, it lends less of the others. Offers and a drill's `needless` don't know that (793).
- A `best_angle` order whose first 512 parts of passes are full, but which has room somewhere, may have 7 to 12 times as many sightings judged (980).

## Refills and bursts
- Each station that is new, emptied or away for over a week has all keepers sent the nation's orders again (1021), and its writes' ids (1091).
- A new life that reads a keeper late takes in again what is older than its own log of changes (1090). It sends its open orders again as it begins (1092).
- With 198 of 200 imagers closed, 300 orders for `best_angle` at once wait up to 26 s, where they waited 7 ([1030](bugs/bug-1030-a-burst-for-the-best-angle-waits.md), from the fix of 980).
- While a loan is stalled, orders that could use it get a retryable refusal after the usual wait, and no final one (1041).

## Profiles, repeats and partners' orders
- After all its replicas have started, a nation shows partners' orders only once it has heard most of its stations, as it does its own (1106).
- A Go program that stops at any error now stops after the last item of `AllClaims` while a partner is unheard or partly listed (1103).
- A profile that omits `nation` is no longer found by `--nation 0`, even if it is nation 0's (1100). A repeat under `--write-id` needs its times with their dates (1104).
