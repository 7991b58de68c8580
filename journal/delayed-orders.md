# A delayed order borrows before its lane passes idle quota

**The problem.** Drills filled 97.4% of `crisis-many`, 91.2% of `region` (70.1% for the worst nation) and 80.4% of `random` seed 9305.
`bench/lending -why` sorts the orders that only the reference served by our reason for refusing them. `behind_lane` had 7.8 of `region`'s 8.3 lost points, and 18.4 of 19.1 in that seed.
A `now` order with a wide range is never short. It takes its nation's next own block, hour or sighting, and the lane strands all that it passes.

All figures are simulated, one run each, with witnesses that take no time. We tuned on seed 1 of the named workloads, and on `random` 9305.
*Slow* is the part of borrowed grants that took more than one round trip.

## Rank a loan that was asked for with the nation's own quota?
| fill: overall, hot, worst nation | `crisis-many` | `region` | `random` 9305 |
|---|---|---|---|
| own quota first, until half the share is used | 97.3, 95.1, 95.3 | 91.7, 92.3, 69.0 | 80.9, 80.6, 78.2 |
| A: a `now` order for a satellite always takes such a loan | 99.1, 98.7, 97.9 | not run | 88.5, 88.8, 86.7 |
| **B: a delayed order takes it, or borrows** | 99.1, 99.1, 98.0 | 99.8, 98.8, 99.2 | 93.3, 93.8, 92.2 |
| A and B, with no gap between asks | 99.4, 99.4, 98.1 | | 92.9, 94.1, 92.1 |
| and `in_turn` orders too | 99.3, 99.0, 98.5 | | 92.1, 93.7, 91.7 |

We kept B. A adds a few tenths to it, but would put a nation that needs little on a liar's loan, which [bug 53's](bugs/bug-53-a-partner-spoils-anothers-orders.md) test forbids.

An order is *delayed* if it would start ten minutes after its range, contacts and sightings allow. That one rule covers both a long jump and a lane that creeps away.
The order waits for one loan at most. It never takes an unasked gift in place of the nation's own quota, nor a window that one partner's stations could spoil.

## New seeds
With real witnesses and earmarks, B missed 98% on the hot satellites in `crisis` 21 and 22 and `crisis-many` 21. It met it in `crisis` 23 (98.4), `crisis-many` 22 and 23 (98.7, 99.2) and `region` 21 (99.5).
So we added a part of A: a nation that has asked *several* lenders for an hour takes their loans at once.

| fill: overall, hot, worst nation | without | with |
|---|---|---|
| `crisis` 22 | 98.8, 97.4, 96.9 | 99.3, 98.8, 97.7 |
| `crisis-many` 21 | 99.2, 98.1, 97.8 | 99.5, 98.7, 98.5 |

Seed 41, which was new, then filled 99.4, 98.4 and 98.6% of `crisis`, and 99.6, 98.8 and 97.4% of `crisis-many`. `physical` 21 filled 99.0, 97.8 and 95.2%.

One drill of `region` 31, to 9,000 s on 12 busy cores with its disks in memory, filled 97.4, 97.7 and 89.2% with B. Its needless refusals were 0.03%, and its p99 was 3.2 s.

## How tightly to pack
An imager's energy lasts for a third of its seconds, so most skipped seconds cost nothing. A delayed order borrows seconds only if those after its own window are too few for the hour's budget, or if it is in a sighting.

| `crisis-many`, with A | fill, hot | borrowed grants that wait | slow | asks |
|---|---|---|---|---|
| always pack | 99.6, 99.6 | 23.6% | 4.5% | 7,309 |
| and count two minutes as a delay | 99.8, 100.1 | 28.1% | 5.0% | 9,309 |
| pack if the seconds are too few (no gap between asks) | 99.5, 99.9 | 13.0% | 0.5% | 5,266 |

Half as many seconds, or half as many again, made no consistent difference there. Half cost `random` 9305 a point.

## Smaller loans, fewer guesses
| change, by itself | workload | before | after |
|---|---|---|---|
| no margin on a quiet satellite, and no guess at scattered seconds | `exact` | 4,144 deeds | 2,136 |
| no guess at scattered seconds | `region` | 21,100 deeds; 21% of borrowed grants wait | 8,344; 30% |
| | `random` 9305 | 16,841 deeds | 11,685 |
| asks wait up to 5 ms while orders are being planned | `plans` | 4,933 asks; 4.9% slow | 1,200; none |
| an order for exact seconds is not expected again | `plans` | 1,200 asks, 1,875 deeds | 720, 720 |

A window across three blocks used to take its whole hour from every partner. Dropping that changed nothing in `exact` or `plans`, and `crisis-long` still fills 100.3%.
`TestOneOrderLongerThanABlockBringsTheSecondsForTheNext` demanded the old rule. `TestALongOrderBorrowsItsWindowAndAtMostAMargin` demands the new.

## Wrong guesses
We blamed the floor for seed 9305. With no floor it gained one point. We also expected [two partners' contacts](bugs/bug-53-a-partner-spoils-anothers-orders.md#passes-that-are-not-kept)
to cost two points of hot fill. Trusting any one contact gained 0.2.

## What `random` still loses
These seeds were run with A and B. The model frees a cancelled order's quota at once, which a real nation can't do once the order is sealed. So drills of seeds with many cancellations will fill less.

| seed | fill | with no floor | the main loss |
|---|---|---|---|
| 107 | 28.3 | | four nations, cut 97% of the time, and too few witnesses |
| 104 | 85.5 | 90.6 | relays: their floors, and the rest is not explained. 97% of orders are cancelled |
| 115 | 87.9 | 87.4 | `no_energy` on three relays, with cuts 97% of the time. Probably loans that a cut strands |
| 106 | 92.1 | | cuts 97% of the time. Too few witnesses cost 7 points |
| 109 | 92.6 | 93.6 | `no_time` and `behind_lane` on relays. The floor explains only one point |
| 105 | 92.7 | 95.6 | floors on relays, and too few witnesses among three nations |
| 117 | 93.5 | | too few witnesses |
| 102, 114 | 95.4, 95.9 | 98.8, 98.4 | floors on relays |
| 112, 103 | 96.2, 96.3 | | cuts |
| 118, 113, 101, 119 | 98.4 to 99.5 | | |

The median is 95.4%, leaving out seed 108, which did not finish, and 110, 111 and 116, which we skipped as too slow, and the target of 98% is missed. The reference needs no witnesses and keeps no floor, and both are promises.
A relay's floor binds early, since a loan of any part of a 60 s block costs a whole window of 60 s.
