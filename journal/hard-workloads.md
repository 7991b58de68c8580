# Traffic that we handle badly

`crisis` gave a worst p99 of 146 ms at 39a8fefa, while [other traffic](where-the-time-goes.md) of the same size gave 8.6 s, or filled 78%.
So four kinds of it became built-in workloads, in `internal/lab/workload/hard.go`. A model wrote them from descriptions of that traffic, without its files.

## Each one failing

These are single short drills of seed 1, on the code just before 907946ca. They had 11 cores of a busy machine, disks in memory and profiling on, so trust the ratios only.

| workload, wall seconds | worst p99, ms | p99 on quota held | cores used | mechanism |
|---|---|---|---|---|
| `crisis`, 40 | 144 | 51 | 5.4 | for comparison, on the same cores |
| `place-bursts`, 60 | **8,480** | 5,068 | 6.7 | 2,959 answers of 429, "too many orders are waiting for loans". The busiest replica's controller had 20% of its time, half of that searching, and `Apply` 10% |
| `plan-uploads`, 45, with a cut | 1,772; **borrowed 1,175** | 324 | 7.5 | 11,785 deeds and 5,961 asks, over ten times the crisis's. Verifying signatures was 18% of the busiest replica. No 429 |
| `tiny-shares`, 60 | **454 unanswered**; borrowed 18,301 | 18,219 | 6.9 | The busiest replica spent 33% of its time finding sightings (`Sight.Find`), and 20% in `search.advance`. 886 answers of 429 |

No promise broke. Another benchmark shared three of the cores during `place-bursts`. `tiny-shares` took about 50 s to start there.
In it the lenders' floors were not among the large costs, so it shows the search, and not the floor.

`long-ranges` is about fill, so `bench/lending` played it whole. `crisis` fills 99.4 and 99.0% there.

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| overall, % | 87.3 | 79.3 | 76.9 | 83.3 | 85.4 | 74.5 |
| hot | 77.0 | 69.6 | 65.9 | 66.3 | 72.4 | 62.4 |
| worst nation | 72.1 | 66.0 | 58.4 | 60.3 | 54.8 | 46.0 |

In seed 3, 38,444 `now` orders of 91,267 got `behind_lane`, which cost 24 points of fill.

## Tries that did not fail

We guessed that a few long orders would do most harm, by closing the lane on many short ones, and that a lighter crisis would strand more. Both guesses were wrong.
These reword the hot orders of one seed.

| long orders: part, range in hours | the others' range | load | fill: overall, hot |
|---|---|---|---|
| 15%, 24 to 48 | 4 to 12 | full | 98.5, 97.9 |
| 30%, 12 to 26 | 1 to 5 | full | 96.2, 94.7 |
| 55%, 12 to 48 | 2 to 11 | full | 96.9, 94.9 |
| 55%, 12 to 26 | 1 to 5 | a quarter | 98.9, 97.5 |
| 55%, 12 to 26 | 1 to 5 | full | 90.6, 82.1 |
| 60%, 13 to 18 | 2 to 6 | half | 98.0, 96.5 |
| 60%, 13 to 18 | 2 to 6 | full | 87.1, 75.8 |
| 70%, 23 to 24 | 1 to 4 | full | 85.4, 73.6 |
| 70%, 12 to 15 | 1 to 4 | full | 74.9, 57.7 |
| 90%, 13 to 16 | 2 to 6 | full | 68.5, 52.8 |

So the loss needs a full crisis in which most ranges are somewhat over 12 hours. Probably borrowing ahead keeps up with anything less; we did not check that.
The seed now draws 62 to 80%, and a longest range of 15 to 21 hours.

`plan-uploads` first had a cut. An upload that meets its start waits for the silent lender, and so many orders at once set the p99 of refusals: 1,394 ms in `bench/lending`,
against 3 ms without the cut. That is a real cost, but it would have hidden any gain in uploads, so the cut went. Grants on loans take 217 ms at p99 there, where computing is free.

`random` draws these kinds only from seed 10000 on, because the journal cites lower seeds with their figures.

## The PostgreSQL peer's deadlock

`go -C bench run . crisis place-bursts --ends 2400` ended with "deadlock detected". There were two causes:

- An order for a place kept the lock of every satellite that it had tried, in the order of its sightings. A retry hid that, after 20 ms each time.
- A cancellation locked its order and then the satellite, the opposite of a booking. It had no retry, so it was the one that ended the run.

Sorting the locks would have meant holding all of a place's satellites at once. Instead a transaction locks one satellite and then one order, and rolls back between sightings. The retry is gone.

The peer also refused a place after 64 sightings, refused what should be queued, and knew nothing of urgent orders, slews, sensors, histories or uneven links. It now plays those.
On three cores, shared with its load, with the disk in memory:

| workload, wall seconds | p50, p99 in ms | fill, % |
|---|---|---|
| `crisis`, 30: before; after | 83, 103; 83, 113 | 100; 100, with as many grants |
| `place-bursts`, 40, locking each sighting that had budget | 99, 1,765 | 99.9 |
| the same, passing full sightings without a lock (kept) | 91, 850 | 99.9 |
| `plan-uploads`, 25 | 85, 177 | 100 |
| `tiny-shares`, 35 | 88, 120 | 100 |

A nation's 160 connections need five round trips, or 400 ms, for a burst of 700. Pipelining would remove that, and was not tried.

## On a quiet machine

`39a8fefa` and `e99a9b08` played the same files in turn, three times each, on 32 cores that did nothing else, with new seeds. Cells are in the order run.
The machine waited 684, 54 and 7 processor seconds for its host in the runs of `39a8fefa`, and 26, 8 and 9 in the others. No audit found a violation.

| workload, seed, `--ends` | | `39a8fefa` | `e99a9b08` |
|---|---|---|---|
| `long-ranges` 9603 | worst p99, ms | 188, 152, 153 | 144, 143, 143 |
| | fill; hot; the worst nation's | 76; 64; 49% | 75; 64; 48% |
| | cores | 7.3, 5.7, 5.7 | 6.7, 6.8, 6.7 |
| `place-bursts` 9604, 4200 | worst p99 | 1,834, 1,022, 1,251 | 956, 927, 918 |
| | p99 on quota held | 1,150, 804, 809 | 713, 627, 678 |
| | cores | 10.8, 9.0, 9.3 | 11.3, 11.1, 10.9 |
| `plan-uploads` 9605, 2700 | worst p99 | 361, 286, 273 | 287, 306, 276 |
| | cores | 9.7, 8.9, 8.6 | 9.6, 9.5, 9.7 |
| `tiny-shares` 9606, 50 | unanswered, of 10,265 | 1,834, 1,945, 1,876 | 0 |
| | borrowed p99 | 30,000, 32,000, 30,300 | 225, 220, 262 |
| | fill | 83, 82, 83% | 100% |

All four miss a target on both commits. `plan-uploads` and `place-bursts` miss by less than on 11 shared cores, and these runs were cut short.

We had not expected `tiny-shares` to recover, and have not isolated why. The likeliest cause is that the later commit deals small shares in pieces, so the two did not play the same charter.
On 11 shared cores seed 1 still left 454 orders unanswered, so the cliff is still there. Play it on scarce cores, and with `small_shares: spread`, before calling it mended.
