# Timing every feature

**The problem.** The drills time single orders. Nobody had timed the rest of a desk's work side by side, nor on a full ledger. We knew of three gaps:
1,000 `best_angle` orders got 503, batches of places and loans were far slower than plain ones, and loading a plan made a storm of deeds.

**The method.** [bench/features](../bench/features/main.go) runs against `boreal up --speed 1`: seven nations of three replicas, 80 ms apart, with the physical fleet of 240.
All shared ten cores of a busy machine, with no real fsync. Small requests are medians of 3 to 20, and the rest are single runs, which differed by up to twice. So the figures rank the gaps, and prove no small gain.

## What each takes, after the changes

In ms. A command includes some 17 ms to start the program.

| | with 100 orders booked | with 100,000 |
|---|---|---|
| `order submit --file`, all of them | 36 to 59 | 12,200; 20,800 beside other load. 8,600 before the changes |
| `order cancel --label`, all | 39 | 13,400. 8,700 before |
| `order export`: CSV; GeoJSON | 20; 30 | 760; 1,140 |
| a watch that resumes before them all | 8 | 2,540 |
| a page of orders: newest; by satellite; by state; by a label that none has | 2; 1; 1; 1 | 2; 15; 27; 119 |
| STAPI: a search; an order; a list, when no order has a target | 12; 2; 1 | 6; 2; 119 |
| `/v1/status`; `/metrics`; 72 hours of quota | 1; 3; 10 | 1; 4; 10 |
| `status`, `quota`, `passes`, `deeds`, `audit`, `order list`, `opportunities` | 25 to 43 | 19 to 28 |
| `backup` | 53 | 113 |
| one order: plain, urgent, replacing, all-or-nothing, or for a place | 1 to 3 | 1 to 2 |
| one that borrows | 93 | 92 |
| one dry run: plain; a place; the best angle | 2; 10; 24 | 2; 8; 22 |
| the console in headless Chromium: signing in, until the map shows | 385 | 380 |
| each of its nine pages, until its first data is in | at most 86 | at most 70; 272 for a label that none has |

| a batch | of 100, on 100 | of 1,000, on 100,000 |
|---|---|---|
| plain; urgent; each replacing one | 6; 9; 11 | 48; 55; 113 |
| loans | 333 | 1,310 |
| different places; with `best_angle` | 21; 647 | 157; **7,900** |
| one place; with `best_angle` | 112; 244 | 1,230; 760 |
| dry runs: plain; loans; places; best angle | 6; 21; 23; 144 | 67; 222; 104; 1,370 |
| all or nothing, always of 100: plain; places | 9; 25 | 12; 28 |

| a campaign | of 96 scenes | of 7,987 |
|---|---|---|
| preview; start; its scenes; cancel | 110; 4; 2; 5 | 162; 9; 57; 10 |
| until 95% are planned | 144 | **25,100** |

## Batches of places

A profile and a trace of the controller showed three causes. Every order worked out its own sightings, even if the one before it had the same target, and the best angle takes 2.5 ms.
That was done on one thread. And every 200 ms the batch stopped until *all* its loans were in.

Now orders that differ only in id, note or label share one search, a batch or a dry run uses both of the replica's searchers, and only the parts that are over 200 ms old are waited for.
We did not time the three apart. But sharing helps only the rows for one place, and a dry run gains only from the second searcher.

| 1,000 orders on a fresh Accord, same seed, ms | before | after |
|---|---|---|
| one place, best angle | 7,170, past the 5 s that bring a 503 | 1,460 |
| one place | 2,050 | 1,330 |
| different places | 650 | 260 |
| different places, best angle | 10,220 | 7,470, still past them |
| a dry run of those | 4,460 | 2,980 |

**Wrong guesses.** On two cores the best angle took 37 and 47 s, and we suspected a round trip for each order. The trace showed starved cores.
We then hoped to halve the search itself. Its profile is flat: a third in the screen of imagers, and a seventh each in SGP4 and the sun. We left it.

The new test failed under the race detector, for an older cause. A witness's delivery went on waiting for a route after its node had stopped. It now ends with the node.

## A plan is no crisis

20,000 orders for the next hours, all within the nation's share, caused **8,108 deeds** within five seconds. The forecast took the sheet for a minute's orders, and borrowed for a quarter of an hour of those.

| option | |
|---|---|
| forecast from fewer hours ahead, or cap what it asks | Not tried: it would change the crisis too |
| ignore every order that comes in a batch | A desk that sends a crisis in small batches would lose its forecast |
| ignore a commit with over 32 orders of a batch, as a campaign's scenes are ignored | Chosen. **No deeds,** and the step took 1.3 s where it had taken 4.3, with the listing of its deeds |

A desk that sends a plan as single orders, or in small batches, still looks like a crisis. One that sends a crisis in large batches now borrows on demand, at a round trip a batch.

## What is left

- 1,000 different places at the best angle still outlast one request, so the client must send them again. Nine in ten borrow, so thousands of deeds go to all 21 replicas, which here share the cores.
- A large campaign plans 300 scenes a second. It rests for as long as it works, and each scene searches past the passes that its neighbours have filled, so a scene costs twice as much as in a small one.
- A dry run of 1,000 loans holds the ledger for about 0.2 s.

## The desk's later features, at each door

Here there were three nations of one replica, which shared three cores of a busy machine with Chromium and the commands. Small requests are medians of five, and the rest single runs, in ms.
The console takes at most 20,000 rows, so its sheet had 19,999, on top of the 100,000. A command includes some 30 ms to start.

| with 100; with 100,000 orders | API | command line | console |
|---|---|---|---|
| a sheet | | 47; 11,100 to 15,500 | 165; 3,300 |
| the same with one more row | | 51; **9,300, now 5,600 to 6,100** | 122; 1,100 |
| an export | 4; 890 to 1,250 | 40; 930 to 1,350 | 78; 1,520 |
| loading that again | | 44; **12,200, now 6,900 to 7,700** | |
| a list by a label that none has | 13; 11 | | 193; 162 to 196 |
| showing what a filter would cancel | 5; 2,500 | 46; 4,900 | 142; 2,000 |
| cancelling all that | | 50; 9,100 to 11,900 | 47; 2,800 for its own sheet |
| a change that inherits | 2; 3 | 46; 38 | 236; 95 to 131 |
| an order that may not borrow | 6; 8 | 51; 43 | |
| a refusal with its ways out | 2; 5 | 40; 50 | 67; 58 to 137, and 220 to take one |

The worst gap was a file that orders next to nothing, and took two thirds as long as one that orders 100,000. A replica decoded each line three times, each time in the usual form
was first tried in many others, and the parts were checked in turn. In `BenchmarkRead` a line went from 18 to 5 µs, and a sheet's row from 23 to 13. We did not time the third change by itself.

What is left is spread over JSON at both ends and two reads of the store for each row. Ordering or cancelling 100,000 is bound by the ledger and its copy.
Lists that follow each other at once take 10 ms each, whatever they find. We did not look into that.
