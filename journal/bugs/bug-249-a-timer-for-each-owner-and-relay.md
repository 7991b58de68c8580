# Bug 249: the fix of bug 230 kept starved replicas of a large Accord from hearing each other

## How it showed
A reviewer of [bug 230](bug-230-liars-take-turns.md) ran the feeds of 32 nations in one process, on three cores that were nearly full, and cut one nation off.
Some 600 of the 930 other pairs were then no longer heard directly, in both runs. Without that fix none was lost. It was not shown with processes.

## Cause
Each log whose owner was not heard had a goroutine and a timer for every relay. So a replica that was too busy to hear some owners got 60 more of each for every one of them.
With half the pairs lost there were some 30,000. In a profile their waiting took 7% of the processors, and the calls on the side, which had been suspected, took 1%.

## Fix
One goroutine for each such log looks at all its relays, and starts another only for a call (`feed/canvass.go`). The same relays are asked, as soon as before, and none holds up another.

## Tests
`TestALostOwnerCostsNoGoroutineForEachRelay` fails without it. The tests of bugs 217, 230 and 243 are unchanged.

The cut alone did not tip the reviewer's trial over again, with this fix or without: the machine's other load varies. So the trial also took the processors away for 4 s, which lost 740 to 900 pairs.

| | runs | pairs still lost 4 s later | 8 s later | most goroutines |
|---|---|---|---|---|
| before | 4 | 422 to 477 | 6 to 458 | 92,000 |
| now | 4 | 0, 0, 10 and 191 | 0 | 51,000 |

With 28 nations on two cores the cut was enough. These are the pairs, of 702, that were lost 15 s into it, in four runs each. The cores were so full that some runs lost pairs even before the cut.

| before the fix of bug 230 | with it | now |
|---|---|---|
| 0, 0, 9 and 304 | 21, 161, 189 and 423 | 0 in all four |

Two of the last four had lost 249 and 494 pairs at 7 s, and had all but a few of them back 4 s later.

## Cost
A relay is asked again 2 to 3 s after a call on the side has ended, where it was 3 s.
The calls still grow with the lost owners times the relays. A budget for them would let liars hide orders for longer, so there is none. A machine that is starved enough still loses links (bug 74).

## Review
Nothing broke. The test fails without the fix, with 2,108 goroutines, and passed 20 times with the race detector. By the code, each relay's route is used by one call at a time.
With real processes, one nation of seven reached five partners only through the seventh. After a pause of 4 s, of it or of that relay, their new orders showed within 2.2 s. An Accord of 32 was not tried with processes.
