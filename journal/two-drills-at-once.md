# Two drills at once

`.ci/run` took 1,925 s on 32 cores. We wanted it well under half an hour, with every check kept.

| stage | seconds |
|---|---|
| lint, `go test ./...` and the race detector | about 125 |
| long tests that only compute | 141 |
| the drills' package | 1,504 |
| trials and the console | 168 |

The five full-size drills last 1,400 s by their own clocks. More cores don't shorten that.

- Hiding all other stages behind them would still leave 25 minutes. It would also put the race detector and Spin
  beside drills that judge by the wall clock.
- A faster mission clock would be another test.
- Parallel subtests would share one process. One drill's audit would then delay the other's orders and links.

So a machine of 32 cores or more is split in two with `taskset`. One half plays `calm` and `return`. The other plays
whatever is left, so that a new drill can't be forgotten. Everything else still runs alone, and a smaller machine
plays the five in turn.

`chaos` held every promise on 16 cores of a busy machine, in 260 s. From that we expect about 21 minutes in all. That
is a sum, not a measurement. The halves share one disk.

## Three at once, and a start of each benchmark
A drill uses up to ten cores, so 32 now play three at once, and the trials run beside the other tests on real processes. Each long test runs once, and the script goes on after a failure.
We aimed at 18 minutes, and missed. At `309d8ff8` it took 1,590 s:

| stage | seconds |
|---|---|
| lint, and `go test ./...`, of which `rules/ledger` alone takes 101 | 128 |
| the race detector | 164 |
| long tests that only compute | 208 |
| long tests on real processes, nearly all of it the trials | 406 |
| the five drills | 511 |
| a moment of each benchmark, of which `reunion` takes about 120 | 173 |

The first benchmark run found that `flat-out boreal` failed with "unexpected EOF". We guessed that the server closed connections that had yet to show a token. It was the limit on one token's connections,
which shrinks with the limit on open files, and the load didn't dial again.

## One disk can't carry three
At `95870c1e`, with three drills at once, `calm` and `chaos` failed. Processes waited for the disk 62% of the time, and the median grant took 370 ms in `calm`, against 3 ms alone.
- `calm`: 23 orders started about half a wall second late, and so said `time_unsure`. That is true, but the auditor knows of no fault that explains it.
- `chaos`: a wiped replica lacked partners' orders 13 s after its return, which broke `partners_within_10s` 22 times.
- `crisis` kept its promises, but fell 25,000 orders behind.

We guessed that earmarks had multiplied the flushes. They had not. In 40 s of `calm` (seed 9500, ten quiet cores, three runs of each in turn) the disk flushed 113,000 to 116,000 times at `36f51d18`,
and 122,000 to 124,000 times at `95870c1e`. So three Accords ask one disk for 9,000 flushes a second, and the earlier passes were probably near the edge too.

The drills were given cores of their own so that none could starve another, and the disk had been forgotten. Now the two that failed have the real disk to themselves, unchanged.
The three that run beside them keep their folders in memory. A killed process loses the same either way, since a drill never cuts the power. What those three no longer try is a slow disk.

[The review](replaced-tests.md) judged this weaker than before, and it is. As strict would be all five on the disk, in turn, which adds some 16 minutes.
`e56ae724` mended the product's part in `crisis` and `chaos`. `calm`'s late starts were [bug 514](bugs/bug-514-a-flush-on-board-cost-windows.md).

## All five on the disk, in turn
So they now play one after another, on the disk, with nothing beside them. We tried to win back 7 of the 16 minutes by giving half of the cores to the long tests that only compute.
`calm` [failed in that run](bugs/bug-626-the-race-detector-crashed.md).

[A shorter CI](a-shorter-ci.md) has the schedule that followed.
