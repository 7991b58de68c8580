# Earlier figures

This was the page on performance up to `164d889`. [Today's](../docs/performance.md) is shorter.

**But for [one table](#what-the-fixes-cost), every figure on this page is from before the [bug fixes](README.md#bugs),** and was not measured again. Some fixes cost speed, above all
[borrowing for every order that a partner could cover](bugs/bug-21-refusals-that-saved-messages.md#cost) and [countersigning](countersigning.md#what-it-costs). Their journals say how much.

At `071908d`, in the drill `crisis`, with one nation cut off, the slowest 1% of orders waited **7 to 8 ms**, where one round trip between nations
is 80 ms. Most other crises did worse. The [baseline](baseline.md) took 296 to 297 ms. [The misses](#the-misses)
are below. [drills.md](../docs/drills.md) defines each figure, and [the journal](scale.md) has the Accord of 32 nations.

## What the fixes cost

`43124bd` and `d86f6f9` took turns, three times each, on an AMD EPYC virtual machine with 32 cores that ran nothing else. The crisis is `boreal workload crisis --seed 1101`.
The other workload has 6,000 orders for nearly exact windows, from all seven nations, on a nearly empty fleet ([bug 21](bugs/bug-21-refusals-that-saved-messages.md)). No promise broke. Waits are wall milliseconds.

| | crisis, `43124bd` | crisis, `d86f6f9` | exact, `43124bd` | exact, `d86f6f9` |
|---|---|---|---|---|
| own p99 | 7.6, 6.0, 6.3 | 17.7, 12.1, 8.5 | 5.9, 5.2, 5.6 | 9.3, 10.4, 8.6 |
| borrowed p50 | 2.6, 2.4, 2.4 | 2.6, 2.6, 2.7 | 94, 94, 95 | 240, 243, 245 |
| borrowed p99 | 10.1, 6.7, 7.6 | 285, 183, 264 | 1,096, 1,095, 1,079 | 1,385, 1,454, 1,306 |
| the longest wait | 108, 107, 105 | 4,100, 4,015, 4,095 | 1,099, 1,100, 1,099 | 2,323, 1,689, 1,746 |
| fill, % | 99.2, 99.2, 99.1 | 97.8, 97.7, 97.6 | 67.9, 67.9, 67.7 | 99.96, 99.94, 99.96 |
| the worst nation's fill, % | 98.4, 98.4, 97.9 | 95.5, 95.0, 95.0 | 59.2, 59.0, 58.4 | 99.6, 99.6, 99.6 |
| asks | 1,800, 1,818, 1,797 | 2,219, 2,188, 2,130 | 1,106, 1,095, 1,137 | 4,340, 4,421, 4,374 |

The two drills together took 24% more processor time, by the medians. `d86f6f9` has every fix: only tests and documents changed after it.
An earlier comparison with `09a311e`, on a busier host, had a borrowed p99 in the crisis of 7.9, 42.9 and 8.8 before, and 198, 358 and 186 after.

## What was measured

Commit `071908d` played `crisis`, `burst`, `return` and flat out, on 32 cores. **The other drills were not repeated:**
`crisis-10x`, the plotted `chaos` runs and the others on 8 or 12 cores are of `049b640`, and three plotted runs on 10 cores are of `7b59848`. The baseline is `cb3f8df`.

- **32 cores:** an AMD EPYC virtual machine with 125 GiB, running nothing else. The two versions took turns on the same files, of seeds 1101
  to 1103. In `return` the baseline's figures are older, of seed 801 and another machine.
- **8 cores:** AMD EPYC virtual machines with 32 GiB, two seeds, one run each. Each holds the whole Accord and the load, and is short of
  processor time. They differ in speed. Here the baseline's figures are older, of other seeds and machines.

Each version plays with its own drill and client. The seeds, from 801 on, were not used in tuning. Waits are wall milliseconds.
[runs.jsonl](../bench/plots/runs.jsonl) has every drill, and those of `c5a63ef` as "earlier". There and in the plots, "today" means
the commits from `7b59848` to `071908d`, and seeds from 1101 are of `071908d`. Every promise held in all of those drills.

## The targets

| | target | baseline | `071908d` | PostgreSQL | |
|---|---|---|---|---|---|
| **`crisis`**, 32 cores | | | | | |
| worst p99 | 100; the aim is 40 | 296, 297, 297 | 7.8, 7.3, 6.7 | 60,800 | met, and the aim |
| own p99 | 26.7 | 6.2, 6.0, 5.8 | 6.3, 6.4, 6.0 | | met |
| borrowed within a round trip | 90% | 64 to 65 | 99.2 to 99.3 | none can be | met |
| fill, overall | 95% | 84 to 85 | 99.2 to 99.4 | 101.6 | met |
| fill, hot | 95% | 66 to 68 | 98.3 to 98.8 | 103.6 | met |
| fill, worst nation | 90% | 67 to 70 | 97.5 to 98.4 | 88.3 | met |
| ran | 99.9% | 99.98 to 100.00 | 99.99 | not played | met |
| hot orders for each ask | 20 or more | 23 to 24 | 37 to 38 | | met |
| **`crisis-10x`**, 32 cores, once, at `049b640`: asks | twice those of `crisis` | 3.3 times, on 8 cores | 3,335: 1.84 times | | met |
| **`crisis-tight`**, 8 cores, at `049b640` | | | | | |
| worst p99 | 100; the aim is 40 | 283, 280, 282 | 10, 24 | | met, and the aim |
| own p99 | 26.7 | 6, 4, 8 | 8, 24 | | met |
| borrowed within a round trip | 90% | 81 to 82 | 99.8 | | met |
| fill, lowest: overall, hot, worst nation | 95, 95, 90% | 60, 46, 49 | 100.1, 100.0, 98.0 | | met |
| ran, lowest | 99.9% | 99.87 | 99.99 | | met |
| **`crisis-kill`**, 8 cores, at `049b640`: longest wait | 1,500 | 1,340, 762, 1,341 | 164, 303 | | met |
| **`cutoff`**, 8 cores, at `049b640`: missed cutoffs | none | 0 of 18,672 | 0 of 12,360 | | met |
| **`return`**, 32 cores: catch-up | 5 s | 1.4, 1.2, 1.1 | 3.3, 3.3, 3.2 | | met |
| p99 before | | 218, 209, 216 | 14.9, 12.1, 10.7 | | |
| p99 meanwhile | twice that | 189, 193, 212 | 10.1, **54.6**, **46.2** | | **missed** in two runs |
| **`burst`**, 32 cores: granted | 95% | 100 | 100 | | met |
| own p99 | 250 | 88, 122, 72 | 74, 48, 35 | | met |
| **flat out**: grants a second | 3 times PostgreSQL | 18,400, to the leader only | 58,700: 4.4 times | 13,300 | met; see below |
| against a bare echo's 87,500 | half | | 0.67 | | met; see below |

![The share of grants that waited longer than each wait, for the baseline and a later commit](images/tails.svg)

That is `crisis`, seed 802, on 12 cores, at `049b640`. An order is either answered locally or waits for a lender, so each line has a shelf.

**PostgreSQL** is [one central server](../bench/README.md), a round trip from every nation, on `crisis` with seed 601 and the same
cut. Nations that were never cut off waited 84 ms at the median and 92 to 93 ms at p99. The one that was cut off waited up
to 120 s, which sets the p99 of all grants. It fills more than Boreal, because it strands nothing at lenders. Its fill
assumes that every grant ran, and passes 100% because the reference splits the quota during a cut. Its three runs were side by
side on a busy 32-core machine. Its waits are nearly all the link's.

**`return`** catches up more slowly than the baseline on purpose: a backlog is [spread out](catching-up.md), to spare live orders.
Its ratio rests on the same cliff as the main number. After the shorter cut of `crisis`, the p99 meanwhile was 12, 15 and 95 ms, from 5 or 6.

**`burst`** is 200,000 orders in 10 s at one nation. At `071908d` its three replicas had 4 cores each, and the drill
[touches the machine's memory first](a-backlog-waits-in-the-client.md). The baseline can't be pinned, and had all 32.

**Flat out** was measured in turn with its peers, on another 32-core machine. Each run is 20 s, and every grant is read back. The table
above has the medians. The baseline's figure is one earlier run of 10 s.

| a second | first | second | third | p99 |
|---|---|---|---|---|
| Boreal on 3 × 4 cores, sent to all three replicas, as the Go client does under load | 60,189 | 58,651 | 57,789 | 151 to 158 |
| Boreal, all sent to the leader | 45,196 | 38,865 | 42,922 | 145 to 182 |
| PostgreSQL on 12 cores, with one disk and no replica | 15,139 | 12,963 | 13,270 | 27 to 31 |
| a bare Go HTTP JSON echo on 4 cores | 93,395 | 87,454 | 84,764 | 11 to 12 |

At `049b640`, on another machine, all four were faster: 64,300, 44,800, 15,200 and 107,300. One of Boreal's six runs failed there, because
granting outran sealing and an order expired. That is [fixed](sealing-in-a-flood.md), and all six of `071908d` read back whole.

## Other crises, and the worse runs

![Each run's worst p99 and hot fill, by workload](images/runs.svg)

The plot has every size of machine, and leaves out `crisis-10x`. The table is of `049b640` on 8 cores, from the lower to the higher of two seeds.
Bold missed a target of `crisis` in some run. The baseline played one to five other seeds.

| | worst p99 | own p99 | borrowed within a round trip, % | fill: overall | hot | worst nation | baseline: worst p99 | hot fill |
|---|---|---|---|---|---|---|---|---|
| `crisis` | 34 to 58 | **33 to 42** | 99.2 to 99.3 | 99.1 to 99.2 | 98.0 to 99.1 | 97.7 to 97.9 | 294 to 337 | 65 to 70 |
| `crisis-kill` | 22 to 55 | **19 to 44** | 99.2 | 99.0 to 99.4 | 98.1 to 99.3 | 97.9 to 98.7 | 295 to 354 | 68 to 70 |
| `crisis-many` | **111 to 148** | **33 to 65** | 96.9 to 97.4 | 99.0 to 99.1 | 97.8 to 98.2 | 97.7 to 97.8 | 296 | 87 |
| `crisis-turn` | **106 to 118** | **22 to 33** | 95.6 | 99.4 | 98.5 to 98.6 | 95.9 to 97.3 | 294 | 83 |
| `crisis-unequal` | **93 to 100** | **13 to 37** | 98.5 to 98.8 | 98.2 to 98.6 | 96.5 to 98.0 | 94.5 to 95.1 | 312 | 71 |
| `crisis-narrow` | 93 to 98 | 8 to 10 | 96.3 to 97.5 | 99.8 | 99.2 to 99.6 | 99.1 to 99.5 | 286 | 100 |
| `crisis-long` | **110 to 154** | 7 to 16 | 91.3 | 95.1 to 97.7 | 95.1 to 98.3 | 93.3 to 95.4 | 462 | 85 |
| `crisis-energy` | 18 to 22 | 18 to 22 | 99.5 to 99.7 | 98.7 to 99.0 | 98.4 to 98.5 | 97.4 to 98.8 | 344 | 66 |
| `crisis-storage` | 16 to 22 | 15 to 22 | 99.6 to 99.7 | 98.8 to 99.0 | 98.4 to 98.7 | 97.4 to 98.6 | 300 | 66 |
| `calm` | **154 to 248** | **34 to 77** | **78.6 to 81.1** | 99.5 | 99.4 | 99.3 | 291 | 99 |

In one seed each of `crisis-narrow` and `crisis-long`, only 99.88% and 99.84% of the grants ran. Earlier seeds of `crisis-long` had the worst
nation at 89%, and a model of it at 82%. `crisis-10x` on 32 cores had an own p99 of 13 and a worst of 96, and filled 97.3%.

`chaos` breaks everything at once, and is judged on the promises. At `e153c8a`, on 10 to 12 cores, they held for ten new seeds, with every order answered
and no cutoff missed. It costs a lot: the longest wait was 16 s, overall fill fell as low as 90% and hot fill to 78%, and 97.1 to 99.6% of grants ran.
Earlier seeds had [missed a few cutoffs](missed-cutoffs.md). In `cutoff`, whole nations are down for a minute, and their orders wait that long.

## The misses

1. **The main number is a cliff.** In `crisis`, 0.7 to 0.9% of borrowed grants wait a round trip, mostly narrow orders that need a partner's
   seconds. At 1%, the p99 jumps to a round trip and five commits. It does with several hungry nations, unequal shares, narrow or long
   orders, in `return` and `calm`, and once in a plain crisis at a tenth of the speed. On 32 cores that was 96 to 120 ms, and on 8 it is often over
   100. [Keeping seconds back](the-last-call.md#what-failed-a-cushion-of-seconds) did not cure it.
2. **On 8 cores, own p99 is often over its limit.** Orders [wait for a core](waking-less.md), since 321 processes and the load
   want five of them. With these seeds and machines it is no better than before, though it was in pairs on one machine.
3. **Ten times the load swamps 8 cores, and a promise breaks.** Partners then took 20 s to catch up. `burst` can collapse there too, and so can
   its first run on a fresh virtual machine whose memory has not been touched. Nations have since learnt to [turn desks away](bugs/bug-28-overload-breaks-the-ten-seconds.md) while partners fall behind.
4. **Sent only to the leader, flat out misses one target:** 3.2 times PostgreSQL, but 0.49 of the echo. The leader spends
   [half of its time on HTTP](flat-out.md). At `049b640` it missed both, with 2.95 and 0.42.
5. **In two runs of three, `return` slowed live orders over four times,** where twice is allowed. At `f917905`, with seed 801, it met the
   target: 16.2, 9.7 and 11.2 ms, from 9.4, 6.3 and 6.2. Own p99 over the whole drill was also worse at `071908d`, at 32 to 46 ms. The host was
   contended: the machine's processors waited 30 to 117 s for it in each run, against 2 to 5 s in those of `crisis` and `burst`.
   One more run, of `e153c8a` on 20 cores of another machine, had an own p99 of 8.9 ms, but still went from 4.5 ms to 31 during the catch-up.
   So the host probably explains the first figure and not the second. No older commit ran beside these, and we have not found the cause.
6. **Asks were bounded at a price.** Orders were refused though a lender had quota. That [has been fixed](bugs/bug-21-refusals-that-saved-messages.md) since these runs,
   so the slowest 1% of a crisis now wait a round trip or more, and there are more asks.

At `071908d` replicas also used more memory: 413 to 419 MiB at the peak of `crisis`, against the baseline's 232 to 240.

## A month of history

One nation with 36 days of history ran beside one that was a day old, on 8 cores of a busy machine of 32, at `9b08e48`. The
retention of 30 days was in effect, which left some 5.7 million own orders and 26.5 million partners' claims, with 72 hours
booked ahead. There were four runs: two built with cgo, as `go build` does where it can, and two without, as in [deploy.md](../docs/deploy.md).
Day 1 gives the range of all four. [The journal](a-month-of-history.md) says what is simulated and left out.

| | target | day 1 | day 36 | day 36, no cgo | |
|---|---|---|---|---|---|
| peak memory, MiB | 1,024 | 625 to 667 | 846, 790 | 825, 853 | met |
| all three replicas grant after a crash, s | 5 | 2.1 to 2.6 | 1.8, 2.5 | 2.0, 2.0 | met |
| a new order, median ms | 1.2 times day 1 | 1.4 to 2.2 | 1.02, 1.00 times | 0.98, 0.98 times | met |
| an order by its id, median ms | 1.2 times day 1 | 0.7 to 1.2 | 1.06, 1.05 times | 1.05, 1.05 times | met |
| the worst of 7 lists of orders | 1.2 times day 1 | | 1.10, 1.09 times | 1.07, 1.11 times | met |
| 100 of a satellite's recent claims, median ms | 1.2 times day 1 | 1.0 to 1.5 | 1.84, 1.72 times | 1.85, 1.83 times | **missed** |
| the worst of the 4 other lists of claims | 1.2 times day 1 | | 1.13, 1.08 times | 1.14, 1.16 times | met; 1.21 in an earlier run |
| a partner catches up from a snapshot, s | | 2.0 to 10.9 | 8.6, 6.7 | 6.9, 12.6 | |
| live p99 meanwhile, ms | no stall | 141 to 215 | 17, 15 | 15, **308** | met in three runs |
| live p99 at that partner, ms | no stall | 37 to 145 | 31, 28 | 16, 34 | met |
| an emptied replica grants again, s | | 1.9 to 2.7 | 14.5, 14.1 | 10.4, 13.8 | |
| live p99 meanwhile, ms | no stall | 25 to 56 | 17, 43 | 14, **224** | met in three runs |
| live p99 when calm, ms | | 3 to 5 | 5, 3 | 4, **92** | |
| ledger and mirror on disk, MiB | | 177 | 1,694, 1,714 | 1,727, 1,708 | |

**The one list misses by 0.8 to 1.3 ms.** A day-old nation has no claims that were booked three days before, so it has less to look through.
In the last run other work had raised the machine's load to 50, and orders were slow even when calm. We don't know why the young
nation's orders wait so long for a partner's return, which needs no checkpoint there.

**The snapshot is a signed checkpoint and the week of log after it,** which holds [all that is in force](../docs/guarantees.md). In every run, each replica
of the returning partner then listed all of the nation's granted orders from 90 hours back to 72 ahead, one by one. The emptied replica
listed the same orders and the same claims of one partner as its leader for those hours, and had as many claims in all.

| what is compacted | levels off at | held to it by |
|---|---|---|
| the feeds' logs | 116 MiB, after a week | `TestUnderASteadyLoadEveryKindOfRecordLevelsOff` |
| deeds | 15 MiB, after 30 days | the same |
| orders | about 960 MiB, after 33 days | the same |
| the audit trail's lines about orders | a year; not measured, and newer than these runs ([an estimate](../docs/deploy.md)) | the same |
| the mirror | 33 days of claims; its files, 940 MiB, were still growing on day 36 | the same |
| the Raft log | 128 MiB of entries; its files, 626 MiB, were still growing on day 36, and levelled off between 1.0 and 1.7 GiB in a separate test | `TestTheLogOnDiskStaysNearItsAllowance` |
| a satellite's state | about 3 MiB, after three days | `TestStateStopsGrowing` |

## Repeating it

A drill takes about four minutes, `return` eight and `burst` one. `--pin 4` and `flat-out` need 16 cores or more.

    go build -o boreal ./cmd/boreal
    mkdir /tmp/old && git archive cb3f8df | tar -x -C /tmp/old && go -C /tmp/old build -o boreal ./cmd/boreal

    ./boreal workload crisis --seed 1101 > /tmp/crisis.jsonl     # or any workload named above
    /tmp/old/boreal drill /tmp/crisis.jsonl --json --out /tmp/baseline
    ./boreal drill /tmp/crisis.jsonl --json --out /tmp/today
    ./boreal drill burst --seed 1101 --pin 4 --ends 1500 --json
    ./boreal drill return --seed 1101 --ends 22800 --json

    go -C bench run . crisis /tmp/crisis.jsonl                  # needs Debian's postgresql
    go -C bench run . flat-out boreal-spread                    # or boreal, postgres, echo
    go -C bench run . month
    go -C bench run ./lending crisis 1                          # a model of lending alone, in seconds

    go -C bench run ./plots tails /tmp/baseline /tmp/today ../journal/images/tails.svg
    go -C bench run ./plots runs plots/runs.jsonl ../journal/images/runs.svg

## At 3249a1bb

Each row is one whole drill on 32 quiet cores, against a target of 100 ms. That commit granted before a loan's deed counted, and did not wait for stations.

| workload, seed | worst p99 | its p99.9 | p99 on quota already held | longest | orders that waited a round trip | fill: overall, hot, worst nation | needless refusals | ran | cores |
|---|---|---|---|---|---|---|---|---|---|
| `crisis` 9400 | 94 | 143 | 12 | 356 | 0.7% | 99.0, 97.5, 96.9% | 0.014% | 99.99% | 5.3 |
| `crisis-many` 9401 | **156** | 347 | 13 | 923 | 1.9% | 99.0, 98.4, 97.6% | 0.011% | 99.99% | 6.4 |
| `exact` 9402 | 99.6 | 105 | 8 | 216 | 30% | 100, 100, 99.8% | 0 | 100% | 5.9 |
| `plans` 9403 | **158** | 198 | 35 | 205 | 89% | 100, 100, 100% | 0 | 100% | 2.9 |
| `region` 9404 | **151** | 214 | 30 | 711 | 3.3% | 99.1, 100.8, 97.8% | 0.014% | 99.99% | 6.6 |
| `physical` 9406 | **194** | 252 | 32 | 628 | 6.2% | 97.7, 97.2, 94.0% | 0.010% | 99.99% | 7.6 |
| `random` 9405 | **335** | 6,431 | 54 | 13,964 | 24% | 100.4, 103.3, 97.0% | 0.65% | 100% | 16.8 |

At `afc82f51`, three runs of 10 s flat out gave 55,500, 51,200 and 53,200 grants a second, with a p99 of 494, 233 and 437 ms at 4,096 orders in flight. PostgreSQL gave 14,000, 13,800 and 14,800, with 31, 30 and 30 ms at 96.
