# 701: fresh elements closed a lane up to an hour early

**Found by** a model that tried to break the fix of [bug 632](bug-632-a-short-cut-closes-a-lane.md), 2 runs of 2.

**Cause.** While partners' replans were awaited, their contacts didn't count, and held orders were acknowledged early.
We had tried hoping for timetables and taken it out, since a story changed. We guessed that a held order would then never get its number. It does, a cutoff before its window.

**Fix.** Awaited timetables count too.

**Cost.** While any is awaited, a held order gets its lane number only about 90 s before its window.

**Test.** `TestContactsThatAreStillToBePublishedCloseNoLane`.
