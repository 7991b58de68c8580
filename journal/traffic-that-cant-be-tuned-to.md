# Traffic that can't be tuned to

Lending was tuned on `crisis` and its variants, which all share one set of habits. On traffic that others wrote it
refused orders for seconds that nobody used. So `exact`, `plans`, `region` and `random` were written without reading the
lending rules. [Drills](../docs/drills.md#traffic-that-cant-be-tuned-to) says what they send.

## Choices
- **Extremes are common.** If each part were drawn evenly, nearly every seed would be a similar mixture. So a part is
  none in 30% of seeds and 97% in 15%.
- **Load is what orders ask for, not their number.** A long relay order can want hundreds of times the seconds of a short image.
  Each order is weighed by what it needs most of the fleet's time, energy and storage, and the next is sent that much
  later. The price is that a light seed with long orders is a small sample: in 15 of 200 the reference grants under 500.
- **No nation wants half of the fleet.** Its desk has a rate limit, and the idlest nation sends what it can't. In the first
  draft a batch of 50 long orders could overrun the limit, so it is now checked after each order.
- **Nothing is left to a race.** A plan sent at one instant arrives in any order. If it were `now`, the lane rule would refuse
  orders that the reference, which reads them in the file's order, grants. So a `now` plan goes out a second apart, and
  all others are `in_turn`. No order for days ahead is `now`, which would only close its lane.
- **The fleet is always the full one**, so that the bounds on load mean the same in every seed.

The other built-in workloads are unchanged: with one seed, 16 of them were compared byte for byte, all but the two largest.

## Are they worth playing?
| | orders | the reference grants | of those, due before the end | never borrowing fills |
|---|---|---|---|---|
| `crisis`, for comparison | 146,395 | 39% | 57% | 0.69 |
| `exact` | 6,000 | 99.9% | all | 0.69 |
| `plans` | 26,612 | all | 94% | 0.09 |
| `region` | 97,531 | 37%; of those by place, 21% | 72% | 0.75 |
| `random`, the median of 200 seeds | 16,949 | 79% | 86% | 0.26 |
| its lowest and highest | 519 to 131,306 | 12% to 99.8% | 44% to all | 0.00 to 0.99 |

The first four are seed 1, and cancelled orders are left out of the parts. In 190 of the 200 seeds, never borrowing fills
under 0.95. The reference takes 16 s on `region`, and 0.3 s on the median seed of `random`.

The first `plans` did not quite fit: the reference refused 21 of 26,612 orders, and PostgreSQL filled 1.004. Shares are
rounded down, so seven nations have 143,997 of a relay's 144,000 J between them. Plans now go by the rounded shares.

## PostgreSQL on the same files
The peer had only met `crisis`, and was unfair to PostgreSQL on the new traffic. These are runs of 20 to 30 wall seconds, with
the server, the links and the desks all on two cores of a busy machine. They show the changes, and are not figures to quote.

| median and p99, ms | pipelined only | with all three changes |
|---|---|---|
| `exact` | 89 and 116 | 85 and 88 |
| `plans` | 641 and 2,812 | 234 and 716 |
| `region` | stopped by a deadlock | 90 and 221, filling 0.993 |

- A plan has some 250 orders and a nation 160 connections, or 35 among 32 nations. Calls are now pipelined, so that none waits a
  round trip for a connection.
- An order by place kept the row of every satellite that it had tried. Now it looks before it locks and holds one row at a
  time, so the server's deadlock check is back from 20 ms to its default.
- Each connection books and takes back an order before the run, so that no real order pays for planning the queries.

The last two were made together, and their shares of the gain were not measured. A plan's orders still take turns on one row.
