# Bug 980: `best_angle` gets the edge of a pass once many are full (open)

A model that [went through the limits](../limits-row-by-row.md) found it listed as one. It has not been staged on real processes.

**How it shows.** If some tens of steeper passes have no room, `best_angle` gets the earliest window of a pass, and not its steepest. It was 44 degrees where 23 were free.

**Cause.** `Search.Steepest` yields each pass in ever wider parts, and after 512 parts yields the rest whole. The ledger takes the earliest window of what it is given.

**Why it is no limit.** The bound only saves processor time. The grant's `view` is true, but nothing says that a better one was free.

**Left to try.** No fix was tried. Judge whole passes first, and divide only those that have room.

**Expected to fail.** `TestTheBestAngleIsFoundHoweverManyPassesAreFull`. The test is of the search alone, with 72 satellites and one day.
