# The worldwide Accord, with the causes of its collapse mended

## The question, written before the run

[At 39a8fefa](where-the-time-goes.md) the worldwide Accord collapsed, in a run that had no history and harmed no leader. The floor, the searches, bystanders' deeds, segments and elections have all been changed since.
Does `world` stand now, with its five million bookings and its faults, and where does its time go?

One machine can't tell. 108 replicas that each mirror five million claims don't fit its memory or its disk, and on crowded cores a limit of the design looks like a busy host.
We ask for 18 machines of 8 cores, a third fewer than before, and one for the drill.

## The run

`boreal workload world --seed 9721 --ends 600`, at commit 93d5bf60, played **once** at real speed, with no distances inside a nation and the default election timeout. The history took five minutes to book.
Each machine had six replicas, which were being profiled. The hosts withheld 3 to 26% of a machine's time. Mends to elections, searches and feeds came after that commit.

**It no longer collapses, but the drill failed.** Every order was answered, no cutoff of 5,045 was missed, and 6,098 orders ran. `partners_within_10s` broke 482 times, and no other promise did.
Two nations' ledgers could not be rebuilt from their keepers. One met a new base in the middle of its reading (bug 1333, since fixed). The largest nation's did not finish in the drill's five minutes.

| | at 39a8fefa, with no history and no harm to leaders | now | target |
|---|---|---|---|
| machines; orders | 27; 92,778 | 18; 107,459 | |
| violations; unanswered; missed cutoffs | 2,449; 309; 1 | **482**; 0; 0 | none |
| p99 on quota held | 69 s | **26 s** | 25 ms |
| worst p99 | 105 s | **26 s** | 800 ms |
| new terms in the run | 180 | **229**, of which faults explain 3 | none |
| fill: overall, the worst nation's; needless | 90, 55; 4.3% | **84.6, 70.8; 3.7%** | 97, 95; 0.1% |
| replicas' processor time for an order | 318 ms | **265** | 40 |
| partners' orders after 72 hours away | | **73 s** | 10 |
| a killed replica was ready again | | 11 s, but it was not the largest nation's | 5 |

The two runs had different traffic, so this is no measure of any change.

## Where the time went

| ms | orders | limit: p50, p99 | typical | 90% | slowest 1% |
|---|---|---|---|---|---|
| calm, with no fault | 13,976 | 4.8, 253 | 43 | 537 | 9,893 |
| calm, with faults | 12,361 | 4.8, 748 | 49 | 573 | 1,795 |
| the peak: quota held | 26,755 | 4.8, 4.8 | 59 | 2,014 | 27,383 |
| the peak: borrowed | 30,443 | 263, 748 | 585 | 4,565 | 18,891 |
| the peak: refused | 23,924 | 4.8, 4.8 | 137 | 5,646 | 25,134 |

A limit counts a round trip from the desk, a save (a flush of 0.2 ms and a round trip of 2.3), and for a loan its three crossings.

| mean ms | typical, on quota held | typical loan | the slowest 1% of all |
|---|---|---|---|
| queued in the drill, behind unanswered calls | 0 | 0 | 19,490 |
| 429s, and other earlier attempts | 0 | 1 | 4,577 |
| to the replica and back | 7 | 10 | 35 |
| search | 2 | 27 | 202 |
| lender; witnesses | 0 | 303; 98 | 217; 112 |
| commit | 20 | 69 | 2,191 |
| keepers | 10 | 11 | 1,933 |

| by nation | half of them | 90% | the last |
|---|---|---|---|
| its typical wait, s | 0.22 | 0.49 | 0.72 |
| its slowest 1%, s | 8.8 | 15 | 32 |
| its replicas' cores: computing; in the kernel | 1.0; 0.26 | 1.2; 0.29 | 1.8; 0.37 |
| their threads that waited for a core | 5.3 | 6.8 | 6.9 |

| machines at the peak, % of their time | computing | in the kernel, with the tunnel | disk | stolen | idle | with a thread waiting for a core |
|---|---|---|---|---|---|---|
| the median | 41 | 29 | 0.5 | 3 | 27 | 54 |
| the busiest | 33 | 23 | 0.5 | 26 | 17 | 59 |

**Why the last were last: more work, and stations.** The largest nation had the slowest orders, and the tail was made in two spells:

| wall second | what happened | orders waiting |
|---|---|---|
| 160 to 245 | the peak, with three nations cut off and two leaders harmed | 20 to 103 |
| 246 | **100 stations died** | up to 1,574, for 45 s |
| 290 to 335 | they were still dead | 43 to 262 |
| 336 | **they came back,** and so did the three nations | up to 1,787, for 60 s |
| 425 to 465 | the peak was over | 4 to 53 |

So the Accord bears the peak's load, and a dead leader. It doesn't bear a change to a fifth of its stations. The ten violations that the report shows were all of the largest nation's orders, in the second spell.

## What seemed to stand in the way

- **What a change of stations sets off.** We have not traced it. Every leader has a line to every station, and books segments again at those that come back. Orders that have lost a contact are looked at again.
  The profiles cover whole lives, history and all, so they blur those two minutes. The next run should profile the largest nation just then.
- **The machines are short of cores in bursts,** though a quarter of their time is idle. That is where the new terms come from, and two thirds of the needless refusals were `partner_unreachable`. The drill's own queue then triples the tail.
- **No one cost is large any more.** In 34 replicas' profiles: following feeds 13%, system calls 13%, `Apply` 10%, the scheduler 8%, the collector 7%, compaction 7%, lines to stations 5%, signatures 4% and the controller 2%. The floor, which was 24%, is not among them.
- **Being there.** With no orders, a replica took 0.12 to 0.45 cores on these machines, the leaders most. [Stations' heartbeats](being-there.md) are the likely part.
- **A rebuild reads at a third of the link,** which suits a check beside live orders, and not a recovery.

## A second question, written before its run

What does the death or return of 100 stations set off, and how much of the tail was only a shortage of cores?
It needs the full history, which one machine can't hold. We play the same workload on 27 machines, with the later mends, and profile some replicas during just those spells.

## The second run

The same workload, at commit 944b1113, played **once**, with four replicas a machine. The hosts withheld up to 29% of a machine's time. Both the machines and the code differ from the first run, so we can't say which gained what.

**The drill failed again, by less.** `partners_within_10s` was missed 58 times. The auditor put those down to the host's stalls and gave no verdict, but four of the five returns took 11 to 32 s, so we count it as broken.
No other promise broke, and 5,901 orders ran. 35 ledgers were rebuilt from their keepers, and the largest nation's again did not finish in five minutes.

| | the first run | the second | target |
|---|---|---|---|
| unanswered; missed cutoffs | 0; 0 | 0; 0 | none |
| on quota held: typical; p99 | 39 ms; 26 s | 17 ms; **2.9 s** | 25 ms at p99 |
| worst p99 | 26 s | **5.5 s** | 800 ms |
| the typical loan, over its limit | 2.7 times | 1.5 | |
| new terms, of which faults explain 3 | 229 | **30** | none |
| fill: overall, the worst nation's; needless | 84.6, 70.8; 3.7% | **90.8, 74.0; 1.2%** | 97, 95; 0.1% |
| replicas' processor time for an order; cores in all | 265 ms; 58 | **256 ms; 55** | 40 ms; 32 |
| partners' orders after 72 hours away; after 6 | 73 s; 29 | **32 s**; 8.4 | 10 |

| ms | orders | limit: p50, p99 | typical | 90% | slowest 1% |
|---|---|---|---|---|---|
| calm, with no fault | 13,976 | 5.4, 265 | 18 | 150 | 870 |
| calm, with faults | 12,361 | 5.4, 750 | 28 | 358 | 796 |
| the peak: quota held | 26,807 | 5.4, 5.4 | 18 | 144 | 4,027 |
| the peak: borrowed | 33,277 | 272, 750 | 337 | 823 | 4,610 |
| the peak: refused | 21,038 | 5.4, 5.4 | 29 | 439 | 5,770 |

| by nation | half of them | 90% | the last |
|---|---|---|---|
| its typical wait, s | 0.09 | 0.31 | 0.66 |
| its slowest 1%, s | 2.4 | 6.9 | 8.4 |

At the peak the median machine computed for 31% of its time, was in the kernel for 23%, on disk for 0.6% and idle for 45%.

| orders due from second | 60 | 90 | 120 to 210 | 240 | 270, 300 | 330 | 360 to 450 | 480 on |
|---|---|---|---|---|---|---|---|---|
| the p99 of each 30 s, in s | 0.8 | **5.2** | 0.7 to 1.1 | **1.9** | 1.1 | **9.9** | 0.9 to 2.5 | 0.4 to 0.8 |
| what happened | | no fault; not traced | the peak begins | stations die | | stations and three nations return | two more return | |

**Why the last were last: they waited for the largest nation.** A third of the slowest 1% waited longest for a lender, most often that one, and its own orders were the slowest of all. It has half of the five million bookings.

These are its three replicas' profiles together, for 25 s each.

| processor seconds | idle | at the peak | stations have died | they have returned |
|---|---|---|---|---|
| in all; the leader's | 16; 10 | 73; 44 | 86; 42 | 73; 40 |
| `Apply` | | 11 | **25** | 11 |
| of that: sealing; acknowledging; finding each lane's next contact | | | 12.6; 2.7; 2.4 | |
| of that: taking in satellites' reports | | | | 5.7 |
| reading records from the store, in `Apply` or ahead of it | | 6.7 | **14** | **16** |
| the leader's forecasts, under the ledger's lock | | **5.9** | | at most 2.5 |
| a smaller nation's replica, in cores | 0.21 | 0.53 | 0.73 | 0.68 |

## What stands in the way

1. **Orders queue behind the bulk work that stations set off.** When stations die, ticks seal a great many orders early. When they return, reports come all at once. Each such order is read from the store, which at 2.5 million orders misses the cache,
   and that is done one after another, in the same log as desks' orders. A tick's work is bounded by a count of orders, and not by time. No thread was full: `Apply` took a third of a core in the first spell. So we have not shown that this is all of the 10 s.
2. **The timekeeper's lock is a convoy.** In the return, a third of the waiting for locks at that nation was behind `stationClocks`, which each follower's `Safe` call takes, and a sixth behind the lock's other holders. Every station's heartbeat needs it too. Two fifths was behind `Apply`.
3. **Forecasts** take a quarter of the leader's lock at the peak.
4. **Being there** is 0.2 cores a replica, or 22 in all, and the peak's work is 0.3 more. Both must fall for one machine to play this.
5. **Fill.** 4,030 refusals were `timetable_pending`, nearly as many as in the first run, so they are no effect of load. We have not looked at why, nor at the worst nation's 74%.
6. **The largest nation's rebuild** is too slow for a drill, and so for a recovery.
