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
