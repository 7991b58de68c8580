# Lending, after the desk came back

**The problem.** Commit 567762f6 tuned the controller while a loan took one round trip, on an earmark. Since [bug 584](bugs/bug-584-a-grant-on-a-promise.md) it takes one and a half, and no earmark makes borrowers race.
So each change was given a switch, and measured by itself. 567762f6 has the code of all that was dropped.

Figures are from `go -C bench run ./lending -ends 3000 [-regions] WORKLOAD:SEED`, in virtual time, where a run always gives the same numbers. 39a8fefa was run under today's driver, which has the failure detector and a delay for each link.
*p99* is the worst of own grants, borrowed grants and refusals, in ms, for seeds 7001, 7002 and 7003. The other figures are their means. *Fill* is overall, then the worst nation's. *None* is the merged code with every switch off.

## Kept

**Rings** of lenders, by the round trip to each and to its witnesses ([distance](distance.md)). With equal links they change nothing.

| in regions | | p99 | mean wait | fill | asks |
|---|---|---|---|---|---|
| `crisis` | 39a8fefa | 139, 114, 157 | 2.2 | 98.6, 97.7 | 672 |
| | none | 190, 115, 174 | 2.4 | 98.4, 97.5 | 697 |
| | rings | 114, 114, 114 | 2.2 | 98.4, 97.5 | 724 |
| `crisis-many` | 39a8fefa | 294, 294, 298 | 4.8 | 99.0, 97.8 | 1,742 |
| | none | 298, 294, 298 | 5.1 | 98.8, 97.3 | 1,797 |
| | rings | 126, 115, 125 | 4.7 | 98.8, 97.7 | 1,801 |
| `random` | 39a8fefa | 299, 408, 305 | 73.7 | 95.3, 93.4 | 3,547 |
| | none | 299, 386, 304 | 74.2 | 95.1, 93.5 | 3,514 |
| | rings | 299, 330, 304 | 73.3 | 95.1, 93.3 | 3,448 |

In `slow-partner`, with no regions, the mean fell from 141 ms to 136.

**The surge:** while eight orders for places wait for loans, each guesses at its next two sightings ([searching in a crisis](searching-in-a-crisis.md)).

| | | p99 | mean wait | fill | asks |
|---|---|---|---|---|---|
| `physical` | 39a8fefa | 143, 132, 129 | 7.8 | 96.0, 89.9 | 1,674 |
| | none | 147, 133, 129 | 7.2 | 96.0, 89.8 | 1,686 |
| | surge | 134, 127, 127 | 5.7 | 96.2, 90.3 | 1,413 |
| `region` | 39a8fefa | 127, 127, 127 | 8.3 | 97.5, 95.5 | 1,714 |
| | none | 127, 127, 127 | 7.8 | 97.2, 95.0 | 1,718 |
| | surge | 127, 127, 127 | 7.0 | 98.0, 96.4 | 1,579 |

**Two savings of processor time,** which move no p99 and no fill. These are one or two runs each, on a crowded host.
The screen of sightings took the searches of `physical` 7102 from 0.52 s to 0.25, and gained nothing in `region` (1.19 s and 1.38).
To look at an order's other sightings only when its own window is taken brought a whole run of `region` 7001 from 9.2 s to 8.7.
The bound on what a tick reads, and the search that repeats share, were not measured: computing is free here, and no workload has such a batch.

## Dropped

| change | what it did by itself | why it went |
|---|---|---|
| A fallback window from a second lender | In regions, `crisis-many` fell to 133, 139, 219. With equal links no p99 fell, but for 462 to 394 in one `random` seed of 11 | Rings gain more. On top of those it gave 115, 115, 138, for 11% more asks and 10% more deeds |
| Asking another lender once an answer is overdue | One p99 of 11 `random` seeds fell, from 462 to 361, and one p99.9, from 363 to 208. Nothing else moved | Too little for its 80 lines. But in its test, an order whose lender has just gone silent waits at most 400 ms, where the failure detector takes 700. This driver kills no leader, so try it again if drills show such a tail |
| Keeping wants apart that a floor may defeat | Over 11 `random` seeds the mean went from 58.4 ms to 58.6, with 2% more asks | No gain. It was made for floors that borrowers counted, which did not come back either |
| Refusing without waiting for the nation's own loan to count | No p99 moved | It also made a refusal final beside an unread gift, and failed `TestNoRefusalIsFinalWhileALogThatMayHoldAGiftIsUnread` |
| Guessing only at satellites with new orders | Asks and deeds moved by about 1%, either way | No gain |
| No review of a long line while its grants are committed | `plans` did not change | Its gain would be on a node, and was never seen there |

A floor in each loan's quote, and wants merged in place, were left out unmeasured.

## What is left, on seeds that decided nothing

Seeds 7101 to 7103. With equal links, `crisis`, `crisis-many` and `random` give the same figures as 39a8fefa, to the last ask.

| 39a8fefa; now | p99 | mean wait | fill | asks |
|---|---|---|---|---|
| `crisis`, in regions | 158, 120, 128; 114, 114, 118 | 2.2; 2.0 | 98.5, 97.3; 98.5, 97.2 | 737; 734 |
| `crisis-many`, in regions | 294, 298, 298; 212, 298, 298 | 7.2; 6.9 | 99.0, 98.0; 98.8, 97.6 | 1,907; 1,931 |
| `physical` | 129, 127, 127; 127, 127, 127 | 6.4; 4.7 | 97.2, 92.7; 97.1, 92.4 | 1,451; 1,279 |
| `region` | 127 throughout | 8.8; 7.2 | 99.1, 98.4; 99.0, 98.0 | 1,877; 1,723 |

So the surge's gain in fill did not hold, and rings help `crisis-many` less than it seemed: the p99 jumps as the far nation's loans pass one in a hundred. Both may cost the worst nation up to 0.4 points of fill.

**A wrong guess** was that every pinned seed of the simulator would move. With the switches off most still did, probably since the change for floors had a part with no switch: it made no guess against any lender near a floor.
With all of that change taken out, the seven pinned seeds told the same stories as on 39a8fefa, line for line. Only that of bug 1125 has changed since, by its fix. The desk's features come only in seeds from 10000000 on, by remainders that the two larger pinned seeds don't have.
The seeds of bugs 1060, 1061, 1120 and 1121 were each seen to fail again, in one build with the four fixes undone.

## What the merge had wrong with no conflict

- A dry run offered loans that a floor withholds, and ignored a reinstatement that may be unheard. It now shares the code of offers (`control/dry_run.go`).
- A repeat in a batch didn't name the silent lender that cost it the best angle.
