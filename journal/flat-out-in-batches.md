# Flat out in batches

**The problem.** Three replicas of 4 cores should grant 200,000 orders a second in batches, with every grant read back. An earlier trial had reached 120,000,
reading nothing back. `flat-out --batch 500` now measures it, and gives PostgreSQL batches too: one call, an unflushed commit for each
satellite in it, and one flush.

## What bounds it
One thread applies every order, and it was never idle. In µs an order, on a quiet machine:

| placing and saving it | sealing a fifth of them in ticks | Pebble's memtable | sorting the writes | reading ahead | decoding | the rest |
|---|---|---|---|---|---|---|
| 5.1 | 2.9 | 1.2 | 1.1 | 0.7 | 0.5 | 0.8 |

Some of the sealing came after the load had ended. HTTP and compaction cost as much again, but on other cores.

## What we changed
- **The forecast looks less often in a flood.** It rehearsed up to 1,024 grants for each of 240 satellites ten times a second, holding the ledger for over
  a quarter of the time. It now rests 10 µs for each grant that it rehearses. A crisis has too few to notice.
- **An order in a batch of 200 or more is sealed as it is granted,** if the next tick would seal it anyway. The tick had to read each back from the disk. Ticks'
  part of the applying fell from a quarter to 6%. We first told a flood by the orders waiting on one lane, and that sealed a patient desk's held orders early too.
- A batch's orders get no goroutine unless they wait, the write buffer is made large enough at once, and a grant at a lane's end doesn't search the lane.

## Measured
Runs of 10 s on one 32-core machine, the two versions in turn, with every grant read back. "Before" is `6fab657` with today's benchmark.

| | grants a second | p99, ms |
|---|---|---|
| batches of 500, before | 104,800, 90,700, 91,900 | 1,061 to 1,360 |
| now | 90,600, 75,300, 76,000 | 256 to 274 |
| PostgreSQL on 12 cores, 24 connections, no replica | 33,900, 36,400, 36,800 | 494 to 554 |
| single orders, before | 68,200, 59,300, 60,000 | 218 to 252 |
| now | 62,200, 52,500, 54,300 | 126 to 133 |

**So the rate fell,** by a sixth in batches and a tenth for single orders, while the tail is much shorter. "Now" has other work too. Before a lagging leader
began to hold its followers' proposals back, runs of 6 s on another machine had made 96,000 to 111,000 in batches and 58,000 to 67,000 singly. That rule mended lost grants,
so the older rates partly came from letting a replica fall behind. We have not measured it apart. PostgreSQL's connections were not tuned for batches: it made 38,600 in 4 s with six, on five cores.

## What was left
Applying still takes over 7 µs an order, and the target needs 5. No part of it is large. About 3 µs are not decisions: decoding, reading ahead, sorting and
the memtable. They could run beside the next batch's decisions, which might just reach the target. But the ledger's memory would then be ahead of its disk,
and every reader that uses both would have to allow for that. Larger batches didn't help (94,000 with 1,000, against 105,000 with 500).

## The second design: a pipeline
We then built that (`36c5632`). While one slice of the log is decided, a second goroutine saves the last and prepares the next. A reader of the disk
commits the newest slice first, so the disk is never behind what anyone has seen. In runs of 8 s on 32 cores:

| | grants a second | p99, ms |
|---|---|---|
| batches of 500 | 138,400, 122,400, 133,800 | 273 to 352 |
| PostgreSQL, in turn with those | 43,900, 43,500, 44,200 | 442 to 483 |
| single orders | 71,100, 67,300, 71,700 | 100 to 111 |
| single orders at `43124bd`, in turn with those | 65,400, 68,800, 63,900 | 109 to 148 |

So single orders have won their tenth back, and the leader still holds its followers back. The rates of the first design are from another day, when PostgreSQL too was a fifth slower.

**Batches still miss by a third.** In a profile of some 750,000 orders, deciding took 7 µs an order on every replica, Pebble's compactions and flushes 8.5, and preparing and saving 5.
A follower used 26 µs an order in all, and four cores have 20 at the target's rate. So no further sharing out among threads would reach it: an order must write fewer keys.
We suspected the leader's forecast, which holds the ledger. With none at all, two pairs of runs made 146,600 against 140,300, and 132,400 against 134,200.
