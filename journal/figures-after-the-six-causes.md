# Figures after the six causes

What did the work on [the six causes](where-the-time-goes.md#the-causes) gain on one machine, and what did it cost?

- **Gained:** `tiny-shares` meets the target of 170 ms, and `long-ranges` fills 99%. `place-bursts` waits less than half as long, and so does a crisis in service with two near keepers.
- **Still missed:** `place-bursts`, `plan-uploads`, and the crisis in service. `plan-uploads` shows no gain.
- **Lost:** a quarter of the rate flat out. `place-bursts` has more needless refusals. `long-ranges` takes more cores, and its slowest grants on a nation's own share wait longer.

## The method

An old and a new commit ran in turn, three times each, with no warm-up, on an AMD EPYC virtual machine with 32 cores that did nothing else. Disks were real, and one drill ran at a time.
The new commit wrote each workload, from a seed that nothing was tuned to, and both played that file, each with its own drill:

    boreal workload NAME --seed SEED > FILE
    boreal drill FILE --ends ENDS --data DIR --json

The tree was still changing, so there were three sittings, each on a fresh machine. `39a8fefa` is the last release. It collapses on `tiny-shares` and has no `--in-service`, so there the old commit is `5fe0ea4c`, from before this work.

| sitting | old | the machine waited for its host, processor seconds | new | likewise |
|---|---|---|---|---|
| `place-bursts`, `crisis` | `39a8fefa` | 9, 2, 6 | `c3f84d32` | 8, 2, 2 |
| `long-ranges`, `plan-uploads` | `39a8fefa` | **99, 197,** 3 | `0a998999` | **143,** 10, 23 |
| flat out, `tiny-shares`, in service | `5fe0ea4c` | 5, 9, 5 | `944b1113` | 12, 15, 3 |

No audit found a violation, and every order was answered. Cells are in the order run, and waits are wall milliseconds. Fill is overall, hot and the worst nation's, each the lowest of the three runs.
All due grants ran, unless a table says otherwise. "The slowest 1%" is the mean of that band in the drill's table of phases, which `39a8fefa` lacks.

## `place-bursts` 9731 and `crisis` 9732, both to 4,200 s

| | `place-bursts`, old | new | `crisis`, old | new |
|---|---|---|---|---|
| worst p99 | 3,405, 2,403, 2,502 | **1,030, 658, 1,148** | 144, 144, 143 | 141, 139, 141 |
| own p99 | 1,343, 1,003, 1,008 | 254, 226, 232 | 30, 30, 29 | 16, 16, 23 |
| borrowed p99 | 2,280, 1,519, 1,686 | 432, 354, 429 | 144, 144, 143 | 141, 139, 141 |
| refused p99 | 3,405, 2,403, 2,502 | 1,030, 658, 1,148 | 30, 30, 30 | 13, 11, 13 |
| p99 on quota held | 1,202, 897, 925 | 178, 192, 175 | 30, 30, 29 | 14, 12, 15 |
| own median | 20, 19, 19 | 7.7, 7.1, 7.2 | 6.3, 6.3, 6.1 | 5.2, 4.8, 5.2 |
| longest | 3,580, 2,707, 2,859 | 1,706, 1,744, 1,321 | 600, 600, 594 | 679, 675, 592 |
| fill, % | 100.9, 100.3, 96.5 | 100.9, 100.1, 96.5 | 99.6, 99.2, 99.1 | 99.5, 99.0, 98.9 |
| needless refusals | 12, 12, 15 | **33, 28, 38** | 1, 1, 1 | 1, 1, 1 |
| due grants that ran, % | 100 | 100, 99.97, 100 | 100 | 100 |
| cores | 9.3, 8.4, 8.7 | 9.1, 8.6, 8.8 | 5.8, 5.7, 5.6 | 5.8, 5.4, 5.7 |

They have 40,802 and 42,065 orders. The slowest 1% of `place-bursts` waited 737, 552 and 769 ms, of which the leader's search took 645, 465 and 670. So [the new search](a-search-follows-its-answer.md) did not remove that cause on this seed.
We did not find out why more refusals are needless, or why a few grants of one run did not run. In `crisis` the slowest 1% waited 52 to 54 ms for lenders and 26 to 27 for witnesses.

## `long-ranges` 9733, whole, and `plan-uploads` 9734, to 2,700 s

| | `long-ranges`, old | new | `plan-uploads`, old | new |
|---|---|---|---|---|
| worst p99, which is the borrowed | 151, 152, 148 | 166, 150, 154 | 509, 378, 320 | **331, 346, 333** |
| own p99 | 32, 47, 30 | **143, 141, 145** | 115, 55, 52 | 42, 50, 46 |
| refused p99 | 36, 44, 29 | 24, 14, 19 | 303, 140, 91 | 141, 99, 153 |
| p99 on quota held | 33, 45, 30 | 57, 55, 55 | 126, 73, 73 | 69, 73, 65 |
| own median | 12, 14, 11 | 7.0, 5.6, 6.4 | 15, 12, 12 | 7.6, 7.6, 7.5 |
| longest | 215, 293, 188 | 737, 396, 699 | 559, 448, 396 | 395, 419, 451 |
| fill, % | 84.5, 74.7, 72.6 | 99.4, 99.3, 98.1 | 100, 100.1, 99.9 | 100, 100.1, 99.9 |
| refused `behind_lane` | 26,434, 26,206, 26,101 | 14,710, 14,394, 14,537 | 25 | 25 |
| needless refusals | 9, 8, 9 | 8, 8, 9 | 3, 3, 3 | 3, 3, 3 |
| due grants that ran, % | 99.96, 99.95, 99.95 | 99.95, 99.95, 99.96 | 100 | 100 |
| cores | 6.6, 6.6, 6.1 | 8.5, 7.6, 8.3 | 10.1, 9.4, 9.6 | 10.2, 10.5, 10.7 |
| seconds of stalls by the host | 4, 27, 0 | 14, 0, 0 | 4, 0, 0 | 0, 0, 0 |

They have 88,121 and 25,390 orders. `long-ranges` now makes 50,000 grants on borrowed quota, where it made 22,000. Its slowest 1% waited 90 to 95 ms for lenders and 47 to 52 for witnesses.
On quota held, its slowest 1% waited about 50 ms in the search, mostly for other orders, and 38 for lenders.

In `plan-uploads` the old commit's run on the quietest host was better than all three of the new one's. The slowest 1% waited 343 to 357 ms: 116 to 127 for lenders, and 85 to 126 for commits.

## `tiny-shares` 9735, to 50 s, and `crisis` 9736 with `--in-service`, to 3,000 s

| | `tiny-shares`, old | new | in service, old | new | new, `--keepers 2` |
|---|---|---|---|---|---|
| worst p99 | 578, 940, 454 | 161, 160, 156 | 964, 991, 1,002 | **593, 604, 599** | **306, 301, 299** |
| own p99 | 578, 940, 322 | 30, 30, 40 | 315, 318, 317 | 282, 281, 282 | 217, 211, 219 |
| borrowed p99 | 562, 798, 454 | 161, 160, 156 | 964, 991, 1,002 | 593, 604, 599 | 306, 301, 299 |
| refused p99 | 45, 69, 53 | 11, 9, 19 | 670, 678, 694 | 230, 219, 226 | 117, 111, 112 |
| p99 on quota held | 533, 822, 340 | 30, 30, 33 | 350, 349, 350 | 271, 280, 276 | 206, 206, 208 |
| own median | 8.4, 9.5, 7.9 | 6.5, 6.3, 6.6 | 210, 210, 210 | 125, 125, 125 | 51, 49, 50 |
| longest | 1,328, 1,532, 1,296 | 198, 235, 273 | 2,016, 2,012, 1,901 | **3,366,** 1,095, 1,164 | 737, 734, 737 |
| fill, % | 100, 97.4, 99.6 | 100, 101.6, 99.6 | 95.1, 91.9, 92.0 | 95.9, 93.3, 93.5 | 96.3, 93.9, 94.1 |
| needless refusals | 1, 1, 1 | 1, 1, 1 | 6, 6, 6 | 5, 5, 5 | 4, 4, 4 |
| cores | 9.6, 10.1, 9.3 | 8.1, 7.4, 8.5 | 6.9, 6.8, 7.2 | 6.2, 6.0, 5.9 | 5.6, 5.0, 5.5 |

They have 10,795 and 26,677 orders. The old commit has no `--keepers`. The slowest 1% of `tiny-shares` waited 544 to 978 ms in the search, and now 12 to 15. They now wait 88 to 90 for lenders and 45 to 49 for witnesses.

| in service, the slowest 1% waited for | old | new | new, `--keepers 2` |
|---|---|---|---|
| lenders | 284 to 312 | 184 to 208 | 110 to 112 |
| witnesses | 293 to 315 | 185 to 199 | 93 to 97 |
| stations, among orders on quota held | 234 to 238 | 134 to 155 | 133 to 143 |

So two near keepers cut the usual wait for stations, but not its tail. We did not trace that.

## Flat out

`go -C bench run . flat-out TARGET --for 8s`, in durable grants a second. PostgreSQL ran straight after Boreal in each run. Every grant was read back.

| | `5fe0ea4c` | `944b1113` |
|---|---|---|
| `boreal-spread` | 34,517, 36,392, 37,592 | **30,012, 24,013, 27,075** |
| `postgres` | 13,540, 14,065, 14,488 | 14,157, 13,404, 13,878 |

The median fell by 26%, and the ranges are apart, while PostgreSQL's rate stayed the same.

A fourth sitting repeated `boreal-spread` with `BOREAL_CPU_PROFILES`. The machine waited 2 processor seconds or less for its host in each run. The seconds are of the largest profile, which has 32 or 33 in all.

| | `5fe0ea4c` | `944b1113` |
|---|---|---|
| grants a second, while profiled | 24,625, 34,115, 34,674 | 20,830, 24,826, 24,718 |
| filling the stations' copy (`offsite.sending.fill`), s | 1.1, 1.1, 1.3 | 3.3, 3.4, 3.2 |
| of that, `Archive.Piece` | under 0.9 | 2.4, 2.6, 2.5 |
| looking ahead for loans (`lending.View.rehearse`), s | under 0.9 | 1.4, 1.2, 1.5 |

So those two take more time for fewer grants. They are suspects: we did not take either away to see what it costs.

## Not measured

`exact` was not played again, nor was `world` on one machine, where it [did not start](being-there.md#with-36-nations) at `06b8eec2`. Each workload had one seed, and the drills that were cut short lack their later faults.
