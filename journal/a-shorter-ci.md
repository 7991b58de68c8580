# A shorter CI

`.ci/run` took 50 minutes on 32 cores, with most of them idle. We wanted 35 at most, with no test dropped or eased. A false failure costs more than five minutes.
The five drills last 25 minutes by their own clocks, and [one disk can't carry three](two-drills-at-once.md).

## What each stage costs
Measured one at a time, at `a5d254d7` and `d2c49837`, on a machine with a load of 50 to 200. So the wall times are upper bounds, and the flushes include other programs'.

| stage | processor s | wall s | flushes a second |
|---|---|---|---|
| `build`, without the race detector | 420 | 31 on 24 cores | |
| `unit` | 890 | 129 on 24, of which `ledger` takes 124 | |
| `race` | 1,280, and 90 for its longest process | | none |
| `long`, while it still repeated the short tests | 3,340, of which the simulator takes 1,700 | | none |
| `bench_tests` | 140 | 60 | none |
| `short`, on real processes | 400 | 170 on 11 | 800; 1,400 in the trials |
| `long_timed`, without `web` | | 56 for `node`, and about 130 for the console | 100 in `node` |
| `upgrades` | 1,420 | 452 on 11 | 880 |
| `trials`, from earlier runs | 1,290 with the short ones | 406 on 16; 611 with the short ones | |
| a drill, from earlier runs | 5.2 cores in `crisis`, which kept its promises on 9 | 260; 440 for `return` | 3,000 |

We did not measure `race_timed` or `benchmarks`, and count 100 s and 200 s for them.

## The options
These are sums of that table, not whole runs.

| schedule | minutes | |
|---|---|---|
| Only computing beside the drills | about 40 | The disk is never shared, but the tests on real processes have grown too long for that |
| Two queues of drills, and then the rest | about 29 | It asks the disk for 6,000 flushes a second, and 9,000 broke it. Too near, for three minutes |
| Drills on 12 cores, real processes on 12, computing on 8 | about 35 | Our first version, `d2c49837`. We guessed that the drills would be the longest queue. But `upgrades` plays one Accord for five cores, so the second queue took 25 minutes |
| Two halves, with computing beside `calm` | about 33 | `calm` [failed so once](bugs/bug-626-the-race-detector-crashed.md), and has no fault that could explain a late start |
| Trials beside upgrades beside a drill | about 31 | Three users of the disk, for one minute |
| Trials or drills in memory | | Those are other tests |
| **Drills on 12 cores. Real processes on 10 and computing on 10, and then upgrades and trials on those 20** | **about 32** | The disk gets at most some 4,400 flushes a second |

- `calm` and the benchmarks still have the machine to themselves. It is new that the other four drills share the disk with one stage, and have 12 cores. If one of them fails, suspect that first: `.ci/run drills` plays them alone.
- What computes beside a drill has its folders in memory, and its build cache too, since each planted bug is built during its test. `unit` runs first, on the disk, so that those packages still meet a real one.
- With 22 to 31 cores the computing comes before the drills, for about 39 minutes on 24. With fewer, everything runs in turn.
- `make -j` limits how many jobs run, but can't give each its own cores. Three short shell functions do.
- The floor for drills in turn is 29 minutes, with the build and the benchmarks. Less needs two drills at once, and so an Accord that flushes less.

## No test twice
The long run used to repeat every test of a package in which `BOREAL_LONG` enlarges any. It also needed the short run's list of skipped tests, so it couldn't run by itself.
`.ci/long.go` now reads from the source which tests can reach the switch. We gave both scripts a `go` that only records its arguments, and matched those against the tests that `go test -json` reported at `a5d254d7`.

| mode | old | new | |
|---|---|---|---|
| short | 2,126 | 2,126 | the same |
| race detector | 683 | 683 | the same |
| long | 1,095 | 178 | 924 are no longer repeated, and seven Spin models are now |

Each of the 924 had the same subtests and outcomes with the switch as without. None is skipped in the short run, except `TestHunt`, which is skipped in both. Every benchmark has the same command.

## Seeds
`TestNewSeeds`, the treacherous seeds and every `rapid.Check` drew at random. Open bugs alone failed 3% of runs, for seeds that the author had never played. Now all take a hash of the rules' and the simulator's source.
The price is that such a failure stays until its bug is fixed or the rules change.

- Test files are left out of the hash. Otherwise pinning a failed seed would draw new ones, and the failure would vanish from `TestNewSeeds`.
- Setting `RAPID_SEED` in `.ci/run` would leave a plain `go test` with other seeds.
- Seeding in an `init` would need no change to the tests. But the test cache doesn't see files that are read so early, and would offer a pass with the old seed.
- We keep no list of failed seeds for rapid. It replays its own files of failed cases first, and those are already shrunk.

## The first whole runs
The sums above gave 32 minutes, and were too hopeful. Both runs were on 32 cores.

| commit | minutes | the host withheld | |
|---|---|---|---|
| `e99a9b08` | 41 | about 800 s | Four tests failed, since PostgreSQL's user could not enter the folder in memory. Simulator seeds ran beside it at idle priority |
| `88294494` | 38 | about 1,400 s | It passed. The race detector now runs beside `unit`, and `web`'s tests under it are dealt to four processes: 201 s in place of 440 |

**The aim of 35 is missed.** The drills end after 29 minutes, and the second queue five minutes later: the trials take 8 minutes and the upgrades 5, while the drills' 12 cores stand idle at the end.
Running those two beside each other would save about 5, but puts a third user on the disk, and was not tried. `--quick` has not been timed as a whole; its stages took about 4 minutes on 32 cores and 9 more on 10.
