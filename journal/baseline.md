# The baseline

Commit `cb3f8df952853c7e6ca76d436cc284a7709df45a`, tagged `baseline`, is the first on which
`calm`, `crisis`, `cutoff` and `return` were all played with no violation. Later versions are measured against it.
An earlier commit, 92eb734, failed `return`: a nation that got a certificate before the votes listed no voters for it.

It borrows only when an order is short, and a lender gives a quarter of what it can spare.

One run each, seed 1, the whole Accord on one 8-core virtual machine. Waits are p99 in milliseconds.

| | own | borrowed | refused | fill: overall, hot, worst nation | ran | asks | missed cutoffs | catch-up |
|---|---|---|---|---|---|---|---|---|
| `calm` | 40 | 315 | 40 | 99.4%, 98.6%, 99.0% | 100% | 1,082 | 0 of 6,224 | |
| `crisis` | 10 | 301 | 9 | 84.0%, 65.0%, 67.3% | 99.98% | 2,864 | 0 of 6,224 | 0.9 s |
| `cutoff` | 45,278 | 813 | 50,969 | 95.5%, 94.6%, 91.5% | 99.94% | 1,258 | 0 of 6,224 | 2.6 s |
| `return` | 22 | 314 | 34 | 98.5%, 87.5%, 93.6% | 100% | 2,554 | 0 of 11,339 | 2.8 s |

The long waits in `cutoff` are those of nations whose three replicas are all paused or dead for up to a minute.

## What is wrong with it
- **The main number is 301 ms**, nearly four round trips. A third of the borrowed grants wait for a round of asks, first
  for its turn and then for its answer, and some wait for two.
- **A third of the hot satellites' capacity is stranded.** We expected slowness, but not this. A `now` order with a wide
  range is never short: it takes the nation's own quota in a later hour. That moves the lane's end past the hour in which
  the partners' quota lies idle, and nothing can use it any more. 91,964 of the 100,532 refusals are `behind_lane`.

[earlier-figures.md](earlier-figures.md) has the same commit on a quiet 32-core machine, next to today's.
