# Bug 980: `best_angle` got the edge of a pass once many were full

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it showed.** If some tens of steeper passes had no room, `best_angle` got the earliest window of a pass, and not its steepest. It was 44 degrees where 23 were free.

**Cause.** `Search.Steepest` yields each pass in ever wider parts, and after 512 parts yielded the rest whole. The ledger takes the earliest window of what it is given.

**Fix.** `Steepest` has no bound. The leader still searches first with the bound, which tells whether any pass has room. If the first room is in a whole pass, it starts again with all passes divided.
A search that has found room in the first 512 parts stops there, so that no whole pass is among those that a race falls back on.

**Cost.** An order that fits nowhere costs what it did. One that fits only behind 512 parts has up to 7 to 12 times as many sightings judged.
To drop the bound alone would have charged that to every hopeless order of a crisis. With 240 satellites and 70 hours:

| latitude | sightings with the bound | without |
|---|---|---|
| 42° | 1,079 | 7,308 |
| 55° | 1,180 | 8,340 |
| 80° | 2,475 | 29,318 |

**Tests.** `TestTheBestAngleIsFoundHoweverManyPassesAreFull` is of the sky's search, and `TestAnOrderForTheBestAngleGetsTheSteepestPartOfAPassBehindManyFullOnes` of the leader's. Both fail without the fix.
