# Bug 162: two nations that wanted the same window swapped its seconds for ever

## How it showed
The story of the simulator's seed in [bug 147](bug-147-a-stride-over-the-hours-edge.md) had queued orders passing the same loans round. On real processes, seven nations then asked for one window at the same moment. In one try of six nobody got it: five were refused, and two were told to try again for 20 s, while they made 244 deeds.
With two nations and a round trip of 200 ms it happened every time, queued or not.

## Cause
Each held a part of the window, and lent it to the other just as it borrowed the rest. Both loans were whole, so neither nation gave up, and both asked again in step.

## Fix
On each satellite the nations have ranks. If a nation has lent to a senior one in an hour that it was itself asking for, that order waits for twice as long as its last round took before it asks again (`lending/rivals.go`). The queue waits a second more.
The senior nation's next round then finds nobody in its way. Nothing is withheld or refused for this.

## Tests
`TestOneOfTwoNationsGetsTheWindowThatBothWant` fails without it, for desks and for the queue.

## Cost
An order that must borrow a second time can wait up to 2 s more, where a senior nation is borrowing the same hour.

## Review
On real processes, two to seven rivals asked for seconds, for energy, for a place, in batches and through the queue, at round trips of 200 and 600 ms. None swapped for ever: the longest try took 17 s, with seven rivals for energy.
But all could still be refused, which is [bug 194](bug-194-seconds-that-had-just-moved.md). The test fails without the pause, and passed 20 times on busy cores.
