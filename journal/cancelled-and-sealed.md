# A cancelled order's quota comes back late, and we leave it so

## The problem
A quarter of `random`'s seeds filled under 93%, with hardly a needless refusal. We played the worst again with one thing removed at a time.

| seed | as it is | no floor | no cut links | no cancellations |
|---|---|---|---|---|
| 4 | 63.4 | 64.0 | 63.4 | 98.9 |
| 13 | 63.0 | 64.8 | 63.1 | 96.8 |
| 73 | 72.4 | 72.4 | 72.4 | 100.0 |
| 64 | 83.1 | 83.1 | 83.1 | 99.5 |
| 81 | 84.4 | 93.4 | 84.3 | 89.7 |
| 9 | 71.3 | 71.3 | 98.1 | 71.3 |

We had blamed the floor. It matters in a few seeds, where two nations want all the relays. Cut links are [mended](asking-through-a-third-nation.md).
The rest is cancellation: in these seeds desks cancel 70 to 97% of their orders.

The reference frees a cancelled order's quota at once. Boreal can do that only until the order is sealed. After that a station may hold the signed
command, so the quota stays claimed until the satellite has confirmed, which takes a contact. It can be used again only after the contact that follows.

## The options
1. **Free it at once.** If the cancellation then fails to get up, the old order runs on seconds that another was granted. That breaks the second promise.
2. **Seal later.** Today an order is sealed in time for the last two contacts over its nation's own stations. We tried sealing it only as the
   cutoff of the second last, or of the last, is upon it.

| seed | today | at the second last | at the last |
|---|---|---|---|
| 4 | 63.4 | 68.3 | 93.8 |
| 13 | 62.7 | 64.0 | 75.9 |
| 59 | 74.8 | 79.8 | 84.2 |
| 64 | 83.1 | 84.4 | 95.2 |
| 73 | 72.4 | 83.2 | 98.6 |

The last column is a large gain, and still misses 95% in three seeds of five. As many grants ran, but these seeds kill nothing. With it an order would have a single
second in which to reach its last own contact. An election in that second and a cut after it would lose the order, and a nation that was down for an hour would lose
most of the next hour's. Today it loses none.

## The choice
We keep the slack. Every desk would pay in lost orders, so that desks which cancel most of what they order could order more.
A desk that expects to change its mind can order more than three hours ahead, where orders are seldom sealed yet.
