# Orders with long ranges borrow where the demand is

**The problem.** A `now` order with a range of over 12 hours never borrowed while its nation had quota of its own, however far ahead, and the forecast skipped it.
In a crisis of such orders the lane ran past partners' idle quota, and [`long-ranges`](hard-workloads.md) filled 70 to 87%. But the same orders make up a day's plan, which should borrow nothing.

All figures are single runs of `bench/lending`. We tuned on seeds 1, 3, 6 and 9702. Besides `long-ranges` we reworded seed 3, and `calm`:

- *all long:* every hot order is `now`, with 13 to 18 hours.
- *spread 50, spread 100:* the hot orders go evenly to that many satellites.
- *plan:* one nation adds 40,000 orders with a day's range to 50 minutes of `calm`, within five minutes and within its share. They are either sorted by satellite, or mixed.

## What there was to gain

| fill: overall, hot, worst nation | seed 1 | seed 3 | seed 6 | borrowed grants that waited |
|---|---|---|---|---|
| before | 87.3, 77.0, 72.1 | 76.9, 65.9, 58.4 | 74.5, 62.4, 46.0 | 2 to 3% |
| the forecast expects long orders again | 97.5, 95.6, 91.1 | 94.2, 91.5, 74.8 | 90.0, 85.3, 74.0 | 0.7% |
| long orders can be delayed | 99.3, 99.2, 98.9 | 97.4, 96.3, 93.5 | 96.9, 95.6, 92.0 | 23 to 33% |
| both | 99.3, 99.0, 97.7 | 100.5, 100.9, 97.9 | 99.2, 98.9, 98.8 | 7 to 9% |

So one rule must tell both the ledger and the forecast. They had a constant of 12 hours each, and now share `Ledger.planned`.

It must also decide early. A hungry nation's lane moves an hour in about 70 mission seconds, and a whole crisis has some 18 hours to fill.

## Two signs of real demand

- **Credit.** An order with a short range that meets a long lane lets the next 16 long ones borrow.
- **A streak.** The satellite has had three times the mean satellite's orders, twelve at least, for 30 s.

| fill: overall, hot, worst | seed 3 | all long | plan, sorted: own grants that waited | plan, mixed: asks |
|---|---|---|---|---|
| before | 76.9, 65.9, 58.4 | 65.4, 51.0, 43.2 | 0.06% | 1,819 |
| credit | 99.3, 99.1, 95.7 | 65.4, 51.0, 43.2 | **7.0%** | 2,670 |
| **streak** | 99.7, 99.6, 96.5 | 100.2, 100.4, 96.1 | 0.06% | 1,785 |
| both | 100.4, 100.7, 97.9 | 100.2, 100.4, 96.1 | 7.0% | 2,670 |

Credit can't see a crisis that has only long orders, and any routine order that falls into a plan's upload sets it off. We kept the streak. Commit fefd7ad1 has both.

We had expected to need credit for demand that is spread out. We didn't: *spread 100* fills 99.5% with neither, and *spread 50* 98.6%, since a lane that moves slowly strands little. The streak takes the latter to 99.3%, for twice the asks.

We rejected two more on paper. A count of each lane's open orders misses a second crisis, since the first has raised the mean. A streak with no least time takes a sorted plan for a crisis on every satellite in turn.

## A plan swelled the forecast

The mixed plan made 8,134 deeds, where `calm` alone makes 1,673, though no order of the plan borrowed. The forecast counted the plan in each satellite's rate, and then expected the few routine orders among it at that rate.
A plan that fits is no longer told to the forecast at all. That alone took the deeds to 1,705. The guesses had been worth a point of fill to the routine orders, 99.6% against 98.5%, which the sorted plan never had.

## As built

The streak counts grants that move the lane, of any range, since the lane is saved for each of those anyway. It then needed six grants rather than twelve, for the nations that are not hungry.

| fill: overall, hot, worst | before | twelve grants | six |
|---|---|---|---|
| seed 3 | 76.9, 65.9, 58.4 | 99.8, 99.8, 92.7 | 99.6, 99.6, 96.0 |
| seed 6 | 74.5, 62.4, 46.0 | 97.3, 96.1, 94.7 | 98.2, 97.5, 96.8 |
| seed 9702 | 69.9, 56.7, 47.1 | 97.8, 97.0, 93.1 | 98.5, 98.0, 95.4 |
| seed 9701 | 77.9, 67.6, 67.6 | 98.0, 97.2, 94.5 | |
| seed 9703 | 81.3, 72.8, 75.5 | 99.1, 98.8, 98.0 | |
| `crisis` 9701 | 99.7, 99.6, 98.7 | the same | |
| plan, mixed: deeds | 8,134 | 1,705 | 1,707 |

**The cost** is three to five times the asks in such a crisis, and 1 to 2% of grants within the share now wait for a loan.

**What it leaves.** Orders for places with long ranges never borrow ahead of need, since they are spread over the fleet as a blanket is. A plan that stays on one satellite for over 30 s is taken for a crisis there.

The auditor's `stranded` counts the refusals for which quota was free, but only before the lane's end.
