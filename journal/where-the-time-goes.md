# Where the time goes at 39a8fefa

This is the first table of the main job at full size, and later ones are set against it. A model measured it for the project's review of that release,
on traffic that another model wrote from the brief alone, and that nothing was tuned to. It is copied from that review, and was not run again.

## The question, written before the run
On 32 cores, 16 nations already use 21 cores and wait for many seconds, so one machine can't tell a crowded host from a limit of the design.
Does 39a8fefa run the worldwide Accord at all, and where does the time go when no machine is full? 108 replicas need about 27 machines of 8 cores.

## The worldwide Accord
36 nations of three replicas, 5,000 satellites and 500 stations, in three regions, at real speed. 90 s at 100,000 orders an hour, and then 330 s at a million, with three nations cut off for a time.
It ran **once**, on 27 virtual machines of 8 AMD EPYC cores, with the drill on another. It was kinder than the target: nothing was booked beforehand, no leader was harmed, and stations were at no distance.

**It collapsed.** 309 of 92,778 orders were never answered, and `partners_within_10s` broke 2,449 times. No other check broke, but no order was due to run. One cutoff of 3,466 was missed.

| ms | the limit | typical | 90% | slowest 1% |
|---|---|---|---|---|
| all orders, before the peak | 4 to 400 | 20 | 211 | 466 |
| all orders, in the peak's first 70 s, with no fault | 4 to 400 | 4,443 | 28,165 | 74,661 |
| all orders, during the cuts | 4 to 400 | 470 | 11,054 | 101,407 |
| whole run: on quota already held | 4 | | | 69,006 |
| whole run: grants within the share; beyond it; refusals | 4 to 400 | 290; 1,187; 630 | | 92,307; 97,976; **105,517** |

The limit for quota that is held is one flush (1.3 ms here) and one round trip between machines (2 ms). A loan adds three crossings: 40 ms within Europe, and 390 to the Pacific. The slow nation's take 900.

| by nation | half of them | 90% | the last |
|---|---|---|---|
| its typical wait, s | 0.3 | 2.3 | 58 |
| its slowest 1%, s | 9.3 | 43 | unanswered |

| median machine, % of its time | computing | in the kernel, which includes the tunnel between machines | disk | stolen by the host | idle | Mbit/s sent |
|---|---|---|---|---|---|---|
| with no orders | 11 | 17 | 0.2 | 6 | 66 | 13 |
| at the peak | 37 | 23 | 1.6 | 5 | 31 | 31 |

| a replica: median, most | cores | threads waiting for a core | MiB | open files |
|---|---|---|---|---|
| with no orders | 0.20, 0.52 | 0.2, 0.9 | 369, 484 | 725, 1,278 |
| at the peak | 0.71, 1.39 | 1.5, 3.7 | 776, 897 | 769, 1,485 |

An order cost 318 ms of replicas' processor time, and 130 kB across borders. Over the replicas' whole lives, **counting the lender's floor was 24% of their time,** and 80% of `Apply`. Following feeds was 12%, and verifying signatures 7%.
There were 129,000 deeds and 109,000 asks for 37,000 borrowed grants. Fill was 90%, and 55% for the worst nation. 4.3% of orders were refused needlessly.

**Why the last were last: they waited for others.** All orders over 85 s were from three hungry nations with shares of 0.5% or less. They waited for lenders' ledgers, and for their own searches under the same lock. There were 180 new terms.
[Six causes](#the-causes) account for it.

**Noise.** The hosts withheld up to 23% of a machine's time, and the drill's own machine was often stalled. The quiet run of 16 nations below collapses too, so that is not the cause, but it may have deepened the fall.

## On one machine of 32 cores
Real fsync, speed 60 and the brief's size unless said. Each figure is one whole drill. The project's auditor found no violation in any. † marks a run in which the host withheld over 200 processor seconds.

| traffic | worst p99, ms | p99 on quota held | fill: overall, hot | cores | cb3f8df: worst p99; fill | central PostgreSQL: p50, p99 |
|---|---|---|---|---|---|---|
| a mixed crisis, with a cut | 253 | 71 | 110, 113% | 8.9 | | |
| the same with failing leaders | 211 | 78 | 108, 110% | 9.6 | | |
| a crisis with many `now` orders whose ranges are long | 255, 208 | 114, 65 | **78, 65%; 77, 64%** | 8.5, 7.9 | 306; 67% | 83, 103, for nations that are never cut off |
| a crisis with bursts of places, and cancellations | **7,308†, 8,638** | 2,729†, 5,189 | 95, 92%; 98, 98% | 11.4, 10.4 | 330; 91% | our peer deadlocked |
| nations upload exact plans in turn | 2,106†, 615 | 366†, 106 | 100, 100% | 11.4 | 327; 96% | 85, 315 |
| 12 unequal nations in three regions, speed 15, failing leaders | **8,631†** | 3,001† | 92, 84% | 18.7 | | |
| 16 unequal nations, speed 20, no fault | **25,960** | 15,970 | 103, 106% | 21.4 | | |

With failing leaders the longest wait was 925 ms. On the third row, the worst nation filled 64 and 62%.
567762f6 gave 166, 128 and 19,927† on the first, second and last rows. It granted before deeds counted, and didn't wait for stations.

Flat out, in turn, three times: 35,064, 31,473 and 23,482 grants a second, against PostgreSQL's 14,734, 14,160 and 13,556. That is 1.7 to 2.4 times, where the README says 3.7.

**The low fill** is `unhurriedS` in `ledger/delayed.go`. A `now` order whose range ends over 12 hours ahead never borrows, so the lane runs past partners' idle quota, and a third of all orders get `behind_lane`.
In `bench/lending`, that workload fills 79.9%. With 72 hours for 12 it fills 101%, but asks and deeds nearly double, and a plan for days ahead could borrow the fleet. `needless` was 0 throughout, since it takes the lane as given.

## The causes

The same review cut two of these drills down to a minute, with one replica a nation, and switched causes off one at a time, by patches that were not safe. With all six off, both ended near 200 ms.

| | cause | evidence |
|---|---|---|
| 1 | The lender's floor is counted over the whole fleet, inside `Apply` | 80% of `Apply` at full size |
| 2 | Whole segments are sent to stations again, and the budget for that turns orders away | every one of the slowest 1% among 16 nations had that 429 |
| 3 | Every nation verifies and commits every deed | 22% of replicas' time among 16 nations |
| 4 | A search that finds only loans goes on to its range's end, under the ledger's lock | 3 million sightings for 16,700 orders |
| 5 | A small nation borrows a window whose proof can't fit its part of a contact, and borrows again | 1,096 of the 1,098 windows that were turned down |
| 6 | A loan waits three times for stations, at 50 rounds a second | 10 ms each |

Machines were not full when the waits began, so most of these call for other coordination, and not for more machines. It is also a cliff: the same load took 2 s on 20 cores, and 55 s on 10.
