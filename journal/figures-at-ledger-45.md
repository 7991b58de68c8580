# Figures at ledger 45

## The method

Three programs ran in turn, three times each, with no warm-up, on an AMD EPYC virtual machine with 32 cores that did nothing else. Disks were real, and one drill ran at a time. Each sitting had a fresh machine.

| name | commit | |
|---|---|---|
| baseline | `cb3f8df` | [the first that kept every promise](baseline.md) of its day |
| released | `39a8fefa` | ledger 44 |
| new | `5b2af869` | ledger 45 |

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

**Why the last were last.** Nation 6 was cut off, and 6 of its slowest 11 orders waited longest for stations, all in that fault. Nations 2 and 4, at 154 and 153 ms, waited for others: all their slowest had asked a lender, most of them the hungry nation 5.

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
