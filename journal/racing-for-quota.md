# When two nations want the same quota

## The problem
An order that loses a race needs a second round trip, and once 1% do, the p99 is 165 ms. With three hungry nations `crisis-many` had 136 ms, and half of
100 `random` seeds had over 100. We logged each booking that fell through. Most were for seconds that the lender had just used or lent, since everyone
wants the earliest. In `crisis-many` the lender was nearly always another hungry nation, about to use what it had borrowed.

All figures are simulated, one run each.

## Ask idle partners first
A partner is *busy* in a slot if it holds more than its share there, has kept quota back from a guess, is at its floor, or is slow to answer.

| busy means | `crisis`: fill, hot | `crisis-long`: fill | `crisis-many`: deeds | 28 `random` seeds: mean fill; p99 over 100 ms |
|---|---|---|---|---|
| it has had any deed in the slot | 99.3, 99.0 | 98.2 | 10,490 | 98.4; 10 |
| it holds more than its share | 99.4, 99.1 | 99.7 | 10,881 | 98.9; 10 |
| that, but a lane never passes a busy partner's whole hour | 99.6, 99.3 | 99.7 | 11,666 | 99.0; 11 |
| borrowing doesn't count | 99.6, 99.3 | 99.6 | 14,236 | 99.0; 11 |

We kept the third. The first was our first choice, and it counted as busy every lender that had had something back. The last row shows that the rule
saves deeds more than waits: `crisis-many` had 85 ms in all four.

## Name what else would do
A want says how many seconds in a row would do in place of those that it names, and by when. Of 56 `random` seeds, 25 had a p99 over 100 ms with this and 29
without. It does nothing for an order that needs several lenders' seconds. We kept it, narrowly.

## What failed
On 24 `random` seeds that were chosen for their races, with no cuts or cancellations, 15 had a p99 over 100 ms.

| | seeds over 100 ms |
|---|---|
| begin each search at a random point of the range | 14 |
| do that only after losing a race | 17 |
| send claims every 40 ms, not 200 | 12 |

We were sure that spreading the searches would work. Fresher claims help a little, for five times the signatures and mirror writes on every replica.
We kept none of them. Long orders on a crowded fleet therefore still take a second round trip more than 1% of the time.

## A lender at its floor
A borrower can't work out a lender's floor, which depends on its lanes. At first it left such a lender alone for that whole hour, for 5 s. But many
loans don't lower the count, and seeds with heavy relay traffic had up to 2.0% needless refusals. Counting it as busy halves that (0.8 to 0.3%, 2.0 to 1.0%,
1.7 to 1.4%), at the price of more second trips. What is left comes from leaving the one slot alone after a refusal, where a smaller loan might pass.
