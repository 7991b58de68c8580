# 632: a cut of three seconds closes a lane for up to an hour

**Found by** a model that checked a record of requests against the promises, 3 runs of 3. Orders before a held one got a final `behind_lane`, even after the cut.

**Cause.** A held order is acknowledged once nothing could be placed before it. That was judged by the stations that answered just then, so one tick in a cut acknowledged it early, for good.

**Fix.** It is judged as if silent stations and slow commits will mend. We left awaited timetables out at first, which became [bug 701](bug-701-a-fresh-orbit-closes-a-lane.md).

**Cost.** In a long cut a held order gets its lane number later: by the last contact that could have come before it.

**Test.** `TestAStationsBriefSilenceClosesNoLane`.
