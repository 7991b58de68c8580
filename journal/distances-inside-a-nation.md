# Distances inside a nation, and a lab that reaches the target

Every drill had replicas and stations at no distance, so a grant on a nation's own quota took 3 ms. With stations 40 ms away it took 44, and a loan 270 for 131.
Also, the launcher ran out of its 20,000 open files at 24 nations of three replicas. [drills.md](../docs/drills.md#distances-inside-a-nation) has the keys.
All figures here are from single runs on a busy, shared machine, with the disks in memory.

## Where the delay goes

| way | for | against |
|---|---|---|
| a pipe inside the replica, set by its environment, as in the first study | no further hop | lab code in the product; a paused replica would hold bytes that had left it; partners' calls are not covered |
| the kernel's `netem` | true TCP | needs privileges |
| **the proxy that is already between nations** | one place for delays, cuts and caps, on one machine or many | a hop, and a hidden flag, `--proxy-own` |

We built only the last. A role whose distance is zero passes no proxy, so old figures stand. A partner's bytes take the link and then the station's distance, and a cut holds them on both legs.

## Slow flushes

`durable.Flush` sleeps before each fsync, and Pebble gets it through `vfs.Default`. The flag is hidden, has no environment variable, and is refused without a trial's `--clock`.

- It sleeps on a `timerfd`. `time.Sleep` would be late by the 3 to 5 ms of timer slack that a large Accord's processes get, which is as much as the flush.
- **We missed bbolt at first,** since a search for `Sync` doesn't find a library's own. `strace` of a drill showed a station's state flushed with no sleep before it. A commit now sleeps for its two. Those for making or growing its file are still not slowed.
- Two direct fsyncs were added elsewhere while this was being written, so a lint now looks for them.
- Not modelled: a flush's p99 of 20 ms, and lost packets.

## What the distances show

| one nation, five orders in a row | the least, ms | measured |
|---|---|---|
| replicas 60 ms apart | 60 | 64 to 66, after the first |
| a station 150 ms away | 150 | 156 once, and else over 300 |
| flushes of 30 ms | 60 | 63 to 89, after the first |

An order that follows another at once mostly waits two round trips to the station, since a round is already in flight.

| with `--in-service` | own: p50, p99, ms | waited for a loan | fill | promises |
|---|---|---|---|---|
| `smoke` | 285, 533 | 991, 1,442 | 102% | held |
| the first hour of `crisis`, on 11 cores, three of them shared | 323, 1,018 | 1,054, 2,021 | 93%, and 87% of the hot | held, with no election after the first |
| `world-small` with 7 nations, on six hosts on loopback and 3 cores | 327, 1,057 | 1,658, 3,655 | 64%, with three nations cut off for long | held, through a killed and a paused leader |

A refusal takes as long as a grant: 304 ms in `crisis`.

## Open files

A replica has three connections to each partner's replica, and a leader one to each station. For `world` that is 53,000, of two files each. Eight nations under a limit of 2,000 had four relays with 3,522 files, where the count gives 3,840.

| way | why not |
|---|---|
| one proxy process for each calling nation | Bytes from A to B travel on connections that either has dialled, so one link's cap would be kept in two processes |
| a chain of two proxies | The first still holds two files for each |
| **pass each socket to the relay of its pair of nations** | built. The launcher holds a connection only until it has read the request |

Relays start only where the count exceeds half of the limit, so `crisis` and `world-small` have none.

We started 36 nations, 500 stations and 5,000 satellites once, on 11 cores, for 170 s. All 903 processes were up after 90 s. The 11 relays held up to 96,784 files, and 9,653 in the fullest, against 9,635 by the count. No log told of too many.
**The replicas did not all become ready,** as we expected: idle, they need some 22 cores.

That run also showed a fault. The launcher accepted faster than starved relays took over, and held up to 13,280 connections. It now holds 32 for each nation, and the rest wait in the kernel.
With a stopped relay and 800 callers it had held 522. We did not repeat the full size after that.

## Several machines

Killing and pausing leaders, and loading a history, already worked. We changed two things.

- The drill compares a digest of the header and the faults with each machine's before it begins. A machine with another seed, or without the distances, had gone unnoticed.
- A nation with 14 stations in service books 10,000 orders a second. The largest in `world` has over 200,000 to book after the last cut of the history, which began 57 s before the start. It now begins twice as early.

**A wrong guess.** With 27 machines, every nation's first replica is on the same nine, and we thought that those would lead. We wrote a placement that spread them, and dropped it when the logs showed first leaders of 0, 0, 0, 0, 1, 1 and 2.
That sample is small: look at the machines' loads on the next large run.

## On a machine of 32 cores

**36 nations don't become ready.** At `88294494`, with 20,000 open files, three starts of 36 nations of three replicas, 500 stations and 5,000 satellites were each stopped after 150 s, still starting.
None reported a lack of files. They kept 24 to 28 cores busy, and the machine waited 849, 709 and 310 processor seconds for its host. Whether a longer start would end was not tried. An idle replica's cost is the next thing to look at.

**In service,** `crisis --seed 9501 --in-service --ends 2400` at `e99a9b08` held every promise, and filled 98%. The host was busy: the machine waited 413, 434 and 367 processor seconds for it. Waits are in ms, in the order run.

| | the limit: p50, p99 | p50 | p99 | p99 of each order's wait over its limit |
|---|---|---|---|---|
| on quota held | 165, 235 | 221, 269, 231 | 522, 717, 493 | 3.1, 4.4, 2.9 |
| waited for a loan | 684, 684 | 811, 879, 791 | 1,407, 1,411, 1,139 | 2.1, 2.1, 1.7 |
| refused | 165, 235 | 244, 230, 210 | 842, 843, 636 | 5.1, 5.0, 3.9 |

The typical order is within 1.5 times its limit, and the slowest 1% are not within twice. The limit itself is mostly the way to the fifth nearest of nine stations, which keepers near the replicas would remove.
