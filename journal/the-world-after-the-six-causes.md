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

## What stands in the way

- **What a change of stations sets off.** We have not traced it. Every leader has a line to every station, and books segments again at those that come back. Orders that have lost a contact are looked at again.
  The profiles cover whole lives, history and all, so they blur those two minutes. The next run should profile the largest nation just then.
- **The machines are short of cores in bursts,** though a quarter of their time is idle. That is where the new terms come from, and two thirds of the needless refusals were `partner_unreachable`. The drill's own queue then triples the tail.
- **No one cost is large any more.** In 34 replicas' profiles: following feeds 13%, system calls 13%, `Apply` 10%, the scheduler 8%, the collector 7%, compaction 7%, lines to stations 5%, signatures 4% and the controller 2%. The floor, which was 24%, is not among them.
- **Being there.** With no orders, a replica took 0.12 to 0.45 cores on these machines, the leaders most. [Stations' heartbeats](being-there.md) are the likely part.
- **A rebuild reads at a third of the link,** which suits a check beside live orders, and not a recovery.

## A second question, written before its run

What does the death or return of 100 stations set off, and how much of the tail was only a shortage of cores?
It needs the full history, which one machine can't hold. We play the same workload on 27 machines, with the later mends, and profile some replicas during just those spells.
