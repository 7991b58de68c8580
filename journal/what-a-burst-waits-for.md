# What a burst waits for

**The problem.** [`place-bursts` had a worst p99 of 272 to 325 ms, and `plan-uploads` 239 to 260](figures-after-the-log.md). The limit is about 126, and the target 170, or PostgreSQL's own p99 up to 315.
The slowest orders of the first spent 80 to 147 ms in the phase `search`. So we expected to need searches in parallel.

**That guess was wrong, and both workloads still miss 170.** Searches became much cheaper, and the p99 did not move beyond the noise.

## How it was measured
The quiet machine had 32 cores, and old and new ran in turn. The drills were `place-bursts` 9970 to 1,800 s and `plan-uploads` 9971 to 1,200 s, so a few bursts set each p99.
A patch that is not kept timed each tick, commit, ask, plea and delivery at the leaders, and listed each slow order's steps. No audit found a violation.
Processor times are from profiles of `bench/lending` on a busy host. They differ by a third between sittings, so only those in one row are comparable.

## Where the time goes
These are the 100 slowest orders, in mean ms at the replica, in the two quiet runs of each commit. New is `772e762f` with `387be396`.

| step | limit | `place-bursts`, old | new | `plan-uploads`, old | new |
|---|---|---|---|---|---|
| the request's commit | 0.3 | 12, 11 | 9, 9 | 20, 14 | 23, 19 |
| the controller, and the ledger's lock | 0 | 40, 36 | **21, 18** | 17, 15 | 18, 13 |
| the leader's search | 0 | 0, 9 | 2, 4 | 0 | 0 |
| other orders' loans | 0 | 60, 39 | 78, 53 | 0 | 0 |
| the pace of asks | 0 | 10, 7 | 9, 5 | 11, 10 | 9, 8 |
| the ask | 80 | 99, 103 | 90, 105 | 122, 120 | 122, 129 |
| witnesses | 40 | 37, 37 | 28, 41 | 73, 71 | 67, 72 |
| the decision's commit | 0.3 | 28, 23 | 15, 26 | 55, 34 | 35, 36 |
| keepers | with the commit | 7, 9 | 10, 15 | 29, 18 | 26, 26 |
| **worst p99** | 126 | 284, 263 | 244, 272 | 318, 276 | 292, 296 |
| p99 on quota held | 0.3 | 189, 178 | 188, 214 | 96, 74 | 85, 88 |

The first pair of runs was stalled by the host, for 112 and 28 processor seconds. It gave 358 and 497 for the old commit, and 314 and 330 for the new.

**The phase `search` is mostly a wait for another order's loan.** The search itself is under 10 ms of it. While the slowest orders waited, a tick took 0.3 to 0.5 ms, and 2 at the 95th percentile.

Meanwhile a loan's calls took these mean ms, in the new commit's two quiet runs:

| | `place-bursts` | `plan-uploads` |
|---|---|---|
| the lender's least gap | 0.0 | 0.0 |
| its commit; its keepers | 5.0 to 5.5; 6.1 to 7.4 | 9.6 to 11; 14 to 16 |
| a witness's commit; its keepers | 5.5 to 6.7; 8.3 to 10 | 11 to 12; 16 to 17 |
| making and checking signatures, on the whole path | 1.2 | 1.1 |
| applying one batch | 0.5 | 0.6 |

So nothing queues behind an earlier ask, and signatures don't matter. **A loan has four commits and three waits for keepers in a row, and in a burst each takes two to seven times what it does in `crisis`.**

## What each change gains by itself
The flood is 50,140 orders for places, [as below](#places-a-second).

| change | gain |
|---|---|
| `772e762f`: answers, pleas and deliveries read the mandates from a copy, a settlement is inspected in its own tick, and an ask doesn't wait for the check of the lender's disk | Each of those waited for the lock behind a commit, which waited for a tick. A delivery's wait went from 1.2 to 2.3 ms to none, and an answer's handling from 1.6 to 3.0 ms to 0.3. At the 95th percentile each had been 7 to 14 |
| `7f8d8de1`: a sky remembers 43 hours of the founding fleet's knots, where it had four, and a search works out the sun's height only when that could have crossed its bound | The flood's sky: 28.5 s to 20.0. The answers are the same. It may cost 19 MB |
| `099fa91f` and `4349409c`: the index keeps the nation's own vacancies until it has more | Every decided order used to empty its satellite's page. The flood's judging: 3.8 s to 1.6, and its controller 5.7 to 3.2. In bursts it is within the noise |

On four seeds of `place-bursts` in `bench/lending`, all three together left fill as it was in three, and lowered it by 0.1 in one. `crisis` and `long-ranges` 9979 did not change in any figure.

## What lost
| try | result |
|---|---|
| `387be396`: lenders and witnesses take all their threads for a large ask or plea | Their commits took as long. It ran only together with `772e762f` |
| part of `772e762f`: searches of the sky get half of the threads | A search waited 1.2 ms for its turn, as it had for a thread. The flood was answered by 25.7 s with and without, on a busy host |
| `c7d612ef`: a search's first look follows how deep recent ones went | In the flood a search found 120 sightings and judged 31, and this took the sky from 20.0 s to 13.9. But on ten seeds of `place-bursts` fill fell in six, by up to 0.7, and rose in two. We did not find why |
| `099fa91f` alone, which kept partners' vacancies too | A newcomer missed a window that had just been cancelled, so an older order waited twice. An existing test showed it |

**Judging on workers was not built.** In the ticks with over 40 orders waiting it was a third of the time, and those ticks are at most 21 ms of the slowest orders' 270. So it could gain some 7 ms.
The sky is two to ten times as costly as the judging, and was on workers already.

## PostgreSQL
`go -C bench run . crisis`, once each, on the quiet machine. These are the nations that are never cut off.

| workload, seed, `--ends` | its p50; p99 | so the target is | Boreal's worst p99 |
|---|---|---|---|
| `place-bursts` 9941, 4200 | 85; 208 | 208 | 272 to 325 at `affdc5a6`: missed |
| `place-bursts` 9970, 1800 | 85; 272 | 272 | 244, 272, 289 and, stalled, 314: at the edge |
| `plan-uploads` 9942, 2700 | 83; 407 | 315 | 239 to 260 at `affdc5a6`: met |
| `plan-uploads` 9971, 1200 | 83; 437 | 315 | 292, 296, 341 and, stalled, 330: met in two runs of four |

The runs of 289 and 341 are of `4349409c`, and waited 9 processor seconds for the host. PostgreSQL's tail is probably the wait for a nation's 160 connections, which pipelining would remove.

## Places a second
Seven nations of three replicas, 60 satellites of the physical fleet and 21 stations share ten cores with the drill. One nation sends 24,000 orders for places all over the world in 12 s, with 55 hours' range.
It then sends 25,000 more at 5,000 a second. The rate is those, over the time until the last is answered. Six in ten of all the orders need the leader's search, and none a loan.

| | `d8ad8b0e` | with all the above, and `c7d612ef` |
|---|---|---|
| places a second | 1,880, 2,430, 2,050 | 2,630, 2,010, 2,610 |

**The target of 5,000 is missed,** though all were granted. The second new run waited 9 processor seconds for the host. Without `c7d612ef`, as the code now stands, it was not measured, and is likely to lie between the two.
The excess gets 429, and its pauses hold the drill's calls, so a steady rate just under the knee may do better. In a run on a busy host the cores were idle for a fifth of the whole run, the easy first part included.
The leader took 57 s in all there: 14 for the sky, 11 for HTTP, of which 4 are first sightings, 9 for the controller and 4 for `Apply`.

## What stands in the way
- **One disk under 21 replicas and their keepers.** With the disks in memory, `4349409c` gave the figures below. That takes off 55 to 110 ms, and still misses 170.

  | | on disk | in memory |
  |---|---|---|
  | `place-bursts`: worst p99; on quota held | 289; 203 | 229, 236; 156, 159 |
  | `plan-uploads`: likewise | 341; 123 | 229, 230; 47, 45 |

- **Second trips.** With computing free, `bench/lending` has a p99 of 132 to 186 ms for the loans of `place-bursts`, and 157 for `plan-uploads`.
  Nearly every booking that fell through in three seeds was of a `now` order that borrowed to be sooner. Either its lender was at its floor, or a grant that needed no leader closed its lane.
  The whole burst has the same few windows of its own to fall back on, so many of those orders must borrow again, and the orders behind them in their lanes wait too.
- **20 ms on quota held** needs a `now` order not to wait behind an earlier window's loan. With computing free, 2 to 7% of those orders take over 100 ms.
- **Not tried:** a second settlement while the first is being committed, and asks that leave before an upload's orders are committed. By the first table each might gain 10 to 20 ms, and each adds commits.
