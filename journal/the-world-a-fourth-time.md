# The worldwide Accord a fourth time, and its knee

## The questions, written before the runs

1. In [its third run](the-world-a-third-time.md) `world` broke the ten seconds for partners' orders. [A return now costs less](a-return-on-crowded-cores.md). Does the promise hold at full size, on traffic that we have not seen?
   If not, where do the returning nation's seconds go? This time its three replicas are profiled, and their machines sampled.
2. Where is the knee? With no history and no faults, the peak rises in steps to ten times the target, and then falls to a third of it. Does the Accord answer 429 early, keep its promises, and recover within 10 s?

One machine can't tell, since 36 nations [don't start](lines-that-rest.md#the-start-of-world) on 32 cores. We ask for the same 27 machines of 8 cores, and one for each drill. The seeds are 9987 and 9988, and each is played once.

## The run

`boreal workload world --seed 9987 --ends 600`, at commit 2d4950d4, played **once** at real speed, with the default election timeout and no distances inside a nation. Each machine first touched 14 GB of its memory, which came at 0.4 GB/s, and at 4 afterwards.
The hosts withheld about a tenth of the median machine's time, and half of the worst one's. The machines' traffic went through tunnels on their own cores. Nine replicas were profiled for 11 to 23 s.
The seed and the machines are not the third run's, so the two don't measure any change.

**The ten seconds were missed again, by less.** The auditor found 14 late, put them down to the host's stalls and gave no verdict. But three of the five returns took 11.1, 11.7 and 16.0 s, so we count the promise as broken.
No other promise broke. All 107,888 orders were answered, 3,821 ran, and all 36 ledgers were rebuilt from their keepers with no mishap.

| | the third run | the fourth | target | |
|---|---|---|---|---|
| violations; unanswered; missed cutoffs | 37; 0; 0 | **14**; 0; 0 | none | missed |
| p99 on quota held | 0.96 s | **485 ms** | 25 ms | missed |
| worst p99; of loans that need no slow nation | 2.8 s | **2.5 s**; 2.3 | 800 ms | missed |
| new terms that no fault caused | 18 | **17** | none | missed |
| fill: overall, the worst nation's; needless | 91.6, 62.5; 0.75% | **81.2, 61.0; 2.26%** | 97, 95; 0.1% | missed |
| an idle replica's cores: the median, the most | | **0.16, 0.47** | 0.05 | missed. Files were not counted |
| replicas' processor time for an order | 251 ms | **227 ms** | 40 ms | missed |
| partners' orders after 72 hours away; after 6 | 29 s; 5.9 | **16.0 s**; 5.2 | 10 | missed |
| other nations' p99 before that return, and during it | | 947 ms, 701 | at most doubled | met |
| a killed replica was ready again | 37 s | 6.2 s, but not the largest nation's | 5 s | not measured |
| a day's plan, uploaded at the peak | | | a minute | not measured |

## Where the time went

The orders were due in 590.0 s, and all were answered by 590.4. The limit for that is 590.3.

| ms | orders | limit: p50, p99 | typical | 90% | slowest 1% |
|---|---|---|---|---|---|
| calm, with no fault | 9,614 | 4.6, 633 | 45 | 352 | 778 |
| the peak with faults: quota held | 9,670 | 4.6, 4.6 | 24 | 72 | 666 |
| borrowed | 40,013 | 323, 673 | 264 | 766 | 2,720 |
| refused | 34,553 | 4.6, 4.6 | 29 | 261 | 2,253 |

A limit counts a round trip from the desk (2.2 ms), a save (a flush of 0.2 ms and a round trip), and for a loan that was awaited its three crossings. The typical loan took 1.14 times its own limit.

| mean ms | typical, on quota held | typical loan | the slowest 1% of all |
|---|---|---|---|
| earlier attempts, 429s, and the drill's queue | 1 | 4 | 342 |
| to the replica and back | 7 | 18 | 80 |
| search | 1 | 12 | 613 |
| lender; witnesses | 0 | 161; 26 | 1,066; 120 |
| commit | 9 | 34 | 751 |
| keepers | 5 | 9 | 105 |

| by nation | half of them | 90% | the last |
|---|---|---|---|
| its last answer, s | 578 | 590 | 590 |
| its typical wait, s | 0.08 | 0.29 | 0.75 |
| its slowest 1%, s | 1.1 | 2.3 | 4.3 |

| machines at the peak with faults, % of their time | computing | in the kernel, with the tunnel | disk | stolen | idle |
|---|---|---|---|---|---|
| the median | 19 | 16 | 0.9 | 12 | 52 |
| the busiest, which had a replica of the largest nation | 18 | 16 | 2.0 | **44** | 20 |

| orders due from second | 0 to 210 | 240 | 270 | 300 | 330 | 360 on |
|---|---|---|---|---|---|---|
| the p99 of each 30 s, in s | 0.4 to 1.5 | 1.7 | 0.8 | 1.4 | **4.9** | 0.7 to 1.0 |
| what happened | | stations die | | | stations and three nations return | two more return |

**Why the last were last: a fault, and waiting for the largest nation.** At second 336 a hundred stations started again on the replicas' own machines, as three nations returned. The median machine went from 58% idle to 19%, and eight nations changed leaders within 8 s, the largest among them.
A third of the slowest 1% waited longest for a lender, most often that one. Outside that half minute the p99 is mostly near the slow nation's limit of 0.7 s.

### The returns
**The two of 11 s** were in that spell. They had only three minutes' claims to fetch, and the last log in was the largest nation's. Its machines were 8 to 15% idle then, and those of the smallest nation 7 to 18%.

**The one after 72 hours:**

| s after the link's return | a follower | another, whose host withheld a quarter | the leader |
|---|---|---|---|
| it has 34 of its 35 partners' claims, by | 8.2 | 8.2 | 10.6 |
| and the largest nation's | 11.5 | 13.6 | **16.1** |
| processor seconds in the first 10 s | 20 | 17 | 30 |
| of that: taking claims in; unpacking them | 6.7; 2.8 | 6.6; 3.3 | 4.7; 3.0 |
| following authority; `Apply` | 0; 2.0 | 0; 2.2 | **5.5**; 2.2 |
| the collector; handshakes | 2.3; 0.9 | 1.7; 0.2 | 4.5; 1.3 |

The three machines were 11 to 29% idle meanwhile, and waited for the disk 1% of the time. So it is the processor, as [we had found](a-return-on-crowded-cores.md), but the profile shows two things that `bench reunion` can't:

1. **Timetables don't yield to claims.** Of the leader's 5.5 s, 4.8 went on checking partners' contacts against the orbits. Authority may go on for 2,048 notices while claims have the way, and a timetable counts as one, like a deed. That allowance should count bytes.
2. **The longest log goes last.** It gets one turn in 35 until the others are in, and then ran alone for 3 to 6 s. We had reckoned that putting it first would gain a fifth at most. With the machine this full that may still be so, and we have not tried it.

### The new terms
Six came within 6 s of the stations' death, and eight within 8 s of their return. After the death all replicas together went from 44 cores to 72, and the median machine from 56% idle to 33%. In the largest nation's profiles no one part stands out: `Apply` is a sixth of its leader's time.
So these look like the [first stall on a calm machine](a-starved-leader.md#what-it-costs), which still brings an election. We did not trace a heartbeat to show it.

## The knee

`boreal workload world --seed 9988 --ends 2600`, without its history and faults. We took the orders from second 630 on, when all three crises run, and sent them faster in steps, each with its range moved as far as its own time. It was played **once**, on the same machines.
Three nations sent 86% of the 246,772 orders, in about equal parts. Each cell has the range over a step's spans of 10 s.

| times the peak | for, s | due a second | answered a second | typical, ms | p99, s | met a 429, % | replicas' cores | the median machine idle, % |
|---|---|---|---|---|---|---|---|---|
| 0.3 | 30 | 80 | all | 57 to 82 | 0.4 | 0 | | |
| 1 | 40 | 270 | all | 28 to 61 | 0.4 to 0.5 | 0 | 48 | 49 |
| 2 | 40 | 560 | all | 42 to 95 | 0.6 to 1.2 | 0 | 57 | 47 |
| 3 | 40 | 830 | all | 98 to 174 | 0.7 to 2.1 | up to 0.3 | 59 | 47 |
| **5** | 40 | 1,400 | all | 290 to 432 | 1.9 to 3.2 | up to 1.1 | 64 | 46 |
| **7** | 30 | 1,960 | 1,260 to 1,840 | 265 to 1,650 | **9 to 36** | 7 to 11 | 82 | 28 |
| 10 | 20 | 2,760 | 1,710 to 2,320 | 3,600 to 3,900 | 43 | 5 to 9 | 100 | 30 |
| 0.3 again: the first 40 s | 40 | 90 | 420 to 970 | 23 to 680 | 41, falling to 11 | up to 1.3 | 81 | 39 |
| after that | 50 | 90 | all | 15 to 28 | 0.4 to 1.4 | 0 | | |

**The knee is between five and seven million orders an hour,** with no history. The 800 ms hold at the target's peak, and begin to go at twice that.

| beyond the knee it must | |
|---|---|
| keep every promise | **Met.** Every order was answered, and no cutoff was missed. There were 6 new terms, none of them the largest nation's |
| answer 429 early, and only when it is full | **Partly.** A typical 429 took 20 to 130 ms, but the slowest 1% took 1 to 3.6 s. Seven in ten of the 11,008 said that too many orders were waiting for loans. 2,311 attempts got a 503 instead. And 869 orders were refused as `partner_unreachable` with no cut |
| recover within 10 s of the load's end | **Not shown.** It took 42 s, but the load did not really end: the drill held 66,521 orders back behind unanswered calls, and went on sending them. That queue is 40 of the slowest 1%'s 42 s. Waits were as before within 10 s of its emptying |

**What breaks is one nation's leader.** The largest nation answered 350 to 450 orders a second at five times the peak, and only 135 to 200 for half a minute at seven to ten times. So **its rate falls by more than half under overload.** The two other hungry nations rose to 620 to 1,000, and had caught up within 23 s.
Its leader got 1.3 to 1.6 cores then, and 2.3 before, on a machine that was 12 to 15% idle. Its profile at five times is flat: the collector 15%, the controller 14%, calls that it serves 10% and `Apply` 7%. We have no profile from beyond the knee.

## The designs tried for each miss

| miss | tried |
|---|---|
| returns | [claims first](claims-before-deeds.md); [one replica fetching for all](a-quicker-return.md); [columns and deltas](five-million-claims.md); [less work for a claim, and relays that wait](a-return-on-crowded-cores.md) |
| the waits | [bulk work last](bulk-work-goes-last.md); [rings and a second lender](distance.md); [late answers as distance](a-tardy-lender.md) |
| new terms | [seven rules of patience](a-starved-leader.md); [handshakes in turn, and dead stations dialled seldom](lines-that-rest.md) |
| idle cost, an order's cost, and one machine | [being there](being-there.md); [lines that rest](lines-that-rest.md); [bystanders' deeds as hearsay](hearsay.md). The start on one machine was not tried again |
| fill | [only a model of the loss](where-fill-is-lost.md) |

## What stands in the way

1. **A return needs 20 to 30 processor seconds at each replica, in its first ten.** These machines have about four cores to spare. Timetables are the next thing to defer, and then the order of the logs.
2. **The lab starts stations on the replicas' machines,** which no deployment does. The worst half minute, two late returns and eight new terms came then. Stations' processes took 8 cores more over those 20 s, and replicas 25 more in the first 9. A run with stations elsewhere would tell the two apart.
3. **Fill is as far off as ever.** A fifth of the refusals, and half of the needless ones, were `timetable_pending`. We have not looked at why.
4. **The largest nation's leader** is most waited for, and is what gives way first. It lends to all while it serves its own desks.
5. **Being there:** idle replicas took 23 cores, where all processes averaged 49 in the run.
