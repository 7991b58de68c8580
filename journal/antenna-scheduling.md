# Scheduling a nation's antennas

**The problem.** A nation that is cut off reaches a satellite only over its own stations, so the gap between its own
contacts is how long an order may have to wait. At the reference size it has about 34 antennas for 240 satellites, and
can't take every pass. A new leader must be able to carry on the plan.

**What we did.** Plan an hour at a time, from the charter and the last few hours' contacts. Satellites take turns,
longest unseen first, and each gets its earliest contact of at least 8 minutes. If there is none, it may have a shorter
one for its first of the hour. Turns go round until nothing fits. An antenna gets 15 s to turn. A satellite rests 20
minutes between one nation's contacts, since a second one in the same crossing of a pole would carry little.

**Options.** We varied the longest and shortest contact, over 48 hours. Gaps are between one nation's own contacts with a
satellite, in minutes.

| longest, shortest | contacts an hour | of 8 min or more | median gap | longest gap | longest with 3 stations and 6 satellites |
|---|---|---|---|---|---|
| 12, 3 | 1,486 | 71% | 47 | 117 | 183 |
| **10, 3** | 1,563 | 74% | 47 | 95 | 99 |
| 9, 3 | 1,639 | 77% | 46 | 95 | 99 |
| 8, 3 | 1,745 | 82% | 45 | 95 | 191 |
| 10, 5 | 1,402 | 81% | 49 | 128 | 189 |
| 9, 8 | 1,342 | 100% | 52 | 136 | 492 |

Short contacts matter. Without them a small nation lost a satellite for eight hours. Cutting passes at 10 minutes brings
the longest gap down to one orbit, and cutting further gains almost nothing. So we chose 10 and 3.

The 99 in the last column was luck. We later lowered the orbits by 10 to 15 km, and it became 186 over 72 hours: a nation
with one antenna sometimes misses an orbit. The reference size stayed at 95.

**Results.**

| size | one nation's gap: median, p99, longest | anyone's | 48 hours for a nation, one core |
|---|---|---|---|
| 7 nations, 60 stations, 240 satellites | 46, 89, 95 | 32, 43, 85 | 0.27 s |
| 3, 3, 6 | 89, 94, 186 | 39, 42, 46 | 5 ms |
| 32, 500, 5,000 (one nation, before the orbits were lowered) | 289, 326, 334 | not measured | 9 s |

Seven nations together shorten the median gap only from 46 to 32 minutes. All the reference stations are near the poles,
so contacts come in bunches, twice an orbit. In the large Accord a nation has 160 antennas for 5,000 satellites, and no
schedule could do much better than five hours with contacts this long.

We should have measured that "not measured". Every nation broke ties alike, so all 32 went round the fleet in step, and
together saw it hardly more often than one. Ties are now drawn by nation: see [large-accord.md](large-accord.md). The
figures above are from before that.
