# A lender that is slow, and not silent

**The problem.** In [the third run of `world`](the-world-a-third-time.md) two fifths of the slowest 1% waited longest for a lender, most often one on a starved machine.
Its heartbeats need no commit, so its round trip looked as usual, and it stayed in [the nearest ring](distance.md).

## The options
| | |
|---|---|
| Ask a second lender once the first is late | [Built before](distance.md#asking-a-second-lender), and [removed](lending-after-the-desk.md). It makes two deeds for one order, just when a machine is short of time |
| Take a late lender out of the `likely` tier | An order whose only window is that lender's would then survey first, and wait longer. Not built |
| **Count how late its answers are as distance** (built) | It changes only which ring is tried first, so it can refuse nothing. Lateness is what lies beyond twice the round trip, and an open ask counts too |

## The numbers
`bench/lending -ends 3000 -starved 3`, in virtual time, so each run repeats exactly. That nation's commits take 500 ms, and its own orders are left out. `world-tenth` ran whole, with nation 1 starved.

| before, then after | borrowed p99, ms | mean of all, ms | waits over 0.5 s | fill, % | refused | asks |
|---|---|---|---|---|---|---|
| `crisis` 9981 | 406, 210 | 6.1, 4.9 | 59, 30 | 96.7, 96.7 | 8,810, 8,819 | 1,004, 1,128 |
| `crisis-many` 9984, in regions | 808, 796 | 25.1, 20.3 | 474, 369 | 99.7, 99.7 | 8,352, 8,401 | 3,112, 2,763 |
| `random` 9982 | 627, 627 | 112, 105 | 1,456, 1,259 | 98.3, 98.4 | 4,755, 4,749 | 7,622, 7,532 |
| `random` 9983 | 392, 392 | 70, 70 | 5, 5 | 91.7, 91.7 | 218, 218 | 169, 169 |
| `wide` 9985 | 208, 208 | 8.0, 7.9 | **20, 27** | 97.3, 97.2 | 8,007, 8,023 | 2,067, 2,031 |
| `world-tenth` 9986 | 734, 689 | 61.3, 60.8 | 162, 150 | 95.0, 95.0 | 3,457, 3,457 | 7,347, 7,374 |

With no nation starved, the first five gave the very same figures before and after. That was with a half-life of 2 s, which differed from the 10 s above by one long wait at most. We kept 10, since a pair of nations in `world` has only an ask or two in that time.

**The gain is small.** An exact window has one lender, a crisis uses up every lender, and an order that moves its lane keeps its window. Those orders still wait for the starved nation.
