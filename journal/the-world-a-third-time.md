# The worldwide Accord, a third time

## The question, written before the run

In [its second run](the-world-after-the-six-causes.md) `world` waited 5.5 s, and partners' orders came late 58 times. Since then [bulk work goes last](bulk-work-goes-last.md), [claims cross in columns](five-million-claims.md),
[lines rest](lines-that-rest.md), and keepers flush [the log](a-recovery-needs-no-partner.md) too. Do the ten seconds hold now, and what is the tail made of?

One machine can't tell: 36 nations [still don't start](lines-that-rest.md#the-start-of-world) on 32 cores, even without their history. We ask for the same 27 machines of 8 cores, and one for the drill, and play the same file.

## The run

`boreal workload world --seed 9721 --ends 600`, at commit a0b9a4f3, played **once** at real speed. The machines were not the last run's, and noisier: the hosts withheld 15% of the median machine's time, and 53% of the worst one's.
A round trip between two took 4 ms. Six replicas were profiled for 80 s.

**The drill failed again, by less.** Every order was answered, and no cutoff of 5,045 was missed. `partners_within_10s` broke 37 times. The ten that the report shows are all of the slow nation's return, which took 13.9 s.
The return after 72 hours took 29 s, of which the auditor allows 13 for slow links. No other promise broke.
35 ledgers were rebuilt from their keepers, now with the largest nation's. The smallest nation's was not done in five minutes; a replica of it was on the machine that lost half its time.

| | the second run | the third | target |
|---|---|---|---|
| violations; unanswered; missed cutoffs | 58; 0; 0 | **37**; 0; 0 | none |
| on quota held: typical; p99 | 17 ms; 2.9 s | 25 ms; **0.96 s** | 25 ms at p99 |
| worst p99 | 5.5 s | **2.8 s** | 800 ms |
| new terms, of which faults explain 3 | 30 | **21** | none |
| fill: overall, the worst nation's; needless | 90.8, 74.0; 1.2% | **91.6, 62.5; 0.75%** | 97, 95; 0.1% |
| replicas' processor time for an order; cores in all | 256 ms; 55 | **251 ms; 53** | 40 ms; 32 |
| partners' orders after 72 hours away; after 6 | 32 s; 8.4 | **29 s**; 5.9 | 10 |
| a killed replica was ready again | | **37 s** | 5 |

The auditor's rule for `needless` changed between the two runs, so those figures can't be compared.

| ms | orders | limit: p50, p99 | typical | 90% | slowest 1% |
|---|---|---|---|---|---|
| calm, with no fault | 13,976 | 8.3, 263 | 31 | 212 | 1,122 |
| calm, with faults | 12,361 | 8.3, 758 | 43 | 370 | 805 |
| the peak: quota held | 26,932 | 8.3, 8.3 | 27 | 214 | 1,255 |
| the peak: borrowed | 33,550 | 280, 758 | 379 | 1,078 | 3,205 |
| the peak: refused | 20,640 | 8.3, 8.3 | 41 | 439 | 2,037 |

A limit counts a round trip from the desk, a save (a flush of 0.2 ms and a round trip), and for a loan its three crossings.

| mean ms | typical, on quota held | typical loan | the slowest 1% of all |
|---|---|---|---|
| earlier attempts, and 429s | 0 | 0 | 165 |
| to the replica and back | 5 | 6 | 103 |
| search | 1 | 6 | 313 |
| lender; witnesses | 0 | 241; 69 | 1,175; 342 |
| commit | 10 | 31 | 819 |
| keepers | 9 | 8 | 142 |

| by nation | half of them | 90% | the last |
|---|---|---|---|
| its typical wait, s | 0.11 | 0.33 | 0.69 |
| its slowest 1%, s | 2.0 | 4.8 | 6.7 |

| machines at the peak, % of their time | computing | in the kernel, with the tunnel | disk | stolen | idle |
|---|---|---|---|---|---|
| the median | 23 | 18 | 1.7 | 14 | 43 |
| the busiest | 18 | 15 | 1.7 | **55** | 11 |

| orders due from second | 0 to 60 | 90 | 120 to 210 | 240, 270 | 300 | 330 | 360 to 420 | 450 | 480 on |
|---|---|---|---|---|---|---|---|---|---|
| the p99 of each 30 s, in s | 0.7 to 0.9 | 2.0 | 1.0 to 2.1 | **3.1,** 2.7 | 1.4 | **4.0** | 0.6 to 1.3 | **3.3** | 0.4 to 1.2 |
| in the second run | 0.8 | 5.2 | 0.7 to 1.1 | 1.9, 1.1 | 1.1 | 9.9 | 0.9 to 2.5 | likewise | 0.4 to 0.8 |
| what happened | | | the peak begins | stations die | | stations and three nations return | one returns | the one after 72 hours | |

**Why the last were last: a slower machine.** The largest nation is no longer the cause, and its own p99 was 1.3 s. Two fifths of the slowest 1% waited longest for a lender, most often nation 5.
That was the busiest nation of the machine whose host withheld half its time, and its leader was also killed.

## What stands in the way

1. **One slow lender holds up all who ask it.** An order waits for a lender that is starved, but not silent. We did not run again on quieter machines, so we can't say what the tail is without that.
2. **Bystanders still commit every deed.** There were 103,000, and 129,000 asks, for 40,000 awaited loans. In a small nation's profile at the peak, following feeds took 14% and `Apply` 23%, two fifths of that for partners' logs.
   It also makes every nation's base 65 to 160 MB, where the largest has 304. Most were sent a new one during the run, and the median machine sent 90 Mbit/s. An order's processor time has not fallen.
3. **Nine of the new terms came within ten seconds of the stations' death.** The largest nation's replicas went from 2.4 cores to 3.4 then, and `Apply` from 0.6 to 0.9. We did not find what the followers missed.
4. **Returns.** `bench reunion` takes five million claims in under 6 s on one quiet machine, and here that took 29. We did not profile the returning nation.
5. **Fill.** [The model](where-fill-is-lost.md) puts some of the loss down to lenders' floors. It doesn't explain the rest, nor why the worst nation's fell.
