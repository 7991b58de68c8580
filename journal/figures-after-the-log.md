# Figures after the log

Keepers now flush a nation's Raft log beside its copy, and more things move the log of changes. What did that cost, and what did the other work since `b96ac982` gain?

- **Gained:** 60% more grants flat out. The worst p99 of `plan-uploads` is a third lower. That of `place-bursts` is a little lower, on a noisy host.
- **Lost:** each wait for keepers is about 1.2 ms longer, and 10 ms longer in service. The worst p99 of `crisis` rose by 6 ms, and by 35 in service.
- **Still missed:** `place-bursts`, `plan-uploads`, and the crisis in service.

Over a hundred commits lie between old and new, so no figure here is one change's alone.

## The method

It is [the last one](figures-after-the-six-causes.md#the-method): three runs each, in turn, with no warm-up, on 32 cores, with seeds that nothing was tuned to. The old commit is always `b96ac982`. Each commit is judged by its own auditor.

| sitting | the machine waited for its host in the old commit's runs, processor seconds | new | likewise |
|---|---|---|---|
| flat out | 0.7, 0.4, 0.9 | `e56a01f5` | 0.2, 0.5, 0.2 |
| `crisis` | 2.1, 0.9, 0.9 | `92e1d058` | 0.9, 2.1, 2.6 |
| `place-bursts`, `plan-uploads`, in service | **184, 360, 161** | `affdc5a6` | **124, 289,** 22 |

**The third sitting's host was busy.** Its stalls hit the old commit in the first two workloads, and the new one in service, so they flatter both the gains and the loss. The last round was the quietest, and shows the same.

No audit found a violation, and every order was answered. Cells are in the order run, and waits are wall milliseconds. Fill is overall, hot and the worst nation's, each the lowest of the three runs.
A phase is a mean over the middle tenth ("typical") or the slowest 1%.

## `crisis` 9940, to 4,200 s

| 39,778 orders | old | new |
|---|---|---|
| worst p99, which is the borrowed | 142, 140, 139 | **145, 146, 147** |
| own p99 | 19, 16, 16 | 19, 21, 19 |
| refused p99 | 13, 13, 13 | 16, 16, 16 |
| p99 on quota held | 15, 14, 13 | 17, 17, 18 |
| median on quota held | 5.3, 5.0, 4.8 | **6.3, 6.5, 6.7** |
| the typical one's wait for stations | 1.6, 1.5, 1.4 | **2.6, 2.6, 2.8** |
| and for its commit | 2.4, 2.3, 2.2 | 2.4, 2.5, 2.6 |
| longest | 463, 616, 376 | 606, 935, 935 |
| fill, % | 98.8, 97.8, 98.1 | 98.8, 97.7, 98.0 |
| needless refusals | 5, 5, 5 | 5, 5, 5 |
| cores | 5.9, 5.5, 5.4 | 5.9, 6.0, 6.2 |

All due grants ran. The slowest 1% waited 53 to 58 ms for lenders and 32 for witnesses, where they had waited 51 to 53 and 27 to 29.

## `place-bursts` 9941, to 4,200 s, and `plan-uploads` 9942, to 2,700 s

| | `place-bursts`, old | new | `plan-uploads`, old | new |
|---|---|---|---|---|
| worst p99, which is the borrowed | 466, 339, 342 | **317, 325, 272** | 446, 366, 353 | **250, 260, 239** |
| own p99 | 200, 217, 173 | 188, 206, 172 | 61, 53, 39 | 36, 41, 37 |
| refused p99 | 213, 265, 199 | 199, 230, 172 | 147, 99, 88 | 62, 60, 62 |
| p99 on quota held | 168, 188, 157 | 151, 162, 125 | 78, 68, 49 | 63, 72, 57 |
| own median | 9.6, 12, 8.9 | 9.6, 11, 8.5 | 7.9, 8.0, 6.1 | 10, 11, 9.7 |
| longest | 760, 1,673, 589 | 696, 727, 755 | 629, 463, 399 | 343, 375, 325 |
| fill, % | 100.5, 103.3, 98.1 | 99.8, 102.0, 97.7 | 100, 100, 99.8 | 100, 100, 99.8 |
| needless refusals | 56, 45, 23 | 5, 5, 5 | 7, 7, 7 | 7, 7, 7 |
| due grants that ran, % | 99.94, 99.95, 99.95 | 99.94, 99.94, 99.94 | 100 | 100 |
| cores | 9.5, 9.3, 8.5 | 8.9, 9.6, 8.4 | 10.1, 9.9, 9.4 | 10.1, 10.1, 9.8 |
| seconds of stalls by the host | 10, 33, 14 | 0, 1, 0 | 5, 14, 0 | 0, 0, 0 |
| the slowest 1% waited for lenders | 146, 130, 140 | 105, 120, 107 | 120, 138, 138 | 124, 129, 120 |
| for commits | 127, 71, 66 | 64, 60, 47 | 156, 103, 93 | 42, 45, 35 |

They have 40,320 and 27,317 orders. In `place-bursts` the slowest 1% also waited 79 to 96 ms in the search (it was 90 to 147), and the slowest on quota held 130 to 147, much as before.
Its needless refusals are counted by two auditors, since `e9eadf3f` changed how a routine refusal is judged. So their fall may not be all the product's.

In `plan-uploads`, 11,900 grants had to borrow, where 16,250 did. The slowest 1% also waited about 60 ms for witnesses. The typical order on quota held waits 6.1 to 6.6 ms for stations, up from 1.9 to 2.5.

## `crisis` 9943 with `--in-service`, to 3,000 s

| 26,716 orders | old | new | old, `--keepers 2` | new, `--keepers 2` |
|---|---|---|---|---|
| worst p99, which is the borrowed | 570, 579, 575 | **619, 596, 612** | 291, 299, 289 | **325, 326, 322** |
| own p99 | 274, 273, 275 | 281, 285, 282 | 209, 208, 208 | 212, 213, 211 |
| refused p99 | 216, 244, 293 | 239, 271, 260 | 104, 104, 105 | 132, 130, 121 |
| p99 on quota held, whole run | 267, 266, 269 | 276, 277, 275 | 200, 200, 198 | 203, 207, 202 |
| in the calm | 275, 274, 276 | 282, 285, 282 | 210, 209, 209 | 213, 214, 212 |
| **at the peak** | 216, 217, 227 | 236, 228, 225 | 115, 117, 108 | 138, 133, 129 |
| p99 of grants that lacked quota, at the peak | 711, 752, 719 | 767, 715, 771 | 427, 424, 442 | 531, 456, 434 |
| own median | 125, 125, 125 | **135, 135, 134** | 51, 51, 50 | **62, 62, 61** |
| the typical wait for stations, on quota held | 100, 99, 100 | 110, 110, 110 | 25, 25, 25 | 36, 36, 36 |
| longest | 1,394, 2,038, 1,577 | 1,957, 2,376, 1,627 | 663, 973, 669 | 711, 750, 716 |
| fill, % | 97.7, 96.1, 96.4 | 97.9, 96.4, 96.7 | 98.0, 96.6, 96.9 | 97.9, 96.5, 96.8 |
| needless refusals | 8, 8, 8 | 8, 8, 8 | 8, 9, 8 | 8, 8, 8 |
| cores | 5.4, 5.5, 5.5 | 6.6, 6.2, 6.2 | 5.4, 5.4, 4.9 | 6.0, 5.7, 6.0 |
| seconds of stalls by the host | 0, 0, 0 | 0, 47, 0 | 0, 0, 0 | 31, 12, 0 |
| the slowest 1% waited for lenders | 206 to 222 | 206 to 225 | 97 to 106 | 103 to 120 |
| for witnesses | 182 to 198 | 190 to 202 | 96 to 99 | 107 to 112 |
| for stations, among orders on quota held | 148 to 183 | 168 to 183 | 140 to 156 | 148 to 161 |

All due grants ran. On quota held, the whole run's p99 is set by the calm, and not by the peak. That fits the guess that the slowest come in the first seconds, before the keepers are chosen. We did not look at their times.
Fill meets 95% on this seed with both commits, so the miss on seed 9736 is not shown to be cured.

**The log's flush doesn't look hidden beside the copy's.** In service every flush takes 4 ms more, and the wait for stations grew by 10 to 11 ms. That is what two or three more flushes in turn would cost. At no distance, with flushes of 0.2 ms, it grew by 1.2.
The keepers' log is the suspect. We did not time its commit against its parent, or count a keeper's flushes.
A trial's stations have one thread, so we guessed that their two flushes go in turn. But on one thread, two blocking waits of 4 ms took 4.2 together in a small test.
Other suspects: the log's bytes fill the stream's window, and more entries now move the log of changes, so a piece more often waits out a flush.

## Flat out

`go -C bench run . flat-out TARGET --for 8s`. PostgreSQL ran straight after Boreal in each run. Every grant was read back.

| | old | new |
|---|---|---|
| `boreal-spread`, durable grants a second | 24,880, 25,668, 25,929 | **41,419, 38,086, 43,053** |
| its p99 | 457, 281, 676 | 172, 173, 163 |
| requests turned away | 176,324, 162,478, 151,388 | 0, 0, 0 |
| `postgres`, durable grants a second | 14,703, 13,986, 14,565 | 14,709, 13,848, 14,768 |

## Not explained

The third sitting's four drills took 439, 440 and 401 s from start to report, where the old commit's took 290, 288 and 284. They also took 770 to 960 more processor seconds, which the cores above mostly don't account for.
So a drill's start, stop or audit has grown. We don't know which, or in which workload. The plain `crisis` took only 5 s more.

## Not measured

There was no time for `long-ranges`, `tiny-shares` and `exact`, or for [nine keepers against five](choosing-keepers.md#nine-again-where-five-are-no-nearer). Each workload had one seed, and every drill was cut short, so it lacks its later faults.
