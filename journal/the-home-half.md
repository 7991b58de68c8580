# The home half, and a floor in groups

## The problem

- **A blanket shut the others out.** One nation orders a day's images of a small region. Its orders take every second in which any satellite sees it, which is little of any lender's share, so no floor binds. A partner that then wanted 20 images there got none.
- **The floor was counted over the fleet,** inside `Apply`, for each loan and each want of a survey. With 5,000 satellites that was 80% of `Apply`.

## The options

| option | what it is |
|---|---|
| before | The fleet-wide floor alone |
| the study's | No floor. Any order that is due in over four hours, and not pinned, keeps off the home half. Beyond four hours a lender opens that in 24 satellite-hours for each borrower. It stops once half of an hour's home halves are gone, by a running sum. It is the commit "Try the home half with running sums in place of the floor", 3383e0e4 |
| 15 minutes | As "four hours", but an order that can't start for 15 minutes is routine too: `opensS = 900` in `sovereign/home.go` |
| four hours | As kept, but with the study's four hours in place of 12. It is 156c7c52 |
| **kept** | The floor as it was, but counted in groups of 32 to 63 satellites. Only orders for places keep off the home half: those due in over 12 hours, or that can't start for two |

All figures are from `go -C bench run ./lending NAME:SEED`, which is deterministic. "Before" and "15 minutes" are from before the searches were rewritten and long ranges borrowed. The raids of "kept" were played with four hours, which bears on no order for a satellite.

**Urgent images, of 20,** for a partner that orders within an hour of the blanket, on seeds 1 to 5. One that orders ten hours later got 0 after `blanket`, and now gets 19 or 20 after each blanket, unless it is cut off (20 and 8).

| | before | the study's | 15 minutes | kept |
|---|---|---|---|---|
| `blanket` | 0, 0, 0, 0, 0 | 20, 20, 20 (seeds 1 to 3) | 20 each | 20 each |
| it, with `-shares 1,1,2,2,3,5,8` (seeds 1, 2) | 0, 0 | | 20, 12 | 20, 12 |
| it, with `-shares 1,2,40,60,80,100,117` | 0, 0 | | 20, 20 | 20, 20 |
| `blanket-cut`, where the partner is alone | 0, 0 | | 20, 3 | 20, 3 |
| `blanket-hourly` | 0, 1, 2, 20, 0 | 0, 1, 2, 20, 0 | 20 each | 20, 1, 20, 20, 0 |
| `blanket-due`: hourly deadlines, and any start | 0, 0 | | 0, 0 | 0, 0 |

The day-long blanket itself gets 31 to 46% fewer images.

**What a raided lender grants alone,** on seed 1.

| | before | the study's | kept |
|---|---|---|---|
| `raid` | 1,800 | 2,040 | 1,800 |
| `raid-far` | 3,600 | 3,628 | 3,600 |
| `raid-busy`: half its lanes are past the hour | 1,800 | **996** | 1,800 |
| `raid` with the unequal shares; with the tiny ones | 566; 31 | not played; 30 | 565; 34 |

**Fill:** overall, hot, and the worst nation's.

| | before | the study's | 15 minutes | four hours | kept |
|---|---|---|---|---|---|
| `crisis:1` | 99.4, 99.0, 98.9 | | 99.3, 98.9, 98.9 | 99.3, 98.9, 98.9 | |
| `crisis-many:1` | 99.2, 99.1, 97.8 | | 99.3, 99.3, 98.1 | 99.3, 99.3, 98.1 | |
| `crisis-many:2` | 99.0, 98.8, 97.3 | | 99.0, 99.0, 97.3 | 99.0, 99.0, 97.3 | |
| `crisis-unequal:1` | 99.0, 97.9, 96.6 | | 98.9, 97.7, 96.6 | 98.9, 97.7, 96.6 | |
| `long-ranges:1` | 99.3, 99.2, 98.9, with every range borrowing | **96.3, 93.3, 90.3** | | 98.7, 98.3, 96.5 | |
| `region:1` | 99.6, 100, 98.9 | | 99.3, 98.2, 98.4 | 99.3, 99.2, 98.7 | |
| `region:2` | 98.4, 96.7, 95.0 | | 98.1, 96.8, 94.2 | 98.3, 97.9, 95.0 | 98.7, 98.0, 95.2 |
| `physical:1` | 97.7, 94.8, 90.5 | | **96.8, 93.4, 88.5** | 97.7, 94.5, 90.5 | 97.7, 94.4, 90.6 |
| `place-bursts:1` | 99.3, 96.6, 95.9 | | | **96.4, 92.8, 88.5** | 99.8, 96.4, 96.7 |
| `tiny-shares:1`, `-ends 30` | 100, 89.5, 100 | | | | 100, 91.6, 100 |

An empty cell was not played. The hot fill of `physical`, `place-bursts` and `tiny-shares` is under 97% with or without the home half.

**A loan's work,** by `BenchmarkWorldwide/loan`, with 5,000 satellites and no counts cached, three runs of each in turn on a machine of 32 cores: 7.1 ms (5.7 to 10.4) before, and 0.42 ms (0.33 to 0.52) in groups. That machine's host was busy. No drill was timed.

## Why

- **The study's sum counts what is unlent, and not what is usable.** So a lender whose own lanes had moved on kept 996 orders where it kept 1,800. It would also have undone the fixes for own orders, blackouts, closed stations and silent satellites. A group is small enough to count properly, and needs no running sum, no first count of an hour, and no work at a start.
- **The study's rule strands the home halves of a crisis with long ranges.** An order that names a satellite can't take a region's sightings by accident, so only orders for places are routine. That needs no list of open satellites, and the borrower knows the whole rule: it never asks for a home half in vain.
- **Four hours is too short.** Lists of places that are due the same day bring no pressing orders with them, so their home halves went unused. With 12 hours they fill as before. The price is that a blanket which is due within 12 hours is not held back.
- **Hourly deadlines.** An order that can't start yet is part of a plan. But a crisis has such orders too, from 45 minutes ahead. With 15 minutes the partner always got its 20, and `physical` lost 0.9 points. With one hour it got 17 to 20, and `physical` lost 0.8. With two hours no fill was lost, and two more seeds of five are rescued. Our crises' wide orders all start within two hours, so other traffic may lose a little.

## What it costs

- The home half rests on the borrower's word. The study's did so within four hours too. A liar still meets the floor.
- A group that the nation's own orders have emptied is no longer made up in another. Groups take every so-manieth satellite, so they fare much alike.
- A borrower can't foresee a floor any better than before. In `crisis-many`, second asks are as common as they were.
- A survey fills no cache. It costs 0.24 ms for each hour and group that no loan has counted.

## Wrong guesses

- Four hours was landed on the figures of `region` and `physical`, before those of `place-bursts` were in.
- The lender was first trusted to keep its extras off the home half before the commit. Two wants in one ask then overshot it, so the ledger does that.
- The borrower forgot deeds that had come and were not yet in its ledger. It asked in vain, and a batch took 73 searches where 10 do.
- Rounding each group's floor up changed what the smallest fleets lend, so only groups of 32 or more do.

## Surveys and reminders

A survey was a `Give` that gave nothing, and so a commit and a count on every replica. It is now read from the ledger, after the usual barrier. A lender drops an ask that it has not served when its caller hangs up.
Reminders came every 200 ms. They still do until the deed is late, since an order turns to another lender then, and after that the gap doubles up to a second. To back off from the start cost such an order 37 ms more than its test allows.
