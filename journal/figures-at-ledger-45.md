# Figures at ledger 45

What does the release gain over the last one, and which of its targets does it meet?

- **Gained:** `place-bursts` waits a fifth as long, and `plan-uploads` a quarter less. `long-ranges` fills 99%. A typical refusal in a crisis takes under half as long. Flat out, 2.6 to 2.9 times PostgreSQL, from 2.0 to 2.4.
- **The same:** the worst p99 of `crisis`, which is half of the baseline's.
- **Lost:** all four workloads that both played take more cores. `long-ranges` waits longer. `place-bursts` has more needless refusals.
- **Most [targets](#each-target) are missed.** No audit found a violation, and every drill's orders were all answered.

## The method

Three programs ran in turn, three times each, with no warm-up, on an AMD EPYC virtual machine with 32 cores that did nothing else. Disks were real, and one drill ran at a time. Each sitting had a fresh machine.

| name | commit | |
|---|---|---|
| baseline | `cb3f8df` | [the first that kept every promise](baseline.md) of its day |
| released | `39a8fefa` | ledger 44 |
| new | `b3fe131c` | ledger 45. `crisis` and `long-ranges` are of its parent `5b2af869`, which differs only in how a backup begins |

The new program wrote each workload, from a seed that nothing was tuned to. Each program played that file with its own drill. The seeds and the ends were chosen before the first run, and no run is left out.

    boreal workload NAME --seed SEED > FILE
    boreal drill FILE --ends ENDS --data DIR --json

Cells are in the order run, and waits are wall milliseconds. Fill is overall, hot and the worst nation's, each the lowest of the three runs. A phase is a mean over the middle tenth ("typical") or the slowest 1%.
"Waited for the host" is the time that the machine waited for its host during that run, in processor seconds. A drill of 90 s has 2,900 of them in all. "Processor seconds" are the host's count for the whole run, with its start and its audit.

### Do the three drills judge alike?

Both old drills read all five files. We played a short `smoke` with each old program, and had a drill of today audit those records again.

- **The released drill** has the same 27 checks by count. Today's gave its record the same waits, fill and count of needless refusals, which was none. But [routine refusals are judged differently now](a-cheap-no.md#the-needless-refusals), so `needless` in `place-bursts` does not compare.
- **The baseline's drill** has 16 checks, and reports no needless refusals, no cores and no wait on quota held. Today's gave its record the same worst p99 and fill, and 59 violations of three checks, where its own found none.
  We did not trace those. The record lacks much that today's auditor reads, so the baseline's "no violation" is by its own checks only.
- **The baseline does less for an answer.** It waits for neither stations nor witnesses, so its waits on a nation's own share are no like-for-like.

## `crisis` 9990, to 4,200 s

| 41,657 orders | baseline | released | new, `5b2af869` |
|---|---|---|---|
| worst p99, which is the borrowed | 297, 298, 295 | 148, 145, 145 | **150, 148, 143** |
| own p99 | 5.9, 6.6, 5.6 | 30, 31, 31 | 32, 23, 18 |
| refused p99 | 6.5, 7.3, 6.6 | 33, 32, 31 | 24, 18, 13 |
| p99 on quota held | | 31, 31, 31 | 20.3, 18.1, 16.3 |
| median on quota held | | | 7.6, 6.6, 5.9 |
| own median | 2.5, 2.7, 2.6 | 7.3, 6.9, 7.1 | 7.5, 6.5, 5.7 |
| refused median | 2.6, 2.8, 2.7 | 18, 18, 18 | 8.1, 7.0, 5.2 |
| longest | 1,433, 606, 1,040 | 530, 548, 1,062 | 687, 383, 407 |
| fill, % | 75.5, 51.6, 52.4 | 98.9, 98.1, 98.3 | 98.8, 97.8, 98.0 |
| due grants that ran, % | 100 | 100 | 100 |
| needless refusals | | 10, 10, 10 | 10, 10, 10 |
| violations | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| cores | | 6.3, 6.1, 6.3 | **7.4, 6.9, 6.3** |
| processor seconds | 788, 837, 815 | 694, 669, 683 | 880, 820, 742 |
| waited for the host | 4.2, 5.8, 1.8 | 13.1, 1.5, 5.5 | 30.6, 4.1, 0.9 |

The worst p99 is the released commit's, within the noise. The gain is in refusals and in the tail on quota held. In the new commit's first run the host stalled the machine for 3.3 s.

### Where the time went

This is the drill's report of that first run, **the worst of the three.** The Accord has its full size, but the drill stops ten wall seconds into the cut.
The orders were due in 70.000 s, which is the limit, and all were answered by 70.005 s.

The limit of a wait is a round trip from the desk and one save, from a flush of 0.29 ms and a local round trip of 0.14, both measured before the run. A loan adds three crossings of 40 ms, and two more saves.
[Computing counts as nothing](the-table-from-one-command.md). Here a grant is "borrowed" only if its nation lacked the quota when it was sent.

| stretch | class | orders | limit | typical | 90% | slowest 1% | longest | over the limit: p50, p99 |
|---|---|---|---|---|---|---|---|---|
| whole run | all | 41,657 | 0.57 | 7.9 | 13.4 | 33 | 687 | 13.7, 38 |
| | held quota | 20,552 | 0.57 | 7.6 | 12.7 | 20 | 205 | 13.3, 36 |
| | borrowed | 322 | 122 | 149 | 163 | 306 | 687 | 1.2, 21 |
| | refused | 20,783 | 0.57 | 8.1 | 13.7 | 24 | 316 | 14.2, 41 |
| calm | all | 6,092 | 0.57 | 6.8 | 10.6 | 24 | 174 | 11.8, 27 |
| peak | all | 28,167 | 0.57 | 7.9 | 13.2 | 25 | 687 | 13.7, 34 |
| calm, in the cut | all | 542 | 0.57 | 6.7 | 9.8 | 14.5 | 145 | 11.8, 25 |
| peak, in the cut | all | 6,856 | 0.57 | 9.2 | 16.8 | 41 | 316 | 16.0, 62 |

In the other two runs, the 333 and 315 grants that lacked quota had a p99 of 229 and 228. So the main figure is under 170 because 97% of grants on borrowed quota find it already there.

| mean ms | all: typical | slowest 1% | held: typical | slowest 1% | borrowed: typical | slowest 1% | refused: typical | slowest 1% |
|---|---|---|---|---|---|---|---|---|
| the drill's lateness and queue | 0.6 | 0.7 | 0.6 | 1.0 | 0.6 | 0.6 | 0.6 | 1.1 |
| to the replica and back | 0.8 | 1.3 | 0.8 | 2.3 | 0.7 | 0.5 | 0.8 | 1.9 |
| admission | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| search | 0 | 4.2 | 0 | 5.8 | 0.8 | 2.2 | 0 | 1.6 |
| lender | 0 | 67 | 0 | 5.5 | 87 | 421 | 0 | 6.3 |
| witnesses | 0 | 37 | 0 | 1.1 | 49 | 36 | 0 | 0 |
| commit | 3.6 | 10.7 | 3.3 | 13.7 | 7.4 | 9.5 | 3.9 | 15.8 |
| stations | 2.8 | 8.7 | 2.8 | 6.8 | 2.7 | 3.2 | 2.8 | 18.0 |
| **the wait** | **7.9** | **129** | **7.6** | **36** | **149** | **473** | **8.1** | **45** |

Of the slowest 414 orders, 286 waited longest for a lender, 63 for a commit, 34 for witnesses, and 15 each for the search and for stations.

| by nation, of 7 | half of them | 90%, which is the last | which is nation |
|---|---|---|---|
| its orders | 1,404 | 32,679 | 5 |
| its last answer, s | 69.98 | 70.005 | 0 |
| its typical wait | 7.6 | 7.9 | 5 and 6 |
| its slowest 1% | 151 | 156 | 6 |
| its replicas' cores: computing | 0.35 | 1.28 | 5 |
| in the kernel, or sending | 0.16 | 0.53 | 5 |
| their threads waiting for a core | 0.43 | 1.31 | 5 |
| MB/s that they wrote to disk | 6.7 | 47 | 5 |

**Why the last were last.** Nation 6 was cut off, and 6 of its slowest 11 orders waited longest for stations, all in that fault. Nations 2 and 4, at 154 and 153 ms, waited for others: all their slowest had asked a lender, most often the hungry nation 5.

| % of the 32 cores' time | computing | in the kernel, or sending | on disk | withheld by the host | idle | % of wall time with a thread waiting: for a core | for a disk |
|---|---|---|---|---|---|---|---|
| whole run | 13.9 | 11.3 | 3.5 | 1.1 | 70.1 | 25.3 | 14.1 |
| calm | 11.9 | 9.6 | 2.1 | 0.2 | 76.1 | 21.9 | 9.7 |
| peak | 15.2 | 12.2 | 3.8 | 0.5 | 68.3 | 26.8 | 15.5 |
| peak, in the cut | 13.8 | 11.6 | 6.5 | 6.7 | 61.4 | 27.4 | 20.2 |

Replicas took 339 processor seconds, stations 149, the lab's links 74 and satellites 27. So the machine is mostly idle, and orders wait: a typical loan for the links, within 1.2 times its limit, and the rest for a commit and then for the keepers.

## `long-ranges` 9992, to 3,600 s

| 34,140 orders | released | new, `5b2af869` |
|---|---|---|
| worst p99, which is the borrowed | 141, 146, 147 | **164, 168, 172** |
| own p99 | 28, 31, 31 | **139, 127, 152** |
| refused p99 | 29, 31, 31 | 22, 30, 34 |
| p99 on quota held | 29, 31, 31 | **87, 92, 99** |
| median on quota held | | 8.5, 9.7, 9.7 |
| own median | 9.9, 12, 12 | 8.0, 9.0, 8.9 |
| longest | 311, 277, 239 | 405, 421, 460 |
| grants on borrowed quota | 12,351, 12,229, 12,499 | 20,074, 20,137, 20,156 |
| fill, % | 94.7, 92.8, 92.5 | 99.5, 99.5, 98.6 |
| due grants that ran, % | 99.93 | 99.93 |
| needless refusals | 5, 5, 5 | 5, 5, 5 |
| violations | 0, 0, 0 | 0, 0, 0 |
| cores | 5.7, 6.8, 7.0 | **10.1, 10.6, 10.3** |
| waited for the host | 0.8, 0.6, 1.2 | 1.7, 1.6, 1.9 |

**Five points of fill cost 20 ms, half as many cores again, and three times the tail on quota held.** One run misses 170 ms. The released commit's fill goes on falling in a longer drill: it was [84.5% on a whole one](figures-after-the-six-causes.md), of another seed.
The slowest 1% waited 94 to 97 ms for lenders and 50 to 54 for witnesses. On quota held they waited 53 to 62 in the search, and 49 to 54 for lenders.

## `place-bursts` 9991, to 4,200 s

| 41,405 orders | baseline | released | new |
|---|---|---|---|
| worst p99 | 675, 692, 699 | 1,503, 1,159, 1,424 | **266, 284, 262** |
| own p99 | 20, 14, 16 | 756, 562, 676 | 176, 191, 181 |
| borrowed p99 | 675, 692, 699 | 1,103, 978, 1,121 | 266, 284, 262 |
| refused p99 | 319, 310, 313 | 1,503, 1,159, 1,424 | 224, 253, 242 |
| p99 on quota held | | 679, 476, 555 | 161, 182, 174 |
| median on quota held | | | 10.7, 12.1, 11.0 |
| longest | 1,570, 1,612, 1,579 | 2,073, 1,919, 2,004 | 1,763, 1,756, 1,798 |
| fill, % | 83.4, 58.6, 66.0 | 100.1, 98.2, 97.2 | 100.0, 98.8, 97.0 |
| due grants that ran, % | 99.97 | 99.95, **99.896,** 99.92 | 99.95, 99.95, 99.92 |
| needless refusals | | 12, 12, 13 | **32, 27, 35** |
| violations | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| cores | | 8.8, 8.6, 9.1 | **10.0, 10.4, 10.2** |
| processor seconds | 825, 796, 811 | 880, 851, 902 | 1,098, 1,144, 1,112 |
| waited for the host | 1.0, 0.8, 1.7 | 1.1, 1.1, 3.8 | 3.9, 20.0, 5.4 |

The slowest 1% waited 118 to 142 ms for lenders, 52 to 80 in the search, 43 to 57 for witnesses and 35 to 56 for commits. On quota held they waited 143 to 156 in the search, which is [mostly for other orders' loans](what-a-burst-waits-for.md#where-the-time-goes).
**We did not find out why more refusals are needless,** or what the longest order waited for.

## `plan-uploads` 9993, to 2,700 s, and `tiny-shares` 9994, to 50 s

| | `plan-uploads`, released | new | `tiny-shares`, new |
|---|---|---|---|
| orders | 25,856 | 25,856 | 8,626 |
| worst p99, which is the borrowed | 308, 350, 324 | **257, 233, 240** | **170, 172, 171** |
| own p99 | 38, 41, 40 | 40, 32, 34 | 31, 33, 35 |
| refused p99 | 64, 67, 61 | **95, 72, 95** | 12, 11, 18 |
| p99 on quota held | 46, 46, 46 | **60, 53, 51** | 30, 33, 34 |
| median on quota held | | 11.0, 10.5, 12.2 | 9.4, 10.6, 9.8 |
| longest | 598, 687, 776 | 542, 571, 596 | 288, 276, 279 |
| fill, % | 99.9, 100, 99.6 | 99.9, 100, 99.7 | 100, **85.1,** 100 |
| due grants that ran, % | 100 | 100 | 100 |
| needless refusals | 14, 14, 14 | 14, 14, 14 | 0, 0, 0 |
| violations | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| cores | 9.8, 10.2, 10.1 | 10.7, 10.8, 11.2 | 7.3, 7.7, 7.2 |
| waited for the host | 7.4, 13.1, 20.1 | 14.9, 2.6, 18.4 | 1.3, 2.8, 4.1 |
| the slowest 1% waited for lenders | | 122 to 133 | 92 |
| for witnesses | | 55 to 63 | 51 to 52 |
| for commits | | 33 to 46 | 11 to 12 |

The hot fill of `tiny-shares` was 88.2, 85.1 and 86.0%, though only 47 orders were refused. So we take it that orders for places went to other satellites than the reference's, and were served there. We did not check that.
It runs at real speed, so few of its grants can have been due in 50 s. The released commit [collapses on it](hard-workloads.md#on-a-quiet-machine), and was not played again.

## `crisis` 9995 with `--in-service`, to 3,000 s, and `leaders` 9996, to 4,200 s

Only the new commit played these, by name and seed. **This sitting's host was busy at first.** `leaders` kills or freezes a leader about every ten seconds.

| | in service | with `--keepers 2` | `leaders` |
|---|---|---|---|
| orders | 29,983 | 29,983 | 46,166 |
| worst p99, which is the borrowed | **594, 566, 564** | **316, 307, 307** | **191, 181, 188** |
| own p99 | 269, 268, 265 | 202, 208, 210 | 145, 147, 146 |
| refused p99 | 307, 199, 200 | 117, 110, 104 | 36, 28, 29 |
| on quota held: twice the limit | 189 | 39 | |
| median | 128, 126, 126 | 53, 51, 50 | 9.7, 8.9, 9.5 |
| p99 | **264, 261, 261** | **193, 191, 191** | 42, 33, 42 |
| p99 at the peak | 201, 200, 203 | 124, 129, 109 | |
| lacked quota: twice the limit | 807 | 357 | |
| median | 489, 488, 461 | 276, 265, 258 | 154, 154, 154 |
| p99 | **959, 851,** 717 | **545, 602, 603** | 245, 225, 241 |
| p99 of each order's wait over its limit | 2.8, 2.8, 2.7 | 8.9, 8.8, 8.2 | |
| longest | 1,788, 3,373, 2,203 | 1,013, 859, 810 | **754,** 573, 573 |
| longest in the report's `failover_ms` | | | 169, 169, 161 |
| fill, % | 98.1, **96.8,** 96.9 | 98.1, **96.8,** 96.8 | 99.1, 98.5, 98.4 |
| due grants that ran, % | 100 | 100 | 100 |
| needless refusals | 10, 9, 10 | 6, 8, 6 | 4, 4, 4 |
| violations | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| cores | 7.7, 7.2, 7.3 | 7.2, 6.6, 6.3 | 9.5, 9.5, 9.8 |
| waited for the host | **81,** 2.4, 3.8 | **48,** 4.6, 2.7 | **54,** 20, 20 |
| seconds of stalls by the host | 7.5, 0, 0 | 3.3, 0.3, 0 | 2.5, 0, 0.8 |

In service the typical order on quota held waits 26 ms for its commit and then 99 for keepers, or 24 for near ones. Its slowest 1% wait 165 to 180 for keepers, and still 130 to 145 with near ones.
We did not trace the order that took 3.4 s on a quiet host.

## Flat out

`go -C bench run . flat-out TARGET --for 8s`, each commit with its own benchmark. PostgreSQL ran straight after Boreal in each run. Every grant was read back.
**The host was busy in the later runs, which slowed both.** So trust the ratios more than the rates. [An earlier commit on a quiet host](figures-after-the-log.md#flat-out) had 38,000 to 43,000, and ratios of 2.8 to 2.9.

| | released | new |
|---|---|---|
| `boreal-spread`, durable grants a second | 27,161, 28,537, 20,994 | 36,266, 26,726, 28,681 |
| its p99 | 919, 878, 1,107 | 176, 364, 247 |
| requests turned away | 13,194, 1,597, 6,040 | 0, 0, 0 |
| `postgres`, durable grants a second | 11,701, 11,678, 10,423 | 13,461, 9,205, 11,240 |
| Boreal over PostgreSQL | 2.3, 2.4, 2.0 | **2.7, 2.9, 2.6** |
| waited for the host | 22, 11, **89** | 9.4, **121, 73** |

## Overload

`go -C bench run . overload --rate 85000`, for 8 s, with the new commit. No order was refused, none got 503, and none that got 429 was saved.

| | |
|---|---|
| grants a second | 15,018, 15,160, 17,064 |
| the flood's 429s: median | 96, 111, 201 |
| p99 | 1,181, 1,710, 1,778 |
| the other desk's grants: p99 | **829, 893, 926** |
| its 429s, of 1,600 orders | 32, 27, 0 |
| waited for the host | 0.6, 0.7, 0.5 |

So in a flood the nation grants under half of what it can on a quiet host.

## PostgreSQL on the same files

`go -C bench run . crisis FILE --ends ENDS`. These are the nations that are never cut off. The one that is had 180 orders unanswered at the end of `crisis`, and 617 in `place-bursts`. There was no time for three runs of each.

| workload | p50 | p99 | so Boreal's target is | waited for the host |
|---|---|---|---|---|
| `crisis`, two runs | 83, 83 | 92, 92 | 170 | 0.3, 0.3 |
| `place-bursts`, one | 84 | 201 | 201 | 0.1 |
| `plan-uploads`, one | 83 | 162 | 170 | 0.1 |

## Each target

A miss counts as explained once two designs have been built and measured against it. "Tuning" is changes within one design.

| row | target | today | verdict |
|---|---|---|---|
| 1. worst p99 | 170 ms, or PostgreSQL's where bursts slow it too, up to 315 | `crisis` 143 to 150 | met |
| | | `long-ranges` 164 to 172; `tiny-shares` 170 to 172 | **missed** by 2 ms, in the worst run of each |
| | 201 on this seed | `place-bursts` 262 to 284 | **missed** |
| | 170 on this seed | `plan-uploads` 233 to 257 | **missed** |
| | | `leaders` 181 to 191 | **missed** |
| 2. on quota held: typical | 5 ms | `crisis` 5.9 to 7.6; the other four 8.5 to 12.2 | **missed** |
| p99 | 20 ms | `crisis` 16.3 to 20.3; `tiny-shares` 30 to 34; `plan-uploads` 51 to 60; `long-ranges` 87 to 99; `place-bursts` 161 to 182 | **missed,** but for two runs of `crisis` |
| 3. longest wait when a leader is killed or frozen | 600 ms | 754, 573 and 573 ms, of all orders | **missed** in one run of three, which the host stalled |
| 4. fill: overall, hot, worst nation | 97, 97, 95% | at least 98.8, 97.8 and 97.0 in five workloads | met |
| | | `tiny-shares`: hot 85 to 88. In service: hot 96.8 to 97.2 | **missed** |
| 5. urgent images after a partner's blanket | 18 of 20 | 20, 20, 20, and ten hours later 18, 20, 20. The same with hourly deadlines | met, in simulated time |
| 6. cores | half of the released commit's | 1.0 to 1.2 times as many, and 1.5 to 1.8 in `long-ranges` | **missed, and worse** |
| 7. in service | p99 within twice each order's limit | 2.7 to 2.8 times; with two near keepers, whose limit is far lower, 8.2 to 8.9 | **missed** |
| 8. on ten cores: loans a second | 3,000 | **never measured** since the 650 of the released commit | **not shown** |
| places on a full fleet | 5,000 | not measured at this commit; [2,000 to 2,600](what-a-burst-waits-for.md#places-a-second) with a change that was since reverted | **missed** |
| 9. twice those rates | an early 429, never a saved refusal; other desks' p99 under 50 ms | **never measured** for loans or places. With orders on a nation's own quota, no 429 was saved, but the other desk's p99 is 829 to 926 ms, and it got 429s too | **missed** |
| 10. flat out | 5 times PostgreSQL | 2.6 to 2.9 times, all read back | **missed** |

The targets are for every crisis. We played six workloads, with one seed each. `crisis-many`, the other `crisis-` kinds, `exact`, `region`, `physical` and `random` were not played at this commit, and earlier runs in simulated time of [`random`](a-cheap-no.md#other-traffic) missed row 1 on five seeds of eight.

### 1. The worst p99

- **Designs for places:** [an index with eager searches](a-search-follows-its-answer.md); [an index of vacancies, with orders that sleep](a-cheap-no.md#place-bursts); and [cheaper searches and fewer waits for the lock](what-a-burst-waits-for.md), which moved nothing. Judging in parallel on a snapshot was not built: by measurement it could gain 7 ms.
- **For uploads:** [asks that wait for a lull](a-loans-time.md#a-plan-made-57-asks), and [three rules for borrowing a whole hour](a-cheap-no.md#plan-uploads).
- **In the way:** a loan has three crossings, and [four commits and three waits for keepers in a row](what-a-burst-waits-for.md#what-stands-in-the-way). In a burst each of those takes two to seven times as long, with 21 replicas and their keepers on one disk. With disks in memory both workloads still had 230 ms.
  Today the typical order that lacked quota takes 166 to 188 ms in these two, and 142 to 149 in `crisis`.
- In `long-ranges` and `tiny-shares`, 8% and 50% of the borrowed grants wait for their loan, so the p99 is a slow loan's. **No design was aimed at those last milliseconds.** A loan in two crossings was not built.

### 2. On quota held

- **Designs:** [five ways to send to stations](streamed-rounds.md), [five keepers, three or nine](choosing-keepers.md), and [flushes that yield](flushes-that-stop-a-process.md).
- **In the way of 5 ms:** the commit takes 2.5 to 3.3 ms in `crisis`, and then the keepers 2.1 to 2.8. The drill and HTTP add 1.3 to 1.5. To save at both at once is [not safe today](the-table-from-one-command.md#choices), and was not built.
- **In the way of 20 ms:** a `now` order waits behind an earlier window's loan in its lane. [With computing free, 2 to 7% of them take over 100 ms](what-a-burst-waits-for.md#what-stands-in-the-way) in `place-bursts`. **No design that avoids this wait was tried.** In `plan-uploads` the slowest wait 41 to 50 ms for their commit.

### 3. A lost leader

**Designs:** [a quick election, with partners told at once](replacing-a-leader.md), and [seven rules for a follower's patience](a-starved-leader.md), compared on traces. Today grants on quota held, due within a second of their own leader's loss (`failover_ms`), wait at most 169 ms. We did not trace the longest of the others, so **what stands in the way was not measured.** `crisis` with no leader fault had 383 to 687 ms.

### 4 and 5. Fill, and the blanket

**Designs:** [credit and a streak](the-lane-follows-demand.md) for long ranges, and [two home halves](the-home-half.md). **Nothing was tried for the hot fill of `tiny-shares`.** On seeds with crowded relays, [lenders' floors cost up to ten points](where-fill-is-lost.md#floors).

The images are from `go -C bench run ./lending blanket:9997 blanket-hourly:9997`, and the seeds 9998 and 9999, at `5b2af869`. Hourly deadlines [shut the partner out on two of five earlier seeds](where-fill-is-lost.md#a-blanket-with-hourly-deadlines), and nothing has mended that.

### 6. Cores

- **Designs:** [claims and pings that rest](being-there.md), [stations' lines that rest](lines-that-rest.md), and [fewer keepers](choosing-keepers.md#what-it-gains). None showed over 14% in a crisis. [The stream to stations](streamed-rounds.md#on-a-quiet-machine) cost 9 to 16%, and [yielding flushes](flushes-that-stop-a-process.md#in-service) an eighth in service.
- **In the way:** [the profile is flat, and the cost follows the messages](lines-that-rest.md#what-stands-in-the-way). In today's `crisis`, 45% of the busy time is the kernel's, and stations take a quarter of the Accord's. We did not profile `long-ranges`, which makes 60% more grants on loans than it did.

### 7. In service

- **Designs:** [the stream](streamed-rounds.md#with-the-distances-of-service), [near keepers](choosing-keepers.md#what-it-gains), and [yielding flushes with light batches](flushes-that-stop-a-process.md#in-service).
- **In the way:** the commit and the keepers come in turn, where the limit has them side by side. [Of the slowest on quota held](flushes-that-stop-a-process.md#in-service), half come before a new nation has chosen its keepers, and half wait for the leader's decision, mostly behind a loan.

### 8 and 9. Rates on ten cores, and twice those

- **Loans:** no benchmark in the tree measures this rate, and **no design was measured against it.** [Hearsay](hearsay.md) spares bystanders the checks of signatures that had set it.
- **Places:** the three designs of row 1, of which only the last was measured against this rate. [In the way](what-a-burst-waits-for.md#places-a-second): of the leader's 57 s, the sky took 14, HTTP 11 and the controller 9.
- **Overload:** [fair queues with two bounds, and a 429 before the commit](admitting-orders.md), whose gain was never measured; and [no line for a modest token](flat-out-again.md#at-twice-the-rate). That is **one design with tuning.** We think that turning a request away costs about as much as taking it, and have no profile that shows it.

### 10. Flat out

**One design, with much tuning:** [a dozen changes and trials](flat-out-again.md). In the way: [a grant costs the leader 91 µs, of which 18 are on one thread](flat-out-again.md#the-roofline). That allows 44,000 a second on its four cores, and the target needs 57 and 14 µs.
The second design, with intake and spares moved off the leader, was not built.
